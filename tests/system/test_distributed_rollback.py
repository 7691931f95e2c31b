"""`peerex up --placement` with hosts whose directories are rolled back to a copy or a snapshot."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from distributed_plant import SHARES, prepare_hosts, read_runs, remove_directory
from program import PROGRAM, run_peerex, wait_until
from test_distributed_host_faults import TIMEOUT_S, list_states, stop_plant, wait_for_run
from test_distributed_membership import THREE_HOSTS
from test_distributed_records import advance_plant, inject_fault

# Host e has only an archive, so the plant passes without it.
FIVE_HOSTS = {**SHARES, "d": "racks = [4]", "e": 'nodes = ["archive1"]'}


def get_agreement_path(name):
    return Path(name, "operator/agreement.bin")


def save_directory(name, is_snapshot):
    """A hard link keeps a file's inode and creation time, as a snapshot of the file system does."""
    subprocess.run(["cp", "-a", name, f"{name}.saved"], check=True)
    if is_snapshot:
        get_agreement_path(f"{name}.saved").unlink()
        os.link(get_agreement_path(name), get_agreement_path(f"{name}.saved"))


def restore_directory(name):
    wait_until(lambda: remove_directory(name))
    Path(f"{name}.saved").rename(name)


def wait_for_log(name, text):
    wait_until(lambda: text in Path(f"{name}.log").read_text(), TIMEOUT_S)


def restart_hosts(hosts, *names):
    for name in names:
        Path(f"{name}.log").unlink(missing_ok=True)
    hosts.start_hosts(*names)


def record_breach(hosts, name):
    """Ends the run that host `name` simulates, without `down`, after a fault beyond the premise."""
    load = wait_for_run(hosts, read_runs(name)[-1]["number"])
    run_peerex("fault", "pause", "u01.c*", "duration_ms=50", "--directory", name)
    wait_for_run(hosts, 1, load.wait_for_document("status")["plant_ms"] + 300)
    hosts.processes[name].terminate()
    assert hosts.processes[name].wait(TIMEOUT_S) == 1
    restart_hosts(hosts, name)


def read_verdict(name):
    return json.loads(Path(name, "runs.json").read_text())["verdict"]


def assert_down_reports_breach():
    run_peerex("down", "--directory", "b", expected_status=1)
    assert read_verdict("b") == "outside"


def run_plant(hosts, run_numbers):
    for run_number in run_numbers:
        hosts.start_hosts(*hosts.proxy.shares)
        wait_for_run(hosts, run_number, 0)
        stop_plant(hosts)


def test_copies_wait_for_the_host_that_was_not_restored_and_keep_a_later_breach():
    with prepare_hosts(FIVE_HOSTS, uses_proxy=False) as hosts:
        run_plant(hosts, [1])
        for name in SHARES:
            save_directory(name, is_snapshot=False)
        run_plant(hosts, [2, 3, 4])
        for name in SHARES:
            restore_directory(name)
        agreement = get_agreement_path("a").read_bytes()
        restart_hosts(hosts, *SHARES)
        wait_for_log("a", "waiting for host e")
        assert get_agreement_path("a").read_bytes() == agreement

        hosts.start_hosts("e")
        run = wait_for_run(hosts, 2).wait_for_document("status")["run"]
        assert run["number"] >= 5
        wait_until(lambda: read_runs(run["simulator_host"]), TIMEOUT_S)
        record_breach(hosts, run["simulator_host"])
        wait_for_run(hosts, run["number"] + 1)
        assert_down_reports_breach()


@pytest.mark.parametrize("lost_branch", ["runs", "boots"])
def test_host_that_missed_the_rollback_of_a_majority_erases_no_breach(lost_branch):
    """Host e returns with the higher version of the agreement, which has either more runs or fewer."""
    with prepare_hosts(FIVE_HOSTS, uses_proxy=False) as hosts:
        run_plant(hosts, [1])
        for name in SHARES:
            save_directory(name, is_snapshot=True)
        if lost_branch == "runs":
            run_plant(hosts, range(2, 7))
        else:
            # Without host d, no run starts for 30 s, but each boot and each `down` is a new version.
            for _ in range(6):
                agreements = {path: path.read_bytes() for path in map(get_agreement_path, "abce")}
                hosts.start_hosts(*"abce")
                wait_until(lambda: all(path.read_bytes() != agreements[path] for path in agreements), TIMEOUT_S)
                stop_plant(hosts)
        for name in SHARES:
            restore_directory(name)

        # An empty directory lets the run start at once. Host e's own returns later.
        Path("e").rename("e.saved")
        restart_hosts(hosts, *FIVE_HOSTS)
        simulator_host = wait_for_run(hosts, 2).wait_for_document("status")["run"]["simulator_host"]
        wait_until(lambda: read_runs(simulator_host), TIMEOUT_S)
        record_breach(hosts, simulator_host)
        wait_for_run(hosts, 3)
        assert read_verdict("b") == "outside"
        hosts.kill_host("e")
        restore_directory("e")
        restart_hosts(hosts, "e")
        wait_until(lambda: hosts.processes["e"].poll() is not None or read_verdict("b") != "outside"
                   or "has its simulator" in Path("e.log").read_text(), TIMEOUT_S)
        assert_down_reports_breach()
        # Only runs that contradict those of the others exclude the host.
        assert hosts.processes["e"].wait(TIMEOUT_S) == (2 if lost_branch == "runs" else 1)
        assert ("restored from a backup without it" in Path("e.log").read_text()) == (lost_branch == "runs")


def assert_host_waits(hosts, names, absent_name):
    """Starts the quorum `names`, and asserts that the first of them does not vote before `absent_name` has started."""
    agreement = get_agreement_path(names[0]).read_bytes()
    restart_hosts(hosts, *names)
    wait_for_log(names[0], f"waiting for host {absent_name}")
    assert get_agreement_path(names[0]).read_bytes() == agreement
    hosts.start_hosts(absent_name)


def test_directory_of_release_0_2_0_does_not_count_towards_a_majority():
    shutil.unpack_archive(Path(__file__).with_name("hosts_of_release_0_2_0.tar.xz"))
    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        assert_host_waits(hosts, "abc", "d")
        wait_for_run(hosts, 2)


def test_snapshot_from_before_a_known_boot_does_not_count_towards_a_majority():
    with prepare_hosts(THREE_HOSTS, uses_proxy=False) as hosts:
        run_plant(hosts, [1])
        save_directory("a", is_snapshot=True)
        run_plant(hosts, [2])
        restore_directory("a")
        assert_host_waits(hosts, "ac", "b")
        wait_for_run(hosts, 3)


@pytest.mark.parametrize("loses_disk", [False, pytest.param(True, marks=pytest.mark.xfail(
    reason="no disk is left that has the verdict"))])
def test_snapshot_loses_no_breach_that_only_an_absent_host_knows(loses_disk):
    with prepare_hosts(THREE_HOSTS, uses_proxy=False) as hosts:
        hosts.start_hosts(*THREE_HOSTS)
        load = wait_for_run(hosts)
        save_directory("a", is_snapshot=True)
        # Host c has two controllers of each unit, so its loss is beyond the premise.
        hosts.kill_host("c")
        run_peerex("fault", "pause", "u01.c*", "duration_ms=50", "--directory", "a")
        wait_for_run(hosts, 1, load.wait_for_document("status")["plant_ms"] + 300)
        hosts.signal_host("a", signal.SIGTERM)
        hosts.processes["a"].wait(TIMEOUT_S)
        wait_until(lambda: read_verdict("b") == "outside", TIMEOUT_S)
        hosts.kill_host("b", loses_disk)

        restore_directory("a")
        restart_hosts(hosts, "a", "c")
        wait_for_log("a", "waiting for host b")
        hosts.start_hosts("b")
        wait_for_run(hosts, 2)
        assert_down_reports_breach()


@pytest.mark.parametrize(("lost_branch", "returns_after_down"), [
    ("lower_version", False), ("higher_version", False), ("other_run", False), ("lower_version", True),
    ("other_run", True)])
def test_host_that_returns_after_a_snapshot_restores_its_triggers_and_its_breach(lost_branch, returns_after_down):
    trigger_count = 12 if lost_branch == "higher_version" else 1
    with prepare_hosts(THREE_HOSTS, uses_proxy=False) as hosts:
        hosts.start_hosts(*THREE_HOSTS)
        load = wait_for_run(hosts)
        save_directory("a", is_snapshot=True)
        hosts.kill_host("c")
        if lost_branch == "other_run":
            hosts.kill_host("a")
            Path("c").rename("c.saved")
            restart_hosts(hosts, "a", "c")
            wait_for_run(hosts, 2)
            hosts.kill_host("c")
            restore_directory("c")
        simulator_host = load.wait_for_document("status")["run"]["simulator_host"]
        # No archive and no spool has the triggers.
        inject_fault("crash", "archive*")
        inject_fault("disk_fault", "u01.s*", "mode=full")
        inject_fault("pause", "u01.c*", "duration_ms=50")
        for _ in range(trigger_count):
            advance_plant(load, 200)
            inject_fault("trigger_record", "u01")
        hosts.signal_host(simulator_host, signal.SIGTERM)
        hosts.processes[simulator_host].wait(TIMEOUT_S)
        wait_until(lambda: read_verdict("b") == "outside", TIMEOUT_S)
        for name in "ab":
            hosts.kill_host(name)

        restore_directory("a")
        # An empty directory lets the run start at once. Host b's own returns later.
        Path("b").rename("b.saved")
        restart_hosts(hosts, *THREE_HOSTS)
        assert list_states(wait_for_run(hosts, 2)) == []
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
        restart_hosts(hosts, "b")
        if lost_branch == "other_run":
            assert hosts.processes["b"].wait(TIMEOUT_S) == 2
            hosts.kill_host("b", loses_disk=True)
            if returns_after_down:
                # The hosts restart before a run can hold the verdict.
                subprocess.run([PROGRAM, "down", "--directory", "a"], timeout=TIMEOUT_S)
                for name in "ac":
                    hosts.processes[name].wait(TIMEOUT_S)
                restart_hosts(hosts, "a", "c")
            restart_hosts(hosts, "b")
        wait_until(lambda: list_states(load) == ["lost"] * 6 * trigger_count, TIMEOUT_S)
        document = json.loads(Path("b/runs.json").read_text())
        assert "outside" in (document["earlier_verdict"], document["runs"][0]["intervals"][0]["verdict"])
        stop_plant(hosts)
        assert not list(Path().glob("?/operator/agreement.discarded"))
        hosts.start_hosts(*THREE_HOSTS)
        assert list_states(wait_for_run(hosts, 3)) == ["lost"] * 6 * trigger_count


def test_rack_that_missed_a_change_of_setpoint_and_limits_returns():
    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        hosts.start_hosts(*SHARES)
        wait_for_run(hosts)
        run_peerex("setpoint", "u01", 1.02, "--directory", "b")
        stop_plant(hosts)
        save_directory("d", is_snapshot=False)
        limits = ["--set", "regulator.setpoint_max_pu=1.01"]
        assert "stored setpoint 1.02" in run_peerex(*hosts.list_arguments("d"), *limits, expected_status=2).stderr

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
        wait_until(lambda: hosts.processes["d"].poll() is not None or "host d rejoined" in "".join(
            Path(f"{name}.log").read_text() for name in "abc"), TIMEOUT_S)
        assert hosts.processes["d"].poll() is None
        wait_until(lambda: load.wait_for_document("status")["units"][0]["driving_controller_count"] == 4, TIMEOUT_S)
        assert load.wait_for_document("units/u01/setpoint")["value_pu"] == 1.005


def test_rack_that_missed_a_change_of_setpoint_and_limits_does_not_block_the_start():
    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        hosts.start_hosts(*SHARES)
        load = wait_for_run(hosts)
        run_peerex("setpoint", "u01", 1.02, "--directory", "b")
        wait_for_run(hosts, 1, load.wait_for_document("status")["plant_ms"] + 300)
        run_peerex("fault", "crash", "u01.c4", "--directory", "b")
        wait_for_run(hosts, 1, load.wait_for_document("status")["plant_ms"] + 100)
        run_peerex("setpoint", "u01", 1.005, "--directory", "b")
        stop_plant(hosts)
        # With copied directories, no run starts without host d.
        for name in SHARES:
            save_directory(name, is_snapshot=False)
            restore_directory(name)
        hosts.scenario_arguments = ["--set", "regulator.setpoint_max_pu=1.01"]
        assert "stored setpoint 1.02" in run_peerex(*hosts.list_arguments("d"), expected_status=2).stderr
        restart_hosts(hosts, *"abc")
        for name in "abc":
            wait_for_log(name, "is running")
        restart_hosts(hosts, "d")
        wait_until(lambda: hosts.processes["d"].poll() is not None or "is running" in Path("d.log").read_text())
        assert hosts.processes["d"].poll() is None
        load = wait_for_run(hosts, 2)
        wait_until(lambda: load.wait_for_document("status")["units"][0]["driving_controller_count"] == 4, TIMEOUT_S)
        assert load.wait_for_document("units/u01/setpoint")["value_pu"] == 1.005


def test_host_keeps_a_copy_of_a_damaged_setpoint_store():
    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        run_plant(hosts, [1])
        Path("c/nodes/u01.c3/setpoint.store").write_bytes(b"damaged")
        run_plant(hosts, [2, 3])
        assert b"damaged" in [path.read_bytes() for path in Path("c").glob("rejected/u01.c3/setpoint.store.*")]
