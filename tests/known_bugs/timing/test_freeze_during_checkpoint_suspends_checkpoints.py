"""Freezes host c for 20 s while it writes a checkpoint. --control freezes it 2 s later."""

import os
import signal
import time

from harness.check import IS_CONTROL, run_check, wait_until
from harness.hosts import Cluster

FREEZE_S = 20
MAX_INTERVAL_S = 60


def check_bug(_):
    cluster = Cluster({"a": "stations = [1]", "b": "", "c": ""}, ["--set", "plant.unit_count=1", "--jobs", "1"])
    cluster.start_plant("abc")
    deadline = time.monotonic() + 70
    while not os.path.exists(cluster.directory / "c/checkpoints/inputs.toml"):
        assert time.monotonic() < deadline, "host c saved no checkpoint"
        time.sleep(0.0005)
    time.sleep(2 if IS_CONTROL else 0)
    cluster.signal_host("c", signal.SIGSTOP)
    time.sleep(FREEZE_S)
    cluster.signal_host("c", signal.SIGCONT)
    resume_time = time.monotonic()
    assert cluster.wait_for_status("c"), "host c did not catch up"
    time.sleep(1)

    manifest = cluster.directory / "c/operator/replication/replica-s1/manifest-1"
    content = manifest.read_bytes()
    has_saved = wait_until(lambda: manifest.read_bytes() != content, MAX_INTERVAL_S + 5)
    return not has_saved, (f"host c has saved {'a' if has_saved else 'no'} further checkpoint in the "
                           f"{time.monotonic() - resume_time:.0f} s since it resumed")


if __name__ == "__main__":
    run_check(check_bug)
