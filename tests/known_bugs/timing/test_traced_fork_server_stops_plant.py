"""Attaches to the fork server like a debugger, and lets a controller restart. --control does not attach."""

import ctypes
import subprocess

from harness.check import IS_CONTROL, run_check, wait_until
from harness.plant import Plant

PTRACE_ATTACH = 16


def check_bug(root):
    plant = Plant(root / "plant").start("--set", "plant.unit_count=1", "--speed", 1)
    plant.run_command("fault", "crash", "u01.c1", "duration_ms=2000")
    end_ms = plant.get_json("status")["plant_ms"] + 2500
    if not IS_CONTROL:
        for process_id in subprocess.check_output(["pgrep", "--exact", "peerex:forks"]).split():
            assert ctypes.CDLL(None).ptrace(PTRACE_ATTACH, int(process_id), 0, 0) == 0

    def has_continued():
        try:
            return plant.send_request("status", timeout_s=2)[0] == 200 and plant.get_json("status")["plant_ms"] > end_ms
        except OSError:
            return False

    # A hung node is killed after 8 s.
    is_running = wait_until(has_continued, 120 if IS_CONTROL else 20, 0.5)
    return not is_running, f"the plant has passed the restart: {is_running}; {plant.read_output().splitlines()[-1]}"


if __name__ == "__main__":
    run_check(check_bug)
