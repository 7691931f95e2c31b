"""`peerex up --placement` with a link that drops large packets or datagrams."""

import re
import subprocess
import time
from pathlib import Path

import pytest
from distributed_plant import SHARES, prepare_hosts, read_runs
from program import PROGRAM, run_peerex, wait_until
from test_distributed_host_faults import TIMEOUT_S, list_states
from test_distributed_membership import fetch_status, read_current_setpoint
from test_distributed_plant import connect_clients


@pytest.fixture
def hosts():
    with prepare_hosts(SHARES) as prepared_hosts:
        yield prepared_hosts


def start_plant(hosts):
    hosts.start_hosts(*SHARES)
    wait_until(lambda: read_current_setpoint(hosts) and read_status(hosts)["plant_ms"] > 300, TIMEOUT_S)


def read_status(hosts, gateway_index=0):
    return wait_until(lambda: fetch_status("127.0.0.2", hosts.http_port + gateway_index), TIMEOUT_S)


@pytest.mark.parametrize("name", ["a", "b"])
def test_link_with_an_mtu_of_576_fails_no_host(hosts, name):
    start_plant(hosts)
    hosts.proxy.host_mtus = {name: 576}
    run_peerex("fault", "trigger_record", "u01", "--directory", "a")
    load = connect_clients(hosts)
    wait_until(lambda: list_states(load) == ["complete"] * 6, TIMEOUT_S)
    wait_until(lambda: load.read_setpoint(1, "u01"), TIMEOUT_S)
    assert not re.search("stall|failed", Path("a.log").read_text())


def test_simulator_whose_link_drops_full_segments_is_replaced(hosts):
    start_plant(hosts)
    hosts.proxy.host_mtus = {"a": 500}
    wait_until(lambda: len(read_runs("b")) > 1, TIMEOUT_S)
    wait_until(lambda: (status := read_status(hosts, 1))["run"]["number"] == 2 and status["plant_ms"] > 300, TIMEOUT_S)
    assert read_runs("b")[-1]["simulator_host"] != "a"
    run_peerex("setpoint", "u01", 1.002, "--directory", "b")
    # Host a cannot report the check of its run.
    run_peerex("down", "--directory", "b", expected_status=3, timeout_s=TIMEOUT_S)
    for name in "bcd":
        assert hosts.processes[name].wait(TIMEOUT_S) == 3


def test_down_ends_the_run_while_the_link_of_a_rack_drops_full_segments(hosts):
    start_plant(hosts)
    hosts.proxy.host_mtus = {"b": 500}
    wait_until(lambda: Path("a.log").read_text().count("host b failed") >= 2, TIMEOUT_S)
    # Host b is the first choice for the spool's replicas, whose segments then block its session.
    run_peerex("fault", "trigger_record", "u01", "--directory", "a")
    wait_until(lambda: len(list(Path("d/nodes/archive1/records").glob("*.cfg"))) == 6, TIMEOUT_S)
    subprocess.run([PROGRAM, "down", "--directory", "d"], timeout=TIMEOUT_S)
    for name in "acd":
        hosts.processes[name].wait(TIMEOUT_S)
    assert [run["has_finished"] for run in read_runs("d")] == [True]


def test_plant_continues_without_a_host_whose_commands_never_arrive():
    with prepare_hosts(SHARES) as hosts:
        hosts.start_hosts(*SHARES)
        wait_until(lambda: read_current_setpoint(hosts), TIMEOUT_S)
        hosts.proxy.black_hole_host = "b"
        # Each crash is a command for host b, which queues behind the telemetry for its gateway.
        run_peerex("fault", "crash", "u01.c2", "duration_ms=20", "repeat_count=100", "repeat_interval_ms=100",
                   "--directory", "a")
        wait_until(lambda: Path("a.log").read_text().count("host b failed") >= 2, 90)
        wait_until(lambda: "host b has stalled" in Path("a.log").read_text(), 90)
        run_peerex("fault", "crash", "u01.b1", "--directory", "a")


def test_majority_that_cannot_send_datagrams_does_not_keep_starting_runs():
    shares = {**SHARES, "a": 'stations = [1]\nnodes = ["gateway1"]', "e": "racks = [1]"}
    with prepare_hosts(shares) as hosts:
        hosts.start_hosts(*shares)
        wait_until(lambda: read_current_setpoint(hosts), TIMEOUT_S)
        hosts.proxy.udp_blocked_senders = ["c", "d", "e"]
        wait_until(lambda: all(f"host {sender} counts as failed: its TCP" in Path(f"{receiver}.log").read_text()
                               for sender in "cde" for receiver in "ab"), TIMEOUT_S)
        # One proposal can already be in progress.
        max_run_count = len(read_runs("b")) + 1
        # The duration of the fault, in which no further run may start.
        time.sleep(8)
        assert len(read_runs("b")) <= max_run_count
        hosts.proxy.udp_blocked_senders = []
        wait_until(lambda: read_current_setpoint(hosts), TIMEOUT_S)
