"""A running task must continue while the server is unreachable. The outage lasts 70 s, and 20 s with --control."""

import os
import time
from pathlib import Path

from harness.check import IS_CONTROL, HarnessError, run_check, wait_until
from harness.workers import Harness, find_free_port

OUTAGE_S = 20 if IS_CONTROL else 70


def read_task_cpu_time_s(worker):
    """Returns the CPU time of the worker's live descendants, which share its session."""
    tick_count = 0
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            fields = path.read_text().rpartition(")")[2].split()
        except OSError:
            continue
        if int(fields[3]) == worker.pid and int(path.parent.name) != worker.pid:
            tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")


def check_bug(directory):
    harness = Harness(directory)
    port = find_free_port()
    url = f"nats://127.0.0.1:{port}"
    server = harness.start_server(port)
    worker = harness.start_worker(url, job_count=1)
    harness.start_sweep(url, "--set", "plant.unit_count=4", point_count=1, duration_ms=1_800_000)
    if not wait_until(lambda: read_task_cpu_time_s(worker) > 2, 30):
        raise HarnessError("the task did not start: " + harness.read_log("submitter") + harness.read_log("worker"))
    server.kill()
    start_time = time.monotonic()
    has_ended = wait_until(lambda: read_task_cpu_time_s(worker) < 2, OUTAGE_S)
    if not has_ended:
        return False, f"the task still ran after an outage of {OUTAGE_S} s"
    last_line = harness.read_log("worker").strip().splitlines()[-1]
    if "finished here: 1" in last_line:
        raise HarnessError("the task finished during the outage; raise duration_ms")
    return True, f"the running task was killed {time.monotonic() - start_time:.0f} s into the outage ({last_line})"


if __name__ == "__main__":
    run_check(check_bug)
