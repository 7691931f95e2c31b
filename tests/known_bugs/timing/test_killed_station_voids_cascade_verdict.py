"""Kills the simulator of one station of a running cascade. --control kills one of that station's nodes."""

import json
import os
import re
import signal
import time
from pathlib import Path

from harness.check import IS_CONTROL, run_check
from harness.commands import run_program
from test_running_cascade import TWO_STATIONS, start_cascade


def check_bug(_):
    with start_cascade(*TWO_STATIONS) as (_, first, second):
        first.wait_for_time(500)
        process_id = json.loads((second.directory / "processes.json").read_text())["u01.c1"]
        while not IS_CONTROL and ":" in Path(f"/proc/{process_id}/comm").read_text():
            process_id = int(re.search(r"PPid:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[1])
        os.kill(process_id, signal.SIGKILL)
        time.sleep(2)
        result = run_program("down", "--directory", "plant", expected=None)
        has_verdict = (first.directory / "report.json").exists()
        return not has_verdict, f"down exits with {result.returncode}; s1 has a report: {has_verdict}"


if __name__ == "__main__":
    run_check(check_bug)
