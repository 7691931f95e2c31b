"""Only one sensor accepts a trigger, and is then cut off for 1.5 s. --control cuts it off for 0.5 s."""

from harness.check import IS_CONTROL, run_check
from harness.commands import export_rows, run_scenario

SCENARIO = f"""duration_ms = 4000
plant.unit_count = 1
recorder = {{ pre_trigger_ms = 50, post_trigger_ms = 100 }}
event = [
  {{ at_ms = 400, type = "isolate", target = "u01.s1", duration_ms = {500 if IS_CONTROL else 1500} }},
  {{ at_ms = 450, type = "sensor_fault", target = "u01.s1", mode = "gain", gain = 0.5, duration_ms = 30 }},
]
"""


def check_bug(directory):
    rows = export_rows(run_scenario(directory, "run", SCENARIO)[0], "records")
    reasons = [row["reason"] for row in rows]
    return "trigger_missed" in reasons, f"the records have the reasons {reasons}"


if __name__ == "__main__":
    run_check(check_bug)
