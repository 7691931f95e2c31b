"""A job must finish after a restart of the server that holds its queue, also if that server is in a NATS cluster.

--control restarts a standalone server in the same way.
"""

import re
import time

from harness.check import IS_CONTROL, HarnessError, run_check, wait_until
from harness.workers import Harness, find_free_port, send_request

SERVER_COUNT = 1 if IS_CONTROL else 3
POINT_COUNT = 80
RECOVERY_TIMEOUT_S = 45


def try_request(port, subject, payload=""):
    try:
        return send_request(port, subject, payload, timeout_s=2)
    except OSError:
        return {"error": "no reply"}


def read_stream_information(port):
    for stream in try_request(port, "$JS.API.STREAM.NAMES").get("streams") or []:
        return try_request(port, f"$JS.API.STREAM.INFO.{stream}")
    return {}


def has_results(port):
    """Returns whether the submitter has read some results from its stream."""
    stream = read_stream_information(port).get("config", {}).get("name")
    consumer = try_request(port, f"$JS.API.CONSUMER.INFO.{stream}.results") if stream else {}
    return consumer.get("delivered", {}).get("consumer_seq", 0) >= 3


def check_bug(directory):
    harness = Harness(directory)
    ports = [find_free_port() for _ in range(SERVER_COUNT)]
    route_ports = [find_free_port() for _ in range(SERVER_COUNT)]
    routes = ", ".join(f'"nats://127.0.0.1:{port}"' for port in route_ports)

    def start_server(index):
        cluster = f"cluster {{ name: site, listen: 127.0.0.1:{route_ports[index]}, routes: [{routes}] }}"
        return harness.start_server(ports[index], f"server_name: s{index}\n" + ("" if IS_CONTROL else cluster))

    servers = [start_server(index) for index in range(SERVER_COUNT)]
    if not wait_until(lambda: "error" not in try_request(ports[0], "$JS.API.STREAM.NAMES"), 20):
        raise HarnessError("JetStream is not ready: " + harness.read_log("server")[-500:])
    url = f"nats://127.0.0.1:{ports[0]}"
    worker = harness.start_worker(url)
    submitter = harness.start_sweep(url, point_count=POINT_COUNT, duration_ms=1000)
    if not wait_until(lambda: has_results(ports[0]), 20) or submitter.poll() is not None:
        raise HarnessError("the sweep is not running: " + harness.read_log("submitter")[-500:])

    index = int(read_stream_information(ports[0]).get("cluster", {}).get("leader", "s0")[1:])
    servers[index].kill()
    servers[index].wait()
    time.sleep(2)
    start_server(index)
    if wait_until(lambda: submitter.poll() is not None, RECOVERY_TIMEOUT_S):
        return submitter.returncode != 0, f"the submitter exited with {submitter.returncode} after the restart"
    progress = re.findall(r"\d+ of \d+ points", harness.read_log("submitter"))
    if len(set(progress[-2:])) > 1 or worker.poll() is not None:
        raise HarnessError(f"the sweep is too slow, or its worker has exited: {progress[-2:]}")
    state = read_stream_information(ports[0]).get("state", {})
    return (
        True,
        (
            f"the sweep stands at {progress[-1]} {RECOVERY_TIMEOUT_S} s after the restart, beside an idle worker; "
            f"its stream has {state.get('messages')} messages and {state.get('consumer_count')} consumers"
        ),
    )


if __name__ == "__main__":
    run_check(check_bug)
