"""A host whose connections had stalled counts towards the majority again once it has rejoined."""

from pathlib import Path

from background import read_process_table
from distributed_plant import SHARES, prepare_hosts, read_runs
from program import run_peerex, wait_until
from test_distributed_links import TIMEOUT_S, read_status, start_plant


def wait_for_log(text):
    wait_until(lambda: text in Path("a.log").read_text(), TIMEOUT_S)


def wait_for_plant_time(hosts, duration_ms):
    end_ms = read_status(hosts)["plant_ms"] + duration_ms
    wait_until(lambda: len(read_runs("a")) > 1 or read_status(hosts)["plant_ms"] > end_ms, TIMEOUT_S)


def has_rejoined_without_further_stall(hosts):
    rejoin_count = Path("a.log").read_text().count("host c rejoined")
    wait_for_plant_time(hosts, 500)
    return Path("a.log").read_text().count("host c failed") == rejoin_count


def test_rejoined_host_without_running_nodes_prevents_a_takeover_when_another_fails():
    with prepare_hosts(SHARES) as hosts:
        start_plant(hosts)
        nodes = wait_until(lambda: read_process_table("c"), TIMEOUT_S)
        hosts.proxy.host_mtus = {"c": 500}
        wait_for_log("host c has stalled")
        # The crashes precede the repair, so that no later step of host c succeeds.
        for node in nodes:
            run_peerex("fault", "crash", node, "--directory", "a")
        hosts.proxy.host_mtus = {}
        wait_until(lambda: has_rejoined_without_further_stall(hosts), TIMEOUT_S)
        # Hosts a and c are a quorum, because a is the tie-breaker.
        for name in "bd":
            hosts.kill_host(name)
            wait_for_log(f"host {name} failed")
        # A killed host counts as live for failure_timeout_ms.
        wait_for_plant_time(hosts, 3 * hosts.failure_timeout_ms)
        assert len(read_runs("a")) == 1
