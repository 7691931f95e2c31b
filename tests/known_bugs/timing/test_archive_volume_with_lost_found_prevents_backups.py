"""A plant of an ordinary account must be able to save backups if an archive's directory is a mounted ext4 volume.

--control deletes the volume's lost+found directory. The script needs root, mkfs.ext4 and a loop device.
"""

import os
import shutil
import subprocess

from harness.check import IS_CONTROL, PROGRAM, run_check
from harness.plant import Plant

ACCOUNT_ID = 65534


def check_bug(root):
    os.chown(root, ACCOUNT_ID, ACCOUNT_ID)
    shutil.copy(shutil.which(PROGRAM), root / "peerex")
    wrapper_path = root / "peerex-unprivileged"
    wrapper_path.write_text(f"#!/bin/sh\nexec setpriv --reuid={ACCOUNT_ID} --regid={ACCOUNT_ID} --clear-groups "
                            f'{root / "peerex"} "$@"\n')
    wrapper_path.chmod(0o755)
    plant = Plant(root / "plant", program=str(wrapper_path))
    plant.start("--set", "plant.unit_count=1").stop()

    archive_path = plant.directory / "nodes/archive1"
    shutil.move(archive_path, root / "archive1")
    archive_path.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-d", root / "archive1", "-E", f"root_owner={ACCOUNT_ID}:{ACCOUNT_ID}",
                    root / "volume.img", "64M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", root / "volume.img", archive_path], check=True)
    try:
        # mkfs.ext4 gives lost+found to root, with mode 700.
        os.chown(archive_path / "lost+found", 0, 0)
        if IS_CONTROL:
            (archive_path / "lost+found").rmdir()
        plant.start()
        plant.create_records()
        has_alarm = "store_damaged" in plant.run_command("status").stdout
        results = {"live backup": plant.run_command("backup", root / "live.tar.zst", expected=None),
                   "snapshot save": plant.run_command("snapshot", "save", "first", expected=None)}
        plant.stop()
        results["stopped backup"] = plant.run_command("backup", root / "stopped.tar.zst", expected=None)
        has_initial_state = (plant.directory / "initial_state").exists()
    finally:
        plant.kill()
        subprocess.run(["umount", "--lazy", archive_path], check=False)
    failures = {name: result.stderr.strip() for name, result in results.items() if result.returncode != 0}
    return failures, f"failed: {failures}; store_damaged alarm: {has_alarm}; replay possible: {has_initial_state}"


if __name__ == "__main__":
    run_check(check_bug)
