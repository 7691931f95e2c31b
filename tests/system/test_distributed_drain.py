"""`peerex up --placement`: the plant leaves a host that is drained or lastingly slow."""

import signal
import time

from background import read_report
from distributed_clients import (advance_plant, compute_replay_digest, stop_plant, wait_for_failover,
                                 wait_for_redundancy, wait_for_run)
from distributed_plant import SHARES_WITHOUT_RACKS, THREE_HOSTS, TIMEOUT_S, prepare_hosts
from program import run_peerex


def list_drained_hosts(status):
    return [host["name"] for host in status["run"]["hosts"] if host["is_drained"]]


def test_drained_host_executes_only_once_that_is_undone():
    def drain_host(*arguments, expected_status=0):
        return run_peerex("drain", *arguments, "--directory", "b", expected_status=expected_status)

    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.start_hosts(*"abc")
        wait_for_run(hosts)
        wait_for_redundancy(hosts)
        drain_host("c")
        assert "host b executes" in drain_host("a").stdout
        status = advance_plant(hosts, 100, "a")
        assert (status["run"]["simulator_host"], list_drained_hosts(status)) == ("b", ["a", "c"])
        assert "every other host is drained" in drain_host("b", expected_status=2).stderr
        drain_host("z", expected_status=2)
        drain_host("c", "--undo")
        hosts.kill_host("b")
        assert wait_for_failover(hosts, "b", "a") == "c"
        assert stop_plant(hosts, "c") == 0
    assert compute_replay_digest("a") == read_report("c")["digest"]


def test_plant_leaves_a_lastingly_slow_host():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.failure_timeout_ms = 5000
        hosts.start_hosts(*"abc")
        # The plant measures its speed in windows of 5 s.
        wait_for_run(hosts, 1, 6000)
        deadline = time.monotonic() + TIMEOUT_S
        while (status := hosts.wait_for_status("b"))["run"]["simulator_host"] == "a" and time.monotonic() < deadline:
            hosts.signal_host("a", signal.SIGSTOP)
            time.sleep(0.9)
            hosts.signal_host("a", signal.SIGCONT)
            time.sleep(0.02)
        assert status["run"]["simulator_host"] != "a" and list_drained_hosts(advance_plant(hosts, 100)) == ["a"]
        hosts.wait_for_status("b", lambda status: list_drained_hosts(status) == [])


def test_slow_link_to_a_rack_drains_no_host():
    with prepare_hosts(THREE_HOSTS) as hosts:
        hosts.failure_timeout_ms = 5000
        hosts.start_hosts(*"abc")
        wait_for_run(hosts)
        # One window of 5 s has the full speed, and then the fault lasts for over four.
        time.sleep(6)
        hosts.proxy.fault_ratio = 0.9
        time.sleep(26)
        hosts.proxy.fault_ratio = 0
        assert list_drained_hosts(hosts.wait_for_status("b")) == []
