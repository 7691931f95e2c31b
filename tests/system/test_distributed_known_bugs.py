"""Open bugs of `peerex up --placement`. Only pytest.fail() is an expected failure, so a harness error is reported."""

import os
from pathlib import Path

import pytest
from distributed_plant import SHARES, prepare_hosts
from program import wait_until
from running_plant import OPENER
from test_distributed_host_faults import TIMEOUT_S, wait_for_run
from test_distributed_records import advance_plant, inject_fault

pytestmark = pytest.mark.known_bug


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
