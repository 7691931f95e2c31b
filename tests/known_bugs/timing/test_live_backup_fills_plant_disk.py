"""A backup to another disk must not make the running plant's own writes fail.

The plant has 30 MiB of records and 24 MiB of free space, and the backup is repeated for 2 s during one more record.
--control takes no backup.
"""

import shutil
import time

from harness.check import IS_CONTROL, mount_tmpfs, run_check
from harness.plant import Plant


def check_bug(root):
    with mount_tmpfs(root / "disk", 200) as disk:
        plant = Plant(disk / "plant").start("--set", "plant.unit_count=1", "--speed", 5)
        for _ in range(6):
            plant.create_records()
        (disk / "filler").write_bytes(b"1" * (shutil.disk_usage(disk).free - (24 << 20)))
        plant.run_command("fault", "trigger_record", "u01")
        statuses = []
        deadline = time.monotonic() + 2
        while time.monotonic() < deadline:
            if IS_CONTROL:
                time.sleep(0.1)
                continue
            statuses.append(plant.run_command("backup", root / "plant.tar.zst", expected=None).returncode)
            (root / "plant.tar.zst").unlink(missing_ok=True)
        time.sleep(1)
        plant.kill()
    errors = [line for line in plant.read_output().splitlines() if "No space" in line and "checkpoint" not in line]
    return (
        errors,
        f"backup exits with {sorted(set(statuses))}; the plant logs {len(errors)} failed writes: {errors[-1:]}",
    )


if __name__ == "__main__":
    run_check(check_bug)
