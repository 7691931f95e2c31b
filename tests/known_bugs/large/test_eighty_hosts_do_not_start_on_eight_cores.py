"""Runs a cascade of 16 stations on 80 hosts, which share 8 cores. With --control it has 4 stations and 20 hosts."""

import os
import subprocess
from pathlib import Path

from harness.check import IS_CONTROL, PROGRAM, run_check

STATION_COUNT = 4 if IS_CONTROL else 16
TIMEOUT_S = 90


def check_bug(_):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-8:])
    Path("scenario.toml").write_text(f"duration_ms = 200\nplant = {{unit_count = 1, station_count = {STATION_COUNT}}}")
    command = [PROGRAM, "host", "scenario.toml", "--local", str(5 * STATION_COUNT), "--output", "run", "--jobs", "1"]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    except subprocess.TimeoutExpired:
        return True, f"the run has not ended after {TIMEOUT_S} s"
    assert result.returncode != 2, result.stderr
    return result.returncode != 0, f"exit status {result.returncode}"


if __name__ == "__main__":
    run_check(check_bug)
