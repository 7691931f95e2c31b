"""A study's cases that fail the only gateway of joint control are `outside`, but have is_beyond_premise = false.

--control has two gateways.
"""

from harness.check import IS_CONTROL, run_check
from harness.commands import run_command

SCENARIO = f"""
duration_ms = 8000
plant = {{ unit_count = 1, gateway_count = {2 if IS_CONTROL else 1}, sensors_per_unit = 3, bridges_per_unit = 2 }}
network.topology = "unit-cells"
event = [{{ at_ms = 10, type = "station_setpoint", mode = "bus_voltage", value_pu = 0.995 }}]
"""


def check_bug(directory):
    _, _, report = run_command(directory, "study", SCENARIO, "contingency", "contingency.json", "--extended",
                               "--at-ms", 1000, "--failure-ms", 3000)
    cases = [f"{case['type']} {case['target']}" for case in report["cases"]
             if case["verdict"] == "outside" and not case["is_beyond_premise"]]
    return cases, f"outside, but not beyond the premise: {cases}; warnings: {report['study']['warnings']}"


if __name__ == "__main__":
    run_check(check_bug)
