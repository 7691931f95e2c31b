"""A backup must be restorable to an empty disk of the size of the plant's own, which is less than half full.

The plant returns to a snapshot 12 times before the backup. --control leaves the returns out.
"""

import shutil

from harness.check import IS_CONTROL, HarnessError, mount_tmpfs, run_check
from harness.plant import Plant

DISK_MIB = 300
TRIGGER_COUNT = 3
RETURN_COUNT = 12


def check_bug(root):
    with mount_tmpfs(root / "first_disk", DISK_MIB) as disk:
        plant = Plant(disk / "plant").start("--set", "plant.unit_count=1", "--speed", "10")
        for _ in range(TRIGGER_COUNT):
            plant.create_records()
        plant.run_command("snapshot", "save", "exercise")
        for _ in range(0 if IS_CONTROL else RETURN_COUNT):
            plant.run_command("snapshot", "restore", "exercise")
        plant.wait_until_ready()
        record_count = len(plant.list_records())
        plant.stop()
        used_mib = shutil.disk_usage(disk).used >> 20
        if used_mib > DISK_MIB // 2:
            raise HarnessError(f"the plant uses {used_mib} MiB, over half of its disk")
        plant.run_command("backup", root / "plant.tar.zst")
    with mount_tmpfs(root / "second_disk", DISK_MIB) as disk:
        result = Plant(disk / "plant").run_command("restore", root / "plant.tar.zst", expected=None)
    backup_mib = (root / "plant.tar.zst").stat().st_size >> 20
    return (
        result.returncode,
        (
            f"the plant has {record_count} records and uses {used_mib} of {DISK_MIB} MiB; its backup "
            f"has {backup_mib} MiB; restore exits with {result.returncode}: {result.stderr.strip()}"
        ),
    )


if __name__ == "__main__":
    run_check(check_bug)
