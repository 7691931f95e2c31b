"""`peerex up --placement`: files that change between `down` and `up` reach no host while one has an intact copy."""

import os
import shutil
from pathlib import Path

import pytest
from distributed_clients import advance_plant, declare_lost, read_verdict, stop_plant
from distributed_plant import SHARES_WITHOUT_RACKS, damage_file, prepare_hosts, wait_for_log
from program import run_peerex
from stored_state import TINY_PLANT, check_all_hosts, fill_plant, read_host_content, start_all_hosts


@pytest.fixture
def hosts():
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as prepared_hosts:
        prepared_hosts.plant_arguments = TINY_PLANT
        start_all_hosts(prepared_hosts)
        yield prepared_hosts


def fill_hosts(hosts):
    token = fill_plant("b")
    return token, read_host_content(hosts, "b", token)


def damage_record(name, index):
    for archive in Path(name, "nodes").glob("archive?"):
        damage_file(sorted(archive.glob("records/*.dat"))[index])


def get_audit_path(name):
    return max(Path(name, "operator/audit").iterdir())


@pytest.mark.parametrize("names", ["a", "abc"])
def test_damaged_records_are_repaired_although_every_host_has_one(hosts, names):
    token, expected = fill_hosts(hosts)
    stop_plant(hosts)
    for index, name in enumerate(names):
        damage_record(name, index)
    start_all_hosts(hosts)
    check_all_hosts(hosts, token, expected)


@pytest.mark.parametrize("text", ['{"format_version": 1, "identifier": 12345, "unit_count": 1}', '{"format_'],
                         ids=["identifier", "syntax"])
def test_identity_that_was_damaged_in_a_run_costs_no_setpoint(hosts, text):
    token, expected = fill_hosts(hosts)
    for name in "abc":
        Path(name, "operator/identity.json").write_text(text)
    stop_plant(hosts)
    start_all_hosts(hosts)
    check_all_hosts(hosts, token, expected)


@pytest.mark.parametrize("damage", ["byte", "truncation", "checksums"])
def test_damaged_audit_file_of_the_last_candidate_is_repaired(hosts, damage):
    run_peerex("user", "add", "bob", "--directory", "b")
    token = fill_plant("b")
    size = get_audit_path("b").stat().st_size
    run_peerex("user", "remove", "bob", "--directory", "b")
    expected = read_host_content(hosts, "b", token)
    stop_plant(hosts)
    # Only host a has an intact audit file, and it leaves the start to the others.
    damage_record("a", 0)
    for name in "bc":
        os.truncate(get_audit_path(name), size) if damage == "truncation" else damage_file(get_audit_path(name))
        if damage == "checksums":
            damage_file(Path(name, "operator/run_end.checksums"))
    start_all_hosts(hosts)
    check_all_hosts(hosts, token, expected)
    assert "bob" not in run_peerex("user", "list", "--directory", "c").stdout


def test_outdated_volume_gives_no_verdict_if_no_live_host_has_the_last_run(hosts):
    fill_plant("b")
    stop_plant(hosts)
    shutil.copytree("a/nodes", "old_volume")
    start_all_hosts(hosts)
    hosts.kill_host("c")
    run_peerex("setpoint", "u01", 1.002, "--directory", "b")
    stop_plant(hosts)
    shutil.rmtree("a/nodes")
    Path("old_volume").rename("a/nodes")
    for path in ("b", "a/operator/replication/replica-s1", "c/operator/replication/replica-s1"):
        shutil.rmtree(path)
    start_all_hosts(hosts)
    stop_plant(hosts, "a")
    assert read_verdict("a") == "no_verdict"


@pytest.mark.parametrize("is_lost", [False, True])
def test_outdated_volume_waits_for_the_only_host_with_the_last_run(hosts, is_lost):
    token = fill_plant("b")
    stop_plant(hosts)
    shutil.copytree("a/nodes", "old_volume")
    start_all_hosts(hosts)
    hosts.kill_host("c")
    run_peerex("setpoint", "u01", 1.002, "--directory", "b")
    expected = read_host_content(hosts, "b", token)
    stop_plant(hosts)
    shutil.rmtree("a/nodes")
    Path("old_volume").rename("a/nodes")
    # With a checkpoint, host c could compute the last run to its end.
    for name in "ac":
        shutil.rmtree(f"{name}/operator/replication/replica-s1")
    hosts.start_hosts(*"ac")
    if is_lost:
        declare_lost("a", "b")
        advance_plant(hosts, 1, "a")
        stop_plant(hosts, "a")
        assert read_verdict("a") == "no_verdict"
        return
    wait_for_log("a", "run `peerex declare-lost b`")
    hosts.start_hosts("b")
    check_all_hosts(hosts, token, expected)
