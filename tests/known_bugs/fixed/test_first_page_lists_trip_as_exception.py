"""A voltage that collapses in a trip is not an exception that was used. --control has no trip."""

import re

from harness.check import IS_CONTROL, run_check
from harness.commands import run_scenario
from harness.pages import read_page_text

SCENARIO = f"""duration_ms = 3000
plant.unit_count = 1
generator = {{ setpoint_pu = 1.05, overvoltage_trip_pu = {1.3 if IS_CONTROL else 1.04}, overvoltage_delay_s = 0.5 }}
"""


def check_bug(directory):
    run_directory, process, _ = run_scenario(directory, "run", SCENARIO)
    assert re.search(r"worst error .*, 0 excused", process.stdout)
    section = re.search("Exceptions that were used (.*?) Checksums", read_page_text(run_directory / "report.html"))[1]
    return "Voltage over" in section, f"no excursion was excused, and the exceptions are: {section}"


if __name__ == "__main__":
    run_check(check_bug)
