"""Sends a unit 40 writes a second while each sync of the hosts' logs takes 300 ms. --control omits the delay."""

import collections
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness.check import IS_CONTROL, HarnessError, run_check
from harness.plant import start_hosts, write_placement

SYNC_DELAY_MS = int(os.environ.get("SYNC_DELAY_MS", 300))
WRITE_INTERVAL_S = float(os.environ.get("WRITE_INTERVAL_S", 0.025))
WRITE_COUNT = round(8 / WRITE_INTERVAL_S)


def delay_log_syncs(host):
    return subprocess.Popen([
        "strace", "-f", "-qq", "-o", "/dev/null", "-P", host.directory / "operator/replication/log-s1",
        "-e", "trace=fdatasync", "-e", f"inject=fdatasync:delay_exit={SYNC_DELAY_MS * 1000}",
        "-p", str(host.process.pid),
    ])


def check_bug(root):
    hosts = write_placement(root)
    start_hosts(root, hosts, "--set", "plant.unit_count=1")
    hosts[0].set_setpoint("u01", 1.0)
    tracers = [] if IS_CONTROL else [delay_log_syncs(host) for host in hosts]
    time.sleep(3)
    if any(tracer.poll() is not None for tracer in tracers):
        raise HarnessError("strace has exited")
    futures = []
    with ThreadPoolExecutor(WRITE_COUNT) as pool:
        for index in range(WRITE_COUNT):
            futures.append(pool.submit(hosts[0].send_request, "units/u01/setpoint", {"value_pu": 1 + index * 1e-5}))
            time.sleep(WRITE_INTERVAL_S)
    counts = collections.Counter(future.result()[0] for future in futures)
    return counts[200] < WRITE_COUNT / 2, f"replies by HTTP status: {dict(counts)}"


if __name__ == "__main__":
    run_check(check_bug)
