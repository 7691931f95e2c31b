"""A worker on a CPU without FMA must refuse the job or give one machine's results.

GLIBC_TUNABLES makes the same C library choose the functions that it uses on such a CPU."""

import json
import os
import socket
import subprocess
import time
from pathlib import Path

from harness.check import IS_CONTROL, PROGRAM, TIMEOUT_S, run_check


def read_digests(output_directory):
    document = json.loads((output_directory / "sweep.json").read_text())
    return {point["values"]["seed"]: point["digest"][:8] for point in document["points"]}


def check_bug(directory):
    assert " fma " in Path("/proc/cpuinfo").read_text(), "this test needs a CPU with FMA"
    scenario_path = directory / "reference.toml"
    scenario_path.write_text("duration_ms = 60\n")
    sweep = [PROGRAM, "sweep", scenario_path, "--vary", "seed=1,23,91,149", "--jobs", "4", "--output"]
    subprocess.run([*sweep, directory / "local"], capture_output=True, timeout=TIMEOUT_S)
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]
    url = f"nats://127.0.0.1:{port}"
    environment = os.environ | ({} if IS_CONTROL else {"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-FMA4"})
    log_path = directory / "processes.log"
    processes = []

    def start_process(arguments, **options):
        processes.append(subprocess.Popen(arguments, stdout=subprocess.DEVNULL, stderr=log_path.open("a"),
                                          start_new_session=True, **options))

    start_process(["nats-server", "--jetstream", "--addr", "127.0.0.1", "-p", str(port), "-sd", directory / "js"])
    start_process([PROGRAM, "worker", "--queue", url, "--directory", directory, "--jobs", "4"], env=environment)
    time.sleep(2)
    start_process([*sweep, directory / "queue", "--queue", url])
    end_time = time.monotonic() + TIMEOUT_S
    while processes[-1].poll() is None:
        assert time.monotonic() < end_time, log_path.read_text()
        if "refuses the job" in log_path.read_text():
            return False, "the worker refused the job"
        time.sleep(0.2)
    expected, observed = read_digests(directory / "local"), read_digests(directory / "queue")
    assert len(expected) == len(observed) == 4
    return expected != observed, f"digests by seed: one machine {expected}; the worker, which accepted, {observed}"


if __name__ == "__main__":
    run_check(check_bug)
