"""Starts a second run on three hosts whose archives have about 190,000 records. It needs 3.5 GB in /dev/shm, and
about five minutes.

With --control they have 6,400. To save time and space, `peerex run` creates the records, and only host a gets them,
as after `peerex restore` on one host.
"""

import os
import shutil
import time
from pathlib import Path

from harness.check import IS_CONTROL, run_check, wait_until
from harness.commands import run_program
from harness.daemons import ADDRESSES, is_process_running, send_request, start_hosts, write_placement

TRIGGER_COUNT = 100 if IS_CONTROL else 3000
PLANT = """
plant = { unit_count = 8, sensors_per_unit = 8, bridges_per_unit = 2 }
recorder = { sample_rate_hz = 1000, pre_trigger_ms = 0, post_trigger_ms = 20 }
"""
EVENTS = f"""
[[event]]
type = "trigger_record"
target = "u*"
at_ms = 100
repeat_count = {TRIGGER_COUNT}
repeat_interval_ms = 50
"""


def is_serving(name):
    return send_request(ADDRESSES[name], "GET", "/api/v1/status")[0] == 200


def check_bug(directory):
    directory = Path("/dev/shm")
    (directory / "records.toml").write_text(f"duration_ms = {TRIGGER_COUNT * 50 + 2000}\n{PLANT}{EVENTS}")
    run_program(
        "run", directory / "records.toml", "--runtime", "inprocess", "--jobs", 3, "--history-mib", 64,
        "--set", f"timing.first_cycle={int(time.time() - 3600) * 1000}", "--checkpoint-interval-ms", 10**9,
        "--output", directory / "run", timeout_s=900,
    )
    (directory / "plant.toml").write_text(PLANT)
    write_placement(directory, failure_timeout_ms=3000)
    arguments = [directory / "plant.toml", "--jobs", 1]
    start_hosts(directory, ADDRESSES, arguments)
    if not wait_until(lambda: all(map(is_serving, ADDRESSES)), 60):
        raise RuntimeError("the hosts do not serve in the first run")
    run_program("down", "--directory", directory / "a")
    for name in "bc":
        run_program("down", "--directory", directory / name, expected=None)
    for archive in ("archive1", "archive2"):
        shutil.rmtree(directory / "a/nodes" / archive)
        (directory / "run/nodes" / archive).rename(directory / "a/nodes" / archive)
    record_count = len(os.listdir(directory / "a/nodes/archive1/records")) // 2
    print(f"{record_count} records", flush=True)
    process_ids = start_hosts(directory, ADDRESSES, arguments)
    manifest = directory / "a/operator/replication/replica-s1/manifest-1"
    if not wait_until(lambda: manifest.stat().st_size > 10_000 or is_serving("a"), 600):
        raise RuntimeError("host a has not prepared the second run")
    print(f"the manifest has {manifest.stat().st_size} bytes", flush=True)

    def is_copying():
        return len(os.listdir(directory / "b/operator/replication/replica-s1")) > 1000

    def has_ended():
        return not is_process_running(process_ids["a"])

    if not wait_until(lambda: has_ended() or is_serving("a") or is_copying(), 300):
        return True, f"with {record_count} records, the second run has not started in 300 s"
    if has_ended():
        return (
            True,
            f"with {record_count} records, host a has ended: "
            + (directory / "a/operator/log").read_text().splitlines()[-1],
        )
    return False, f"with {record_count} records, the second run proceeds"


if __name__ == "__main__":
    run_check(check_bug)
