"""A run whose history exceeds --history-mib is checked as it goes, and keeps what its report needs."""

import csv
import json
import re
import select
import shutil
import signal
from pathlib import Path

from background import read_report, start_peerex, wait_for_exit
from program import FIXTURE_DIRECTORY, run_peerex, write_scenario

# One unit writes about 14 MiB in this time. The breach is long before the history that 4 MiB can hold.
SCENARIO = """
duration_ms = 70000
plant.unit_count = 1
operators.rate_per_s = 2
[[event]]
at_ms = 3000
type = "crash"
target = "u01.c*"
duration_ms = 100
[[event]]
at_ms = 15000
type = "grid_fault"
duration_ms = 50
reactance_pu = 0.1
"""
OPTIONS = ["--runtime", "inprocess", "--jobs", 1]


def export_rows(run_directory, table, *options):
    return list(csv.DictReader(run_peerex("export", run_directory, table, *options).stdout.splitlines()))


def read_voltage_chart(run_directory):
    """Returns the times and voltages of the chart of the whole run."""
    page = Path(run_directory, "report.html").read_text()
    text = re.search(r'Voltage against the twin.*?<script type="application/json">(.*?)</script>', page, re.DOTALL)[1]
    chart = json.loads(text)
    return chart["xValues"], chart["series"][0]["values"]


def test_verdict_digest_and_charts_cover_the_deleted_history():
    scenario = write_scenario(SCENARIO)
    run_peerex("run", scenario, "--output", "whole", *OPTIONS, expected_status=1)
    result = run_peerex("run", scenario, "--output", "run", "--history-mib", 4, *OPTIONS, expected_status=1)
    assert "the verdict is now outside" in result.stderr and "Kept in full" in result.stdout
    whole, report = read_report("whole"), read_report("run")
    for key in ("digest", "verdict", "metrics", "events", "rejoins"):
        assert report[key] == whole[key], key
    for name, promise in whole["promises"].items():
        for key in promise.keys() - {"check_count"}:
            assert report["promises"][name][key] == promise[key], (name, key)
    assert sum(path.stat().st_size for path in Path("run/history").glob("*.segment")) < 9 << 20

    for table in ("bridges", "machines", "alarms", "setpoints"):
        window = ["--from-ms", 2600, "--to-ms", 4500]
        assert export_rows("run", table, *window) == export_rows("whole", table, *window) != []
    assert export_rows("run", "machines", "--from-ms", 9000, "--to-ms", 10000) == []
    assert "Close view" in Path("run/report.html").read_text()

    times_ms, voltages_pu = read_voltage_chart("run")
    expected_voltages_pu = read_voltage_chart("whole")[1]
    assert times_ms[0] < 200 and max(later - earlier for earlier, later in zip(times_ms, times_ms[1:])) < 500
    assert (min(voltages_pu), max(voltages_pu)) == (min(expected_voltages_pu), max(expected_voltages_pu))

    run_peerex("check", "run", expected_status=1)
    assert not Path("run/original.report.json").exists()
    Path("run/history/overview.bin").write_bytes(b"")
    assert "overview.bin" in run_peerex("check", "run", expected_status=3).stdout


def test_run_that_the_disk_cannot_hold_is_refused():
    free_mib = shutil.disk_usage(".").free >> 20
    scenario = write_scenario("duration_ms = 1e10")
    result = run_peerex("run", scenario, "--output", "run", "--history-mib", 2 * free_mib, expected_status=2)
    assert "lower --history-mib" in result.stderr and not Path("run").exists()


def test_log_file_shows_the_time_left():
    scenario = write_scenario("duration_ms = 3600000\nplant.unit_count = 1")
    with start_peerex("run", scenario, "--output", "run", "--speed", 0.5, *OPTIONS) as process:
        assert select.select([process.stdout], [], [], 120)[0]
        assert re.fullmatch(r"\d+ of 3600000 plant ms, about (\d+ h )?\d+ min left\n", process.stdout.readline())
        process.send_signal(signal.SIGINT)
        wait_for_exit(process, 3)


def test_figures_do_not_depend_on_the_times_of_checkpoints():
    """A checkpoint closes a segment, and so moves the start of the retained history."""
    scenario = write_scenario("""
        duration_ms = 70000
        plant = {unit_count = 2, sensors_per_unit = 3, bridges_per_unit = 2}
        event = [{at_ms = 40000, type = "station_setpoint", mode = "bus_voltage", value_pu = 1.005}]""")
    reports = []
    for interval_ms in (1030, 1270):
        run_peerex("run", scenario, "--runtime", "inprocess", "--jobs", 1, "--history-mib", 1,
                   "--checkpoint-interval-ms", interval_ms, "--output", interval_ms)
        reports.append(json.loads(Path(f"{interval_ms}/report.json").read_text()))
    for key in ("joint_control", "promises", "units"):
        assert reports[0][key] == reports[1][key]


def test_findings_of_release_0_4_0_are_extended_and_their_record_files_must_exist():
    directory = Path("long_run_of_release_0_4_0")
    shutil.unpack_archive(FIXTURE_DIRECTORY / f"{directory}.tar.xz")
    assert "3 complete, 0 lost, 0 pending" in run_peerex("check", directory).stdout
    (directory / "nodes/archive1/records/u01_s1_500.dat").unlink()
    assert "file is missing" in run_peerex("check", directory, expected_status=1).stdout


def test_check_verifies_the_files_of_a_record_whose_history_is_deleted():
    scenario = write_scenario("""
        duration_ms = 70000
        plant = {unit_count = 1, sensors_per_unit = 3, bridges_per_unit = 2}
        event = [{at_ms = 5000, type = "trigger_record", target = "u01"}]""")
    run_peerex("run", scenario, "--output", "run", "--history-mib", 1, *OPTIONS)
    run_peerex("check", "run")
    path = min(Path("run/nodes/archive2/records").glob("*.dat"))
    data = bytearray(path.read_bytes())
    data[1000] ^= 1
    path.unlink()
    path.write_bytes(data)
    assert "differ from those that an earlier check verified" in run_peerex("check", "run", expected_status=1).stdout
