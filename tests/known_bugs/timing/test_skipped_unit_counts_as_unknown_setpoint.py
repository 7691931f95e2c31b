"""Sends a station setpoint while one unit is in the mode off, and reads the counts."""

import json
import time

from harness.check import IS_CONTROL, run_check
from harness.commands import VERDICT_STATUSES, run_program


def check_bug(directory):
    try:
        run_program("up", "--set", "plant.unit_count=3", expected=VERDICT_STATUSES)
        mode = "voltage" if IS_CONTROL else "off"
        run_program("setpoint", "u01", "1.0", "--mode", mode)
        time.sleep(1)
        run_program("setpoint", "station", "1.0", "--mode", "bus_voltage")
        time.sleep(1)
    finally:
        run_program("down", expected=None)
    unknown_count = json.loads((directory / "runs/plant/report.json").read_text())["metrics"]["setpoints_unknown"]
    return unknown_count > 0, f"every request was acknowledged, and setpoints_unknown is {unknown_count}"


if __name__ == "__main__":
    run_check(check_bug)
