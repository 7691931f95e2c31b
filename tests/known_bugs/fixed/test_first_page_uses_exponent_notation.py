"""The first page must write a latency of 12,000 us in digits. --control has a latency of 1,200 us."""

import re

from harness.check import IS_CONTROL, run_check
from harness.commands import run_scenario
from harness.pages import read_page_text

SCENARIO = f"""duration_ms = 300
plant.unit_count = 1
event = [{{ at_ms = 100, type = "slow", target = "u01.s1", delay_us = {1200 if IS_CONTROL else 12000} }}]
link."u01.s2/?".delay_us = {1200 if IS_CONTROL else 12000}
"""


def check_bug(directory):
    text = read_page_text(run_scenario(directory, "run", SCENARIO)[0] / "report.html")
    figure = re.search(r"Control latency \(µs\): (\S+) of 400", text)[1]
    return "e+" in figure, f"the least margin is {figure} of 400"


if __name__ == "__main__":
    run_check(check_bug)
