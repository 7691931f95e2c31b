"""A plant without equipment faults or noise fails twin_deviation in joint control.

--control moves the grid fault by 5 ms.
"""

from harness.check import IS_CONTROL, run_check
from harness.commands import list_clauses, run_scenario

SCENARIO = """
duration_ms = 16000
plant.unit_count = 2
sensor.noise_rms_pu = 0
generator.rating_mva = 100
unit.u01.generator = {{ rating_mva = 400, setpoint_pu = 0.97 }}

[[event]]
at_ms = 50
type = "station_setpoint"
mode = "reactive_power"
value_pu = -0.1

[[event]]
at_ms = {at_ms}
type = "grid_fault"
reactance_pu = 0.02
duration_ms = 150
line = 1
reclose_ms = 300
permanent = true
"""


def check_bug(directory):
    _, _, report = run_scenario(directory, "run", SCENARIO.format(at_ms=1035 if IS_CONTROL else 1030))
    return any("twin_deviation" in clause for clause in list_clauses(report)), (
        f"verdict {report['verdict']} {list_clauses(report)}; max_twin_deviation_pct is "
        f"{report['metrics']['max_twin_deviation_pct']:.3f}"
    )


if __name__ == "__main__":
    run_check(check_bug)
