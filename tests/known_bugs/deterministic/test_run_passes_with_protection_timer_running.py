"""A run passes while the overvoltage protection has picked up and will trip. --control ends below the pickup."""

from harness.check import IS_CONTROL, run_check
from harness.commands import list_clauses, run_scenario

SCENARIO = f"""
duration_ms = 8000
plant.unit_count = 1
generator.overvoltage_trip_pu = 1.08
generator.overvoltage_delay_s = 10

[[event]]
at_ms = 100
type = "setpoint"
target = "u01"
value_pu = {1.06 if IS_CONTROL else 1.09}
"""


def check_bug(directory):
    _, _, report = run_scenario(directory, "run", SCENARIO)
    _, _, long_report = run_scenario(directory, "long", SCENARIO, "--set", "duration_ms=20000")
    return report["verdict"] == "pass" and "tripped" in list_clauses(long_report), (
        f"8 s: {report['verdict']}; "
        f"20 s without a further event: {long_report['verdict']} {list_clauses(long_report)}"
    )


if __name__ == "__main__":
    run_check(check_bug)
