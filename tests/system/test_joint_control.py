"""Joint control of a station, from scenario files and on a running plant."""

import json
from pathlib import Path

import pytest
from scapy.utils import rdpcap

from background import read_report
from program import run_peerex, wait_until, write_scenario
from running_plant import SMALL_PLANT, TIMEOUT_S, start_plant

PATH = "station/setpoint"


def test_running_plant_takes_a_station_target_and_keeps_it_after_a_restart():
    with start_plant(*SMALL_PLANT) as plant:
        assert plant.fetch_json("status")["station"]["mode"] == "off"
        request = {"mode": "bus_voltage", "value_pu": 1.01, "request_id": "dispatch-1"}
        status, reply = plant.send_request(PATH, request)
        assert (status, reply["result"], list(reply["units"])) == (200, "acknowledged", ["u01", "u02"])
        assert plant.send_request(PATH, request, gateway_index=1)[1]["units"] == reply["units"]
        assert plant.send_request(PATH, request | {"value_pu": 1.02})[0] == 409
        wait_until(lambda: (plant.fetch_json("status")["station"]["bus_voltage_pu"] or 0) > 1.005, TIMEOUT_S)
        assert "Joint control of 2 units: bus_voltage 1.0100 pu" in plant.run_command("status").stdout
        frames = map(json.loads, plant.run_command("echo", "setpoint_request", "--count", 2).stdout.splitlines())
        assert [frame["message"]["target"]["value_pu"] for frame in frames] == [1.01, 1.01]
    with start_plant(*SMALL_PLANT) as plant:
        plant.wait_for_time(300)
        station = plant.fetch_json("status")["station"]
        assert (station["value_pu"], station["units"]) == (1.01, ["u01", "u02"])
        assert station["bus_voltage_pu"] == pytest.approx(1.01, abs=0.003)
        plant.run_command("setpoint", "u02", 1.02)
        assert "unchanged: u02" in plant.run_command("setpoint", "station", 0, "--mode", "off").stdout
        assert plant.fetch_json("units/u01/setpoint")["mode"] == "hold"
        plant.run_command("setpoint", "station", 0.1, "--mode", "reactive_power")
        assert plant.fetch_json("status")["station"]["mode"] == "reactive_power"


def test_bad_and_partial_station_requests_name_their_cause():
    with start_plant(*SMALL_PLANT) as plant:
        for body, expected_status, cause in [({"value_pu": 1.0}, 400, "bus_voltage, reactive_power, off"),
                                             ({"mode": "bus_voltage"}, 400, "value_pu is required"),
                                             ({"mode": "bus_voltage", "value_pu": 1.2}, 422, "0.9 to 1.1 in u01")]:
            status, reply = plant.send_request(PATH, body)
            assert status == expected_status and cause in reply["error"]
        plant.inject_fault("isolate", "gateway1", "from=u02.*")
        wait_until(lambda: plant.fetch_json("status")["units"][1]["stale"], TIMEOUT_S)
        request = {"mode": "bus_voltage", "value_pu": 1.0}
        status, reply = plant.send_request(PATH, request)
        assert (status, reply["reason"], reply["units"]["u02"]["reason"]) == (504, "partial", "no_quorum")
        assert plant.send_request(PATH, request | {"request_id": reply["request_id"]}, gateway_index=1)[0] == 200


@pytest.mark.parametrize("keys, cause", [("value_pu = 1", "mode"), ("mode = 'bus_voltage'", "value_pu"),
                                         ("mode = 'voltage'\nvalue_pu = 1", "bus_voltage"),
                                         ("mode = 'off'\ntarget = 'u01'", "u01")])
def test_invalid_event_is_refused_with_its_line(keys, cause):
    scenario = write_scenario(f"[[event]]\nat_ms = 1\ntype = 'station_setpoint'\n{keys}")
    message = run_peerex("run", scenario, "--output", "run", expected_status=2).stderr
    assert f"{Path(scenario).name}:" in message and cause in message


def test_one_station_of_a_cascade_reports_its_joint_control():
    scenario = write_scenario("""duration_ms = 400
        station = [{plant.unit_count = 1}, {plant.unit_count = 2}]
        event = [{at_ms = 10, type = "station_setpoint", target = "s2", mode = "bus_voltage", value_pu = 1.02}]""")
    run_peerex("run", scenario, "--runtime=inprocess", "--output", "run", expected_status=3)
    assert "joint_control" not in read_report("run/stations/s1")
    assert read_report("run/stations/s2")["joint_control"]["unit_count"] == 2


def test_gateway_sends_orders_only_during_joint_control():
    def count_captured_frames(*requests, expected_status=0):
        events = [f"{{at_ms = {10 + 100 * index}, value_pu = 1, {request}}}" for index, request in enumerate(requests)]
        scenario = write_scenario(f"duration_ms = 1000\nplant.unit_count = 1\nevent = [{', '.join(events)}]")
        run_peerex("run", scenario, "--runtime=inprocess", "--output", "run", "--force", "--capture", "gateway1/a",
                   "--capture-from-ms", 500, expected_status=expected_status)
        return sum(len(rdpcap(str(path))) for path in Path("run/captures").iterdir())

    start, end = (f"type = 'station_setpoint', mode = '{mode}'" for mode in ("bus_voltage", "off"))
    idle_count = count_captured_frames("type = 'setpoint', target = 'u01'")
    assert idle_count == count_captured_frames(start, end) < count_captured_frames(start, expected_status=3)
