"""The realtime runtime with one controller rack on a second host, on loopback."""

import shutil
import time
from pathlib import Path

import pytest
from background import MARKER_EVENT, wait_for_exit, wait_for_fault, wait_for_marker
from program import wait_until, write_scenario
from test_hosts import proxy  # noqa: F401
from test_realtime import HEADER, find_event, read_table, wait_for_safe_report

ARGUMENTS = ("--runtime", "realtime", "--speed", 0.05)


def list_driving_times_us(controller):
    rows = read_table("controllers", "--node", controller, run_directory="control")
    return [float(row["time_us"]) for row in rows if row["state"] == "driving"]


@pytest.mark.exclusive
def test_rack_rejoins_after_a_partition_and_after_losing_its_disk(proxy):  # noqa: F811
    write_scenario(f"duration_ms = 700\n{HEADER}{MARKER_EVENT}")
    with proxy.start_host("rack", *ARGUMENTS) as rack, proxy.start_host("control", *ARGUMENTS) as control:
        wait_for_marker("control")
        proxy.is_cut = True
        wait_for_fault("control", "u02.c2")
        proxy.is_cut = False
        wait_until(lambda: Path("control/replay.toml").read_text().count("duration_ms") == 3)
        time.sleep(2)
        rack.kill()
        rack.communicate()
        shutil.rmtree("rack")
        with proxy.start_host("rack", *ARGUMENTS) as restarted_rack:
            report = wait_for_safe_report(control, "control")
            wait_for_exit(restarted_rack)

    partition = find_event(report, "isolate", "u01.c2")
    crash = find_event(report, "crash", "u01.c2")
    times_us = list_driving_times_us("u01.c2")
    assert any(partition["end_us"] < time_us < crash["start_us"] for time_us in times_us)
    assert times_us[-1] > crash["end_us"]
    assert any(partition["start_us"] < time_us < partition["end_us"] for time_us in list_driving_times_us("u01.c1"))
    (host,) = report["realtime"]["hosts"]
    assert abs(host["clock_offset_us"]) <= host["round_trip_us"] / 2
    assert proxy.max_datagram_size <= 1472


def test_bridge_on_another_host_is_refused(proxy):  # noqa: F811
    write_scenario(f"duration_ms = 10\n{HEADER}")
    with proxy.start_host("control", *ARGUMENTS, rack_share='nodes = ["u01.b1"]') as control:
        assert "u01.b1" in wait_for_exit(control, 2)
