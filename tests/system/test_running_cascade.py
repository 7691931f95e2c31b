"""`peerex up` with a cascade: its clients, its one verdict and replay, its restarts, and what it refuses."""

import csv
import json
import os
import re
import signal
import struct
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from background import is_process_alive, read_process_table, read_replay_events, read_report
from browser import open_console
from iec104_client import Client
from ports import find_free_ports
from program import PROGRAM, run_peerex, wait_until, write_scenario
from running_plant import SHORT_RECORDS, TIMEOUT_S, RunningPlant

# Whether a swing has decayed at the end depends on when the requests arrived.
EXIT_STATUSES = {"pass": 0, "undecided": 3}
TWO_STATIONS = ["--set", "plant.station_count=2", "--set", "plant.unit_count=1"]
DIFFERENT_STATIONS = """
[[station]]
plant = { unit_count = 1, gateway_count = 1 }

[[station]]
plant.unit_count = 2

[[event]]
at_ms = 1
type = "line_trip"
line = 2
"""


class RunningStation(RunningPlant):
    def __init__(self, directory, output, name):
        super().__init__(directory / "stations" / name, output)
        self.name = name
        self.http_port, self.modbus_port = map(int, re.search(rf"{name}.gateway1: \S+:(\d+)/.*:(\d+)", output).groups())

    def run_command(self, *arguments, expected_status=0):
        return run_peerex(*arguments, "--directory", "plant", "--station", self.name, expected_status=expected_status)

    def read_setpoint(self, unit="u01"):
        return self.fetch_json(f"units/{unit}/setpoint")["value_pu"]


@contextmanager
def start_cascade(*arguments):
    """Yields the cascade and its two stations."""
    directory = Path("plant").resolve()
    output = run_peerex("up", *arguments, "--jobs", 2, "--directory", directory).stdout
    cascade = RunningPlant(directory, output)
    try:
        yield cascade, RunningStation(directory, output, "s1"), RunningStation(directory, output, "s2")
    finally:
        cascade.kill_processes()


def stop_cascade(cascade, station, delay_ms):
    """Stops the cascade after `delay_ms` of plant time, and returns its report, which has no breach."""
    station.wait_for_time(station.read_status()["plant_ms"] + delay_ms)
    result = subprocess.run([PROGRAM, "down", "--directory", cascade.directory], capture_output=True, text=True)
    report = read_report("plant")
    assert result.returncode == EXIT_STATUSES.get(report["verdict"]), result.stdout
    assert re.findall(r"Verdict: (\w+)", result.stdout) == [report["verdict"]]
    assert report["stations"]["s1"]["plant_ms"] == report["stations"]["s2"]["plant_ms"]
    return report


def check_replay(report):
    run_peerex("run", "plant/replay.toml", "--output", "replay", "--force", "--runtime", "inprocess",
               expected_status=EXIT_STATUSES[report["verdict"]])
    assert read_report("replay")["digest"] == report["digest"]


def check_stored_run(directory, report):
    assert report["digest"] in run_peerex("check", directory, expected_status=EXIT_STATUSES[report["verdict"]]).stdout


def read_voltages(directory, *arguments):
    rows = csv.DictReader(run_peerex("export", directory, "machines", *arguments).stdout.splitlines())
    return [float(row["voltage_pu"]) for row in rows]


def test_clients_operate_both_stations_and_each_run_replays_to_its_digest(tmp_path):
    port = find_free_ports(3)
    with start_cascade(write_scenario(DIFFERENT_STATIONS), *SHORT_RECORDS, "--speed", 1000, "--allow-modbus-writes",
                       "--iec104-port", port) as (cascade, first, second):
        assert first.send_request("units/u01/setpoint", {"value_pu": 1.004})[0] == 200
        second.run_command("setpoint", "u01", 0.997)
        with second.connect_modbus(1) as client:
            assert not client.write_registers(0, struct.unpack(">2H", struct.pack(">f", 1.002)), slave=2).isError()
        assert [first.read_setpoint(), second.read_setpoint()] == [1.004, 0.997]
        assert second.read_setpoint("u02") == pytest.approx(1.002)
        assert [2001 in Client(port + index).interrogate_station() for index in range(3)] == [False, True, True]
        stations = json.loads(cascade.run_command("status", "--json").stdout)["stations"]
        assert [len(stations[name]["units"]) for name in ("s1", "s2")] == [1, 2]

        # The scenario trips a line in both stations. It closes again in one.
        second.run_command("clear", "line2")
        assert [len(station.fetch_json("faults")["faults"]) for station in (first, second)] == [1, 0]
        second.signal_node("u02.c1", signal.SIGKILL)
        wait_until(lambda: "u02.c1" in (second.directory / "replay.toml").read_text(), TIMEOUT_S)
        status, reply = second.send_request("faults", {"type": "grid_fault", "reactance_pu": 0.1, "duration_ms": 60})
        assert status == 200
        fault_ms = reply["faults"][0]["start_ms"]
        second.wait_for_time(fault_ms)
        second.run_command("clear", "u02.c1")
        name = second.wait_for_records("u02", 1)[0]["name"]
        second.run_command("records", "--download", name)
        assert (tmp_path / f"{name}.dat").stat().st_size > 0
        assert name.startswith("s2_u02_") and (tmp_path / f"{name}.cfg").read_text().startswith("peerex s2,u02.s")
        assert first.run_curl(f"records/{name}.cfg")[0] == 404
        assert second.run_curl(f"records/{name.removeprefix('s2_')}.cfg")[1].startswith("peerex,u02.s")
        report = stop_cascade(cascade, first, 1000)

    # s1 sees the fault in its first cycle, and not one exchange later.
    before, *_, after = read_voltages(first.directory, "--from-ms", fault_ms - 1.5, "--to-ms", fault_ms + 1.5)
    assert after < before - 0.01
    check_stored_run("plant", report)
    check_replay(report)

    with start_cascade("--speed", 1000) as (cascade, first, second):
        assert [first.read_setpoint(), second.read_setpoint()] == [1.004, 0.997]
        assert name in second.run_command("records").stdout
        second_report = stop_cascade(cascade, first, 100)
    assert second_report["verdict"] == "pass"
    assert read_voltages(second.directory, "--to-ms", 0.9) == pytest.approx([0.997, 1.002], abs=1e-5)
    check_replay(second_report)
    check_stored_run("plant/operator/previous", report)
    # The earlier run links to the stations' disks.
    result = run_peerex("run", "plant/replay.toml", "--output", "plant/operator/previous", "--force", expected_status=2)
    assert "belongs to the plant of `peerex up`" in result.stderr


@pytest.mark.parametrize("interval_ms", [1, 20])
def test_grid_events_that_both_stations_start_and_end_at_once_replay(interval_ms):
    events = [{"type": "grid_voltage", "value_pu": 1.001}, {"type": "grid_fault", "reactance_pu": 50},
              {"type": "grid_fault", "reactance_pu": 60, "duration_ms": 3, "repeat_count": 5, "repeat_interval_ms": 1},
              {"type": "line_trip", "line": 1, "at_ms": 70}]

    def inject_and_cancel(station):
        for _ in range(3):
            ids = [station.send_request("faults", event)[1]["id"] for event in events]
            station.run_command("setpoint", "u01", 1)
            for fault_id in ids:
                station.send_request(f"faults/{fault_id}/cancel", {})

    with start_cascade(*TWO_STATIONS, "--set", f"grid.exchange_interval_ms={interval_ms}") as (cascade, *stations):
        with ThreadPoolExecutor() as executor:
            list(executor.map(inject_and_cancel, stations))
        report = stop_cascade(cascade, stations[0], 200)
    replayed = read_replay_events("plant")
    assert sum(event["type"] == "grid_voltage" for event in replayed) == 6
    assert all("duration_ms" in event for event in replayed if event["type"] != "setpoint")
    check_replay(report)


def test_station_whose_events_have_left_the_replay_still_knows_the_faults_of_another():
    with start_cascade(*TWO_STATIONS, *SHORT_RECORDS, "--max-events", 2) as (cascade, first, second):
        for _ in range(2):
            first.run_command("setpoint", "u01", 1)
        fault_ms = second.inject_fault("grid_fault", "reactance_pu=0.1", "duration_ms=60")
        stop_cascade(cascade, first, 300)
    assert min(read_voltages(first.directory, "--from-ms", fault_ms)) < 0.98
    assert tomllib.loads(Path("plant/replay.toml").read_text())["duration_ms"] < fault_ms


def test_other_station_outlasts_a_killed_one_and_keeps_its_verdict_and_replay():
    with start_cascade(*TWO_STATIONS) as (cascade, first, second):
        second.run_command("setpoint", "u01", 0.998)
        process_ids = read_process_table(second.directory).values()
        # The kill usually precedes the start of the last event, which the other station has been told of.
        second.run_command("fault", "line_trip", "line=2", "duration_ms=100")
        second.run_command("fault", "grid_voltage", "value_pu=1.002")
        os.kill(read_process_table("plant")["s2"], signal.SIGKILL)
        wait_until(lambda: not any(map(is_process_alive, process_ids)))
        first.wait_for_time(first.read_status()["plant_ms"] + 300)
        first.run_command("setpoint", "u01", 1.001)
        assert "its simulator was killed" in cascade.run_command("down", expected_status=3).stdout
    report = read_report("plant")
    assert report["verdict"] == report["stations"]["s2"]["verdict"] == "no_verdict"
    assert report["stations"]["s1"]["verdict"] in EXIT_STATUSES
    run_peerex("check", "plant", expected_status=3)
    run_peerex("run", "plant/replay.toml", "--output", "replay", "--runtime", "inprocess", expected_status=3)
    assert read_report("replay")["stations"]["s1"]["digest"] == report["stations"]["s1"]["digest"]
    assert read_report("replay")["digest"] == report["digest"]

    with start_cascade() as (cascade, first, second):
        assert [first.read_setpoint(), second.read_setpoint()] == [1.001, 0.998]
        check_replay(stop_cascade(cascade, first, 100))


def test_kill_ends_every_process_and_loses_no_acknowledged_setpoint():
    with start_cascade(*TWO_STATIONS) as (cascade, first, second):
        first.run_command("setpoint", "u01", 1.003)
        second.run_command("setpoint", "u01", 0.998)
        token = cascade.run_command("user", "add", "ann", "--role", "operator").stdout.split()[-1]
        process_ids = [cascade.process_id]
        for plant in (cascade, first, second):
            process_ids += read_process_table(plant.directory).values()
        os.kill(cascade.process_id, signal.SIGKILL)
        wait_until(lambda: not any(map(is_process_alive, process_ids)))
        assert "no verdict" in cascade.run_command("down", expected_status=3).stdout
        assert "was killed" in run_peerex("check", "plant", expected_status=3).stderr

    with start_cascade() as (cascade, first, second):
        assert [first.read_setpoint(), second.read_setpoint()] == [1.003, 0.998]
        assert [station.run_curl("session", token=token)[0] for station in (first, second)] == [200, 200]
        cascade.run_command("user", "remove", "ann")
        assert [station.run_curl("session", token=token)[0] for station in (first, second)] == [401, 401]
        report = stop_cascade(cascade, first, 100)
    check_replay(report)
    assert "0.998" in run_peerex("export", "plant/operator/previous/stations/s2", "setpoints").stdout


def test_what_a_cascade_does_not_support_is_refused_and_changes_nothing():
    def check_refusal(message, *arguments, directory="plant"):
        assert message in run_peerex(*arguments, "--directory", directory, expected_status=2).stderr

    check_refusal("needs one machine", "up", *TWO_STATIONS, "--placement", "placement.toml", "--name", "first")
    check_refusal("the highest port is 65535", "up", *TWO_STATIONS, "--http-port", 65534)
    with start_cascade(*TWO_STATIONS) as (cascade, first, second):
        check_refusal("does not support", "backup", "plant.tar.zst")
        check_refusal("does not support", "snapshot", "save", "before")
        check_refusal("expected --station with s1 to s2, got none", "setpoint", "u01", 1.01)
        check_refusal("got s3", "records", "--station", "s3")
        check_refusal("went to station s1", "fault", "crash", "s2.u01.c1", "--station", "s1")
        check_refusal("is a station of a cascade", "down", directory=second.directory)
        second.run_command("setpoint", "u01", 1.002)
        report = stop_cascade(cascade, first, 0)
    assert [event["type"] for event in read_replay_events("plant")] == ["setpoint"]
    check_refusal("keep that number", "up", "--set", "plant.station_count=1")
    check_refusal("keep that number", "up", "--set", "plant.station_count=3")
    check_refusal("(in station s2)", "up", "--set", "regulator.setpoint_max_pu=1.001")
    check_refusal("is a station of a cascade", "up", directory=first.directory)
    second.directory.rename("moved")
    check_refusal("s2 is missing", "up")
    Path("moved").rename(second.directory)
    check_stored_run("plant", report)


def test_one_console_shows_every_station_and_writes_to_the_chosen_one():
    with start_cascade(*TWO_STATIONS) as (cascade, first, second), open_console(cascade.console_url) as console:
        console.wait_for_text('section[data-station="s1"] .unit', "u01", "C 4/4")
        assert "clear --id 1 --station s2" in second.run_command("fault", "crash", "u01.c1", "gateway1").stdout
        console.wait_for_text('section[data-station="s2"] .unit', "u01", "C 3/4")
        console.wait_for_text("#stations a", "s2", "unacknowledged")
        console.wait_for_text("#stations a", "s1", "No active alarms")

        console.find_element('section[data-station="s2"] .unit').click()
        console.wait_for_text("#banner", "s2: ")
        console.enter_setpoint("1.003")
        console.wait_for_text("dialog", "Station s2")
        console.confirm_write()
        wait_until(lambda: second.fetch_json("units/u01/setpoint", 1)["value_pu"] == 1.003, TIMEOUT_S)
        assert first.read_setpoint() == 1

        console.find_element("#session-button").click()
        console.driver.get(first.get_url("/"))
        console.wait_for_text("#session-button", "Sign in")
