"""`up` must start on a full disk, also if that has run out of inodes.

--control fills the disk's blocks instead. The script needs root, mkfs.ext4 and a loop device.
"""

import contextlib
import itertools
import subprocess

from harness.check import IS_CONTROL, run_check
from harness.plant import Plant


def fill_disk(disk):
    with contextlib.suppress(OSError):
        if IS_CONTROL:
            with open(disk / "filler", "wb", buffering=0) as file:
                while True:
                    file.write(bytes(4096))
        for index in itertools.count():
            (disk / f"filler{index}").touch()


def check_bug(root):
    disk = root / "disk"
    disk.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-b", "4096", "-N", "600", root / "disk.img", "64M"], check=True,
                   stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", root / "disk.img", disk], check=True)
    try:
        plant = Plant(disk / "plant").start("--set", "plant.unit_count=1")
        plant.stop()
        fill_disk(disk)
        try:
            plant.start().stop()
            return False, "the plant has started"
        except RuntimeError:
            return True, f"`up` exits with {plant.process.returncode}: {plant.read_output().splitlines()[-1]}"
    finally:
        subprocess.run(["umount", "--lazy", disk], check=False)


if __name__ == "__main__":
    run_check(check_bug)
