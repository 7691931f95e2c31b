"""In joint control, a plant fails twin_deviation if a gateway boots in a grid fault.

--control restarts the gateway 1 s earlier.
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
value_pu = -0.125

[[event]]
at_ms = 2158
type = "grid_fault"
reactance_pu = 0.116
duration_ms = 125

[[event]]
at_ms = {at_ms}
type = "crash"
target = "gateway1"
duration_ms = 250
"""


def check_bug(directory):
    _, _, report = run_scenario(directory, "run", SCENARIO.format(at_ms=953 if IS_CONTROL else 1953))
    return any("twin_deviation" in clause for clause in list_clauses(report)), (
        f"verdict {report['verdict']} {list_clauses(report)}; max_twin_deviation_pct is "
        f"{report['metrics']['max_twin_deviation_pct']:.3f}"
    )


if __name__ == "__main__":
    run_check(check_bug)
