"""Runs `down` twice on a disk that refuses all writes. --control has a healthy disk."""

import os

from harness.check import IS_CONTROL, run_check
from harness.commands import run_program
from program import build_library
from running_plant import SMALL_PLANT, start_plant


def check_bug(root):
    os.environ.update(LD_PRELOAD=build_library("failing_writes.c"), FAILURE_FLAG_FILE=str(root / "failure_flag"))
    with start_plant(*SMALL_PLANT) as plant:
        plant.wait_for_time(500)
        if not IS_CONTROL:
            (root / "failure_flag").touch()
        plant.run_command("down")
        status = run_program("down", "--directory", "plant", expected=None).returncode
        return status == 3, f"the first down exits with 0, and the second with {status}"


if __name__ == "__main__":
    run_check(check_bug)
