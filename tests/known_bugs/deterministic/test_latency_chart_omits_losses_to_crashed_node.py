"""The latency chart must mark the losses to a crashed node if its caption says so. --control isolates the node."""

from harness.check import IS_CONTROL, run_check
from harness.commands import run_scenario
from harness.pages import read_charts, read_page_text

SCENARIO = f"""duration_ms = 1000
plant.unit_count = 1
event = [
  {{ at_ms = 300, type = "{'isolate' if IS_CONTROL else 'crash'}", target = "u01.c1", duration_ms = 100 }},
  {{ at_ms = 700, type = "isolate", target = "u01.c2", duration_ms = 100 }},
]
"""


def check_bug(directory):
    path = run_scenario(directory, "run", SCENARIO)[0] / "report.html"
    bands = read_charts(path)["Worst control latency (deadline 400 us)"]["bands"]
    is_marked = any(band["start"] < 350 < band["end"] for band in bands)
    return "also if that subscriber was down" in read_page_text(path) and not is_marked, f"the amber bands are {bands}"


if __name__ == "__main__":
    run_check(check_bug)
