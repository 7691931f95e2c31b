"""After SIGTERM to every process of a run, `--resume` must give the uninterrupted digest, in any order of the signals.

The launcher gets its signal 0.2 s after the nodes. --control signals it first.
"""

import contextlib
import json
import os
import signal
import subprocess
import time

from harness.check import IS_CONTROL, PROGRAM, HarnessError, run_check, wait_for_value
from harness.commands import run_program


def read_result(directory):
    report = json.loads((directory / "report.json").read_text())
    return report["digest"], report["verdict"]


def check_bug(root):
    (root / "scenario.toml").write_text("duration_ms = 10000\nplant.unit_count = 1\n")
    arguments = ["run", str(root / "scenario.toml"), "--jobs", "1"]
    run_program(*arguments, "--runtime", "inprocess", "--output", root / "reference")
    launcher = subprocess.Popen([PROGRAM, *arguments, "--output", root / "run", "--speed", "1",
                                 "--checkpoint-interval-ms", "2000"], stdout=subprocess.DEVNULL)
    wait_for_value(lambda: list(root.glob("run/checkpoints/*.checkpoint")), "a checkpoint")
    node_ids = list(json.loads((root / "run/processes.json").read_text()).values())
    first_ids, last_ids = ([launcher.pid], node_ids) if IS_CONTROL else (node_ids, [launcher.pid])
    for process_ids in (first_ids, last_ids):
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGTERM)
        time.sleep(0.2)
    if launcher.wait(60) not in (1, 3):
        raise HarnessError(f"the interrupted run exited with {launcher.returncode}")
    resumed = run_program(*arguments, "--runtime", "inprocess", "--output", root / "run", "--resume", expected=None)
    expected, actual = read_result(root / "reference"), read_result(root / "run")
    return actual != expected, f"expected {expected}, got {actual}; {resumed.stderr.strip().splitlines()[0]}"


if __name__ == "__main__":
    run_check(check_bug)
