"""The gateways' HTTP and Modbus servers: results, refusals and access checks."""

import json
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from email import message_from_string
from email.utils import parsedate_to_datetime
from http.client import HTTPException
from contextlib import ExitStack
from pathlib import Path

import pytest

from background import compute_inprocess_digest, read_replay_events, read_report
from program import run_peerex, wait_until, write_scenario
from running_plant import SMALL_PLANT, start_plant

SETPOINT = "units/u01/setpoint"


def encode_float(value):
    return list(struct.unpack(">2H", struct.pack(">f", value)))


@pytest.fixture
def unchanged_plant():
    """Yields a plant, and then asserts that its history is that of a plant with no clients."""
    with start_plant(*SMALL_PLANT, "--allow-modbus-writes") as plant:
        yield plant
        plant.run_command("down")
    assert read_replay_events("plant") == []
    assert read_report("plant")["metrics"]["missed_cycle_count"] == 0
    assert compute_inprocess_digest("plant/replay.toml") == read_report("plant")["digest"]


def test_gateway_answers_only_to_its_dns_names():
    assert "without a port" in run_peerex("up", "--dns-name", "plant.example:80", expected_status=2).stderr
    with start_plant(*SMALL_PLANT, "--dns-name", "one.example", "--dns-name", "two.example") as plant:
        host = f"Host: One.Example:{plant.http_port}"
        assert plant.run_curl("/metrics", "--header", host)[0] == 200
        assert plant.run_curl("/metrics", "--header", "Host: three.example")[0] == 403
        for name, expected_status in [("two.example", 200), ("three.example", 403)]:
            origin = f"Origin: http://{name}:{plant.http_port + 1}"
            assert plant.run_curl("status", "--header", host, "--header", origin)[0] == expected_status


def test_invalid_http_requests_are_refused(unchanged_plant):
    Path("large.json").write_text(json.dumps({"value_pu": 1, "request_id": "x" * 500_000}))
    for path, body, expected_status, expected_text in [
        (SETPOINT, '{"value_pu": NaN}', 400, "not valid JSON"),
        (SETPOINT, '{"value_pu": 1e999}', 400, "overflow"),
        (SETPOINT, '{"value_pu": null}', 422, "invalid_value"),
        (SETPOINT, '{"value_pu": 1.5}', 422, "mode voltage accepts"),
        (SETPOINT, '{"value_pu": "1.0"}', 400, "expected a number"),
        (SETPOINT, '{"value": 1}', 400, "unknown key"),
        (SETPOINT, '{"mode": "reactive_power"}', 400, "value_pu is required"),
        (SETPOINT, '{"value_pu": 1, "mode": "volt"}', 400, "expected one of voltage"),
        (SETPOINT, '{"value_pu": 1, "request_id": "a\\nb"}', 400, "printable"),
        (SETPOINT + "?mode=field_current", '{"value_pu": 1}', 400, "no query"),
        ("faults?duration_ms=5", '{"type": "pause", "target": "u01.c1"}', 400, "no query"),
        (SETPOINT, "@large.json", 413, "exceeds 4096 bytes"),
        ("units/u03/setpoint", '{"value_pu": 1}', 404, "u01 to u02"),
        ("faults", '{"type": "pause", "target": "u09.c1"}', 400, "did you mean"),
        ("faults", '{"type": "pause", "target": ' + "[" * 2000 + "]" * 2000 + "}", 400, "error"),
        ("faults", '{"type": "pause", "target": "*", "repeat_count": 999, "repeat_interval_ms": 1}', 400, "limit"),
    ]:
        status, text = unchanged_plant.run_curl(path, "--data", body)
        assert status == expected_status and expected_text in text, (body, text)
    assert unchanged_plant.run_curl("status", "--header", "X-Padding: " + "x" * 20_000)[0] == 431
    assert unchanged_plant.run_curl("records?limit=-1")[0] == 400
    assert unchanged_plant.run_curl("records/../../../operator/token", "--path-as-is")[0] == 404


def test_http_checks_token_host_and_origin(unchanged_plant):
    plant = unchanged_plant
    assert Path("plant/operator/token").stat().st_mode & 0o077 == 0
    for path, body in [(SETPOINT, '{"value_pu": 1.001}'), ("faults", '{"type": "pause", "target": "u01.c1"}')]:
        assert plant.run_curl(path, "--data", body, token="0" * 32)[0] == 401
        for header, expected_status in [("Authorization:", 401), ("Host: plant.example", 403), ("Origin: null", 403),
                                        ("Origin: http://plant.example", 403), ("Origin: http://127.0.0.1:1", 403)]:
            assert plant.run_curl(path, "--data", body, "--header", header)[0] == expected_status, header
    assert plant.run_curl("status", "--header", "Host: plant.example")[0] == 403
    assert plant.run_curl("status", "--header", "Host: localhost:9000", "--header", "Authorization:")[0] == 200


def test_http_accepts_an_ipv6_host_and_an_absolute_target(unchanged_plant):
    for host, expected_status in [("[::1]", 200), ("[::1]:9000", 200), ("[2001:db8::1]", 403), ("[::1", 403),
                                  ("[::1].example.test", 403), ("localhost:80.example.test", 403)]:
        assert unchanged_plant.run_curl("status", "--header", f"Host: {host}")[0] == expected_status, host
    # A policy cannot name an IPv6 address, so the page needs 'self'.
    assert "connect-src 'self'" in unchanged_plant.run_curl("/", "--head", "--header", "Host: [::1]")[1]
    for target, expected_status in [("http://localhost/api/v1/status", 200), ("HTTP://127.0.0.1:9000", 200),
                                    ("http://localhost?a", 200), ("http://plant.example/", 403), ("http://", 403)]:
        assert unchanged_plant.run_curl("status", "--request-target", target)[0] == expected_status, target


def test_network_document_counts_the_ports_that_it_omits():
    switches = "".join(f'[[switch]]\nname = "spare{index}"\nuplink = "root"\n' for index in range(130))
    scenario = write_scenario(f'network.topology = "custom"\n[[switch]]\nname = "root"\nnodes = "*"\n{switches}')
    with start_plant(scenario, *SMALL_PLANT) as plant:
        wait_until(lambda: plant.send_request("network")[0] == 200)
        lan = plant.fetch_json("network")["lans"][0]
    assert (len(lan["ports"]), lan["port_count"]) == (256, 2 * (130 + 4))


def test_http_responses_have_a_date_and_wrong_methods_get_405(unchanged_plant):
    for method, path, expected_status, expected_methods in [
        ("GET", "status", 200, None), ("POST", "status", 405, "GET, HEAD, OPTIONS"),
        ("POST", "/", 405, "GET, HEAD, OPTIONS"), ("DELETE", "faults", 405, "GET, HEAD, POST, OPTIONS"),
        ("OPTIONS", "faults", 200, "GET, HEAD, POST, OPTIONS"), ("DELETE", "nothing", 404, None),
    ]:
        status, text = unchanged_plant.run_curl(path, "--include", "--request", method)
        headers = message_from_string(text.partition("\n")[2])
        assert (status, headers["Allow"]) == (expected_status, expected_methods), (method, path)
        assert headers["Date"].endswith(" GMT")
        assert abs(parsedate_to_datetime(headers["Date"]).timestamp() - time.time()) < 600


def test_http_decodes_percent_escapes(unchanged_plant):
    assert unchanged_plant.fetch_json("%75nits/%75%30%32")["name"] == "u02"
    assert unchanged_plant.fetch_json("records?%75nit=u%301&limit=%31")["records"] == []
    for path, expected_status, expected_text in [
        ("units/%C3%BC%201", 404, '"ü 1"'), ("units/u%2", 400, "percent-encode"), ("units/u01%00", 404, "no route"),
        ("units/u%2501", 404, '"u%01"'), ("records/a%2Fb.cfg", 404, "no route"), ("records?a%20b=1", 400, '"a b"'),
    ]:
        status, reply = unchanged_plant.send_request(path)
        assert status == expected_status and expected_text in reply["error"], (path, reply)


def test_http_serves_continue_and_version_1_0_clients(unchanged_plant):
    with socket.create_connection(("127.0.0.1", unchanged_plant.http_port), timeout=30) as connection:
        connection.sendall(b"HEAD / HTTP/1.0\r\nHost: localhost\r\nConnection: keep-alive\r\n\r\n")
        assert b"Connection: keep-alive" in connection.recv(4096)
        connection.sendall(b"POST /api/v1/faults HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\n"
                           b"Content-Length: 2\r\n\r\n")
        assert connection.recv(4096) == b"HTTP/1.1 100 Continue\r\n\r\n"
        connection.sendall(b"{}")
        assert connection.recv(4096).startswith(b"HTTP/1.1 401")


def test_invalid_modbus_requests_are_refused(unchanged_plant):
    with unchanged_plant.connect_modbus() as client:
        for value in [float("nan"), float("inf"), 1.5]:
            assert client.write_registers(0, encode_float(value), slave=1).exception_code == 3
        assert client.write_register(0, encode_float(1)[0], slave=1).exception_code == 2
        for address, registers in [(0, [0x3F80]), (1, [0]), (1, [0x3F80, 0]), (0, [0x3F80, 0] * 2), (10, [0, 0])]:
            assert client.write_registers(address, registers, slave=1).exception_code == 2
        assert client.read_input_registers(37, count=2, slave=1).exception_code == 2
        assert client.read_coils(0, count=1, slave=1).exception_code == 1
        assert client.read_input_registers(0, count=2, slave=3).exception_code == 10
        assert client.read_holding_registers(0, count=2, slave=2).registers == encode_float(1)


def test_slow_and_idle_clients_time_out_and_lock_nobody_out(unchanged_plant):
    plant = unchanged_plant
    with ExitStack() as stack:
        def open_connection(port, data=b""):
            connection = stack.enter_context(socket.create_connection(("127.0.0.1", port), timeout=30))
            connection.sendall(data)
            return connection

        http_connections = [open_connection(plant.http_port) for _ in range(150)]
        for _ in range(150):
            open_connection(plant.modbus_port)
        slow_connections = [
            open_connection(plant.http_port, b"GET /api/v1/sta"),
            open_connection(plant.http_port, b"POST /api/v1/faults HTTP/1.1\r\nContent-Length: 9\r\n\r\n{"),
            open_connection(plant.modbus_port, bytes.fromhex("0001 0000 000b 01 10 0000 0002 04 3f80")),
            open_connection(plant.modbus_port, bytes.fromhex("0001 0000 ffff")),
            open_connection(plant.modbus_port, bytes.fromhex("0001 0000 0003 01 83 02")),
        ]
        plant.wait_for_time(plant.fetch_json("status")["plant_ms"] + 50)
        with plant.connect_modbus() as client:
            assert not client.read_input_registers(0, count=2, slave=1).isError()
        for connection in [*slow_connections, *http_connections]:
            assert connection.recv(1) == b""


def test_modbus_is_read_only_by_default_and_marks_stale_values():
    with start_plant(*SMALL_PLANT) as plant, plant.connect_modbus() as client:
        assert client.write_registers(0, encode_float(1.002), slave=1).exception_code == 1
        assert client.read_holding_registers(0, count=2, slave=1).registers == encode_float(1)
        plant.inject_fault("isolate", "gateway1")
        wait_until(lambda: client.read_input_registers(21, count=1, slave=1).registers == [1])
        assert client.read_input_registers(0, count=2, slave=1).registers == encode_float(float("nan"))


def test_concurrent_requests_are_all_acknowledged():
    with start_plant(*SMALL_PLANT, "--speed", 100) as plant, ThreadPoolExecutor(16) as clients:
        replies = list(clients.map(
            lambda index: plant.send_request(f"units/u0{index % 2 + 1}/setpoint", {"value_pu": 1})[1], range(3000)))
    assert [reply for reply in replies if reply["result"] != "acknowledged"] == []
    assert len({reply["version"] for reply in replies[::2]}) == 1500


def test_history_has_every_acknowledgement_of_a_gateway_that_crashes_inside_a_step():
    def send_request(index):
        with suppress(OSError, HTTPException):
            return plant.send_request(f"units/u0{index % 2 + 1}/setpoint", {"value_pu": 1})[1]
        time.sleep(0.01)
        return {}

    with start_plant(*SMALL_PLANT, "--speed", 0.3) as plant, ThreadPoolExecutor(16) as clients:
        plant.inject_fault("crash", "gateway1", "at_ms=20.05", "duration_ms=2", "repeat_count=200",
                           "repeat_interval_ms=40")
        replies = list(clients.map(send_request, range(800)))
        plant.run_command("down")
        results = {row["request_id"]: row["result"] for row in plant.export_table("setpoints")}
    assert {} in replies
    assert {results[reply["request_id"]] for reply in replies if reply.get("result") == "acknowledged"} == {
        "acknowledged"}


def test_refused_and_unknown_are_distinct_and_counted():
    with start_plant(*SMALL_PLANT, "--allow-modbus-writes") as plant, plant.connect_modbus() as client:
        request = {"value_pu": 1.001, "request_id": "first"}
        version = plant.send_request(SETPOINT, request)[1]["version"]
        assert plant.send_request(SETPOINT, request, 1)[1]["version"] == version
        assert plant.send_request(SETPOINT, {**request, "value_pu": 1.002})[0] == 409

        plant.inject_fault("crash", "u01.c[12]")
        # Three controllers of u02 apply a write, but without witnesses it cannot be acknowledged.
        plant.inject_fault("crash", "u02.c1")
        plant.wait_for_time(plant.inject_fault("isolate", "u02.b*", "direction=out"))
        for unit, expected_result, http_status, exception_code, exit_status in [(1, "refused", 503, 6, 1),
                                                                                (2, "unknown", 504, 11, 3)]:
            status, reply = plant.send_request(f"units/u0{unit}/setpoint", {"value_pu": 1.002})
            assert (status, reply["result"]) == (http_status, expected_result)
            assert client.write_registers(0, encode_float(1.002), slave=unit).exception_code == exception_code
            assert expected_result in plant.run_command("setpoint", f"u0{unit}", 1, expected_status=exit_status).stderr

        # Only the client knows whether it has sent its own request_id to the other gateway too.
        status, reply = plant.send_request("units/u01/setpoint", {"value_pu": 1.002, "request_id": "second"})
        assert (status, reply["result"], reply["reason"]) == (504, "unknown", "no_quorum")
        plant.run_command("setpoint", "u01", 1, "--request-id", "third", expected_status=3)

        metrics = dict(line.rsplit(" ", 1) for line in plant.run_curl("/metrics")[1].splitlines())
        assert float(metrics['peerex_setpoint_requests_total{result="refused"}']) == 3
        assert float(metrics["peerex_setpoint_latency_seconds_count"]) == 1
        assert float(metrics['peerex_unit_voltage_pu{unit="u02"}']) == pytest.approx(1, 0.01)
        assert 0 < float(metrics['peerex_control_latency_max_seconds{lan="a"}']) <= 400e-6
