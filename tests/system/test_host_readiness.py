"""`peerex up --placement` with a host that is live, but lacks the present run or has another plant or branch."""

import re
import shutil
import signal
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from background import read_report, start_peerex, wait_for_exit
from distributed_clients import (advance_plant, connect_clients, declare_lost, inject_fault, stop_plant,
                                 wait_for_redundancy)
from distributed_plant import SHARES_WITHOUT_RACKS, TIMEOUT_S, prepare_hosts, read_log, read_runs
from program import PROGRAM, build_library, run_peerex, wait_until


def get_host_state(status, name):
    return next(host["state"] for host in status["run"]["hosts"] if host["name"] == name)


def read_setpoint(hosts, name):
    return connect_clients(hosts, name).wait_for_document("units/u01/setpoint")["value_pu"]


def start_next_run(hosts, name):
    """Each new run lets the hosts delete the log before the previous one."""
    names = list(hosts.processes)
    run_number = hosts.wait_for_status(name)["run"]["number"]
    stop_plant(hosts, name)
    hosts.start_hosts(*names)
    for name in names:
        hosts.wait_for_status(name, lambda status: status["run"]["number"] > run_number)


@contextmanager
def start_host_without_checkpoint(hosts, name, observer):
    """Until the end of the block, the host runs but cannot complete the copy of a checkpoint."""
    hosts.environments[name] = {"LD_PRELOAD": build_library("hung_sync.c"),
                                "HUNG_SYNC_MARKER": str(Path("hung").resolve()),
                                "HUNG_SYNC_PATH": str(Path(name, "operator/replication/replica-s1").resolve())}
    Path("hung").touch()
    hosts.wait_for_status(observer, lambda status: get_host_state(status, name) == "failed")
    hosts.start_hosts(name)
    hosts.wait_for_status(observer, lambda status: get_host_state(status, name) == "catching_up")
    advance_plant(hosts, 500, observer)
    yield
    Path("hung").unlink()


def assert_removal_waits(hosts, removed_name, name, catching_up_name):
    with ExitStack() as stack:
        with start_host_without_checkpoint(hosts, catching_up_name, removed_name):
            removal = stack.enter_context(start_peerex("remove-host", removed_name, "--directory", name))
            hosts.wait_for_status(removed_name, lambda status: status["run"]["hosts"][0]["is_drained"])
            advance_plant(hosts, 1000, removed_name)
            assert removal.poll() is None
        wait_for_exit(removal)
    assert hosts.processes.pop(removed_name).wait(TIMEOUT_S) == 3


def test_removal_waits_until_the_remaining_host_has_the_present_run():
    with prepare_hosts({"a": "stations = [1]", "b": ""}, uses_proxy=False) as hosts:
        hosts.start_hosts(*"ab")
        wait_for_redundancy(hosts)
        hosts.kill_host("b")
        start_next_run(hosts, "a")
        run_peerex("setpoint", "u01", 1.004, "--directory", "a")
        shutil.rmtree("b/operator/replication/replica-s1")
        assert_removal_waits(hosts, "a", "b", "b")
        assert read_setpoint(hosts, "b") == 1.004


def test_removal_waits_for_a_host_that_the_next_majority_needs():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.start_hosts(*"abc")
        wait_for_redundancy(hosts)
        start_next_run(hosts, "a")
        hosts.kill_host("b", loses_disk=True, reboots=True)
        assert_removal_waits(hosts, "a", "c", "b")
        advance_plant(hosts, 100)


def test_drained_executor_keeps_the_plant_until_the_returning_host_is_ready():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.start_hosts(*"abc")
        wait_for_redundancy(hosts)
        for name in "ab":
            run_peerex("drain", name, "--directory", "a")
        hosts.kill_host("c", loses_disk=True)
        epoch = hosts.wait_for_status("a", lambda status: status["run"]["simulator_host"] != "c")["run"]["epoch"]
        with start_host_without_checkpoint(hosts, "c", "a"):
            assert advance_plant(hosts, 2500, "a")["run"]["epoch"] == epoch
        hosts.wait_for_status("a", lambda status: status["run"]["simulator_host"] == "c")


def start_plant_with_breach(hosts):
    hosts.start_hosts(*"abc")
    wait_for_redundancy(hosts)
    inject_fault("crash", "u01.c*", "duration_ms=50")
    advance_plant(hosts, 300)
    hosts.kill_host("c", loses_disk=True, reboots=True)


def stop_next_run(hosts):
    hosts.start_hosts(*"abc")
    hosts.wait_for_status("b", lambda status: status["run"]["number"] == 2 and status["plant_ms"] > 1500)
    return stop_plant(hosts)


@pytest.mark.parametrize("name", ["a", "c"])
def test_down_waits_for_a_host_that_copies_a_checkpoint_and_reports_the_breach_once(name):
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts, ExitStack() as stack:
        start_plant_with_breach(hosts)
        with start_host_without_checkpoint(hosts, "c", "a"):
            down = stack.enter_context(start_peerex("down", "--directory", name))
            wait_until(lambda: all(read_runs(other)[0]["has_finished"] for other in "ab"), TIMEOUT_S)
            with pytest.raises(subprocess.TimeoutExpired):
                hosts.processes["b"].wait(2)
        wait_for_exit(down, 1)
        assert [hosts.processes[other].wait(TIMEOUT_S) for other in "abc"] == [1, 1, 1]
        assert read_report("c")["digest"] == read_report("a")["digest"]
        assert stop_next_run(hosts) == 0


def test_breach_that_no_down_has_received_is_reported_by_the_next():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        start_plant_with_breach(hosts)
        with start_host_without_checkpoint(hosts, "c", "a"), start_peerex("down", "--directory", "c"):
            wait_until(lambda: all(read_runs(name)[0]["has_finished"] for name in "ab"), TIMEOUT_S)
            hosts.kill_host("c")
        assert [hosts.processes[name].wait(TIMEOUT_S) for name in "ab"] == [1, 1]
        assert stop_next_run(hosts) == 1


def test_host_that_exits_with_the_verdict_of_the_others_refuses_a_backup():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts, ExitStack() as stack:
        start_plant_with_breach(hosts)
        for _ in range(2):
            start_next_run(hosts, "a")
        with start_host_without_checkpoint(hosts, "c", "a"):
            down = stack.enter_context(start_peerex("down", "--directory", "a"))
            wait_until(lambda: all(read_runs(name)[0]["has_finished"] for name in "ab"), TIMEOUT_S)
            # The report of the others' verdict reaches host c meanwhile.
            with pytest.raises(subprocess.TimeoutExpired):
                hosts.processes["b"].wait(2)
            for name in "ab":
                hosts.kill_host(name)
        wait_for_exit(down, 3)
        assert hosts.processes["c"].wait(TIMEOUT_S) == 0
        assert "may lack" in run_peerex("backup", "c.tar.zst", "--directory", "c", expected_status=2).stderr


def test_breach_of_an_interrupted_down_is_reported_by_the_next():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        start_plant_with_breach(hosts)
        with start_host_without_checkpoint(hosts, "c", "a"), start_peerex("down", "--directory", "a") as command:
            wait_until(lambda: all(read_runs(name)[0]["has_finished"] for name in "ab"), TIMEOUT_S)
            command.kill()
            command.wait()
            hosts.kill_host("c")
        assert [hosts.processes[name].wait(TIMEOUT_S) for name in "ab"] == [1, 1]
        assert stop_next_run(hosts) == 1


def test_lost_host_keeps_its_inputs_although_the_others_have_deleted_that_part_of_the_log():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.start_hosts(*"abc")
        wait_for_redundancy(hosts)
        hosts.kill_host("c")
        run_peerex("setpoint", "u01", 1.004, "--request-id", "only-on-a", "--directory", "a")
        wait_until(lambda: "only-on-a" in Path("a/replay.toml").read_text(), TIMEOUT_S)
        lost_ms = hosts.wait_for_status("a")["plant_ms"]
        hosts.kill_host("a", reboots=True)
        hosts.kill_host("b", reboots=True, loses_disk=True)
        hosts.start_hosts(*"bc")
        declare_lost("c", "ab")
        # Each read is an entry, so the others' log becomes the longer one.
        for _ in range(300):
            hosts.wait_for_status("c")
        hosts.wait_for_status("c", lambda status: status["plant_ms"] > lost_ms + 1000)
        hosts.failure_timeout_ms = 500
        for _ in range(2):
            start_next_run(hosts, "c")
        hosts.start_hosts("a")
        wait_until(lambda: hosts.processes["a"].poll() is not None or hosts.fetch_status("a"), TIMEOUT_S)
        assert hosts.processes["a"].poll() == 2 and "continued without committed inputs" in read_log("a")
        assert "only-on-a" in Path("a/replay.toml").read_text()


def test_first_host_of_a_grown_plant_exits_if_it_has_founded_another(monkeypatch):
    def list_arguments(name):
        arguments = list_all_arguments(name)
        Path(f"{name}.toml").write_text(f"host = [{', '.join(entries)}]\n")
        return arguments

    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        ports = {name: socket.getsockname()[1] for name, socket in hosts.proxy.sockets.items()}
        entries = [f'{{ name = "a", address = "{hosts.addresses["a"]}", port = {ports["a"]}, stations = [1] }}']
        list_all_arguments = hosts.list_arguments
        monkeypatch.setattr(hosts, "list_arguments", list_arguments)
        hosts.start_hosts("a")
        hosts.wait_for_status("a")
        for name in "bc":
            result = run_peerex("add-host", name, hosts.addresses[name], "--port", ports[name], "--directory", "a")
            entries.append(re.search(r"\{.*\}", result.stdout).group())
            hosts.start_hosts(name)
            hosts.wait_for_status(name, lambda status, name=name: get_host_state(status, name) == "follower")
        hosts.kill_host("a", loses_disk=True, reboots=True)
        hosts.wait_for_status("b", lambda status: status["run"]["simulator_host"] != "a")

        all_entries = list(entries)
        for entry_count in (1, 3):
            entries[:] = all_entries[:entry_count]
            for name in "bc":
                hosts.freeze_host(name)
            hosts.start_hosts("a")
            if entry_count == 1:
                hosts.wait_for_status("a")
            for name in "bc":
                hosts.signal_host(name, signal.SIGCONT)
            advance_plant(hosts, 100)
            run_peerex("setpoint", "u01", 1.002, "--directory", "b")
            assert read_setpoint(hosts, "c") == 1.002
            assert hosts.processes["a"].wait(TIMEOUT_S) == 2
        assert read_log("a").count("belongs to another plant") == 2
        advance_plant(hosts, 100, "c")


def test_commands_work_while_the_first_two_of_five_hosts_are_down():
    with prepare_hosts(SHARES_WITHOUT_RACKS | {"d": "", "e": ""}, uses_proxy=False) as hosts:
        hosts.start_hosts(*"abcde")
        wait_for_redundancy(hosts)
        for name in "ab":
            hosts.kill_host(name)
        hosts.wait_for_status("c", lambda status: status["run"]["simulator_host"] not in "ab")
        wait_until(lambda: subprocess.run([PROGRAM, "status", "--directory", "c"]).returncode == 0, 30)
