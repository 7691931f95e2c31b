"""`peerex add-host` and `remove-host` change the hosts of a plant while it runs."""

import socket
from functools import partial
from pathlib import Path

import pytest
from background import read_report
from distributed_clients import (advance_plant, compute_replay_digest, connect_clients, stop_plant, wait_for_failover,
                                 wait_for_run)
from distributed_plant import TIMEOUT_S, prepare_hosts, read_log
from program import run_peerex, wait_until


@pytest.fixture
def hosts(monkeypatch):
    """The placement files of a, b and c never change. That of d or e has only these three and its own entry."""
    def list_arguments(name):
        arguments = list_all_arguments(name)
        entries = [f'{{ name = "{host}", address = "{hosts.addresses[host]}", port = {get_port(hosts, host)}'
                   f'{", stations = [1]" * (host == "a")} }}' for host in "abc"]
        added_entry = Path(f"{name}.entry")
        entries += [added_entry.read_text()] if added_entry.exists() else []
        Path(f"{name}.toml").write_text(f"host = [{', '.join(entries)}]\n")
        return arguments

    with prepare_hosts(dict.fromkeys("abcde", ""), uses_proxy=False) as hosts:
        list_all_arguments = hosts.list_arguments
        monkeypatch.setattr(hosts, "list_arguments", list_arguments)
        hosts.start_hosts(*"abc")
        wait_for_run(hosts)
        wait_for_members(hosts, "abc")
        yield hosts


def get_port(hosts, name):
    return hosts.proxy.sockets[name].getsockname()[1]


def change_hosts(*arguments, expected_status=0):
    result = run_peerex(*arguments, "--directory", "c", expected_status=expected_status)
    return result.stdout + result.stderr


def add_host(hosts, name):
    output = change_hosts("add-host", name, hosts.addresses[name], "--port", get_port(hosts, name))
    Path(f"{name}.entry").write_text(output.splitlines()[-1])


def list_states(status):
    return {host["name"]: host["state"].replace("executor", "follower") for host in status["run"]["hosts"]}


def wait_for_members(hosts, names):
    for name in names:
        status = hosts.wait_for_status(name, lambda status: list_states(status) == dict.fromkeys(names, "follower"))
    return status


def test_clients_lose_nothing_while_the_majority_of_the_hosts_is_replaced(hosts):
    load = connect_clients(hosts, "cde")
    with load.generate_load():
        add_host(hosts, "d")
        hosts.start_hosts("d")
        wait_for_members(hosts, "abcd")
        change_hosts("remove-host", "a")
        assert hosts.processes.pop("a").wait(TIMEOUT_S) == 3 and "has been removed" in read_log("a")
        hosts.kill_host("b", loses_disk=True)
        add_host(hosts, "e")
        hosts.start_hosts("e")
        hosts.wait_for_status("e", lambda status: list_states(status)["e"] == "follower")
        change_hosts("remove-host", "b")
        wait_for_members(hosts, "cde")
        # Only added hosts are left. Host c then learns their addresses from its own disk.
        hosts.kill_host("c")
        wait_for_failover(hosts, "c", "e")
        hosts.start_hosts("c")
        wait_for_members(hosts, "cde")
    assert not load.summarize()["violations"]
    change_hosts("setpoint", "u02", 1.002)
    advance_plant(hosts, 1500, "e")
    assert stop_plant(hosts, "e") == 0
    assert {read_report(name)["digest"] for name in "cde"} == {compute_replay_digest("e")}

    hosts.start_hosts(*"cde")
    assert wait_for_members(hosts, "cde")["run"]["number"] == 2
    assert connect_clients(hosts, "d").wait_for_document("units/u02/setpoint")["value_pu"] == 1.002


def test_stopped_founder_refuses_a_backup_while_added_hosts_run_the_plant(hosts):
    for name, members in (("d", "abcd"), ("e", "abcde")):
        add_host(hosts, name)
        hosts.start_hosts(name)
        wait_for_members(hosts, members)
    stop_plant(hosts)
    hosts.start_hosts(*"bde")
    hosts.wait_for_status("d", lambda status: status["run"]["number"] == 2)
    hosts.kill_host("b")
    assert "the plant is running at" in change_hosts("backup", "plant.tar.zst", expected_status=2)


def test_unsafe_changes_are_refused_and_a_removed_host_returns_only_when_added(hosts):
    def refuse_change(*arguments):
        return change_hosts(*arguments, expected_status=2)

    assert "needs an ADDRESS" in refuse_change("add-host", "d")
    assert "1 to 63 letters" in refuse_change("add-host", "d d", "127.0.0.5")
    assert "host b has the same address" in refuse_change("add-host", "d", "127.0.0.3", "--port", get_port(hosts, "b"))
    assert "a host that stays" in refuse_change("remove-host", "c")
    add_host(hosts, "d")
    assert list_states(hosts.wait_for_status("c"))["d"] == "joining"
    assert "host d is still joining" in refuse_change("remove-host", "b")
    assert "host d is still joining" in refuse_change("add-host", "e", "127.0.0.6")
    # A learner that never starts costs no redundancy.
    hosts.kill_host("a")
    wait_for_failover(hosts, "a", "c")
    change_hosts("remove-host", "d")
    assert "fewer than three hosts" in change_hosts("remove-host", "a")
    hosts.start_hosts("a")
    assert hosts.processes["a"].wait(TIMEOUT_S) == 2 and "is no member of this plant" in read_log("a")
    change_hosts("add-host", "a")
    hosts.start_hosts("a")
    wait_for_members(hosts, "abc")


def test_host_with_the_highest_number_exits_if_it_has_been_removed_while_it_was_down(hosts):
    hosts.kill_host("c", reboots=True)
    run_peerex("remove-host", "c", "--directory", "a")
    hosts.start_hosts("c")
    assert hosts.processes["c"].wait(TIMEOUT_S) == 2 and "is no member of this plant" in read_log("c")


def test_host_that_was_down_while_all_others_were_replaced_finds_the_new_ones(hosts):
    hosts.kill_host("a")
    for name in "de":
        add_host(hosts, name)
        hosts.start_hosts(name)
        hosts.wait_for_status(name, lambda status, name=name: list_states(status)[name] == "follower")
    for name in "bc":
        run_peerex("remove-host", name, "--directory", "d")
        hosts.processes.pop(name).wait(TIMEOUT_S)
    hosts.start_hosts("a")
    wait_for_members(hosts, "ade")


def accepts_connection(address, port):
    with socket.socket() as client:
        return client.connect_ex((address, port)) == 0


def test_host_that_is_added_while_a_gateways_host_is_down_serves_that_gateway(hosts):
    hosts.kill_host("a")
    wait_for_failover(hosts, "a", "c")
    add_host(hosts, "d")
    hosts.start_hosts("d")
    hosts.wait_for_status("d")
    for port in (hosts.http_port, hosts.http_port + 1):
        wait_until(partial(accepts_connection, hosts.addresses["d"], port), TIMEOUT_S)
