"""`peerex up --placement`: a silently damaged file of one host changes neither the plant nor any host's verdict."""

import json
from contextlib import suppress
from pathlib import Path

import pytest
from background import read_replay_events, read_report
from distributed_clients import (advance_plant, compute_replay_digest, inject_fault, read_verdict, stop_plant,
                                 wait_for_redundancy)
from distributed_plant import (SHARES, SHARES_WITHOUT_RACKS, TIMEOUT_S, damage_file, prepare_hosts, read_log,
                               wait_for_log)
from program import run_peerex, wait_until
from test_distributed_records import archive_record, start_plant

RESTART_TEXT = "starts again from a checkpoint, because"


@pytest.fixture
def hosts():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as prepared_hosts:
        yield prepared_hosts


def archive_record_on_all_hosts(hosts):
    archive_record()
    for name in hosts.addresses:
        advance_plant(hosts, 200, name)


def check_results(hosts, name="b"):
    assert stop_plant(hosts, name) == 0
    assert {read_verdict(host) for host in hosts.processes} == {"pass"}
    assert {read_report(host)["digest"] for host in hosts.processes} == {compute_replay_digest(name, 2)}
    assert not [event for event in read_replay_events(name) if event["type"] == "disk_fault"]


@pytest.mark.parametrize("name", ["a", "c"], ids=["executor", "follower"])
def test_damaged_record_on_one_host_changes_no_digest(hosts, name):
    hosts.scenario_arguments = ["--speed", 10]
    start_plant(hosts)
    archive_record_on_all_hosts(hosts)
    path = next(Path(name, "nodes/archive1/records").glob("*.dat"))
    content = path.read_bytes()
    damage_file(path)

    def is_repaired():
        with suppress(FileNotFoundError):
            return path.read_bytes() == content

    wait_until(is_repaired, TIMEOUT_S)
    wait_for_redundancy(hosts)
    check_results(hosts)


@pytest.mark.parametrize("damage", [damage_file, Path.unlink], ids=["changed", "deleted"])
def test_damaged_record_that_no_archive_reads_is_repaired_at_down(hosts, damage):
    start_plant(hosts)
    archive_record_on_all_hosts(hosts)
    inject_fault("pause", "archive1")
    advance_plant(hosts, 100, "c")
    path = next(Path("c/nodes/archive1/records").glob("*.dat"))
    damage(path)
    check_results(hosts, "c")
    assert path.read_bytes() == Path("b", *path.parts[1:]).read_bytes()


def test_check_of_a_host_reads_its_archives_files_again(hosts):
    start_plant(hosts)
    archive_record_on_all_hosts(hosts)
    assert stop_plant(hosts) == 0
    run_peerex("check", "c")
    paths = list(Path("c/nodes").glob("archive?/records/*_s1_*.dat"))
    assert len(paths) == 2
    for path in paths:
        damage_file(path)
    run_peerex("check", "c", expected_status=1)
    assert read_report("c")["promises"]["records"]["verdict"] == "fail"


@pytest.mark.parametrize("name", ["a", "c"], ids=["executor", "follower"])
def test_node_does_not_boot_from_a_damaged_store(hosts, name):
    start_plant(hosts)
    run_peerex("setpoint", "u01", "1.002", "--directory", "b")
    advance_plant(hosts, 100, name)
    path = Path(name, "nodes/u01.c1/setpoint.store")
    path.write_bytes(bytes(path.stat().st_size))
    inject_fault("crash", "u01.c1", "duration_ms=10")
    wait_for_log(name, RESTART_TEXT)
    wait_for_redundancy(hosts)
    advance_plant(hosts, 1500)
    check_results(hosts)


def test_damaged_history_does_not_cost_a_host_its_verdict(hosts):
    hosts.scenario_arguments = ["--speed", 10]
    start_plant(hosts)
    manifest = Path("c/operator/replication/replica-s1/manifest-1")
    wait_until(lambda: b".segment" in manifest.read_bytes(), TIMEOUT_S)
    damage_file(min(Path("c/history").glob("*.segment")))
    check_results(hosts)
    assert "is damaged; waiting for another host's checkpoint" in read_log("c")


def test_damaged_initial_state_is_replaced_by_another_hosts(hosts):
    start_plant(hosts)
    wait_for_redundancy(hosts)
    hosts.kill_host("c")
    path = next(Path("c").glob("*/operator/run_start.json"))
    with path.open("r+") as file:
        text = file.read()
        file.seek(0)
        file.write(text.replace('"number": 1', '"number": 7'))
    assert json.loads(path.read_text())["number"] == 7
    hosts.start_hosts("c")
    assert wait_for_redundancy(hosts)["run"]["number"] == 1
    check_results(hosts)


def test_damaged_file_of_a_rack_ends_only_its_host():
    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        start_plant(hosts)
        wait_for_redundancy(hosts)
        run_peerex("setpoint", "u01", "1.002", "--directory", "b")
        advance_plant(hosts, 200)
        path = Path("d/rack/nodes/u01.c4/setpoint.store")
        wait_until(lambda: path.exists() and path.stat().st_size > 0, TIMEOUT_S)
        damage_file(path)
        inject_fault("crash", "u01.c4", "duration_ms=10")
        assert hosts.processes["d"].wait(TIMEOUT_S) == 3
        assert "setpoint.store has another content than was written" in read_log("d")
        hosts.kill_host("d")
        advance_plant(hosts, 1500)
        check_results(hosts)
