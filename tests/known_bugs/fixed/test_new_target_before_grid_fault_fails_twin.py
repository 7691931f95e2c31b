"""A new reactive power target shortly before a grid fault fails twin_deviation without any equipment fault.

--control sends the new target 400 ms earlier.
"""

from harness.check import IS_CONTROL, run_check
from harness.commands import list_clauses, run_scenario

SCENARIO = """
duration_ms = 12000
plant.unit_count = 2

[[event]]
at_ms = 50
type = "station_setpoint"
mode = "reactive_power"
value_pu = -0.104

[[event]]
at_ms = {at_ms}
type = "station_setpoint"
mode = "reactive_power"
value_pu = -0.124

[[event]]
at_ms = 1162
type = "grid_fault"
reactance_pu = 0.057
duration_ms = 99
"""


def check_bug(directory):
    _, _, report = run_scenario(directory, "run", SCENARIO.format(at_ms=553 if IS_CONTROL else 953))
    return any("twin_deviation" in clause for clause in list_clauses(report)), (
        f"verdict {report['verdict']} {list_clauses(report)}; max_twin_deviation_pct is "
        f"{report['metrics']['max_twin_deviation_pct']:.3f}"
    )


if __name__ == "__main__":
    run_check(check_bug)
