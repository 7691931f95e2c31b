"""Moves a stopped plant's ended runs to a volume, and backs it up without that. --control mounts the volume."""

import subprocess

from harness.check import IS_CONTROL, run_check
from harness.plant import Plant


def check_bug(root):
    plant, copy = Plant(root / "plant").start("--set", "plant.unit_count=1"), Plant(root / "copy")
    for action in ("save", "restore"):
        plant.run_command("snapshot", action, "before")
    plant.stop()
    path = root / "plant/operator/ended"
    path.rename(root / "volume")
    path.mkdir()
    if IS_CONTROL:
        subprocess.run(["mount", "--bind", root / "volume", path], check=True)
    if plant.run_command("backup", "plant.tar.zst", expected=None).returncode != 0:
        return False, "the backup is refused"
    copy.run_command("restore", "plant.tar.zst")
    has_ended_run = (root / "copy/operator/ended/1").exists()
    return not has_ended_run, f"the backup {'has' if has_ended_run else 'lacks'} the ended run"


if __name__ == "__main__":
    run_check(check_bug)
