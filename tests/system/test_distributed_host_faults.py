"""`peerex up --placement` with a foreign, failed or hung disk, a node's defect, and a restart of all hosts."""

import os
import shutil
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from background import read_process_table, read_replay_events, start_peerex
from distributed_plant import SHARES, prepare_hosts, read_runs
from program import PROGRAM, build_library, run_peerex, wait_until, write_scenario
from running_plant import extract_group
from test_distributed_plant import connect_clients

TIMEOUT_S = 120
SPOOL_HEADER_SIZE = 136
SAMPLE_SIZE = 16


@pytest.fixture
def hosts():
    with prepare_hosts(SHARES, uses_proxy=False) as prepared_hosts:
        yield prepared_hosts


def wait_for_run(hosts, min_run_number=1, min_plant_ms=300):
    """Returns the clients once gateway2 shows such a run."""
    load = connect_clients(hosts, ["127.0.0.3", "127.0.0.3"])

    def has_progressed():
        status = load.wait_for_document("status")
        return status["run"]["number"] >= min_run_number and status["plant_ms"] >= min_plant_ms

    wait_until(has_progressed, TIMEOUT_S)
    return load


def stop_plant(hosts):
    subprocess.run([PROGRAM, "down", "--directory", "b"], timeout=TIMEOUT_S)
    for process in hosts.processes.values():
        process.wait(TIMEOUT_S)


def list_states(load):
    return [record["state"] for record in load.list_records(1).values()]


def read_spools(directory):
    return {path.relative_to(directory): path.read_bytes() for path in Path(directory).glob("u01.s?/*.bin")}


def write_spools(directory, spools):
    for path, content in spools.items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).write_bytes(content)


def spool_record(hosts):
    """Leaves a whole record of u01 in the spools of host a and their replicas, and in no archive."""
    hosts.start_hosts(*SHARES)
    load = wait_for_run(hosts)
    run_peerex("fault", "crash", "archive*", "--directory", "a")
    run_peerex("fault", "trigger_record", "u01", "--directory", "a")
    wait_until(lambda: list_states(load) == ["lost"] * 6, TIMEOUT_S)
    spools = read_spools("a/nodes")
    assert len(spools) == 6
    wait_until(lambda: sorted(read_spools("b/operator/spools").values()) == sorted(spools.values()), TIMEOUT_S)
    return load, spools


def test_directory_of_an_earlier_plant_is_refused_and_reverts_no_setpoint(hosts):
    # Three runs give the earlier plant's agreement the higher version.
    for run_number in (1, 2, 3):
        hosts.start_hosts(*SHARES)
        wait_for_run(hosts, run_number)
        run_peerex("setpoint", "u01", 0.998, "--directory", "b")
        stop_plant(hosts)
    Path("c").rename("earlier-c")
    for name in "abd":
        shutil.rmtree(name)
    hosts.start_hosts(*SHARES)
    wait_for_run(hosts)
    run_peerex("setpoint", "u01", 1.002, "--directory", "b")
    stop_plant(hosts)

    shutil.rmtree("c")
    Path("earlier-c").rename("c")
    hosts.start_hosts(*SHARES)
    assert hosts.processes["c"].wait(TIMEOUT_S) == 2
    assert "belongs to another plant than that of a majority" in Path("c.log").read_text()
    hosts.kill_host("c", loses_disk=True)
    hosts.start_hosts("c")
    assert wait_for_run(hosts, 2).wait_for_document("units/u01/setpoint")["value_pu"] == 1.002


@pytest.mark.parametrize("error", ["ENOTDIR", "ENOENT"])
def test_replicas_outlive_the_disk_of_a_live_simulator_host(hosts, error):
    load, _ = spool_record(hosts)
    Path("a").rename("failed-disk")
    if error == "ENOTDIR":
        Path("a").touch()
    end_ms = load.wait_for_document("status")["plant_ms"] + 1000
    wait_until(lambda: len(read_runs("b")) > 1 or load.wait_for_document("status")["plant_ms"] > end_ms, TIMEOUT_S)
    hosts.kill_host("a")
    wait_until(lambda: list_states(load) == ["complete"] * 6, TIMEOUT_S)


@pytest.mark.parametrize("location", ["c/nodes", "a/operator/spools"])
def test_whole_spool_replaces_a_copy_that_was_padded_to_its_size(hosts, location):
    load, spools = spool_record(hosts)
    replicas = read_spools("b/operator/spools")
    for name in "ca":
        hosts.kill_host(name)
    for name in SHARES:
        shutil.rmtree(f"{name}/operator/spools", ignore_errors=True)
    for path, content in spools.items():
        (first_sample_count,) = struct.unpack_from("<I", content, 12)
        os.truncate("a/nodes" / path, SPOOL_HEADER_SIZE + first_sample_count * SAMPLE_SIZE)

    # The sensors pad their first segments, and keep the result for archive2 on host c.
    hosts.start_hosts("a")
    simulator_host = wait_for_run(hosts, 2, 1000).wait_for_document("status")["run"]["simulator_host"]
    stop_plant(hosts)
    padded_spools = read_spools(f"{simulator_host}/nodes")
    padded_sizes = {path.parent: len(content) for path, content in padded_spools.items()}
    assert all(padded_sizes[path.parent] >= len(content) for path, content in spools.items())
    assert not set(padded_spools.values()) & set(spools.values())

    write_spools("a/nodes", padded_spools)
    write_spools(location, spools if location == "c/nodes" else replicas)
    hosts.start_hosts(*SHARES)
    wait_until(lambda: list_states(load) == ["complete"] * 6, TIMEOUT_S)


def test_events_and_operators_run_after_a_restart_of_all_hosts_but_not_after_a_takeover(hosts):
    hosts.start_hosts(*SHARES)
    wait_for_run(hosts)
    for process in hosts.processes.values():
        process.terminate()
    for process in hosts.processes.values():
        process.wait(TIMEOUT_S)

    hosts.scenario_arguments = [write_scenario(
        'operators.rate_per_s = 50\nevent = [{at_ms = 50, type = "crash", target = "u01.b8"}]')]
    hosts.start_hosts(*SHARES)
    status = wait_for_run(hosts, len(read_runs("b")) + 1).wait_for_document("status")["run"]
    first_host = status["simulator_host"]
    assert "u01.b8" in {event["target"] for event in read_replay_events(first_host)}
    assert "rate_per_s" in Path(first_host, "replay.toml").read_text()

    hosts.kill_host(first_host)
    hosts.start_hosts(first_host)
    second_host = wait_for_run(hosts, status["number"] + 1).wait_for_document("status")["run"]["simulator_host"]
    assert "u01.b8" not in {event["target"] for event in read_replay_events(second_host)}
    assert "rate_per_s" not in Path(second_host, "replay.toml").read_text()


def test_hosts_with_different_events_refuse_each_other(hosts):
    hosts.start_hosts(*"abc")
    hosts.scenario_arguments = [write_scenario('event = [{at_ms = 50, type = "crash", target = "u01.b8"}]')]
    hosts.start_hosts("d")
    wait_until(lambda: "d (it has another scenario" in Path("a.log").read_text(), TIMEOUT_S)


def test_defect_of_a_node_ends_only_its_host(hosts):
    hosts.start_hosts(*SHARES)
    wait_for_run(hosts)
    os.kill(wait_until(lambda: read_process_table("c").get("u01.c3")), signal.SIGBUS)
    assert hosts.processes["c"].wait(TIMEOUT_S) == 3
    wait_until(lambda: "host c: the process of node u01.c3 failed" in Path("a.log").read_text())
    run_peerex("setpoint", "u01", 1.002, "--directory", "b")
    assert [hosts.processes[name].poll() for name in "abd"] == [None] * 3


@pytest.mark.parametrize("name", ["a", "d"])
def test_host_with_a_hung_disk_stops_and_the_plant_continues(hosts, monkeypatch, name):
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("hung_sync.c"), "-o", "sync.so"], check=True)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(Path("sync.so").resolve()))
        patch.setenv("HUNG_SYNC_MARKER", str(Path("hung").resolve()))
        hosts.start_hosts(name)
    hosts.start_hosts(*(other for other in SHARES if other != name))
    load = wait_for_run(hosts)
    Path("hung").touch()
    assert hosts.processes[name].wait(TIMEOUT_S) == 3
    assert "operator/disk_probe has not returned" in Path(f"{name}.log").read_text()
    wait_until(lambda: load.read_setpoint(1, "u01"), TIMEOUT_S)
    run_peerex("setpoint", "u01", 1.002, "--directory", "b")


def test_clear_does_not_end_the_crashes_of_a_failed_host(hosts):
    hosts.start_hosts(*SHARES)
    wait_for_run(hosts)
    hosts.kill_host("c")
    wait_until(lambda: read_replay_events("a"), TIMEOUT_S)
    assert "no active fault" in run_peerex("clear", "--directory", "b", expected_status=2).stderr


def test_trigger_on_a_host_that_cannot_store_its_agreement_ends_it_with_status_3(hosts):
    hosts.start_hosts(*SHARES)
    wait_for_run(hosts)
    agreement_path = Path("a/operator/agreement.bin")
    agreement_path.unlink()
    agreement_path.mkdir()
    run_peerex("fault", "trigger_record", "u01", "--directory", "b", expected_status=3)
    assert hosts.processes["a"].wait(TIMEOUT_S) == 3


def test_hosts_accept_each_other_whichever_level_of_the_plant_file_has_a_value(hosts):
    hosts.scenario_arguments = [write_scenario("regulator.kpr = 10\nunit.u02.regulator.kpr = 11\n", "first.toml")]
    hosts.start_hosts(*"abc")
    hosts.scenario_arguments = [write_scenario("regulator.kpr = 11\nunit.u01.regulator.kpr = 10\n", "second.toml")]
    hosts.start_hosts("d")
    wait_until(lambda: "has another" in (log := Path("a.log").read_text()) or "has its simulator" in log, TIMEOUT_S)
    assert "has another" not in Path("a.log").read_text()


def test_down_stops_all_hosts_although_their_disks_are_slow(hosts, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", build_library("hung_sync.c"))
        patch.setenv("HUNG_SYNC_MARKER", str(Path("hung").resolve()))
        hosts.start_hosts(*"acd")
    hosts.start_hosts("b")
    wait_for_run(hosts)
    Path("hung").touch()
    with start_peerex("down", "--directory", "b") as down:
        # The fault lasts over six failure timeouts, and half as long as the disks' watchdog allows.
        time.sleep(7.5)
        Path("hung").unlink()
        down.wait(TIMEOUT_S)
    assert "Only host b has stopped" not in Path("b.log").read_text()
    for process in hosts.processes.values():
        process.wait(TIMEOUT_S)


def test_relayed_requests_do_not_delay_the_exit_of_a_failed_simulator(hosts):
    hosts.start_hosts(*SHARES)
    wait_for_run(hosts)
    exit_statuses = []

    def send_requests():
        while hosts.processes["a"].poll() is None:
            exit_statuses.append(subprocess.run([PROGRAM, "clear", "--directory", "b"], capture_output=True).returncode)

    with ThreadPoolExecutor(8) as executor:
        try:
            for _ in range(8):
                executor.submit(send_requests)
            wait_until(lambda: len(exit_statuses) > 16, TIMEOUT_S)
            os.kill(read_process_table("a")["u01.s1"], signal.SIGSEGV)
            # A request that the simulator never answers has a timeout of 30 s.
            assert hosts.processes["a"].wait(25) == 3
        finally:
            hosts.signal_host("a", signal.SIGKILL)
    wait_for_run(hosts, 2)


def test_id_from_before_a_takeover_ends_no_fault(hosts):
    def crash_node(target):
        return extract_group(r"--id (\d+)", run_peerex("fault", "crash", target, "--directory", "b").stdout)

    hosts.start_hosts(*SHARES)
    wait_for_run(hosts)
    earlier_id = crash_node("u01.b1")
    hosts.kill_host("a")
    wait_for_run(hosts, 2)
    later_id = crash_node("u01.b2")
    assert "no fault with id" in run_peerex("clear", "--id", earlier_id, "--directory", "b", expected_status=2).stderr
    assert "crash u01.b2" in run_peerex("clear", "--id", later_id, "--directory", "b").stdout


def test_down_on_a_host_that_stopped_alone_does_not_call_the_plant_stopped(hosts):
    def run_down(name):
        return subprocess.run([PROGRAM, "down", "--directory", name], capture_output=True, text=True).stdout

    hosts.start_hosts(*SHARES)
    wait_for_run(hosts)
    hosts.processes["d"].terminate()
    hosts.processes["d"].wait(TIMEOUT_S)
    assert "Other hosts may still run the plant" in run_down("d")
    stop_plant(hosts)
    assert run_down("c").endswith("has already stopped.\n")
