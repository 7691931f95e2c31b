"""One of two bridges is isolated during a grid fault of 700 ms, within the premise. --control has eight bridges."""

from harness.check import IS_CONTROL, run_check
from harness.commands import list_clauses, run_scenario

SCENARIO = f"""duration_ms = 4000
plant = {{ unit_count = 1, bridges_per_unit = {8 if IS_CONTROL else 2} }}
event = [
  {{ at_ms = 100, type = "isolate", target = "u01.b1" }},
  {{ at_ms = 500, type = "grid_fault", reactance_pu = 0.3, duration_ms = 700 }},
]
"""


def check_bug(directory):
    _, _, report = run_scenario(directory, "run", SCENARIO)
    return "twin_deviation" in list_clauses(report), f"verdict {report['verdict']} {list_clauses(report)}"


if __name__ == "__main__":
    run_check(check_bug)
