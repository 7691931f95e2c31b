"""`peerex up --placement` with a link that drops large packets."""

from pathlib import Path

from distributed_plant import SHARES, prepare_hosts
from program import run_peerex, wait_until
from test_distributed_host_faults import TIMEOUT_S
from test_distributed_membership import read_current_setpoint
from test_distributed_plant import connect_clients


def test_gateway_behind_an_mtu_black_hole_serves_with_small_segments():
    with prepare_hosts(SHARES) as hosts:
        hosts.start_hosts(*SHARES)
        wait_until(lambda: read_current_setpoint(hosts), TIMEOUT_S)
        hosts.proxy.black_hole_host = "b"
        wait_until(lambda: "connections to host b stall" in Path("a.log").read_text(), 60)
        load = connect_clients(hosts)
        wait_until(lambda: load.read_setpoint(1, "u01"), TIMEOUT_S)


def test_plant_continues_without_a_host_whose_commands_never_arrive():
    with prepare_hosts(SHARES) as hosts:
        hosts.start_hosts(*SHARES)
        wait_until(lambda: read_current_setpoint(hosts), TIMEOUT_S)
        hosts.proxy.black_hole_host, hosts.proxy.ignores_segment_size = "b", True
        # Each crash is a command for host b, which queues behind the telemetry for its gateway.
        run_peerex("fault", "crash", "u01.c2", "duration_ms=20", "repeat_count=100", "repeat_interval_ms=100",
                   "--directory", "a")
        wait_until(lambda: Path("a.log").read_text().count("host b failed") >= 2, 90)
        run_peerex("fault", "crash", "u01.b1", "--directory", "a")
