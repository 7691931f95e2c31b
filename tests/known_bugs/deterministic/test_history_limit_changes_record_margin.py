"""Runs two triggers 23 s apart with a whole and a limited history. --control has only the first trigger."""

from harness.check import IS_CONTROL, run_check
from harness.commands import run_scenario

SCENARIO = f"""duration_ms = 62000
plant.unit_count = 1

[[event]]
type = "trigger_record"
target = "u01"
at_ms = 15000
repeat_count = {1 if IS_CONTROL else 2}
repeat_interval_ms = 23000
"""


def check_bug(root):
    reports = [run_scenario(root, f"run{size}", SCENARIO, "--history-mib", size)[2] for size in (2048, 1)]
    whole_pct, limited_pct = (report["promises"]["records"]["margin_pct"] for report in reports)
    return whole_pct != limited_pct, f"the margin of records is {whole_pct}%, and {limited_pct}% with --history-mib 1"


if __name__ == "__main__":
    run_check(check_bug)
