"""Fault requests that the simulator cannot serve, or reads only after the gateway has answered."""

import json
import os
import signal
import socket
import time

import pytest
from distributed_clients import advance_plant, connect_clients, wait_for_redundancy, wait_for_run
from distributed_plant import SHARES_WITHOUT_RACKS, THREE_HOSTS, prepare_hosts
from program import run_peerex
from running_plant import SMALL_PLANT, TIMEOUT_S, start_plant

FAULT = {"type": "crash", "target": "u01.b1"}
AUDIT_REPORT = {"key": "1", "unix_ms": 0, "client": "test", "protocol": "cli", "user": "", "token_hash": ""}


def assert_fault_is_absent(directory):
    # The simulator serves its connections in order.
    run_peerex("fault", "crash", "u01.b2", "--directory", directory)
    assert "u01.b1" not in run_peerex("clear", "--all", "--directory", directory).stdout


def test_fault_is_not_injected_after_the_gateway_has_timed_out():
    with start_plant(*SMALL_PLANT) as plant:
        os.kill(plant.process_id, signal.SIGSTOP)
        assert plant.send_request("faults", FAULT)[0] >= 500
        os.kill(plant.process_id, signal.SIGCONT)
        assert_fault_is_absent(plant.directory)


def test_fault_is_not_injected_after_it_has_failed_without_a_majority():
    with prepare_hosts(THREE_HOSTS, uses_proxy=False) as hosts:
        hosts.start_hosts(*THREE_HOSTS)
        wait_for_run(hosts)
        # An executor would log the request before its expiry.
        follower = "c" if wait_for_redundancy(hosts)["run"]["simulator_host"] == "b" else "b"
        load = connect_clients(hosts, follower)
        frozen_names = set(THREE_HOSTS) - {follower}
        for name in frozen_names:
            hosts.freeze_host(name)
        assert load.plant.send_request(0, "faults", FAULT, TIMEOUT_S)[0] in (500, 503)
        for name in frozen_names:
            hosts.signal_host(name, signal.SIGCONT)
        wait_for_redundancy(hosts)
        assert_fault_is_absent(follower)


@pytest.mark.parametrize(("frozen_names", "gateway_host"), [("a", "b"), ("bc", "a")])
def test_first_list_after_a_freeze_shows_whether_a_fault_has_taken_effect(frozen_names, gateway_host):
    def count_faults():
        return [fault["target"] for fault in load.wait_for_document("faults")["faults"]].count(FAULT["target"])

    with prepare_hosts(THREE_HOSTS, uses_proxy=False) as hosts:
        hosts.start_hosts(*THREE_HOSTS)
        wait_for_run(hosts)
        wait_for_redundancy(hosts)
        load = connect_clients(hosts, gateway_host * 2)
        for name in frozen_names:
            hosts.freeze_host(name)
        status, document = load.plant.send_request(0, "faults", FAULT, TIMEOUT_S)
        for name in frozen_names:
            hosts.signal_host(name, signal.SIGCONT)
        first_count = count_faults()
        if status == 200:
            assert frozen_names == "a" and first_count == 1
        else:
            # On a loaded machine the failover can outlast the request, or the request the gateway's limit.
            assert first_count == 0 or (first_count == 1 and json.loads(document).get("result") == "unknown")
        wait_for_redundancy(hosts)
        advance_plant(hosts, 500)
        assert count_faults() == first_count


def test_request_of_an_earlier_run_is_refused():
    with prepare_hosts(SHARES_WITHOUT_RACKS) as hosts, socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as client:
        hosts.start_hosts(*"abc")
        wait_for_redundancy(hosts)
        client.settimeout(TIMEOUT_S)
        client.connect("b/operator/control.socket")
        hosts.proxy.isolated_hosts = {"b"}
        # The request must not expire, so that only its run can be the reason for the refusal.
        expiry_time_ns = time.monotonic_ns() + 10 * TIMEOUT_S * 10**9
        client.send(json.dumps({"version": 1, "command": "fault", "event": FAULT, "expiry_time": expiry_time_ns,
                                "audit": AUDIT_REPORT}).encode())
        run_peerex("down", "--directory", "a")
        for name in "ac":
            hosts.processes[name].wait(TIMEOUT_S)
        hosts.start_hosts(*"ac")
        hosts.wait_for_status("a", lambda status: status["run"]["number"] == 2)
        hosts.proxy.isolated_hosts = set()
        if reply := client.recv(65536):
            assert "run has ended" in json.loads(reply)["error"]
            wait_for_redundancy(hosts)
            assert_fault_is_absent("b")
        else:
            # Host b has read the first run's stop, which applies to it too, before it has learnt of the second run.
            assert hosts.processes["b"].wait(TIMEOUT_S) == 0
            advance_plant(hosts, 200, "a")
            assert_fault_is_absent("a")


def test_trigger_that_cannot_be_stored_is_a_server_error():
    with start_plant(*SMALL_PLANT) as plant:
        journal_path = plant.directory / "operator/triggers.bin"
        journal_path.unlink(missing_ok=True)
        journal_path.mkdir()
        status, document = plant.send_request("faults", {"type": "trigger_record", "target": "u01"})
        assert status == 500 and "not durable" in document["error"]
        plant.run_command("fault", "trigger_record", "u02", expected_status=3)
