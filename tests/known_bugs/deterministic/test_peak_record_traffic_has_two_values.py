"""The report's peak of record traffic must be that of its port's chart. --control triggers no record."""

import re

from harness.check import IS_CONTROL, run_check
from harness.commands import run_scenario
from harness.pages import read_charts, read_page_text

SCENARIO = "duration_ms = 1500\nplant.unit_count = 2\n"
TRIGGER = 'event = [{ at_ms = 1000, type = "trigger_record", target = "u*" }]'


def check_bug(directory):
    path = run_scenario(directory, "run", SCENARIO + ("" if IS_CONTROL else TRIGGER))[0] / "report.html"
    match = re.search(r"Peak record traffic on a port with control frames \(Mbit/s\) ([\d.]+)", read_page_text(path))
    expected_mbit_s = max(max(series["values"]) for caption, chart in read_charts(path).items() if "hall" in caption
                          for series in chart["series"] if series["name"] == "record")
    has_bug = match and abs(float(match[1]) - expected_mbit_s) > 1
    return has_bug, f"the metrics have {match and match[1]} Mbit/s, and the chart {expected_mbit_s}"


if __name__ == "__main__":
    run_check(check_bug)
