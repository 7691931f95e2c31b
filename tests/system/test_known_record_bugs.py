"""Each test shows an open bug of the records; see the README's known issues."""

import json
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from distributed_plant import SHARES, prepare_hosts
from program import write_scenario
from running_plant import OPENER, SHORT_RECORDS, TIMEOUT_S, start_plant
from test_distributed_host_faults import wait_for_run
from test_distributed_records import advance_plant, inject_fault
from test_record_integrity import list_records, store_records

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(strict=False, reason="known issue")]


def test_records_of_archives_that_are_emptied_between_runs_are_listed_as_lost():
    store_records()
    for archive in ("archive1", "archive2"):
        shutil.rmtree(Path("plant/nodes", archive))
    with start_plant("--speed", 10) as plant:
        plant.wait_for_time(1000)
        assert [record["state"] for record in list_records(plant)] == ["lost"] * 6


def test_records_of_a_removed_unit_are_repaired():
    store_records()
    with start_plant("--set", "plant.unit_count=1", "--speed", 10) as plant:
        plant.wait_for_time(plant.inject_fault("crash", "archive1", "disk=empty", "duration_ms=50") + 2000)
        assert len(list(Path("plant/nodes/archive1").glob("records/*.dat"))) == 6


def test_record_that_takes_over_4_s_to_copy_between_hosts_is_downloaded():
    with prepare_hosts(SHARES, uses_proxy=False) as hosts:
        hosts.start_hosts(*SHARES)
        load = wait_for_run(hosts)
        inject_fault("pause", "archive2")
        inject_fault("trigger_record", "u01")
        advance_plant(load, 1000)
        inject_fault("pause", "archive1")
        advance_plant(load, 100)
        path = next(Path("d/nodes/archive1/records").glob("*.dat"))
        content = path.read_bytes()
        path.rename("record.dat")
        os.mkfifo(path)
        with ThreadPoolExecutor(1) as pool:
            # With the read end open too, neither the open nor the write waits for the host.
            with open(os.open(path, os.O_RDWR), "wb") as pipe:
                url = f"http://127.0.0.3:{hosts.http_port + 1}/api/v1/records/{path.name}"
                download = pool.submit(lambda: OPENER.open(url, timeout=TIMEOUT_S).read())
                pipe.write(content)
                # The duration of the copy, which is the fault.
                time.sleep(4.5)
                Path("record.dat").rename(path)
            assert download.result() == content


def test_down_counts_records_as_lost_that_are_wiped_after_their_history_was_deleted():
    scenario = write_scenario("""
        plant = {unit_count = 1, bridges_per_unit = 4, sensors_per_unit = 3}
        timing.cycle_us = 3000
        recorder.sample_rate_hz = 1100
        event = [{at_ms = 900, type = "trigger_record", target = "u01"},
                 {at_ms = 75000, type = "crash", target = "archive*", disk = "empty", duration_ms = 300}]""")
    with start_plant(scenario, *SHORT_RECORDS, "--history-mib", 1, "--speed", 1000, "--jobs", 1) as plant:
        plant.wait_for_time(85000)
        plant.run_command("down")
    assert json.loads(Path("plant/report.json").read_text())["metrics"]["records_lost"] == 3
