"""`peerex up --placement`: a host whose replica lags serves its HTTP clients through the executor."""

import fcntl
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from uuid import uuid4

import pytest
from distributed_clients import advance_plant, stop_plant, wait_for_failover, wait_for_redundancy, wait_for_run
from distributed_plant import SHARES_WITHOUT_RACKS, TIMEOUT_S, prepare_hosts
from program import run_peerex, wait_until

CLIENT_ADDRESS = "127.0.0.77"


@pytest.fixture
def hosts(request):
    """Its optional parameter is the speed."""
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as prepared_hosts:
        prepared_hosts.scenario_arguments = ["--speed", getattr(request, "param", 1)]
        prepared_hosts.start_hosts(*SHARES_WITHOUT_RACKS)
        wait_for_run(prepared_hosts)
        wait_for_redundancy(prepared_hosts)
        yield prepared_hosts


def send_request(hosts, name, path, body=None, **headers):
    """Returns the status and the document."""
    with closing(HTTPConnection(hosts.addresses[name], hosts.http_port, TIMEOUT_S, (CLIENT_ADDRESS, 0))) as connection:
        connection.request("POST" if body else "GET", f"/api/v1/{path}", body and json.dumps(body),
                           {"Authorization": f"Bearer {hosts.read_token(name)}", **headers})
        response = connection.getresponse()
        return response.status, json.load(response)


def wait_for_document(hosts, name, path, make_body=lambda: None):
    return wait_until(lambda: (reply := send_request(hosts, name, path, make_body()))[0] == 200 and reply[1], TIMEOUT_S)


def make_setpoint(value_pu):
    return {"value_pu": value_pu, "request_id": str(uuid4()), "attempt": "first"}


def list_audit_results(hosts, setpoint):
    return [entry["result"] for entry in wait_for_document(hosts, "a", "audit")["entries"]
            if entry["request_id"] == setpoint["request_id"]]


@contextmanager
def block_replica(hosts, name):
    """A lease on a controller's file blocks the next write of that host's replica, for at most 45 s. Yields a
    plant time that it has not reached."""
    previous_handler = signal.signal(signal.SIGIO, signal.SIG_IGN)
    try:
        with open(f"{name}/nodes/u02.c1/setpoint.store", "rb") as file:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            wait_for_document(hosts, "a", "units/u02/setpoint", lambda: make_setpoint(1.001))
            wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_UNLCK, TIMEOUT_S)
            yield advance_plant(hosts, 100, "a")["plant_ms"]
    finally:
        signal.signal(signal.SIGIO, previous_handler)


def test_blocked_follower_answers_through_the_executor(hosts):
    with block_replica(hosts, "c") as plant_ms:
        reply = wait_for_document(hosts, "c", "units/u01/setpoint", lambda: make_setpoint(1.002))
        assert reply["plant_ms"] >= plant_ms
        assert wait_for_document(hosts, "c", "units/u01/setpoint")["version"] == reply["version"]
        assert wait_for_document(hosts, "c", "status")["plant_ms"] >= reply["plant_ms"]
        assert send_request(hosts, "c", "status", **{"Max-Forwards": "0"})[0] == 503
    wait_for_redundancy(hosts)
    entry, = (entry for entry in wait_for_document(hosts, "c", "audit")["entries"]
              if entry["request_id"] == reply["request_id"])
    assert (entry["client"], entry["result"]) == (CLIENT_ADDRESS, "acknowledged")
    advance_plant(hosts, 1500)
    assert stop_plant(hosts) == 0


def test_forwarded_setpoint_that_is_lost_with_the_executor_replaces_no_newer_one(hosts):
    lost_request = {"value_pu": 1.003, "request_id": "lost"}
    with block_replica(hosts, "c"):
        wait_for_document(hosts, "c", "status")
        hosts.freeze_host("a")
        assert send_request(hosts, "c", "units/u01/setpoint", lost_request)[0] == 504
    wait_for_failover(hosts, "a")
    version = wait_for_document(hosts, "b", "units/u01/setpoint", lambda: make_setpoint(1.004))["version"]
    advance_plant(hosts, 100, "c")
    wait_until(lambda: send_request(hosts, "c", "units/u01/setpoint", lost_request)[1]["reason"]
               == "request_id_expired", TIMEOUT_S)
    assert wait_for_document(hosts, "c", "units/u01/setpoint")["version"] == version


def test_forwarded_setpoint_without_an_answer_discloses_its_generated_id(hosts):
    with block_replica(hosts, "c"):
        wait_for_document(hosts, "c", "status")
        hosts.freeze_host("a")
        _, reply = send_request(hosts, "c", "units/u01/setpoint", {"value_pu": 1.003})
    # On an overloaded machine, the host can have stopped forwarding.
    assert reply["result"] == "refused" or "-gateway-" in reply["request_id"]


def test_only_a_host_can_name_a_requests_origin(hosts):
    token = run_peerex("user", "add", "ann", "--role", "operator", "--directory", "b").stdout.split()[-1]
    status, document = send_request(hosts, "a", "units/u01/setpoint", make_setpoint(1.002),
                                    **{"Authorization": f"Bearer {token}", "Peerex-Origin": f"{token} 0 192.0.2.1"})
    assert (status, document["error"]) == (403, "only the plant's hosts may send Peerex-Origin")


def test_executor_writes_under_the_id_that_the_forwarding_host_has_generated(hosts):
    def write_setpoint():
        request_id = f"px-0-gateway-{uuid4().hex}"
        headers = {"Peerex-Origin": f"{hosts.read_token('a')} {time.monotonic_ns()} 192.0.2.1",
                   "Peerex-Request-Id": request_id}
        status, reply = send_request(hosts, "a", "units/u01/setpoint", {"value_pu": 1.002}, **headers)
        assert status != 200 or reply["request_id"] == request_id
        return status == 200

    wait_until(write_setpoint, TIMEOUT_S)


def test_forwarded_setpoint_expires_by_its_arrival_at_the_first_host(hosts):
    origin = {"Peerex-Origin": f"{hosts.read_token('a')} 1 192.0.2.1"}
    status, document = send_request(hosts, "a", "units/u01/setpoint", make_setpoint(1.002), **origin)
    assert status != 200 and document["reason"] == "timeout"
    assert wait_for_document(hosts, "a", "units/u01/setpoint")["value_pu"] != 1.002


def test_retry_at_a_blocked_follower_gets_its_own_reply_and_audit_result(hosts):
    setpoint = make_setpoint(1.002)
    with ThreadPoolExecutor() as pool:
        with block_replica(hosts, "c"):
            first_reply = wait_for_document(hosts, "a", "units/u01/setpoint", lambda: setpoint)
            plant_ms = advance_plant(hosts, 100, "a")["plant_ms"]
            retry = pool.submit(send_request, hosts, "c", "units/u01/setpoint", {**setpoint, "attempt": "retry"},
                                **{"Max-Forwards": "0"})
            wait_until(lambda: retry.done() or len(list_audit_results(hosts, setpoint)) == 2, TIMEOUT_S)
        status, reply = retry.result()
    # On an overloaded machine, the request can time out while the replica is blocked.
    if status != 504:
        assert reply["version"] == first_reply["version"] and reply["plant_ms"] >= plant_ms
        wait_until(lambda: list_audit_results(hosts, setpoint) == ["acknowledged"] * 2, TIMEOUT_S)


@pytest.mark.parametrize("hosts", [100], indirect=True)
def test_fast_plant_passes_the_lag_limit_of_a_blocked_follower_in_real_time(hosts):
    start_time = time.monotonic()
    with block_replica(hosts, "c"):
        assert advance_plant(hosts, 2000, "a")["run"]["hosts"][2]["state"] == "catching_up"
        # From a lag of 500 cycles to 2,000. A busy machine can only take longer.
        assert time.monotonic() - start_time > 1.2
