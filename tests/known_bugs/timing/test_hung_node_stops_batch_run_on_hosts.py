"""Under `peerex host`, a debugger holds one node's process on the executor. --control leaves the process alone."""

import ctypes
import json
import subprocess
import time
from pathlib import Path

from harness.check import IS_CONTROL, PROGRAM, run_check, wait_for_value, wait_until
from harness.plant import write_placement

PTRACE_ATTACH = 16


def check_bug(root):
    write_placement(root)
    Path("scenario.toml").write_text("duration_ms = 3000\nplant.unit_count = 1\n")
    hosts = [
        subprocess.Popen(
            [
                PROGRAM,
                "host",
                "scenario.toml",
                "--placement",
                "placement.toml",
                "--name",
                name,
                "--output",
                name,
                "--jobs",
                "1",
                "--speed",
                "1",
            ]
        )
        for name in "abc"
    ]
    process_id = wait_for_value(lambda: json.loads(Path("a/processes.json").read_text()).get("u01.c2"), "u01.c2")
    time.sleep(1)
    if not IS_CONTROL:
        assert ctypes.CDLL(None).ptrace(PTRACE_ATTACH, process_id, 0, 0) == 0
    wait_until(lambda: hosts[1].poll() is not None, 25)
    return hosts[1].poll() is None, f"the exit status of host b is {hosts[1].poll()}"


if __name__ == "__main__":
    run_check(check_bug)
