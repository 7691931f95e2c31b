"""Two cuts and a switch's reboot on a ring must name no other cable. --control has only the first cut."""

import re

from harness.check import IS_CONTROL, run_check
from harness.commands import export_rows, run_scenario

SCENARIO = """duration_ms = 6000
plant.unit_count = 3
network.topology = "hsr-ring"
event = [
  {{ at_ms = 200, type = "link_down", target = "?.u02/ring" }},
  {further_events}
]
"""
FURTHER_EVENTS = """{ at_ms = 700, type = "link_down", target = "?.u03/ring", duration_ms = 3000 },
  { at_ms = 4500, type = "switch_reboot", target = "?.rack2", duration_ms = 500 },"""


def check_bug(directory):
    scenario = SCENARIO.format(further_events="" if IS_CONTROL else FURTHER_EVENTS)
    rows = export_rows(run_scenario(directory, "run", scenario)[0], "alarms")
    subjects = {row["subject"] for row in rows if row["alarm"] == "link_down"}
    return any(re.search("(rack4|u01)/ring", subject) for subject in subjects), f"link_down names {sorted(subjects)}"


if __name__ == "__main__":
    run_check(check_bug)
