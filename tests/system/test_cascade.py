"""Three stations, on one host and on several."""

import os
import shutil
import signal
import struct
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from background import (
    compute_inprocess_digest,
    is_process_alive,
    read_process_table,
    read_report,
    start_peerex,
    wait_for_exit,
    wait_for_fault,
)
from host_proxy import start_proxy
from program import run_peerex, wait_until, write_scenario

SHARES = {"upper": "stations = [1]", "middle": "stations = [2]", "lower": "stations = [3]"}
LONG_TIMEOUT = "failure_timeout_ms = 10000"
INPROCESS = ("--runtime", "inprocess", "--jobs", 1)
SCENARIO = """
duration_ms = 1300
plant = { station_count = 3, unit_count = 1 }
recorder = { pre_trigger_ms = 20, post_trigger_ms = 30 }
event = [
  { at_ms = 5, type = "trigger_record", target = "u01" },
  { at_ms = 10, type = "setpoint", target = "s2.u01", value_pu = 1.003 },
  { at_ms = 250, type = "grid_fault", target = "s2", duration_ms = 10, reactance_pu = 0.05 },
  { at_ms = 300, type = "crash", target = "s*.u01.b8" },
]
"""


@pytest.fixture(autouse=True)
def write_cascade_scenario(enter_temporary_directory):
    write_scenario(SCENARIO)


def wait_for_bridge_crash(station_directory):
    return wait_until(lambda: "u01.b8" not in (table := read_process_table(station_directory)) and table)


def get_verdicts(run_directory):
    return [station["verdict"] for station in read_report(run_directory)["stations"].values()]


def assert_loss_replays(run_directory):
    run_peerex("run", f"{run_directory}/replay.toml", "--output", "replay", "--force", *INPROCESS, expected_status=3)
    assert read_report("replay")["digest"] == read_report(run_directory)["digest"]


def assert_confirmed_data_is_stored(station_directory):
    values_pu = []
    for path in Path(station_directory).glob("nodes/u01.c*/setpoint.store"):
        values_pu.append(max(struct.unpack_from("<QQd", path.read_bytes(), offset) for offset in (16, 4112))[2])
    assert values_pu == [1.003] * 4
    compute_inprocess_digest("scenario.toml")
    rows = run_peerex("export", "inprocess/stations/s2", "records", "--to-ms", 100).stdout.splitlines()[1:]
    assert len(rows) == 6
    for path in [Path(row.split(",")[4]).with_suffix(suffix) for row in rows for suffix in (".cfg", ".dat")]:
        assert (station_directory / path).read_bytes() == ("inprocess/stations/s2" / path).read_bytes()


@contextmanager
def start_hosts(proxy, *arguments, **options):
    with ExitStack() as stack:
        yield {name: stack.enter_context(proxy.start_host(name, *arguments, **options)) for name in proxy.shares}


def test_one_report_covers_all_stations():
    run_peerex("run", "scenario.toml", "--output", "run", "--jobs", 1)
    report = read_report("run")
    stations = report["stations"].values()
    assert report["digest"] == compute_inprocess_digest("run/replay.toml")
    assert len({station["digest"] for station in stations}) == 3
    assert (report["runtime"], report["plant_ms"], report["process_count"]) == ("lockstep", 1300, 66)
    assert list(report["units"]) == ["s1.u01", "s2.u01", "s3.u01"]
    assert [station["metrics"]["setpoints_acknowledged"] for station in stations] == [0, 1, 0]
    assert report["metrics"]["records_complete"] == 24
    assert report["maxima"]["max_voltage_error_pct"]["node"] == "s2.u01"
    assert report["metrics"]["max_voltage_error_pct"] == report["units"]["s2.u01"]["metrics"]["max_voltage_error_pct"]
    assert {row["unit"] for row in report["excursions"] if row["cause"] == "grid_event"} == set(report["units"])
    assert "s3/report.html" in Path("run/report.html").read_text()


def test_station_that_has_not_settled_leaves_the_cascade_undecided():
    result = run_peerex("run", "scenario.toml", "--output", "run", *INPROCESS, "--set", "duration_ms=1000",
                        expected_status=3)
    assert "s1.u01: at 259 ms the voltage is" in result.stdout and "run longer" in result.stdout
    assert get_verdicts("run") == ["undecided"] * 3
    assert '<error type="undecided"' in Path("run/junit.xml").read_text()


def test_check_reads_each_local_station_again():
    compute_inprocess_digest("scenario.toml")
    report = read_report("inprocess")
    run_peerex("check", "inprocess")
    assert read_report("inprocess") == report
    shutil.rmtree("inprocess/stations/s3")
    run_peerex("check", "inprocess", expected_status=3)
    shutil.copytree("inprocess/stations/s1", "inprocess/stations/s3")
    assert "holds another run" in run_peerex("check", "inprocess", expected_status=3).stdout
    assert get_verdicts("inprocess") == ["pass", "pass", "no_verdict"]
    Path("inprocess/stations/summaries.json").write_text("{")
    assert "damaged" in run_peerex("check", "inprocess", expected_status=3).stderr


def test_breach_takes_precedence_over_a_lost_station():
    write_scenario(SCENARIO.replace("s*.u01.b8", "s3.u01.c*") + "station_loss_ms.s1 = 0\n")
    assert "s3.u01.b1" in run_peerex("run", "scenario.toml", "--output", "run", *INPROCESS, expected_status=1).stdout
    assert get_verdicts("run") == ["no_verdict", "pass", "outside"]


def test_unsupported_uses_are_refused():
    compute_inprocess_digest("scenario.toml")
    for expected_text, *arguments in [
        ("stations/s1", "export", "inprocess", "machines"),
        ("--force", "run", "scenario.toml", "--output", "inprocess"),
        ("cannot run alone", "run", "inprocess/stations/s2/replay.toml", "--output", "run"),
        ("station_count = 3", "run", "scenario.toml", "--output", "run", "--runtime", "realtime"),
        ("station_count = 3", "commission", "scenario.toml", "--output", "run"),
        ("station_count = 3", "campaign", "--runs", 1, "--set", "plant.station_count=3", "--output", "run"),
    ]:
        assert expected_text in run_peerex(*arguments, expected_status=2).stderr


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_other_stations_outlive_a_simulator(signal_number):
    with start_peerex("run", "scenario.toml", "--output", "run", "--jobs", 1, "--speed", 0.25) as process:
        table = wait_for_bridge_crash("run/stations/s2")
        os.kill(table["u01.c1"], signal.SIGKILL)
        wait_for_fault("run/stations/s2", "u01.c1")
        os.kill(read_process_table("run")["s2"], signal_number)
        os.kill(read_process_table("run/stations/s3")["u01.c2"], signal.SIGKILL)
        wait_for_exit(process, expected_status=3)
    assert get_verdicts("run") == ["pass", "no_verdict", "pass"]
    wait_until(lambda: not any(map(is_process_alive, table.values())))
    assert_loss_replays("run")


def test_hosts_loss_and_reordering_leave_the_digest_unchanged():
    shares = {"upper": "stations = [1, 3]", "middle": "stations = [2]", "rack": "of_station = 2\nracks = [1]"}
    with start_proxy(shares) as proxy:
        proxy.fault_ratio = 0.1
        with start_hosts(proxy, settings=LONG_TIMEOUT) as hosts:
            for host in hosts.values():
                wait_for_exit(host)
    expected_digest = compute_inprocess_digest("scenario.toml")
    assert read_report("upper")["digest"] == read_report("middle")["digest"] == expected_digest
    assert list(read_process_table("rack")) == ["u01.c1"]
    assert "as checked on host middle" in run_peerex("check", "upper").stdout


def test_host_may_restart_until_the_last_one_has_started():
    with start_proxy(SHARES) as proxy, proxy.start_host("upper") as upper:
        with proxy.start_host("lower") as lower:
            assert "waiting for host middle" in lower.stdout.readline()
        with proxy.start_host("lower") as lower, proxy.start_host("middle") as middle:
            for host in (upper, middle, lower):
                wait_for_exit(host)


def test_other_stations_outlive_a_host():
    with start_proxy(SHARES) as proxy, start_hosts(proxy, "--speed", 0.15) as hosts:
        proxy.fault_ratio = 0.1
        wait_for_bridge_crash("middle/stations/s2")
        hosts["middle"].kill()
        hosts["middle"].communicate()
        with proxy.start_host("middle", "--force") as restarted:
            assert "cannot rejoin" in wait_for_exit(restarted, expected_status=2)
        for name in ("upper", "lower"):
            assert "host middle stopped responding" in wait_for_exit(hosts[name], expected_status=3)
            assert get_verdicts(name) == ["pass", "no_verdict", "pass"]
    assert read_report("upper")["digest"] == read_report("lower")["digest"]
    assert_loss_replays("upper")
    assert_confirmed_data_is_stored("middle/stations/s2")
    run_peerex("check", "middle", expected_status=3)


def test_both_sides_of_a_one_way_partition_carry_on():
    with start_proxy(SHARES) as proxy, start_hosts(proxy, "--speed", 0.25) as hosts:
        wait_for_bridge_crash("middle/stations/s2")
        proxy.unreachable_host = "middle"
        for host in hosts.values():
            wait_for_exit(host, expected_status=3)
    assert get_verdicts("upper") == get_verdicts("lower") == ["pass", "no_verdict", "pass"]
    assert get_verdicts("middle") == ["no_verdict", "pass", "no_verdict"]
    for name in SHARES:
        assert_loss_replays(name)
