"""`snapshot restore` on a full disk must either succeed or be refused.

The plant must keep running and keep its verdict. --control leaves the disk empty.
"""

import subprocess
import time

from harness.check import IS_CONTROL, mount_tmpfs, run_check
from harness.plant import Plant


def check_bug(root):
    with mount_tmpfs(root / "disk", 100) as disk:
        plant = Plant(disk / "plant").start("--set", "plant.unit_count=1")
        plant.run_command("snapshot", "save", "before")
        plant.set_setpoint("u01", 1.004)
        if not IS_CONTROL:
            subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k"], capture_output=True)
        time.sleep(2)
        plant.get_json("status")
        result = plant.run_command("snapshot", "restore", "before", expected=None)
        time.sleep(3)
        has_exited = plant.process.poll() is not None
        down = plant.stop()
        print(plant.read_output()[-1500:], down.stdout, sep="\n")
    return has_exited or down.returncode == 3, (
        f"snapshot restore exits with {result.returncode} ({result.stderr.strip()}); the plant "
        f"{'has exited' if has_exited else 'keeps running'}; down exits with {down.returncode}")


if __name__ == "__main__":
    run_check(check_bug)
