"""A delay of 1 us in the only gateway turns an oscillating joint control from fail into outside.

--control delays an archive.
"""

from harness.check import IS_CONTROL, run_check
from harness.commands import list_clauses, run_scenario

SCENARIO = """
duration_ms = 20000
plant = {{ unit_count = 2, gateway_count = 1 }}
regulator.reactive_power_gain_per_s = 10

[[event]]
at_ms = 50
type = "station_setpoint"
mode = "reactive_power"
value_pu = 0.1

[[event]]
at_ms = 0
type = "slow"
target = "{target}"
delay_us = 1
"""


def check_bug(directory):
    _, _, report = run_scenario(directory, "run", SCENARIO.format(target="archive1" if IS_CONTROL else "gateway1"))
    if not any("undamped_oscillation" in clause for clause in list_clauses(report)):
        raise RuntimeError("the plant did not oscillate")
    return report["verdict"] != "fail", f"verdict {report['verdict']} {list_clauses(report)}"


if __name__ == "__main__":
    run_check(check_bug)
