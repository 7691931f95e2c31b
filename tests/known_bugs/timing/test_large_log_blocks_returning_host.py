"""Adds 38 MiB to the log in each of two checkpoint intervals while host c is down, restarts c, and kills the executor.

With --control the refused requests have short bodies.
"""

import http.client
import os
import signal
import threading

from harness.check import IS_CONTROL, run_check, wait_until
from harness.commands import run_program
from harness.daemons import ADDRESSES, HTTP_PORT, send_request, start_hosts, write_placement

ARGUMENTS = ["--set", "plant.unit_count=1", "--set", "plant.sensors_per_unit=3", "--jobs", 1]
BODY = b"\x01" * (16 if IS_CONTROL else 4096)
CLIENT_COUNT = 8
REQUESTS_PER_CLIENT = 200


def send_forbidden_requests(token):
    connection = http.client.HTTPConnection(ADDRESSES["a"], HTTP_PORT, timeout=30)
    for _ in range(REQUESTS_PER_CLIENT):
        connection.request("POST", "/api/v1/faults", BODY, {"Authorization": f"Bearer {token}"})
        connection.getresponse().read()


def send_batch(token):
    clients = [threading.Thread(target=send_forbidden_requests, args=(token,)) for _ in range(CLIENT_COUNT)]
    for client in clients:
        client.start()
    for client in clients:
        client.join()


def is_serving(name):
    return send_request(ADDRESSES[name], "GET", "/api/v1/status")[0] == 200


def check_bug(directory):
    write_placement(directory, failure_timeout_ms=2000)
    process_ids = start_hosts(directory, ADDRESSES, ARGUMENTS)
    if not wait_until(lambda: all(map(is_serving, ADDRESSES)), 30):
        raise RuntimeError("the hosts do not serve")
    token = run_program("user", "add", "ann", "--directory", directory / "a").stdout.split()[-1]
    os.kill(process_ids["c"], signal.SIGKILL)
    send_batch(token)
    if not wait_until(lambda: all(list(directory.glob(f"{name}/checkpoints/*.checkpoint")) for name in "ab"), 90):
        raise RuntimeError("a and b have saved no checkpoint")
    send_batch(token)
    log_mib = (directory / "b/operator/replication/log-s1").stat().st_size >> 20
    start_hosts(directory, ["c"], ARGUMENTS)
    print("c serves within 3 s:", wait_until(lambda: is_serving("c"), 3))
    os.kill(process_ids["a"], signal.SIGKILL)
    has_continued = wait_until(lambda: is_serving("b"), 15)
    for name in "bc":
        print(name, (directory / name / "operator/log").read_text())
    return (
        not has_continued,
        f"with a log of {log_mib} MiB, b and c {'continue' if has_continued else 'stand still for 15 s'}",
    )


if __name__ == "__main__":
    run_check(check_bug)
