"""A run passes at an unstable final load that the governor has set.

--control gives the plant file that load instead.
"""

from harness.check import IS_CONTROL, run_check
from harness.commands import export_rows, list_clauses, run_scenario

PLANT = """
plant.unit_count = 1
governor.enabled = true
generator.parameter_spread = 0
grid.lines = [{ r_pu = 0.02, x_pu = 0.8 }]
"""
FREQUENCY_FALL = 'generator.active_power_pu = 0.7\ngrid.profile_file = "profile.csv"\n'
FINAL_LOAD = "generator.active_power_pu = 0.862\n"


def check_bug(directory):
    (directory / "profile.csv").write_text("time_ms,frequency_hz\n0,50\n1000,50\n11000,49.5\n")
    plant = PLANT + (FINAL_LOAD if IS_CONTROL else FREQUENCY_FALL)
    duration_ms = 5000 if IS_CONTROL else 90000
    run_directory, _, report = run_scenario(directory, "run", f"duration_ms = {duration_ms}" + plant)
    power_pu = float(export_rows(run_directory, "machines", "--from-ms", str(duration_ms - 2))[-1]["active_power_pu"])
    if not 0.85 < power_pu < 0.87:
        raise RuntimeError(f"unexpected final active_power_pu={power_pu}")
    if report["verdict"] != "pass":
        return False, f"verdict {report['verdict']} at a final load of {power_pu:.3f} pu"
    _, _, long_report = run_scenario(directory, "long", "duration_ms = 240000" + plant)
    if "undamped_oscillation" not in list_clauses(long_report):
        raise RuntimeError("the operating point is stable in the long run")
    return True, (
        f"verdict {report['verdict']} at a final load of {power_pu:.3f} pu; "
        f"without any further event, 240 s give {long_report['verdict']}: {list_clauses(long_report)}"
    )


if __name__ == "__main__":
    run_check(check_bug)
