"""`peerex up --placement` with a host that crashes during a chosen sync."""

import signal
from contextlib import suppress
from pathlib import Path

import pytest
from distributed_plant import SHARES, prepare_hosts, remove_directory
from program import build_library, wait_until
from test_distributed_host_faults import TIMEOUT_S, list_states, wait_for_run
from test_distributed_membership import THREE_HOSTS
from test_distributed_records import advance_plant, inject_fault
from test_distributed_rollback import get_agreement_path, restart_hosts, restore_directory, save_directory, wait_for_log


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


def test_cut_off_host_that_crashes_after_it_reconnects_restores_its_trigger():
    with prepare_hosts(THREE_HOSTS, uses_proxy=False) as hosts:
        start_host_with_hung_sync(hosts, "b", "b/operator")
        hosts.start_hosts("a", "c")
        load = wait_for_run(hosts)
        save_directory("a", is_snapshot=True)
        hosts.kill_host("c")
        # No archive and no spool has the trigger.
        inject_fault("crash", "archive*")
        inject_fault("disk_fault", "u01.s*", "mode=full")
        inject_fault("trigger_record", "u01")
        advance_plant(load, 100)
        # To its peers, a stopped host is cut off. It keeps its process, and so does not boot when it returns.
        hosts.signal_host("b", signal.SIGSTOP)
        hosts.kill_host("a")
        restore_directory("a")
        restart_hosts(hosts, "a", "c")
        wait_for_log("c", "waiting for host b")

        # Host b hangs in the directory sync that follows its next write of agreement.bin, and crashes there.
        agreement = get_agreement_path("b").read_bytes()
        Path("hung").hardlink_to(get_agreement_path("b"))
        hosts.signal_host("b", signal.SIGCONT)
        wait_until(lambda: get_agreement_path("b").read_bytes() != agreement, TIMEOUT_S)
        hosts.kill_host("b")
        hosts.start_hosts("b")
        require_listed_records(wait_for_run(hosts, 2, 1500))


@pytest.mark.parametrize("delay_ms", [0, 20])
def test_records_of_emptied_archives_stay_listed_if_the_simulator_is_lost_just_after_their_outcome(delay_ms):
    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        hosts.failure_timeout_ms = 3000
        # The outcomes of short records are close together, so they usually precede the same write.
        hosts.scenario_arguments = ["--set", "recorder.pre_trigger_ms=5", "--set", "recorder.post_trigger_ms=10"]
        temporary_path = Path("a/operator/settled.bin.tmp")
        start_host_with_hung_sync(hosts, "a", temporary_path)
        hosts.start_hosts(*"bcd")
        wait_for_run(hosts)
        Path("hung").touch()
        # Only a trigger without a delay is confirmed, and so stored before its outcome.
        inject_fault("trigger_record", "u01", f"at_ms={delay_ms}")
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
