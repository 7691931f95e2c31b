"""An event at exactly duration_ms is accepted, never happens, and the run passes. --control moves it 1 ms later."""

from pathlib import Path

from harness.check import IS_CONTROL, run_check
from harness.commands import export_rows, run_program

SCENARIO = f"""duration_ms = 1000
plant.unit_count = 1
event = [{{ at_ms = {1001 if IS_CONTROL else 1000}, type = "grid_fault", reactance_pu = 0.001, duration_ms = 900 }}]
"""


def check_bug(directory):
    Path("scenario.toml").write_text(SCENARIO)
    result = run_program("run", "scenario.toml", "--output", "run", "--jobs", 1, expected=None)
    is_ignored = result.returncode == 0 and not export_rows(directory / "run", "events")
    return is_ignored and not result.stderr, f"exit status {result.returncode}, standard error {result.stderr!r}"


if __name__ == "__main__":
    run_check(check_bug)
