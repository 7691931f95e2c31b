"""A resynchronisation hides an overload that ends in a pole slip. --control leaves out the load rejection."""

from harness.check import IS_CONTROL, run_check
from harness.commands import export_rows, list_clauses, run_scenario

SCENARIO = """
duration_ms = 15000
plant.unit_count = 1
generator.active_power_pu = 0.9
generator.parameter_spread = 0
regulator.oel_limit_pu = 1.55
grid.lines = [{ r_pu = 0.02, x_pu = 0.7 }]
"""
LOAD_REJECTION = """
[[event]]
at_ms = 1000
type = "load_rejection"
target = "u01"
duration_ms = 500
"""


def check_bug(directory):
    scenario = SCENARIO + ("" if IS_CONTROL else LOAD_REJECTION)
    run_directory, _, report = run_scenario(directory, "run", scenario)
    if report["verdict"] != "pass":
        return False, f"verdict {report['verdict']}"
    power_pu = float(export_rows(run_directory, "machines", "--from-ms", "14998")[-1]["active_power_pu"])
    options = ["--set", "duration_ms=200000"]
    _, _, long_report = run_scenario(directory, "long", scenario, *options)
    return "lost_synchronism" in list_clauses(long_report), (
        f"pass at active_power_pu={power_pu:.3f} of 0.9; without a further event, 200 s give "
        f"{long_report['verdict']} {list_clauses(long_report)}"
    )


if __name__ == "__main__":
    run_check(check_bug)
