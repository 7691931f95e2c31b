"""A healthy station in joint control fails when another station raises its setpoints.

--control moves its bus further with a grid_voltage event instead.
"""

from harness.check import IS_CONTROL, run_check
from harness.commands import export_rows, list_clauses, run_scenario

SCENARIO = """
duration_ms = 16000

[[station]]
plant.unit_count = 1
generator.rating_mva = 50

[[station]]
plant.unit_count = 2
generator.rating_mva = 300

[[event]]
at_ms = 100
type = "station_setpoint"
target = "s1"
mode = "bus_voltage"
value_pu = 1.0

[[event]]
at_ms = 8000
"""
SETPOINT_EVENT = 'type = "setpoint"\ntarget = "s2.u*"\nvalue_pu = 1.05\n'
GRID_EVENT = 'type = "grid_voltage"\nvalue_pu = 1.012\n'


def check_bug(directory):
    run_directory, _, report = run_scenario(directory, "run", SCENARIO + (GRID_EVENT if IS_CONTROL else SETPOINT_EVENT))
    rows = export_rows(run_directory / "stations" / "s1", "machines", "--from-ms", "8000")
    max_error_pu = max(abs(float(row["bus_voltage_pu"]) - 1) for row in rows)
    return (
        report["verdict"] == "fail",
        (
            f"verdict {report['verdict']} {list_clauses(report)}; the largest error of the bus of s1 is"
            f" {max_error_pu:.4f} pu"
        ),
    )


if __name__ == "__main__":
    run_check(check_bug)
