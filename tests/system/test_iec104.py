"""The gateways' IEC 60870-5-104 servers, with Scapy's layer as the client and tshark as a second decoder."""

import signal
import subprocess
from contextlib import contextmanager
from urllib.request import urlopen

import pytest
from scapy.contrib.scada import iec104
from scapy.layers.inet import IP, TCP
from scapy.utils import wrpcap

from iec104_client import DEACTIVATION, Client, get_unix_ms
from ports import find_free_ports
from program import run_peerex, wait_until
from running_plant import SMALL_PLANT, TIMEOUT_S, start_plant

VOLTAGE, TARGET, MODE, NODE_DEAD, BRIDGE_HOLDING, VOLTAGE_SETPOINT = 1001, 1002, 1009, 1100, 1102, 1200


@contextmanager
def start_served_plant(*arguments):
    port = find_free_ports(2)
    with start_plant(*SMALL_PLANT, "--iec104-port", port, *arguments) as plant:
        plant.iec104_port = port
        for index in range(2):
            wait_for_current_units(plant, index)
        yield plant


@pytest.fixture
def plant():
    with start_served_plant("--allow-iec104-writes") as served_plant:
        yield served_plant


def wait_for_current_units(plant, gateway_index):
    wait_until(lambda: not any(unit["stale"] for unit in plant.fetch_json("status", gateway_index)["units"]), TIMEOUT_S)


def read_setpoint(plant, unit="u01", gateway_index=0):
    return plant.fetch_json(f"units/{unit}/setpoint", gateway_index)["value_pu"]


def stop_with_pass(plant):
    assert "Verdict: pass" in plant.run_command("down").stdout


def test_both_gateways_answer_an_interrogation_and_refuse_writes_by_default():
    with start_served_plant() as plant:
        for index, common_address in enumerate([1, 0xffff]):
            client = Client(plant.iec104_port + index)
            points = client.interrogate_station(common_asdu_address=common_address)
            measurement = plant.fetch_json("units/u02")["measurement"]
            assert points[2001].scaled_value == pytest.approx(measurement["voltage_pu"], abs=0.002)
            assert points[2003].scaled_value == pytest.approx(measurement["active_power_pu"], abs=0.005)
            assert [points[address].scaled_value for address in range(2009, 2013)] == [0, 4, 6, 8]
            assert (points[2].iv, points[4].scaled_value) == (1, 2), "joint control is off, and has no target"
            assert not any(point.spi_value for address, point in points.items() if address % 1000 >= 100)
            assert not client.select_setpoint(VOLTAGE_SETPOINT, 1.01)
            assert not client.execute_setpoint(VOLTAGE_SETPOINT, 1.01)
        stop_with_pass(plant)
        assert plant.export_table("setpoints") == []


def test_writes_need_the_port():
    assert "requires --iec104-port" in run_peerex("up", "--allow-iec104-writes", expected_status=2).stderr


def test_confirmed_setpoint_is_in_force_and_is_reported_to_other_clients(plant):
    observer, writer = Client(plant.iec104_port + 1), Client(plant.iec104_port)
    initial_voltage = observer.interrogate_station()[VOLTAGE].scaled_value
    for value in [1.005, 1.01]:
        assert writer.write_setpoint(VOLTAGE_SETPOINT, value)
        assert read_setpoint(plant, gateway_index=1) == value
    observer.wait_for_point(TARGET, lambda point: point.scaled_value == pytest.approx(1.01))
    observer.wait_for_point(VOLTAGE, lambda point: point.scaled_value > initial_voltage + 0.002)
    observer.interrogate_station()

    packets, sequence = [], 1
    for frame in observer.received_frames + writer.received_frames:
        packets.append(IP() / TCP(sport=2404, dport=40_000, flags="PA", seq=sequence) / frame)
        sequence += len(frame)
    wrpcap("frames.pcap", packets)
    text = subprocess.check_output(["tshark", "-r", "frames.pcap", "-V"], text=True)
    assert "Malformed" not in text and "<ERR" not in text
    for expected in ["M_ME_NC_1", "M_SP_NA_1", "M_ME_TF_1", "C_SE_NC_1", "ActTerm", "IOA: 1200", "Value: 1.005"]:
        assert expected in text


def test_invalid_commands_are_refused_and_write_nothing(plant):
    client = Client(plant.iec104_port)
    assert not client.execute_setpoint(VOLTAGE_SETPOINT, 1.01), "not selected"
    for value in [1.5, float("nan"), float("inf")]:
        assert not client.select_setpoint(VOLTAGE_SETPOINT, value)
    assert not client.select_setpoint(VOLTAGE_SETPOINT, 1.01, test=1)
    assert client.select_setpoint(VOLTAGE_SETPOINT, 1.01)
    assert not Client(plant.iec104_port).execute_setpoint(VOLTAGE_SETPOINT, 1.01), "another client's selection"
    assert not client.execute_setpoint(VOLTAGE_SETPOINT, 1.02), "another value"
    assert not client.execute_setpoint(VOLTAGE_SETPOINT, 1.01), "that has ended the selection"
    assert client.select_setpoint(VOLTAGE_SETPOINT, 1.01)
    client.send_setpoint(VOLTAGE_SETPOINT, 1.01, True, cot=DEACTIVATION)
    assert client.read_reply().cot == DEACTIVATION + 1
    assert not client.execute_setpoint(VOLTAGE_SETPOINT, 1.01), "deselected"

    for address, fields, expected_cause in [(VOLTAGE, {}, 47), (3200, {}, 47), (1205, {}, 47), (203, {}, 47),
                                            (VOLTAGE_SETPOINT, {"cot": 3}, 45),
                                            (VOLTAGE_SETPOINT, {"common_asdu_address": 2}, 46),
                                            (VOLTAGE_SETPOINT, {"common_asdu_address": 0xffff}, 46)]:
        client.send_setpoint(address, 1.01, True, **fields)
        assert ((reply := client.read_reply()).cot, reply.ack) == (expected_cause, 1)
    client.send_object(iec104.IEC104_IO_C_SC_NA_1_IOA(information_object_address=VOLTAGE_SETPOINT))
    assert client.read_reply().cot == 44
    client.socket.sendall(b"GET / HTTP/1.1\r\n\r\n")
    with pytest.raises(ConnectionError):
        client.read_reply()
    stop_with_pass(plant)
    assert plant.export_table("setpoints") == []


def test_late_execution_does_not_replace_a_newer_setpoint(plant):
    client = Client(plant.iec104_port)
    for gateway_index, value in enumerate([1.002, 1.004]):
        assert client.select_setpoint(VOLTAGE_SETPOINT, 0.99)
        assert client.select_setpoint(200, 0.99)
        assert plant.send_request("units/u01/setpoint", {"value_pu": value}, gateway_index)[0] == 200
        assert not client.execute_setpoint(VOLTAGE_SETPOINT, 0.99)
        assert not client.execute_setpoint(200, 0.99)
        assert read_setpoint(plant) == value
    assert plant.fetch_json("status")["station"]["mode"] == "off"
    stop_with_pass(plant)


def test_audit_log_has_each_execution_and_each_refused_selection(plant):
    client = Client(plant.iec104_port)
    assert client.write_setpoint(VOLTAGE_SETPOINT, 1.002)
    assert not client.select_setpoint(VOLTAGE_SETPOINT, 7)
    assert not client.execute_setpoint(VOLTAGE_SETPOINT, 1.003)
    assert client.write_setpoint(200, 1.0)
    entries = plant.fetch_json("audit", 1)["entries"][::-1]
    assert {(entry["client"], entry["protocol"]) for entry in entries} == {("127.0.0.1", "iec104")}
    assert [[entry[key] for key in ("target", "old_value", "new_value", "result", "reason")] for entry in entries] == [
        ["u01", 1.0, 1.002, "acknowledged", None], ["u01", 1.002, 7, "refused", "invalid_value"],
        ["u01", 1.002, 1.003, "refused", "not_selected"], ["station", None, 1.0, "acknowledged", None]]


def test_station_target_is_set_and_ended(plant):
    client = Client(plant.iec104_port)
    target = round(client.interrogate_station()[1].scaled_value, 3)
    assert client.write_setpoint(202, 0), "as over HTTP, although no unit is in joint control"
    assert client.write_setpoint(200, target)
    assert [read_setpoint(plant, unit, 1) for unit in ["u01", "u02"]] == [target, target]
    client.wait_for_point(2, lambda point: point.scaled_value == pytest.approx(target))
    client.wait_for_point(MODE, lambda point: point.scaled_value == 7)
    assert client.write_setpoint(202, 0)
    client.wait_for_point(MODE, lambda point: point.scaled_value == 9)


def test_alarm_that_is_shorter_than_a_scan_has_the_times_of_the_log(plant):
    client = Client(plant.iec104_port)
    client.interrogate_station()
    plant.inject_fault("isolate", "u01.b1", "direction=in", "duration_ms=6")
    raised = client.wait_for_point(BRIDGE_HOLDING, lambda point: point.spi_value)
    cleared = client.wait_for_point(
        BRIDGE_HOLDING, lambda point: not point.spi_value and get_unix_ms(point) >= get_unix_ms(raised))
    rows = [row for row in plant.fetch_json("alarms")["log"] if row["alarm"] == "bridge_holding"]
    assert [get_unix_ms(raised), get_unix_ms(cleared)] == pytest.approx(sorted(row["unix_ms"] for row in rows), abs=1)

    plant.inject_fault("crash", "u01.s*")
    for address in [NODE_DEAD, NODE_DEAD % 1000]:
        client.wait_for_point(address, lambda point: point.spi_value)
    plant.inject_fault("isolate", "gateway1")
    client.wait_for_point(2001, lambda point: point.nt)


def list_spontaneous_values(client, address):
    client.interrogate_station()
    return [point.spi_value for point in client.spontaneous_points if point.information_object_address == address]


def test_each_occurrence_of_a_chattering_alarm_is_sent_once():
    with start_served_plant("--speed", 5) as plant:
        client = Client(plant.iec104_port)
        client.interrogate_station()
        start_ms = plant.inject_fault("pause", "u01.c1", "duration_ms=30", "repeat_count=20", "repeat_interval_ms=70")
        plant.wait_for_time(start_ms + 2000)
        client.interrogate_station()
        times_ms = [get_unix_ms(point) for point in client.spontaneous_points
                    if point.information_object_address == NODE_DEAD and point.spi_value]
        rows = plant.fetch_json("alarms?search=node_dead")["log"]
        assert times_ms == pytest.approx(sorted(row["unix_ms"] for row in rows if row["active"]), abs=1)
        assert len(times_ms) == 20


def test_changes_during_a_stopped_transfer_follow_its_start(plant):
    client = Client(plant.iec104_port)
    client.interrogate_station()
    client.socket.sendall(bytes(iec104.IEC104_U_Message(stopdt_act=1)))
    client.wait_for_function("stopdt_con")
    observer = Client(plant.iec104_port)
    observer.interrogate_station()
    plant.wait_for_time(plant.inject_fault("pause", "u01.c1", "duration_ms=30") + 200)
    assert list_spontaneous_values(observer, NODE_DEAD)[-2:] == [1, 0]
    client.socket.sendall(bytes(iec104.IEC104_U_Message(startdt_act=1)))
    client.wait_for_function("startdt_con")
    assert list_spontaneous_values(client, NODE_DEAD)[-2:] == [1, 0]


def test_alarms_and_counts_of_a_unit_are_stale_while_its_bridges_are_not_heard(plant):
    bridges = [f"u01.b{number}" for number in range(1, 9)]
    status, reply = plant.send_request("faults", {"type": "isolate", "target": "gateway1", "from": bridges})
    assert status == 200, reply
    wait_until(lambda: plant.fetch_json("units/u01")["firing_bridge_count"] == 0, TIMEOUT_S)
    client = Client(plant.iec104_port)
    points = wait_until(lambda: not (points := client.interrogate_station())[VOLTAGE].nt and points, TIMEOUT_S)
    assert [points[address].nt for address in (BRIDGE_HOLDING, 1012, BRIDGE_HOLDING + 1000, 2012)] == [1, 1, 0, 0]
    with plant.connect_modbus() as modbus:
        tables = [modbus.read_input_registers(0, count=38, slave=unit).registers for unit in (1, 2)]
    assert [(table[21], table[37]) for table in tables] == [(1, 1), (0, 1)]
    with urlopen(plant.get_url("/metrics"), timeout=TIMEOUT_S) as metrics:
        assert b"\npeerex_alarms_stale 1" in metrics.read()


def test_client_continues_on_the_other_gateway_after_a_crash_in_a_write(plant):
    client = Client(plant.iec104_port)
    assert client.select_setpoint(VOLTAGE_SETPOINT, 1.002)
    client.send_setpoint(VOLTAGE_SETPOINT, 1.002, False)
    plant.signal_node("gateway1", signal.SIGKILL)
    client = Client(plant.iec104_port + 1)
    # The first write can take effect between this selection and its execution, which is then refused.
    wait_until(lambda: client.write_setpoint(VOLTAGE_SETPOINT, 1.004), TIMEOUT_S)
    plant.wait_for_time(plant.read_status()["plant_ms"] + 2000)
    assert read_setpoint(plant, gateway_index=1) == 1.004
    stop_with_pass(plant)


def test_execution_that_waited_in_a_paused_gateway_does_not_replace_a_newer_setpoint(plant):
    client = Client(plant.iec104_port)
    assert client.select_setpoint(VOLTAGE_SETPOINT, 0.99)
    plant.wait_for_time(plant.inject_fault("pause", "gateway1") + 20)
    client.send_setpoint(VOLTAGE_SETPOINT, 0.99, False)
    other_client = Client(plant.iec104_port + 1)
    assert other_client.write_setpoint(VOLTAGE_SETPOINT, 1.004)
    plant.run_command("clear")
    plant.wait_for_time(plant.read_status()["plant_ms"] + 2000)
    assert read_setpoint(plant, gateway_index=1) == 1.004
    stop_with_pass(plant)
