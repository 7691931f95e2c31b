"""An executor that gets SIGTERM must hand the plant over, also while it writes a backup to a slow disk.

The backup's disk is frozen. --control lets the backup finish first. The script needs root, mkfs.ext4 and a loop device.
"""

import signal
import subprocess
import time

from harness.check import IS_CONTROL, PROGRAM, run_check, wait_until
from harness.plant import start_hosts, write_placement

MAX_WAIT_S = 4


def check_bug(root):
    disk = root / "backup_disk"
    disk.mkdir()
    subprocess.run(["mkfs.ext4", "-q", root / "disk.img", "64M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", root / "disk.img", disk], check=True)
    hosts = write_placement(root)
    start_hosts(root, hosts, "--set", "plant.unit_count=1")
    try:
        # The command creates the file, and the paused host writes it only after the freeze.
        hosts[0].process.send_signal(signal.SIGSTOP)
        backup = subprocess.Popen([PROGRAM, "backup", disk / "plant.tar.zst", "--directory", hosts[0].directory],
                                  stdout=subprocess.DEVNULL)
        wait_until(lambda: list(disk.glob("plant*")), 10, 0.01)
        if not IS_CONTROL:
            subprocess.run(["fsfreeze", "--freeze", disk], check=True)
        hosts[0].process.send_signal(signal.SIGCONT)
        time.sleep(2)
        hosts[1].set_setpoint("u01", 1.001)
        hosts[0].process.terminate()
        start_s = time.monotonic()
        time.sleep(0.1)
        hosts[1].set_setpoint("u01", 1.002)
        wait_s = time.monotonic() - start_s
        time.sleep(3)
        has_exited = hosts[0].process.poll() is not None
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", disk], stderr=subprocess.DEVNULL, check=False)
    backup.wait(30)
    hosts[1].stop()
    subprocess.run(["umount", "--lazy", disk], check=False)
    return wait_s > MAX_WAIT_S, (f"the first acknowledgement came {wait_s:.1f} s after SIGTERM; "
                                 f"host a had exited 3 s later: {has_exited}")


if __name__ == "__main__":
    run_check(check_bug)
