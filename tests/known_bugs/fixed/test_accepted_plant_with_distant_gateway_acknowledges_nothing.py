"""analyze accepts a plant whose setpoints all time out. --control shortens the link of the gateway."""

import subprocess

from harness.check import IS_CONTROL, PROGRAM, run_check
from harness.commands import export_rows, list_clauses, run_scenario

SCENARIO = """
duration_ms = 1500
plant = {{ unit_count = 1, gateway_count = 1 }}
timing = {{ cycle_us = 500, deadline_us = 150 }}
link."gateway1/?".delay_us = {delay_us}

[[event]]
at_ms = 300
type = "setpoint"
target = "u01"
value_pu = 1.002
repeat_count = 8
repeat_interval_ms = 101.3
"""


def check_bug(directory):
    run_directory, _, report = run_scenario(directory, "run", SCENARIO.format(delay_us=3000 if IS_CONTROL else 3900))
    analysis = subprocess.run([PROGRAM, "analyze", str(directory / "run.toml")], capture_output=True, timeout=60)
    results = [row["result"] for row in export_rows(run_directory, "setpoints")]
    acknowledged_count = results.count("acknowledged")
    return analysis.returncode == 0 and acknowledged_count < len(results), (
        f"analyze exits {analysis.returncode}; {acknowledged_count} of {len(results)} requests were acknowledged, "
        f"verdict {report['verdict']} {list_clauses(report)}"
    )


if __name__ == "__main__":
    run_check(check_bug)
