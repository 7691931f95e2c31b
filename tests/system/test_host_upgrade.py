"""The host directories of release 0.2.0 open whole."""

import shutil
from pathlib import Path

from distributed_plant import SHARES, prepare_hosts, read_runs
from program import run_peerex, wait_until
from running_plant import TIMEOUT_S
from test_distributed_plant import connect_clients


def read_record_files():
    return {path: path.read_bytes() for path in Path().glob("[cd]/nodes/archive?/records/*")}


def test_a_plant_on_four_hosts_keeps_its_setpoint_records_and_run_count():
    # Release e01da04 wrote these directories after a setpoint and a trigger. Tokens and report.html are left out.
    shutil.unpack_archive(Path(__file__).with_name("hosts_of_release_0_2_0.tar.xz"))
    record_files = read_record_files()
    assert len(record_files) == 24
    run_peerex("check", "a")
    with prepare_hosts(SHARES) as hosts:
        hosts.start_hosts(*SHARES)
        load = connect_clients(hosts)
        assert load.wait_for_document("units/u02/setpoint")["value_pu"] == 1.002
        wait_until(lambda: [record["state"] for record in load.list_records(1).values()] == ["complete"] * 6, TIMEOUT_S)
        assert [run["number"] for run in wait_until(lambda: read_runs("a"))] == [2]
        wait_until(lambda: load.wait_for_document("status")["plant_ms"] > 1500, TIMEOUT_S)
        run_peerex("down", "--directory", "c")
    assert read_record_files() == record_files
