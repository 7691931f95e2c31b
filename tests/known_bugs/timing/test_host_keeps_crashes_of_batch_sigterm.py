"""Sends SIGTERM to a controller and then to its host, and starts the host again. --control signals only the host."""

import json
import os
import signal
import subprocess

from harness.check import IS_CONTROL, PROGRAM, HarnessError, run_check, wait_for_value
from harness.commands import VERDICT_STATUSES, run_program

ARGUMENTS = ["host", "scenario.toml", "--placement", "placement.toml", "--name", "a", "--output", "a", "--jobs", "1"]
# The bridge leaves processes.json when it crashes, which shows the plant's time.
SCENARIO = """duration_ms = 4000
plant.unit_count = 2
event = [
  { at_ms = 10, type = "crash", target = "u02.b8" },
  { at_ms = 2000, type = "crash", target = "u01.b8" },
]
"""


def check_bug(root):
    def wait_for_crash(node):
        def read_table():
            table = json.loads((root / "a/processes.json").read_text())
            return "u02.b7" in table and "archive2" in table and node not in table and table

        return wait_for_value(read_table, f"the crash of {node}")

    (root / "scenario.toml").write_text(SCENARIO)
    (root / "placement.toml").write_text('host = [{ name = "a", address = "127.0.0.1", stations = [1] }]')
    run_program("keygen", "plant.key")
    host = subprocess.Popen([PROGRAM, *ARGUMENTS, "--speed", "0.5"])
    process_ids = wait_for_crash("u02.b8")
    if not IS_CONTROL:
        os.kill(process_ids["u01.c1"], signal.SIGTERM)
    wait_for_crash("u01.b8")
    host.terminate()
    if host.wait(120) not in (3, -signal.SIGTERM):
        raise HarnessError(f"SIGTERM has not interrupted the run: exit status {host.returncode}")
    run_program(*ARGUMENTS, expected=VERDICT_STATUSES)
    targets = [event["target"] for event in json.loads((root / "a/report.json").read_text())["events"]]
    return "u01.c1" in targets, f"the continued run has crashes of {targets}"


if __name__ == "__main__":
    run_check(check_bug)
