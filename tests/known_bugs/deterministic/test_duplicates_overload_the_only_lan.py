"""A rack's link duplicates every frame of 50 units while the other LAN is down. --control duplicates half of them."""

from harness.check import IS_CONTROL, run_check
from harness.commands import run_scenario

SCENARIO = f"""duration_ms = 100
plant.unit_count = 50
event = [
  {{ at_ms = 10, type = "link_down", target = "b.hall/up" }},
  {{ at_ms = 10, type = "link_noise", target = "a.rack1/up", duplicate_ratio = {0.5 if IS_CONTROL else 1} }},
]
"""


def check_bug(directory):
    verdict = run_scenario(directory, "run", SCENARIO)[2]["promises"]["deadline"]["verdict"]
    return verdict != "pass", f"deadline is {verdict}"


if __name__ == "__main__":
    run_check(check_bug)
