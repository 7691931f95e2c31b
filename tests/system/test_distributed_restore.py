"""A backup that is unpacked over the directories of all hosts."""

from pathlib import Path

from distributed_plant import SHARES, prepare_hosts, read_runs
from program import wait_until
from test_distributed_host_faults import TIMEOUT_S, stop_plant, wait_for_run
from test_distributed_links import read_status, start_plant
from test_distributed_rollback import restart_hosts, run_plant


def test_hosts_start_above_the_cycle_marker_of_a_later_run():
    later_cycle = 10**13
    with prepare_hosts(SHARES) as hosts:
        start_plant(hosts)
        stop_plant(hosts)
        for name in SHARES:
            marker_path, = Path(name, "operator").glob("cycle_limit.*")
            assert int(marker_path.suffix[1:]) > read_runs(name)[0]["first_cycle"]
        Path(f"d/operator/cycle_limit.{later_cycle}").touch()
        restart_hosts(hosts, *SHARES)
        wait_until(lambda: read_status(hosts)["run"]["number"] >= 2, TIMEOUT_S)
        stop_plant(hosts)
        assert read_runs("a")[-1]["first_cycle"] > later_cycle


def test_empty_host_that_has_heard_a_foreign_one_does_not_pass_on_its_cycle_limit():
    foreign_cycle = 10**13
    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        hosts.scenario_arguments = ["--set", f"timing.first_cycle={foreign_cycle}"]
        run_plant(hosts, [1])
        for name in "abd":
            hosts.kill_host(name, loses_disk=True)
        hosts.scenario_arguments = ["--set", "timing.first_cycle=1000"]
        hosts.start_hosts("c", "d")
        wait_until(lambda: read_runs("d"), TIMEOUT_S)
        hosts.kill_host("c", loses_disk=True)
        hosts.kill_host("d")
        hosts.start_hosts(*SHARES)
        assert wait_for_run(hosts).wait_for_document("status")["run"]["first_cycle"] < foreign_cycle
