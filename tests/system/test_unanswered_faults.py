"""Fault requests that the simulator cannot serve, or reads only after the gateway has answered."""

import json
import os
import signal
import socket
import urllib.error
import urllib.request

import pytest
from distributed_plant import prepare_hosts
from program import run_peerex
from running_plant import OPENER, SMALL_PLANT, TIMEOUT_S, start_plant
from test_distributed_host_faults import stop_plant, wait_for_run
from test_distributed_membership import THREE_HOSTS

FAULT = {"type": "crash", "target": "u01.b1"}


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


def test_fault_is_not_injected_after_the_simulators_host_was_declared_failed():
    with prepare_hosts(THREE_HOSTS, uses_proxy=False) as hosts:
        hosts.start_hosts(*THREE_HOSTS)
        load = wait_for_run(hosts)
        hosts.signal_host("a", signal.SIGSTOP)
        request = urllib.request.Request(f"http://127.0.0.3:{hosts.http_port}/api/v1/faults",
                                         json.dumps(FAULT).encode(),
                                         {"Authorization": f"Bearer {hosts.read_token('b')}"})
        with pytest.raises(urllib.error.HTTPError, match="Error 50"):
            OPENER.open(request, timeout=TIMEOUT_S)
        plant_ms = load.wait_for_document("status")["plant_ms"]
        hosts.signal_host("a", signal.SIGCONT)
        wait_for_run(hosts, 1, plant_ms + 300)
        assert_fault_is_absent("b")


def test_request_of_an_earlier_runs_gateway_is_refused():
    with prepare_hosts(THREE_HOSTS, uses_proxy=False) as hosts:
        hosts.start_hosts(*THREE_HOSTS)
        wait_for_run(hosts)
        stop_plant(hosts)
        hosts.start_hosts(*THREE_HOSTS)
        wait_for_run(hosts, 2)
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection:
            connection.connect("b/operator/control.socket")
            connection.send(json.dumps({"version": 1, "command": "fault", "run": 1, "event": FAULT}).encode())
            assert "run has ended" in json.loads(connection.recv(65536)).get("error", "")
        assert_fault_is_absent("b")


def test_trigger_that_cannot_be_stored_is_a_server_error():
    with start_plant(*SMALL_PLANT) as plant:
        journal_path = plant.directory / "operator/triggers.bin"
        journal_path.unlink(missing_ok=True)
        journal_path.mkdir()
        status, document = plant.send_request("faults", {"type": "trigger_record", "target": "u01"})
        assert status == 500 and "not durable" in document["error"]
        plant.run_command("fault", "trigger_record", "u02", expected_status=3)
