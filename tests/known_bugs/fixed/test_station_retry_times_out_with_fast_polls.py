"""With fast polls, a station's retry times out in its wait for statuses. --control has the default poll time."""

from harness.check import IS_CONTROL, run_check
from harness.commands import export_rows, list_clauses, run_command

SCENARIO = f"""
duration_ms = 1500
plant.unit_count = 6
timing.background_poll_us = {1875 if IS_CONTROL else 350}

[[event]]
at_ms = 100
type = "crash"
target = "u0?.c1"

[[event]]
at_ms = 335
type = "station_setpoint"
mode = "bus_voltage"
value_pu = 0.996
gateway = "gateway2"
request_id = "px-0-shift"
retries = "retry"
"""


def check_bug(directory):
    output_directory, _, report = run_command(directory, "run", SCENARIO, "run", "report.json")
    results = {f"{row['result']} {row['reason']}".strip() for row in export_rows(output_directory, "setpoints")}
    return results != {"acknowledged"}, f"results: {sorted(results)}; {report['verdict']}: {list_clauses(report)}"


if __name__ == "__main__":
    run_check(check_bug)
