"""A backup that is unpacked over the directories of all hosts."""

from pathlib import Path

from distributed_plant import SHARES, prepare_hosts, read_runs
from test_distributed_host_faults import stop_plant, wait_for_run
from test_distributed_rollback import restart_hosts


def test_hosts_start_above_the_cycle_marker_of_a_later_run():
    later_cycle = 10**13
    with prepare_hosts(SHARES) as hosts:
        hosts.start_hosts(*SHARES)
        wait_for_run(hosts, 1)
        stop_plant(hosts)
        for name in SHARES:
            marker_path, = Path(name, "operator").glob("cycle_limit.*")
            assert int(marker_path.suffix[1:]) > read_runs(name)[0]["first_cycle"]
            marker_path.with_suffix(f".{later_cycle}").touch()
        restart_hosts(hosts, *SHARES)
        wait_for_run(hosts, 2)
        stop_plant(hosts)
        assert read_runs("a")[-1]["first_cycle"] > later_cycle
