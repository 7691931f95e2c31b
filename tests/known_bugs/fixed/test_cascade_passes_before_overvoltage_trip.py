"""Ends a cascade's run while a unit approaches its overvoltage pickup. --control has only one station."""

from harness.check import IS_CONTROL, run_check
from harness.commands import run_scenario

SCENARIO = f"""
duration_ms = 6000
plant.unit_count = 1
plant.station_count = {1 if IS_CONTROL else 2}
grid.fluctuation_pu = 0
generator.overvoltage_trip_pu = 1.049

[[event]]
at_ms = 100
type = "setpoint"
target = "u01"
mode = "reactive_power"
value_pu = 0.25
"""


def check_bug(root):
    verdict = run_scenario(root, "short", SCENARIO)[2]["verdict"]
    _, process, report = run_scenario(root, "long", SCENARIO, "--set", "duration_ms=12000")
    has_tripped = "tripped by the overvoltage protection" in process.stdout
    return verdict == "pass" and has_tripped, f"6 s: {verdict}; 12 s: {report['verdict']}, has_tripped: {has_tripped}"


if __name__ == "__main__":
    run_check(check_bug)
