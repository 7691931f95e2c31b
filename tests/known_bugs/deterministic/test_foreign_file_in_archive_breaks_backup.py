"""A backup that was written must be restorable, and an operator's file in an archive must not prevent backups.

One file has over 1 GiB, and another a name that is not ASCII. --control uses 1 MiB and an ASCII name.
"""

import os

from harness.check import IS_CONTROL, run_check
from harness.plant import Plant


def check_bug(root):
    plant = Plant(root / "plant").start("--set", "plant.unit_count=1")
    plant.stop()
    archive_directory = plant.directory / "nodes/archive1"
    large_path = archive_directory / "last-year.tar"
    large_path.touch()
    os.truncate(large_path, 1 << 20 if IS_CONTROL else (1 << 30) + 1)
    first_backup = plant.run_command("backup", root / "first.tar.zst", expected=None)
    restore = Plant(root / "restored").run_command("restore", root / "first.tar.zst", expected=None)
    large_path.unlink()
    (archive_directory / ("notes.txt" if IS_CONTROL else "Störung.txt")).write_text("notes\n")
    second_backup = plant.run_command("backup", root / "second.tar.zst", expected=None)
    has_bug = (first_backup.returncode == 0 and restore.returncode != 0) or second_backup.returncode != 0
    return has_bug, (f"large file: backup exits with {first_backup.returncode}, restore with {restore.returncode} "
                     f"({restore.stderr.strip()}); name: backup exits with {second_backup.returncode} "
                     f"({second_backup.stderr.strip()})")


if __name__ == "__main__":
    run_check(check_bug)
