"""A job whose queued tasks fill the server's memory store must finish, or end with an error.

The store holds the inputs and several tasks, but not 64. --control uses a store that holds them all.
"""

import random
import re

from harness.check import IS_CONTROL, HarnessError, run_check, wait_until
from harness.workers import Harness, find_free_port

STALL_TIMEOUT_S = 25
SEED_COUNT = 50
ROW_COUNT = 20_000


def write_profile(path, seed):
    """Writes a recording with noise, which compresses badly."""
    generator = random.Random(seed)
    rows = (f"{index / 100},{1 + generator.uniform(-0.002, 0.002):.6f}\n" for index in range(ROW_COUNT))
    path.write_text("time_ms,voltage_pu\n" + "".join(rows))


def check_bug(directory):
    harness = Harness(directory)
    port = find_free_port()
    url = f"nats://127.0.0.1:{port}"
    harness.start_server(port, jetstream_settings=f"max_memory_store: {64 if IS_CONTROL else 2}MB")
    for seed, name in enumerate(("january.csv", "february.csv")):
        write_profile(harness.directory / name, seed)
    submitter = harness.start_sweep(url, "--vary", 'grid.profile_file="january.csv","february.csv"',
                                    point_count=SEED_COUNT)
    # As under Slurm, the worker starts once the job is queued.
    wait_until(lambda: submitter.poll() is not None or "no worker accepts" in harness.read_log("submitter"), 40)
    harness.start_worker(url)
    if wait_until(lambda: submitter.poll() is not None, STALL_TIMEOUT_S):
        return False, f"the submitter exited with {submitter.returncode}"
    log = harness.read_log("submitter")
    progress = re.findall(r"\d+ of \d+ points", log)
    if len(set(progress[-2:])) > 1:
        raise HarnessError(f"the sweep is too slow: {progress[-2:]}")
    warnings = sorted(set(re.findall(r"warning: (.*)", log)))
    return True, f"{progress[-1]} after {STALL_TIMEOUT_S} s with a connected worker; warnings: {warnings}"


if __name__ == "__main__":
    run_check(check_bug)
