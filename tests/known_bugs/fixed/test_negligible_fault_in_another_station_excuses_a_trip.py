"""A trip without a cause becomes outside after a negligible fault in another station.

--control puts that fault in the same station.
"""

from harness.check import IS_CONTROL, run_check
from harness.commands import list_clauses, run_scenario

SCENARIO = """
duration_ms = 5000

[[station]]
plant.unit_count = 1
generator = {{ setpoint_pu = 1.05, overvoltage_trip_pu = 1.04, overvoltage_delay_s = 2 }}

[[station]]
plant.unit_count = 1

[[event]]
at_ms = 500
type = "grid_fault"
target = "{target}"
reactance_pu = 1000
duration_ms = 10
"""


def check_bug(directory):
    _, _, report = run_scenario(directory, "run", SCENARIO.format(target="s1" if IS_CONTROL else "s2"))
    if not any("tripped" in clause for clause in list_clauses(report)):
        raise RuntimeError("the unit did not trip")
    return report["verdict"] != "fail", f"verdict {report['verdict']} {list_clauses(report)}"


if __name__ == "__main__":
    run_check(check_bug)
