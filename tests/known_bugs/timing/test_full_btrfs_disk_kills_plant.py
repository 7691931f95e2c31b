"""Another file fills the Btrfs file system of a running plant. --control fills an ext4 file system instead."""

import subprocess

from harness.check import IS_CONTROL, run_check, run_shell, wait_until
from harness.plant import Plant


def check_bug(root):
    run_shell(f"mkdir volume && truncate -s 256m image && mkfs.{'ext4' if IS_CONTROL else 'btrfs'} -q image && "
              "mount -o loop image volume")
    plant = Plant(root / "volume/plant").start("--set", "plant.unit_count=1")
    plant.set_setpoint("u01", 1.002)

    def fill_volume():
        subprocess.run("dd if=/dev/urandom of=volume/filler bs=4k oflag=append conv=notrunc".split(),
                       capture_output=True)
        return plant.process.poll() is not None

    wait_until(fill_volume, 30, 0.2)
    exit_status = plant.process.poll()
    down_status = plant.stop().returncode
    return exit_status is not None or down_status == 3, f"exit statuses: plant {exit_status}, down {down_status}"


if __name__ == "__main__":
    run_check(check_bug)
