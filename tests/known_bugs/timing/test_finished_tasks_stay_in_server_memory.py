"""The server's memory must hold only a job's inputs and unfinished tasks.

Half of the points use a profile other than that of the first point, so each of their tasks exceeds 256 KiB. The
stream's size is sampled until the job ends. --control uses a shorter second profile, whose tasks need no chunks.
"""

import random
import time

from harness.check import IS_CONTROL, HarnessError, run_check
from harness.workers import Harness, find_free_port, send_request

SEED_COUNT = 110
JOB_COUNT = 3
# Each task has at most one chunk besides its message, and each result has none. The inputs need a few messages.
MAX_MESSAGES_PER_TASK = 3
INPUT_MESSAGE_COUNT = 10


def write_profile(path, row_count):
    generator = random.Random(row_count)
    rows = (f"{index / 1000},{1 + generator.uniform(-0.002, 0.002):.6f},{50 + generator.uniform(-0.005, 0.005):.6f}\n"
            for index in range(row_count))
    path.write_text("time_ms,voltage_pu,frequency_hz\n" + "".join(rows))


def read_stream_state(port):
    """Returns the state of the job's stream with its message count by subject, or None."""
    for stream in send_request(port, "$JS.API.STREAM.NAMES").get("streams") or []:
        return send_request(port, f"$JS.API.STREAM.INFO.{stream}", {"subjects_filter": ">"}).get("state")
    return None


def check_bug(directory):
    harness = Harness(directory)
    port = find_free_port()
    url = f"nats://127.0.0.1:{port}"
    harness.start_server(port)
    write_profile(harness.directory / "january.csv", 100)
    write_profile(harness.directory / "february.csv", 5_000 if IS_CONTROL else 50_000)
    harness.start_worker(url, job_count=JOB_COUNT)
    submitter = harness.start_sweep(url, "--vary", 'grid.profile_file="january.csv","february.csv"',
                                    point_count=SEED_COUNT, duration_ms=100)
    deadline = time.monotonic() + 105
    last_state = None
    while submitter.poll() is None and time.monotonic() < deadline:
        last_state = read_stream_state(port) or last_state
        time.sleep(0.05)
    if submitter.poll() is None or last_state is None:
        raise HarnessError("the sweep did not finish: " + harness.read_log("submitter")[-500:])
    subjects = last_state.get("subjects", {})
    task_count = sum(count for subject, count in subjects.items() if subject.endswith(".tasks"))
    has_leak = last_state["messages"] > MAX_MESSAGES_PER_TASK * task_count + INPUT_MESSAGE_COUNT
    return has_leak, (f"at the job's end the stream held {last_state['messages']} messages of "
                      f"{last_state['bytes'] / 2**20:.1f} MiB for {task_count} unfinished tasks")


if __name__ == "__main__":
    run_check(check_bug)
