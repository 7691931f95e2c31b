"""The first page's "Worst raw figure" of `freshness` must have nothing excused."""

import re
import subprocess

from harness.check import IS_CONTROL, PROGRAM, run_check

SCENARIO = """duration_ms = 300
plant = { unit_count = 1, sensors_per_unit = 3, bridges_per_unit = 2 }
"""


def check_bug(directory):
    scenario_path = directory / "sign-off.toml"
    scenario_path.write_text(SCENARIO)
    options = [] if IS_CONTROL else ["--extended"]
    subprocess.run(
        [PROGRAM, "contingency", scenario_path, *options, "--jobs", "4", "--output", directory / "study"],
        capture_output=True,
        check=True,
    )
    page = (directory / "study/contingency.html").read_text()
    stated_count = int(re.search(r"(\d+) missed in a row", page)[1])
    # With --extended, each bridge is paused and cut off once, for 300 cycles in a row.
    least_count = 0 if IS_CONTROL else 290
    return (
        stated_count < least_count,
        f"worst raw figure: {stated_count} missed in a row; expected at least {least_count}",
    )


if __name__ == "__main__":
    run_check(check_bug)
