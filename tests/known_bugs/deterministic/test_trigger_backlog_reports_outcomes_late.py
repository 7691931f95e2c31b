"""All sensors restart late in an outage of both archives with 600 triggers. --control does not restart them."""

from harness.check import IS_CONTROL, run_check
from harness.commands import list_clauses, run_scenario

SCENARIO = """duration_ms = 35000
plant = {{ unit_count = 1, sensors_per_unit = 8, bridges_per_unit = 2 }}
recorder = {{ sample_rate_hz = 1000, pre_trigger_ms = 0, post_trigger_ms = 20 }}
event = [
  {{ type = "crash", target = "archive*", at_ms = 100, duration_ms = 24900 }},
  {{ type = "trigger_record", target = "u01", at_ms = 200, repeat_count = 600, repeat_interval_ms = 40 }},
  {restart}
]
"""
RESTART = '{ type = "crash", target = "u01.s*", at_ms = 24500, duration_ms = 5 },'


def check_bug(directory):
    _, _, report = run_scenario(directory, "run", SCENARIO.format(restart="" if IS_CONTROL else RESTART))
    verdict = report["promises"]["records"]["verdict"]
    return verdict == "fail", f"records is {verdict} {list_clauses(report)}"


if __name__ == "__main__":
    run_check(check_bug)
