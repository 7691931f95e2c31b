"""The station's target and its request ids on a running plant."""

import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from iec104_client import Client
from ports import find_free_ports
from program import FIXTURE_DIRECTORY, PROGRAM, wait_until
from running_plant import SMALL_PLANT, TIMEOUT_S, start_plant

PATH = "station/setpoint"
FAST_PLANT = [*SMALL_PLANT, "--speed", 20]
TARGET_POINT, VOLTAGE_COMMAND = 2, 1200


def make_target(value_pu, **members):
    return {"mode": "bus_voltage", "value_pu": value_pu} | members


def send_acknowledged(plant, path, body, gateway_index=0):
    status, reply = plant.send_request(path, body, gateway_index)
    assert status == 200, reply


def fetch_current_station(plant, gateway_index=0):
    def fetch_station():
        status = plant.fetch_json("status", gateway_index)
        return not any(unit["stale"] for unit in status["units"]) and status["station"]

    return wait_until(fetch_station, TIMEOUT_S)


def isolate_gateway1(plant):
    plant.inject_fault("isolate", "gateway1")
    wait_until(lambda: all(unit["stale"] for unit in plant.fetch_json("status")["units"]), TIMEOUT_S)


def test_target_in_the_stores_of_release_0_4_0_outlasts_its_unit_and_a_restart():
    # That release acknowledged 0.99 for the station with the id old-target, and then 1.01 through u01.
    shutil.unpack_archive(FIXTURE_DIRECTORY / "joint_control_of_release_0_4_0.tar.xz")
    with start_plant(*FAST_PLANT) as plant:
        assert fetch_current_station(plant)["value_pu"] == 1.01
        assert [plant.fetch_json(f"units/{unit}/setpoint")["value_pu"] for unit in ("u01", "u02")] == [1.01, 0.99]
        send_acknowledged(plant, PATH, make_target(0.99, request_id="old-target"))
        send_acknowledged(plant, "units/u01/setpoint", {"value_pu": 1.02})
        station = fetch_current_station(plant)
        assert (station["value_pu"], station["units"]) == (1.01, ["u02"])
        plant.run_command("down")
    with start_plant(*FAST_PLANT) as plant:
        plant.wait_for_time(5000)
        station = fetch_current_station(plant, 1)
        assert (station["value_pu"], station["units"]) == (1.01, ["u02"])
        assert station["bus_voltage_pu"] == pytest.approx(1.01, abs=0.003)
        assert "Verdict: pass" in plant.run_command("down").stdout


@pytest.mark.parametrize("limit, mode, value_pu", [("setpoint_max_pu=1.02", "bus_voltage", 1.025),
                                                   ("reactive_setpoint_max_pu=0.1", "station_reactive_power", 0.15)])
def test_plant_restarts_with_a_target_beyond_the_limits_of_a_unit_that_follows_it(limit, mode, value_pu):
    arguments = [*FAST_PLANT, "--set", f"unit.u02.regulator.{limit}"]
    with start_plant(*arguments) as plant:
        send_acknowledged(plant, PATH, make_target(1.0))
        send_acknowledged(plant, "units/u01/setpoint", {"mode": mode, "value_pu": value_pu})
        plant.kill_processes()
    with start_plant(*arguments, "--set", "operators.rate_per_s=100") as plant:
        plant.wait_for_time(500)
        station = fetch_current_station(plant)
        assert (station["value_pu"], station["units"]) == (value_pu, ["u01", "u02"])


def test_retry_of_a_generated_id_is_declared():
    with start_plant(*FAST_PLANT) as plant:
        plant.inject_fault("crash", "gateway2")
        isolate_gateway1(plant)
        status, reply = plant.send_request(PATH, make_target(1.03))
        assert status == 504
        plant.run_command("clear", "gateway2")
        wait_until(lambda: not plant.read_status()["units"][0]["stale"], TIMEOUT_S)
        wait_until(lambda: plant.send_request(PATH, make_target(0.99), 1)[0] == 200, TIMEOUT_S)
        status, reply = plant.send_request(PATH, make_target(1.03, request_id=reply["request_id"]), 1)
        assert (status, reply["reason"]) == (504, "request_id_expired") and "new request_id" in reply["error"]
        assert plant.fetch_json("units/u01/setpoint", 1)["value_pu"] == 0.99


def test_retry_that_names_the_stations_version_is_applied_by_the_other_gateway():
    with start_plant(*FAST_PLANT) as plant:
        send_acknowledged(plant, PATH, make_target(1.0))
        send_acknowledged(plant, "units/u02/setpoint", make_target(1.001))
        request_id = f"px-{fetch_current_station(plant)['version']}-a"
        send_acknowledged(plant, PATH, make_target(1.002, request_id=request_id, attempt="retry"), 1)


def test_peer_records_a_burst_of_unknown_requests_in_every_unit():
    with start_plant(*FAST_PLANT, "--set", "plant.unit_count=12") as plant, ThreadPoolExecutor(24) as executor:
        isolate_gateway1(plant)
        requests = [make_target(1.01, request_id=f"old-{index}") for index in range(24)]
        assert {status for status, _ in executor.map(lambda body: plant.send_request(PATH, body), requests)} == {504}
        plant.wait_for_time(plant.fetch_json("status", 1)["plant_ms"] + 50)
        send_acknowledged(plant, PATH, make_target(0.995), 1)
        for request in requests:
            units = plant.send_request(PATH, request, 1)[1]["units"]
            assert {unit["reason"] for unit in units.values()} == {"request_id_expired"}


def test_retry_beyond_narrower_limits_is_not_refused():
    request = make_target(1.04, request_id="a")
    with start_plant(*FAST_PLANT) as plant:
        send_acknowledged(plant, PATH, request)
        send_acknowledged(plant, PATH, make_target(1.0))
        plant.kill_processes()
    with start_plant(*FAST_PLANT, "--set", "regulator.setpoint_max_pu=1.03") as plant:
        status, reply = plant.send_request(PATH, request | {"attempt": "retry"})
        assert (status, reply["result"]) == (504, "unknown") and "other limits" in reply["error"]
        assert plant.send_request(PATH, make_target(1.04))[0] == 422


def test_skipped_unit_is_no_unknown_setpoint_and_units_show_the_mode_that_they_follow():
    with start_plant(*FAST_PLANT) as plant:
        send_acknowledged(plant, PATH, {"mode": "off"})
        send_acknowledged(plant, PATH, make_target(1.0))
        send_acknowledged(plant, "units/u02/setpoint", {"mode": "station_reactive_power", "value_pu": 0.1})
        fetch_current_station(plant)
        units = plant.fetch_json("status")["units"]
        assert {unit["regulation"]["mode"] for unit in units} == {"station_reactive_power"}
        metrics = plant.run_curl("/metrics")[1]
        assert 'requests_total{result="unknown"} 0' in metrics and 'requests_total{result="acknowledged"} 3' in metrics
        # The verdict depends on how far the station has got towards its target.
        result = subprocess.run([PROGRAM, "down", "--directory", plant.directory], capture_output=True, text=True)
        assert "3 acknowledged, 0 refused, 0 unknown" in result.stdout
        assert [row["result"] for row in plant.export_table("setpoints")][:2] == ["skipped", "skipped"]


def test_only_one_of_two_iec104_executions_is_confirmed_and_a_cut_makes_the_target_stale():
    port = find_free_ports(2)
    values_pu = [0.995, 1.005]
    with start_plant(*FAST_PLANT, "--iec104-port", port, "--allow-iec104-writes") as plant:
        masters = [Client(port + index) for index in range(2)]
        for _ in range(5):
            send_acknowledged(plant, "units/u01/setpoint", {"value_pu": 1.0})
            for index, (master, value_pu) in enumerate(zip(masters, values_pu)):
                wait_until(lambda index=index: plant.fetch_json("units/u01", index)["setpoint"]["value_pu"] == 1.0,
                           TIMEOUT_S)
                assert master.select_setpoint(VOLTAGE_COMMAND, value_pu)
            for master, value_pu in zip(masters, values_pu):
                master.send_setpoint(VOLTAGE_COMMAND, value_pu, False)
            confirmations = [master.read_confirmation() for master in masters]
            assert sum(confirmations) == 1
            masters[confirmations.index(True)].read_reply()
            assert plant.fetch_json("units/u01/setpoint")["value_pu"] == values_pu[confirmations.index(True)]
        send_acknowledged(plant, PATH, make_target(1.0))
        isolate_gateway1(plant)
        assert Client(port).interrogate_station()[TARGET_POINT].nt == 1
