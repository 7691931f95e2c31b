"""A station that follows its target at the full ramp is outside, as limited.

--control raises the unused upper end of the range.
"""

from harness.check import IS_CONTROL, run_check
from harness.commands import export_rows, list_clauses, run_scenario

SCENARIO = """
duration_ms = 12000
plant.unit_count = 2
regulator = {{ setpoint_min_pu = 0.95, setpoint_max_pu = {setpoint_max_pu} }}
generator.setpoint_pu = 1.045

[[event]]
at_ms = 1000
type = "station_setpoint"
mode = "bus_voltage"
value_pu = 1.01
"""


def check_bug(directory):
    run_directory, _, report = run_scenario(
        directory, "run", SCENARIO.format(setpoint_max_pu=1.1 if IS_CONTROL else 1.05)
    )
    limited_count = sum(row["limiter_mask"] != "0" for row in export_rows(run_directory, "controllers"))
    max_reference_pu = max(float(row["reference_pu"]) for row in export_rows(run_directory, "machines"))
    if limited_count != 0 or max_reference_pu > 1.049:
        raise RuntimeError(f"a limit acts: limited_count={limited_count}, max_reference_pu={max_reference_pu}")
    return (
        report["verdict"] != "pass",
        (
            f"verdict {report['verdict']} {list_clauses(report)}; no limiter acts, and the highest reference is "
            f"{max_reference_pu:.4f} pu"
        ),
    )


if __name__ == "__main__":
    run_check(check_bug)
