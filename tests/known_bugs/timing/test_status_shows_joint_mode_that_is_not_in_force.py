"""Compares each unit's mode in force with the station's mode."""

import json
import time

from harness.check import IS_CONTROL, run_check
from harness.commands import VERDICT_STATUSES, run_program


def check_bug(directory):
    try:
        run_program("up", "--set", "plant.unit_count=3", expected=VERDICT_STATUSES)
        run_program("setpoint", "station", "1.0", "--mode", "bus_voltage")
        target, mode = ("station", "reactive_power") if IS_CONTROL else ("u02", "station_reactive_power")
        run_program("setpoint", target, "0.2", "--mode", mode)
        time.sleep(3)
        status = json.loads(run_program("status", "--json", expected=VERDICT_STATUSES).stdout)
    finally:
        run_program("down", expected=None)
    if status["station"]["mode"] != "reactive_power":
        raise RuntimeError(f"the station's mode is {status['station']['mode']}")
    modes = {unit["name"]: unit["regulation"]["mode"] for unit in status["units"]}
    return "bus_voltage" in modes.values(), f"the station regulates reactive_power; regulation.mode is {modes}"


if __name__ == "__main__":
    run_check(check_bug)
