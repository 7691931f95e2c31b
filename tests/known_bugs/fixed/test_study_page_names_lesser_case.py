"""The first page must name the case with the most breaches. With --control, one unit makes the worst cases equal."""

import re

from harness.check import IS_CONTROL, run_check
from harness.commands import run_command
from harness.pages import read_page_text

SCENARIO = f"""duration_ms = 300
plant = {{ unit_count = {1 if IS_CONTROL else 2}, sensors_per_unit = 3, bridges_per_unit = 2 }}
link."b.hall/up".delay_us = 450
"""


def check_bug(directory):
    output_directory, _, study = run_command(directory, "study", SCENARIO, "contingency", "contingency.json",
                                             "--at-ms", 50, "--failure-ms", 100)
    expected_count = max(case["promises"]["freshness"]["violation_count"] for case in study["cases"])
    text = read_page_text(output_directory / "contingency.html")
    count = int(re.search(r"missed in a row .*?([\d,]+) breaches", text)[1].replace(",", ""))
    return count < expected_count, f"the page has {count} breaches of freshness, and the worst case {expected_count}"


if __name__ == "__main__":
    run_check(check_bug)
