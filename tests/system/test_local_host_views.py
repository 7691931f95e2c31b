"""`peerex up --placement`: no host answers from a view that the other hosts have outdated."""

import json
import os
import signal
import socket
import subprocess
from urllib.error import HTTPError
from urllib.request import Request

import pytest
from distributed_clients import advance_plant, connect_clients, stop_plant, wait_for_redundancy
from distributed_plant import SHARES_WITHOUT_RACKS, THREE_HOSTS, TIMEOUT_S, has_stopped, prepare_hosts, read_log
from file_faults import FileFault
from program import build_library, run_peerex, wait_until
from running_plant import OPENER
from stored_state import TINY_PLANT, start_all_hosts


def prepare_tiny_hosts(shares, uses_proxy):
    with prepare_hosts(shares, uses_proxy) as prepared_hosts:
        prepared_hosts.plant_arguments = TINY_PLANT
        yield prepared_hosts


@pytest.fixture
def hosts():
    yield from prepare_tiny_hosts(SHARES_WITHOUT_RACKS, False)


@pytest.fixture
def proxied_hosts():
    yield from prepare_tiny_hosts(SHARES_WITHOUT_RACKS, True)


@pytest.fixture
def rack_hosts():
    yield from prepare_tiny_hosts(THREE_HOSTS, False)


def fetch_document(hosts, name, path):
    """Returns what gateway1 of that host answers itself, or None for status 503."""
    request = Request(f"http://{hosts.addresses[name]}:{hosts.http_port}/api/v1/{path}", headers={"Max-Forwards": "0"})
    try:
        with OPENER.open(request, timeout=TIMEOUT_S) as response:
            return json.load(response)
    except HTTPError as error:
        assert error.code == 503
        return None


def get_executor(hosts):
    return hosts.wait_for_status("b")["run"]["simulator_host"]


def send_host_command(name, command, host, **arguments):
    """Sends one request of those that the command repeats, and returns the reply."""
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as client:
        client.settimeout(TIMEOUT_S)
        client.connect(f"{name}/operator/control.socket")
        client.send(json.dumps({"version": 1, "command": command, "host": host, **arguments}).encode())
        return json.loads(client.recv(65536))


def test_follower_shows_no_old_setpoint_while_the_executors_gateway_is_stopped(hosts):
    start_all_hosts(hosts)
    executor = get_executor(hosts)
    follower = min(set("abc") - {executor})
    lines = subprocess.check_output(["ps", "--sid", str(hosts.processes[executor].pid), "-o", "pid=,comm="], text=True)
    process_id = next(int(line.split()[0]) for line in lines.splitlines() if line.endswith(":gateway1"))
    os.kill(process_id, signal.SIGSTOP)
    wait_until(lambda: has_stopped(process_id), TIMEOUT_S)
    request = Request(f"http://{hosts.addresses[follower]}:{hosts.http_port + 1}/api/v1/units/u01/setpoint",
                      b'{"value_pu": 1.002}', {"Authorization": f"Bearer {hosts.read_token(follower)}"})
    OPENER.open(request, timeout=TIMEOUT_S).close()

    def has_new_setpoint():
        unit = fetch_document(hosts, follower, "units/u01")
        assert not unit or unit["stale"] or unit["setpoint"]["value_pu"] == 1.002
        return unit and not unit["stale"]

    assert not has_new_setpoint()
    os.kill(process_id, signal.SIGCONT)
    wait_until(has_new_setpoint, TIMEOUT_S)


def test_alarm_that_one_host_has_shown_is_on_every_host(hosts):
    def shows_death(name):
        document = wait_until(lambda: fetch_document(hosts, name, "alarms"), TIMEOUT_S)
        return any((row["alarm"], row["subject"]) == ("node_dead", "u01.c1") for row in document["active"])

    start_all_hosts(hosts)
    for first, second in ["ab", "bc", "ca"] * 4:
        run_peerex("fault", "pause", "u01.c1", "--directory", first)
        while not shows_death(first):
            pass
        assert shows_death(second)
        run_peerex("clear", "--all", "--directory", first)
        wait_until(lambda: not any(map(shows_death, "abc")), TIMEOUT_S)
        advance_plant(hosts, 100)


def test_host_without_a_link_to_the_executor_serves_again(proxied_hosts):
    hosts = proxied_hosts
    start_all_hosts(hosts)
    executor = get_executor(hosts)
    bridge, follower = sorted(set("abc") - {executor})
    hosts.proxy.cut_pair = {executor, follower}
    hosts.wait_for_status(follower, lambda status: status["run"]["simulator_host"] == bridge)
    for name in (follower, executor):
        hosts.wait_for_status(name)
        run_peerex("setpoint", "u01", 1.002, "--directory", name)


def test_down_without_a_majority_does_not_end_the_run_later(hosts):
    start_all_hosts(hosts)
    executor = get_executor(hosts)
    followers = sorted(set("abc") - {executor})
    for name in followers:
        hosts.freeze_host(name)
    run_peerex("down", "--directory", executor, expected_status=3)
    assert f"Only host {executor} has stopped" in read_log(executor)
    for name in followers:
        hosts.signal_host(name, signal.SIGCONT)
    wait_until(lambda: hosts.fetch_status(followers[0]) or hosts.processes[followers[0]].poll() is not None, TIMEOUT_S)
    assert hosts.processes[followers[0]].poll() is None
    assert advance_plant(hosts, 500, followers[0])["run"]["number"] == 1


def test_fault_that_the_executor_refuses_without_a_majority_has_no_effect(hosts):
    start_all_hosts(hosts)
    executor = get_executor(hosts)
    load = connect_clients(hosts, executor)
    followers = set("abc") - {executor}
    for name in followers:
        hosts.freeze_host(name)
    status, _ = load.plant.send_request(0, "faults", {"type": "crash", "target": "u01.b1"}, TIMEOUT_S)
    for name in followers:
        hosts.signal_host(name, signal.SIGCONT)
    advance_plant(hosts, 500, executor)
    assert status in (500, 503) and load.wait_for_document("faults")["faults"] == []


def test_down_has_the_verdict_before_any_host_marks_it_as_reported(hosts):
    # That file is written at the start of a run, at its end, and with the mark.
    fault = FileFault(build_library("file_fault.c"), "rename operator/run_end.json", 2)
    hosts.environments["b"] = fault.make_environment("b")
    start_all_hosts(hosts)
    run_peerex("fault", "crash", "u01.c*", "duration_ms=100", "--directory", "b")
    advance_plant(hosts, 1000)
    assert stop_plant(hosts) == 1 and fault.has_occurred()


def test_cut_off_host_confirms_no_change_from_its_old_state(proxied_hosts):
    hosts = proxied_hosts
    hosts.failure_timeout_ms = 5000
    start_all_hosts(hosts)
    hosts.proxy.isolated_hosts = {"c"}
    run_peerex("drain", "b", "--directory", "a")
    reply = {}
    for _ in range(3):
        reply = send_host_command("c", "drain", "b", is_drained=False,
                                  **{key: reply[key] for key in reply.keys() & {"start_time"}})
        assert not reply["is_done"]


def test_change_that_a_cut_off_host_could_not_complete_undoes_no_later_one(proxied_hosts):
    hosts = proxied_hosts
    hosts.failure_timeout_ms = 5000
    start_all_hosts(hosts)
    # The first command gives the second one's request a state that is new enough.
    run_peerex("drain", "b", "--undo", "--directory", "c")
    hosts.proxy.isolated_hosts = {"c"}
    assert not send_host_command("c", "drain", "b", is_drained=True, start_time=0)["is_done"]
    run_peerex("drain", "b", "--undo", "--directory", "a")
    hosts.proxy.isolated_hosts = set()
    status = advance_plant(hosts, 1000, "c")
    assert not any(host["is_drained"] for host in status["run"]["hosts"])


@pytest.mark.parametrize("is_removed", [True, False], ids=["add-host", "undo-drain"])
def test_stopped_rack_that_is_taken_back_gets_no_nodes_until_it_runs(rack_hosts, is_removed):
    hosts = rack_hosts
    start_all_hosts(hosts)
    run_peerex("remove-host" if is_removed else "drain", "c", "--directory", "a")
    if not is_removed:
        hosts.processes["c"].terminate()
    hosts.processes["c"].wait(TIMEOUT_S)
    run_peerex(*(["add-host", "c"] if is_removed else ["drain", "c", "--undo"]), "--directory", "a")
    assert advance_plant(hosts, 300, "a")["units"][0]["driving_controller_count"] == 4
    hosts.start_hosts("c")
    wait_for_redundancy(hosts)
    assert stop_plant(hosts) == 0
