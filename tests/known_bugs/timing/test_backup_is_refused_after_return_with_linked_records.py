"""Backs up a plant whose records are a link to a volume, after a return to a snapshot. --control omits the return."""

import shutil

from harness.check import IS_CONTROL, run_check, run_shell
from harness.plant import Plant


def check_bug(root):
    run_shell("mkdir volume && mount -t tmpfs tmpfs volume")
    plant = Plant(root / "plant").start("--set", "plant.unit_count=1")
    plant.create_records()
    plant.stop()
    path = plant.directory / "nodes/archive1/records"
    shutil.move(path, root / "volume/records")
    path.symlink_to(root / "volume/records")
    plant.start().run_command("snapshot", "save", "before")
    if not IS_CONTROL:
        plant.run_command("snapshot", "restore", "before")
        plant.wait_until_ready()
    result = plant.run_command("backup", "plant.tar.zst", expected=None)
    return result.returncode != 0, f"is_symlink: {path.is_symlink()}; {result.stdout}{result.stderr}"


if __name__ == "__main__":
    run_check(check_bug)
