"""Interrupts a restore with SIGINT, and starts the plant in its directory."""

import json
import os
import signal
import subprocess
import time

from harness.check import IS_CONTROL, PROGRAM, run_check
from harness.commands import VERDICT_STATUSES, run_program


def interrupt_restore(directory):
    """Returns the exit status of a restore that gets SIGINT once it has created a file."""
    command = [PROGRAM, "restore", "plant.tar.zst", "--directory", "runs/new"]
    process = subprocess.Popen(
        command, cwd=directory, stdout=subprocess.DEVNULL,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    while not IS_CONTROL and process.poll() is None:
        if (directory / "runs/new").is_dir() and os.listdir(directory / "runs/new"):
            process.send_signal(signal.SIGINT)
            break
    return process.wait(timeout=60)


def check_bug(directory):
    run_program("up", "--set", "plant.unit_count=3", expected=VERDICT_STATUSES)
    run_program("fault", "trigger_record", "u*", expected=VERDICT_STATUSES)
    for _ in range(120):
        if run_program("records", expected=VERDICT_STATUSES).stdout.count("complete") == 18:
            break
        time.sleep(0.5)
    run_program("backup", "plant.tar.zst")
    run_program("down", expected=VERDICT_STATUSES)
    restore_status = interrupt_restore(directory)
    entries = os.listdir(directory / "runs/new") if (directory / "runs/new").is_dir() else []
    if restore_status != 0 and not entries:
        return False, "the interrupted restore has removed its files"
    result = run_program("up", "--directory", "runs/new", expected=None)
    if result.returncode != 0:
        return False, f"up refuses the directory: {result.stderr.strip()}"
    unit_count = len(
        json.loads(run_program("status", "--json", "--directory", "runs/new", expected=VERDICT_STATUSES).stdout)[
            "units"
        ]
    )
    return unit_count != 3, f"restore exits with {restore_status}, and up starts {unit_count} units; the backup has 3"


if __name__ == "__main__":
    run_check(check_bug)
