"""A load rejection in s2 makes the healthy s1 fail. --control moves it by 14 ms, to just before an exchange."""

from harness.check import IS_CONTROL, run_check
from harness.commands import list_clauses, run_scenario

VOLTAGE_SCENARIO = """
duration_ms = 9000

[[station]]
plant.unit_count = 1
generator = {{ rating_mva = 50, active_power_pu = 0.3 }}

[[station]]
plant.unit_count = 1
generator = {{ rating_mva = 400, setpoint_pu = 1.05 }}
grid.lines = [{{ r_pu = 0.02, x_pu = 0.4 }}]

[[event]]
at_ms = {at_ms}
type = "load_rejection"
target = "s2.u01"
"""
JOINT_SCENARIO = """
duration_ms = 14000
plant.station_count = 2
plant.unit_count = 1

[[event]]
at_ms = {at_ms}
type = "load_rejection"
target = "s2.u01"

[[event]]
at_ms = 100
type = "station_setpoint"
target = "s1"
mode = "bus_voltage"
value_pu = 1.0
"""


def check_bug(directory):
    offset_ms = 19 if IS_CONTROL else 5
    findings, verdicts = [], []
    for name, scenario, start_ms in (("voltage", VOLTAGE_SCENARIO, 1000), ("joint", JOINT_SCENARIO, 5000)):
        _, _, report = run_scenario(directory, name, scenario.format(at_ms=start_ms + offset_ms))
        verdicts.append(report["verdict"])
        findings.append(f"{name} control, at_ms = {start_ms + offset_ms}: {report['verdict']} {list_clauses(report)}")
    return "fail" in verdicts, "; ".join(findings)


if __name__ == "__main__":
    run_check(check_bug)
