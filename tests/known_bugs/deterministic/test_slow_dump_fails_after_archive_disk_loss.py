"""An archive loses its disk and fetches two triggers' records at 1 Mbit/s. --control keeps the disk."""

from harness.check import IS_CONTROL, run_check
from harness.commands import list_clauses, run_scenario

DISK = "kept" if IS_CONTROL else "empty"
SCENARIO = f"""
duration_ms = 140000
plant.unit_count = 1
plant.bridges_per_unit = 2
plant.sensors_per_unit = 3
recorder.dump_rate_mbit_s = 1
event = [
    {{ at_ms = 18019, type = "trigger_record", target = "u01" }},
    {{ at_ms = 71534, type = "trigger_record", target = "u01" }},
    {{ at_ms = 98356, type = "crash", target = "archive2", disk = "{DISK}", duration_ms = 3000 }},
]
"""


def check_bug(root):
    report = run_scenario(root, "run", SCENARIO)[2]
    return "not_replicated" in list_clauses(report), f"{report['verdict']}: {list_clauses(report)}"


if __name__ == "__main__":
    run_check(check_bug)
