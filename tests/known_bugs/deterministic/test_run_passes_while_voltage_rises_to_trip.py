"""A run passes while overspeed drives the voltage towards a trip. --control leaves out the load rejection."""

from harness.check import IS_CONTROL, run_check
from harness.commands import export_rows, list_clauses, run_scenario

SCENARIO = """
duration_ms = 7200
plant.unit_count = 1
regulator.limiters_enabled = false

[[event]]
at_ms = 100
type = "setpoint"
target = "u01"
mode = "field_current"
value_pu = 1.25
"""
LOAD_REJECTION = """
[[event]]
at_ms = 4000
type = "load_rejection"
target = "u01"
"""


def check_bug(directory):
    scenario = SCENARIO + ("" if IS_CONTROL else LOAD_REJECTION)
    run_directory, _, report = run_scenario(directory, "run", scenario)
    voltages_pu = [float(row["voltage_pu"]) for row in export_rows(run_directory, "machines", "--from-ms", "6200")]
    _, _, long_report = run_scenario(directory, "long", scenario, "--set", "duration_ms=8200")
    return (
        report["verdict"] == "pass" and "tripped" in list_clauses(long_report),
        (
            f"{report['verdict']}, with a voltage from {voltages_pu[0]:.3f} to {voltages_pu[-1]:.3f} pu in the last"
            f" second; one second longer: {long_report['verdict']} {list_clauses(long_report)}"
        ),
    )


if __name__ == "__main__":
    run_check(check_bug)
