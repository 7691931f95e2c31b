"""`peerex up --placement` with hosts whose directories are rolled back to a copy or a snapshot."""

import math
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import msgpack
import pytest
from background import read_replay_events, read_report
from distributed_clients import (advance_plant, declare_lost, inject_fault, list_states, read_verdict, stop_plant,
                                 wait_for_redundancy, wait_for_run, wait_for_states)
from distributed_plant import (SHARES, SHARES_WITHOUT_RACKS, THREE_HOSTS, TIMEOUT_S, prepare_hosts, read_log,
                               wait_for_log)
from program import run_peerex, wait_until
from test_distributed_host_faults import prepare_hung_sync

# Host e has only an archive, so the plant passes without it.
FIVE_HOSTS = {**SHARES, "d": "racks = [4]", "e": 'nodes = ["archive1"]'}


def get_agreement_path(name):
    return Path(name, "operator/replication/agreement")


def read_decided_version(name):
    """The file also changes with each promise and acceptance, which precede a decision."""
    checksum_size = 32
    document = msgpack.unpackb(get_agreement_path(name).read_bytes()[checksum_size:], raw=True)
    return document[b"state"][b"decision"][b"version"]


def save_directory(hosts, name, is_snapshot):
    """A hard link keeps a file's inode and creation time, as a snapshot of the file system does."""
    is_running = name in hosts.processes and hosts.processes[name].poll() is None
    if is_running:
        hosts.freeze_host(name)
    subprocess.run(["cp", "-a", name, f"{name}.saved"], check=True)
    if is_snapshot:
        get_agreement_path(f"{name}.saved").unlink()
        os.link(get_agreement_path(name), get_agreement_path(f"{name}.saved"))
    if is_running:
        hosts.signal_host(name, signal.SIGCONT)


def restore_directory(name):
    shutil.rmtree(name, ignore_errors=True)
    Path(f"{name}.saved").rename(name)


def restart_hosts(hosts, *names):
    for name in names:
        Path(f"{name}.log").unlink(missing_ok=True)
    hosts.start_hosts(*names)


def cause_breach(hosts):
    inject_fault("pause", "u01.c*", "duration_ms=50")
    advance_plant(hosts, 300)


def restart_executor(hosts):
    name = hosts.wait_for_status("b")["run"]["simulator_host"]
    hosts.processes[name].terminate()
    assert hosts.processes[name].wait(TIMEOUT_S) == 3
    restart_hosts(hosts, name)
    wait_for_redundancy(hosts)


def assert_down_reports_breach():
    run_peerex("down", "--directory", "b", expected_status=1)
    assert read_verdict("b") == "outside"


def run_plant(hosts, run_numbers):
    for run_number in run_numbers:
        hosts.start_hosts(*hosts.proxy.shares)
        wait_for_run(hosts, run_number, 0)
        wait_for_redundancy(hosts)
        stop_plant(hosts)


def assert_host_waits(hosts, names, absent_name):
    """Starts the quorum `names`, and asserts that the first of them does not vote before `absent_name` has started."""
    agreement = get_agreement_path(names[0]).read_bytes()
    restart_hosts(hosts, *names)
    wait_for_log(names[0], f"waiting for host {absent_name}")
    assert get_agreement_path(names[0]).read_bytes() == agreement
    hosts.start_hosts(absent_name)


@pytest.mark.parametrize("is_restored", [True, False])
def test_old_copy_of_a_directory_does_not_count_towards_a_majority(is_restored):
    with prepare_hosts(THREE_HOSTS, uses_proxy=False) as hosts:
        run_plant(hosts, [1])
        if is_restored:
            shutil.copy2(get_agreement_path("a"), "backup")
            Path("backup").rename(get_agreement_path("a"))
            assert_host_waits(hosts, "ab", "c")
        else:
            agreement = get_agreement_path("a").read_bytes()
            hosts.start_hosts("a", "b")
            wait_until(lambda: get_agreement_path("a").read_bytes() != agreement, TIMEOUT_S)
            hosts.start_hosts("c")
        wait_for_run(hosts, 2)


def test_copies_wait_for_the_host_that_was_not_restored_and_keep_a_later_breach():
    with prepare_hosts(FIVE_HOSTS, uses_proxy=False) as hosts:
        run_plant(hosts, [1])
        for name in SHARES:
            save_directory(hosts, name, is_snapshot=False)
        run_plant(hosts, [2, 3, 4])
        for name in SHARES:
            restore_directory(name)
        assert_host_waits(hosts, "abcd", "e")
        assert wait_for_redundancy(hosts)["run"]["number"] >= 5
        cause_breach(hosts)
        restart_executor(hosts)
        assert_down_reports_breach()


@pytest.mark.parametrize("lost_branch", ["runs", "boots"])
def test_host_that_missed_the_rollback_of_a_majority_erases_no_breach(lost_branch):
    """Host e returns with the higher version of the agreement, and either more runs or fewer."""
    with prepare_hosts(FIVE_HOSTS, uses_proxy=False) as hosts:
        run_plant(hosts, [1])
        for name in SHARES:
            save_directory(hosts, name, is_snapshot=True)
        if lost_branch == "runs":
            run_plant(hosts, range(2, 7))
        else:
            # Each boot is a new version, once the majority has waited ten failure timeouts for host d.
            hosts.failure_timeout_ms = 300
            for _ in range(6):
                version = max(map(read_decided_version, "abce"))
                hosts.start_hosts(*"abce")
                wait_until(lambda: min(map(read_decided_version, "abce")) > version, TIMEOUT_S)
                for name in "abce":
                    hosts.kill_host(name)
            hosts.failure_timeout_ms = 1000
        for name in SHARES:
            restore_directory(name)

        # The run starts with an empty directory on host e. Its own returns later.
        Path("e").rename("e.saved")
        restart_hosts(hosts, *FIVE_HOSTS)
        declare_lost("a", "e")
        wait_for_run(hosts, 2)
        cause_breach(hosts)
        restart_executor(hosts)
        hosts.kill_host("e")
        restore_directory("e")
        restart_hosts(hosts, "e")
        wait_until(lambda: hosts.processes["e"].poll() is not None or hosts.fetch_status("e"), TIMEOUT_S)
        advance_plant(hosts, 300)
        assert_down_reports_breach()
        assert hosts.processes["e"].wait(TIMEOUT_S) == 2
        assert "start this host with an empty" in read_log("e")


def test_snapshot_from_before_a_known_boot_does_not_count_towards_a_majority():
    with prepare_hosts(THREE_HOSTS, uses_proxy=False) as hosts:
        run_plant(hosts, [1])
        save_directory(hosts, "a", is_snapshot=True)
        run_plant(hosts, [2])
        restore_directory("a")
        assert_host_waits(hosts, "ac", "b")
        wait_for_run(hosts, 3)


def test_majority_of_five_with_one_old_copy_waits_for_the_hosts_that_have_a_later_trigger():
    with prepare_hosts({**SHARES_WITHOUT_RACKS, "d": "", "e": ""}, uses_proxy=False) as hosts:
        hosts.start_hosts(*"abcde")
        load = wait_for_run(hosts)
        wait_for_redundancy(hosts)
        save_directory(hosts, "c", is_snapshot=False)
        for name in "de":
            hosts.kill_host(name)
        inject_fault("trigger_record", "u01")
        for name in "abc":
            hosts.kill_host(name)
        restore_directory("c")
        restart_hosts(hosts, *"cde")
        wait_for_log("d", "peerex declare-lost a b")
        restart_hosts(hosts, *"ab")
        wait_for_states(load, ["complete"] * 6)


def roll_back_host_a(hosts, reboots):
    """Hosts a and c then have their disks from the same instant. Only host b has the later setpoint and faults."""
    hosts.start_hosts(*THREE_HOSTS)
    load = wait_for_run(hosts)
    save_directory(hosts, "a", is_snapshot=True)
    # Host c has two controllers of each unit, so its loss is beyond the premise.
    hosts.kill_host("c", reboots=reboots)
    advance_plant(hosts, 100)
    inject_fault("crash", "u01.b1")
    cause_breach(hosts)
    hosts.signal_host("a", signal.SIGTERM)
    hosts.processes["a"].wait(TIMEOUT_S)
    for name in "ab":
        hosts.kill_host(name, reboots=reboots)
    restore_directory("a")
    restart_hosts(hosts, "a", "c")
    wait_for_log("a", "waiting for host b")
    return load


def list_fault_targets(load):
    return [fault["target"] for fault in load.wait_for_document("faults")["faults"]]


@pytest.mark.parametrize(("reboots", "is_replaced"), [(False, False), (True, False), (False, True), (True, True)])
def test_snapshot_loses_no_input_that_only_an_absent_host_knows(reboots, is_replaced):
    with prepare_hosts(THREE_HOSTS, uses_proxy=False) as hosts:
        load = roll_back_host_a(hosts, reboots)
        if is_replaced:
            # As if the disk of host b were not mounted.
            Path("b").rename("b.saved")
            restart_hosts(hosts, "b")
            wait_for_log("a", "waiting for host b (its directory is empty")
        # The fault outlasts the ten failure timeouts after which a majority can continue.
        time.sleep(7)
        assert [hosts.fetch_status(name, 1) for name in THREE_HOSTS] == [None] * 3
        if is_replaced:
            hosts.kill_host("b")
            restore_directory("b")
        hosts.start_hosts("b")
        assert "u01.b1" in list_fault_targets(load)
        assert_down_reports_breach()


@pytest.mark.parametrize("is_replaced", [False, True])
def test_plant_that_continues_without_a_lost_disk_does_not_pass(is_replaced):
    with prepare_hosts(THREE_HOSTS, uses_proxy=False) as hosts:
        load = roll_back_host_a(hosts, reboots=True)
        shutil.rmtree("b")
        if is_replaced:
            restart_hosts(hosts, "b")
        wait_for_log("c", "peerex declare-lost b")
        assert "disk of host b, not a" in run_peerex("declare-lost", "a", "--directory", "c", expected_status=2).stderr
        declare_lost("c", "b")
        hosts.wait_for_status("a")
        if not is_replaced:
            restart_hosts(hosts, "b")
        wait_for_redundancy(hosts)
        assert "u01.b1" not in list_fault_targets(load)
        assert "waits for no host" in run_peerex("declare-lost", "b", "--directory", "c", expected_status=2).stderr

        # The gap outlives a power loss, but not the `down` that has reported it.
        for name in THREE_HOSTS:
            hosts.signal_host(name, signal.SIGKILL)
        for name in THREE_HOSTS:
            hosts.kill_host(name, reboots=True)
        restart_hosts(hosts, *THREE_HOSTS)
        wait_for_redundancy(hosts)
        advance_plant(hosts, 1500)
        assert stop_plant(hosts) != 0
        assert "confirmed inputs may be missing" in read_log("b")
        restart_hosts(hosts, *THREE_HOSTS)
        wait_for_run(hosts, 2, 1500)
        assert stop_plant(hosts) == 0


@pytest.mark.parametrize("is_stopped", [False, True])
def test_power_loss_that_destroys_one_host_needs_a_declaration_and_gives_no_verdict(is_stopped):
    """To hosts b and c, this looks exactly like the rollback of one of them."""
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.start_hosts(*"abc")
        load = wait_for_run(hosts)
        wait_for_redundancy(hosts)
        run_peerex("setpoint", "u01", 1.001, "--directory", "b")
        if is_stopped:
            stop_plant(hosts)
        for name in "abc":
            hosts.kill_host(name, reboots=True)
        restart_hosts(hosts, *"bc")
        declare_lost("b", "a")
        assert load.wait_for_document("units/u01/setpoint")["value_pu"] == 1.001
        advance_plant(hosts, 1500)
        assert stop_plant(hosts) == 3
        assert [read_verdict(name) for name in "bc"] == ["no_verdict"] * 2


@pytest.mark.parametrize(("lost_branch", "returns_after_down"), [
    ("lower_version", False), ("higher_version", False), ("other_executor", False), ("lower_version", True),
    ("other_executor", True)])
def test_host_that_returns_after_a_snapshot_keeps_its_triggers_and_its_breach(lost_branch, returns_after_down):
    """The others have continued from an earlier instant, so host b must refuse them and keep its directory."""
    trigger_count = 12 if lost_branch == "higher_version" else 1
    with prepare_hosts(THREE_HOSTS, uses_proxy=False) as hosts:
        hosts.start_hosts(*THREE_HOSTS)
        load = wait_for_run(hosts)
        save_directory(hosts, "a", is_snapshot=True)
        hosts.kill_host("c")
        if lost_branch == "other_executor":
            hosts.kill_host("a")
            Path("c").rename("c.saved")
            restart_hosts(hosts, "a", "c")
            wait_for_redundancy(hosts)
            hosts.kill_host("c")
            restore_directory("c")
        advance_plant(hosts, 100)
        # No archive and no spool has the triggers.
        inject_fault("crash", "archive*")
        inject_fault("disk_fault", "u01.s*", "mode=full")
        inject_fault("pause", "u01.c*", "duration_ms=50")
        for _ in range(trigger_count):
            advance_plant(hosts, 200)
            inject_fault("trigger_record", "u01")
        wait_for_states(load, ["lost"] * 6 * trigger_count)
        for name in "ab":
            hosts.kill_host(name)

        restore_directory("a")
        # The plant continues with an empty directory on host b. Its own returns later.
        Path("b").rename("b.saved")
        restart_hosts(hosts, *THREE_HOSTS)
        declare_lost("a", "b")
        assert list_states(wait_for_run(hosts)) == []
        # Each registration is a new version.
        for _ in range(3 if lost_branch == "lower_version" else 0):
            hosts.kill_host("b")
            restart_hosts(hosts, "b")
            wait_for_log("b", "has its simulator")
        if returns_after_down:
            stop_plant(hosts)
            restart_hosts(hosts, "a", "c")
            for name in "ac":
                wait_for_log(name, "waiting for host b")
        hosts.kill_host("b")
        restore_directory("b")
        evidence = {path: path.read_bytes() for path in map(Path, ["b/replay.toml", "b/operator/unarchived.bin"])}
        restart_hosts(hosts, "b")
        wait_until(lambda: hosts.processes["b"].poll() is not None or hosts.fetch_status("b"), TIMEOUT_S)
        assert hosts.processes["b"].poll() == 2
        assert evidence == {path: path.read_bytes() for path in evidence}
    end_ms = max(event["at_ms"] for event in read_replay_events("b")) + 300
    run_peerex("run", "b/replay.toml", "--set", f"duration_ms={math.ceil(end_ms)}", "--output", "replay", "--runtime",
               "inprocess", "--jobs", 1, expected_status=1)
    assert read_report("replay")["verdict"] == "outside"


@pytest.mark.parametrize("boots", [False, True])
def test_host_that_is_lost_while_it_stores_a_new_epoch_loses_no_trigger(boots):
    """If host b boots, it hangs before it has opened its log, so the others hear it but cannot read that."""
    with prepare_hosts(THREE_HOSTS, uses_proxy=False) as hosts:
        prepare_hung_sync(hosts, "b", "b/operator/replication")
        hosts.start_hosts(*THREE_HOSTS)
        load = wait_for_run(hosts)
        save_directory(hosts, "a", is_snapshot=True)
        hosts.kill_host("c")
        advance_plant(hosts, 100)
        # No archive and no spool has the trigger.
        inject_fault("crash", "archive*")
        inject_fault("disk_fault", "u01.s*", "mode=full")
        inject_fault("trigger_record", "u01")
        advance_plant(hosts, 100)
        # To its peers, a stopped host is cut off. It keeps its process, and so does not boot when it returns.
        hosts.freeze_host("b")
        hosts.kill_host("a")
        restore_directory("a")
        restart_hosts(hosts, "a", "c")
        wait_for_log("c", "waiting for host b")

        # Host b hangs in the directory sync that follows its next write of the agreement, and crashes there.
        agreement = get_agreement_path("b").read_bytes()
        Path("hung").hardlink_to(get_agreement_path("b"))
        if boots:
            hosts.kill_host("b")
            hosts.start_hosts("b")
        hosts.signal_host("b", signal.SIGCONT)
        wait_until(lambda: get_agreement_path("b").read_bytes() != agreement, TIMEOUT_S)
        # The duration of the hang exceeds the failure timeout.
        time.sleep(3 * boots)
        hosts.kill_host("b")
        hosts.environments.clear()
        hosts.start_hosts("b")
        wait_until(lambda: hosts.processes["b"].poll() is not None or hosts.fetch_status("b"), TIMEOUT_S)
        assert hosts.processes["b"].poll() is None
        # The nodes give up 1,500 cycles after the post-trigger interval, and the gateway must then hear them.
        advance_plant(hosts, 2000)
        assert list_states(load) == ["lost"] * 6


def test_rack_that_missed_a_change_of_setpoint_and_limits_returns():
    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        hosts.start_hosts(*SHARES)
        wait_for_run(hosts)
        run_peerex("setpoint", "u01", 1.02, "--directory", "b")
        stop_plant(hosts)
        save_directory(hosts, "d", is_snapshot=False)
        limits = hosts.scenario_arguments = ["--set", "regulator.setpoint_max_pu=1.01"]
        restart_hosts(hosts, *SHARES)
        wait_until(lambda: any("stored setpoint 1.02" in read_log(name) and hosts.processes[name].poll() == 2
                               for name in SHARES), TIMEOUT_S)
        for name in SHARES:
            hosts.kill_host(name)

        hosts.scenario_arguments = []
        hosts.start_hosts(*SHARES)
        wait_for_run(hosts, 2)
        run_peerex("setpoint", "u01", 1.005, "--directory", "b")
        stop_plant(hosts)
        hosts.scenario_arguments = limits
        hosts.start_hosts(*SHARES)
        load = wait_for_run(hosts, 3)
        hosts.kill_host("d")
        restore_directory("d")
        restart_hosts(hosts, "d")
        wait_for_redundancy(hosts)
        assert load.wait_for_document("units/u01/setpoint")["value_pu"] == 1.005


def test_rack_that_missed_a_change_of_setpoint_and_limits_does_not_block_the_start():
    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        hosts.start_hosts(*SHARES)
        wait_for_run(hosts)
        run_peerex("setpoint", "u01", 1.02, "--directory", "b")
        advance_plant(hosts, 300)
        inject_fault("crash", "u01.c4")
        advance_plant(hosts, 100)
        run_peerex("setpoint", "u01", 1.005, "--directory", "b")
        stop_plant(hosts)
        # With copied directories, no run starts without host d.
        for name in SHARES:
            save_directory(hosts, name, is_snapshot=False)
            restore_directory(name)
        hosts.scenario_arguments = ["--set", "regulator.setpoint_max_pu=1.01"]
        restart_hosts(hosts, *"abc")
        for name in "abc":
            wait_for_log(name, "is running")
        restart_hosts(hosts, "d")
        load = wait_for_run(hosts, 2)
        wait_for_redundancy(hosts)
        assert load.wait_for_document("units/u01/setpoint")["value_pu"] == 1.005


def test_damaged_setpoint_store_is_kept_and_loses_no_setpoint():
    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        hosts.start_hosts(*SHARES)
        load = wait_for_run(hosts)
        run_peerex("setpoint", "u01", 1.002, "--directory", "b")
        stop_plant(hosts)
        for name in SHARES:
            Path(name, "nodes/u01.c3/setpoint.store").write_bytes(b"damaged")
        run_plant(hosts, [2])
        hosts.start_hosts(*SHARES)
        assert load.wait_for_document("units/u01/setpoint")["value_pu"] == 1.002
        assert b"damaged" in [path.read_bytes() for path in Path("c").glob("**/u01.c3/setpoint.store*")]


def test_hosts_start_above_the_cycle_marker_of_a_later_run():
    """A backup that is unpacked over the directories of all hosts leaves such a marker."""
    later_cycle = 10**13
    with prepare_hosts(SHARES) as hosts:
        hosts.start_hosts(*SHARES)
        first_cycle = wait_for_redundancy(hosts)["run"]["first_cycle"]
        stop_plant(hosts)
        for name in SHARES:
            marker_path, = Path(name, "operator").glob("cycle_limit.*")
            assert int(marker_path.suffix[1:]) > first_cycle
        Path(f"d/operator/cycle_limit.{later_cycle}").touch()
        hosts.start_hosts(*SHARES)
        assert wait_for_run(hosts, 2).run["first_cycle"] > later_cycle


def test_empty_host_that_has_heard_a_foreign_one_does_not_pass_on_its_cycle_limit():
    foreign_cycle = 10**13
    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        hosts.scenario_arguments = ["--set", f"timing.first_cycle={foreign_cycle}"]
        run_plant(hosts, [1])
        for name in "abd":
            hosts.kill_host(name, loses_disk=True)
        hosts.scenario_arguments = ["--set", "timing.first_cycle=1000"]
        restart_hosts(hosts, "c", "d")
        wait_for_log("d", "waiting for host a, b")
        hosts.kill_host("c", loses_disk=True)
        hosts.kill_host("d")
        hosts.start_hosts(*SHARES)
        assert wait_for_run(hosts).run["first_cycle"] < foreign_cycle
