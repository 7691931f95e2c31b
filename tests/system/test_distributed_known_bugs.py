"""Open bugs of `peerex up --placement`. Only pytest.fail() is an expected failure, so a harness error is reported."""

import os
import signal
from contextlib import suppress
from pathlib import Path

import pytest
from distributed_plant import SHARES, prepare_hosts, remove_directory
from program import build_library, wait_until
from running_plant import OPENER
from test_distributed_host_faults import TIMEOUT_S, list_states, wait_for_run
from test_distributed_membership import THREE_HOSTS
from test_distributed_records import advance_plant, inject_fault
from test_distributed_rollback import get_agreement_path, restart_hosts, restore_directory, save_directory, wait_for_log

pytestmark = pytest.mark.known_bug


def start_host_with_hung_sync(hosts, name, path):
    """Each sync of `path` blocks while the file `hung` exists, which lets a test kill the host at that point."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", build_library("hung_sync.c"))
        patch.setenv("HUNG_SYNC_MARKER", str(Path("hung").resolve()))
        patch.setenv("HUNG_SYNC_PATH", str(Path(path).resolve()))
        hosts.start_hosts(name)


def require_listed_records(load):
    if len(states := list_states(load)) < 6:
        pytest.fail(f"expected a row for each of 6 records, but the listed states are {states}")


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="journal/snapshot-loses-triggers-of-absent-host.md")
def test_cut_off_host_that_crashes_after_it_reconnects_restores_its_trigger():
    with prepare_hosts(THREE_HOSTS, uses_proxy=False) as hosts:
        start_host_with_hung_sync(hosts, "b", "b/operator")
        hosts.start_hosts("a", "c")
        wait_for_run(hosts)
        save_directory("a", is_snapshot=True)
        hosts.kill_host("c")
        # No archive and no spool has the trigger.
        inject_fault("crash", "archive*")
        inject_fault("disk_fault", "u01.s*", "mode=full")
        inject_fault("trigger_record", "u01")
        # To its peers, a stopped host is cut off. It keeps its process, and so does not boot when it returns.
        hosts.signal_host("b", signal.SIGSTOP)
        hosts.kill_host("a")
        restore_directory("a")
        restart_hosts(hosts, "a", "c")
        wait_for_log("c", "waiting for host b")

        # Host b hangs in the directory sync that follows its next write of agreement.bin, and crashes there.
        agreement = get_agreement_path("b").read_bytes()
        Path("hung").touch()
        hosts.signal_host("b", signal.SIGCONT)
        wait_until(lambda: get_agreement_path("b").read_bytes() != agreement, TIMEOUT_S)
        hosts.kill_host("b")
        hosts.start_hosts("b")
        require_listed_records(wait_for_run(hosts, 2, 1500))


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="journal/emptied-archives-lose-records-at-takeover.md")
def test_records_of_emptied_archives_stay_listed_if_the_simulator_is_lost_just_after_their_outcome():
    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        hosts.failure_timeout_ms = 3000
        # The outcomes of short records are close together, so they usually precede the same write.
        hosts.scenario_arguments = ["--set", "recorder.pre_trigger_ms=5", "--set", "recorder.post_trigger_ms=10"]
        temporary_path = Path("a/operator/settled.bin.tmp")
        start_host_with_hung_sync(hosts, "a", temporary_path)
        hosts.start_hosts(*"bcd")
        wait_for_run(hosts)
        Path("hung").touch()
        inject_fault("trigger_record", "u01")
        # Host a is lost in its first write after an outcome. The spools' replicas remain if a record is incomplete.
        wait_until(temporary_path.exists, TIMEOUT_S)
        with suppress(AssertionError):
            wait_until(lambda: not list(Path().glob("?/operator/spools/*/*.bin")), 1)
        for name in "acd":
            hosts.kill_host(name)
        for path in ("a", "d/nodes/archive1", "c/nodes/archive2"):
            wait_until(lambda: remove_directory(path))
        hosts.start_hosts(*"acd")
        require_listed_records(wait_for_run(hosts, 2, 600))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/hung-record-file-delays-downloads.md")
def test_second_download_does_not_wait_for_a_hung_file_if_the_other_archive_is_local():
    shares = {**SHARES, "b": 'racks = [2]\nnodes = ["gateway2", "archive2"]', "c": "racks = [3]"}
    with prepare_hosts(shares, uses_proxy=False) as hosts:
        # The wait for the hung file would end early if load made host d count as failed.
        hosts.failure_timeout_ms = 10_000
        hosts.start_hosts(*shares)
        load = wait_for_run(hosts)
        inject_fault("trigger_record", "u01")
        wait_until(lambda: len(list(Path().glob("[bd]/nodes/archive?/records/*.cfg"))) == 12, TIMEOUT_S)
        advance_plant(load, 300)
        inject_fault("pause", "archive*")
        advance_plant(load, 100)
        path = next(Path("d/nodes/archive1/records").glob("*.dat"))
        content = path.read_bytes()
        path.unlink()
        os.mkfifo(path)
        url = f"http://127.0.0.3:{hosts.http_port + 1}/api/v1/records/{path.name}"
        assert OPENER.open(url, timeout=TIMEOUT_S).read() == content
        try:
            # Below the gateway's timeouts, of 4 s for an index and 10 s for a record file.
            assert OPENER.open(url, timeout=3.5).read() == content
        except TimeoutError:
            pytest.fail("the second download also waits for the hung file")
