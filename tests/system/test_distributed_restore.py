"""A backup that is unpacked over the directories of all hosts."""

from pathlib import Path

from distributed_plant import SHARES, prepare_hosts, read_runs
from program import wait_until
from test_distributed_host_faults import TIMEOUT_S, stop_plant
from test_distributed_links import read_status, start_plant
from test_distributed_rollback import restart_hosts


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
