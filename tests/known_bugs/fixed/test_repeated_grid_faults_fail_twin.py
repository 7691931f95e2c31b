"""In joint control, a plant without equipment faults fails twin_deviation after repeated short grid faults.

--control uses the mode voltage instead of joint control.
"""

from harness.check import IS_CONTROL, run_check
from harness.commands import list_clauses, run_scenario

SCENARIO = """
duration_ms = 12000
plant.unit_count = 2

[[event]]
at_ms = 992
type = "grid_fault"
reactance_pu = 0.138
duration_ms = 37
repeat_count = 6
repeat_interval_ms = 318
"""
JOINT_TARGET = """
[[event]]
at_ms = 50
type = "station_setpoint"
mode = "reactive_power"
value_pu = -0.113
"""


def check_bug(directory):
    _, _, report = run_scenario(directory, "run", SCENARIO + ("" if IS_CONTROL else JOINT_TARGET))
    return any("twin_deviation" in clause for clause in list_clauses(report)), (
        f"verdict {report['verdict']} {list_clauses(report)}; max_twin_deviation_pct is "
        f"{report['metrics']['max_twin_deviation_pct']:.3f}"
    )


if __name__ == "__main__":
    run_check(check_bug)
