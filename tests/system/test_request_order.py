"""A request whose client has given up never undoes a later one, wherever it has waited."""

import itertools
import json
import os
import select
import signal
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from pathlib import Path

import pytest
from background import read_process_table, read_report
from distributed_clients import advance_plant, connect_clients, wait_for_redundancy
from distributed_plant import SHARES_WITHOUT_RACKS, TIMEOUT_S, has_stopped, prepare_hosts, read_log
from program import PROGRAM, build_library, run_peerex, wait_until
from running_plant import SMALL_PLANT, start_plant

SETPOINT_PATH = "units/u01/setpoint"
OLD_REQUEST = {"value_pu": 1.03, "request_id": "old"}
# Between the 250 ms after which a later write supersedes an earlier one, and the 1 s after which that expires.
CLIENT_TIMEOUT_S = 0.4
MAX_ACTIVE_REQUEST_COUNT = 256


def begin_read(stack, host):
    """Sends what a gateway of `host` sends to the simulator before it shows the status."""
    connection = stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET))
    connection.settimeout(TIMEOUT_S)
    connection.connect(f"{host}/operator/control.socket")
    connection.send(json.dumps({"version": 1, "command": "synchronize"}).encode())


def begin_write(plant, unit, body):
    connection = HTTPConnection("127.0.0.1", plant.http_port, timeout=TIMEOUT_S)
    connection.request("POST", f"/api/v1/units/{unit}/setpoint", json.dumps(body),
                       {"Authorization": f"Bearer {plant.token}"})
    return closing(connection)


def write_modbus(stack, address, port, value_pu):
    connection = stack.enter_context(socket.create_connection((address, port), TIMEOUT_S))
    connection.sendall(struct.pack(">HHHBBHHBf", 2, 0, 11, 1, 16, 0, 2, 4, value_pu))
    return connection


def is_acknowledged(modbus_connection):
    return modbus_connection.makefile("rb").read(8)[7] == 16


@pytest.mark.parametrize("has_waiting_read", [True, False])
def test_write_that_waits_for_the_log_is_superseded_by_a_later_one(has_waiting_read):
    def write_twice():
        """Returns whether the second write was acknowledged, which a loaded machine can prevent."""
        executor = wait_for_redundancy(hosts)["run"]["simulator_host"]
        address = hosts.addresses[executor]
        followers = set(hosts.addresses) - {executor}
        with ExitStack() as stack:
            for name in followers:
                hosts.freeze_host(name)
            if has_waiting_read:
                begin_read(stack, executor)
            old_write = write_modbus(stack, address, hosts.modbus_port + 1, 1.03)
            time.sleep(CLIENT_TIMEOUT_S)
            new_write = write_modbus(stack, address, hosts.modbus_port, 0.99)
            time.sleep(0.2)
            for name in followers:
                hosts.signal_host(name, signal.SIGCONT)
            is_acknowledged(old_write)
            return is_acknowledged(new_write)

    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        hosts.failure_timeout_ms = 10_000
        hosts.start_hosts(*"abc")
        for _ in range(3):
            wait_until(write_twice, TIMEOUT_S)
            advance_plant(hosts, 100)
            assert connect_clients(hosts).wait_for_document(SETPOINT_PATH)["value_pu"] == pytest.approx(0.99)


@pytest.mark.parametrize(("later_unit", "mode"), [("u01", "voltage"), ("u02", "bus_voltage")])
def test_write_that_waits_in_the_gateway_of_a_slow_plant_does_not_replace_a_later_one(later_unit, mode):
    with start_plant(*SMALL_PLANT, "--speed", 0.02) as plant:
        plant.inject_fault("isolate", "gateway1", "duration_ms=30")
        plant.wait_for_time(plant.read_status()["plant_ms"] + 3)
        with begin_write(plant, "u01", {"mode": mode, "value_pu": 1.01}) as old_write:
            time.sleep(CLIENT_TIMEOUT_S)
            body = {"mode": mode, "value_pu": 0.99}
            wait_until(lambda: plant.send_request(f"units/{later_unit}/setpoint", body, 1)[0] == 200, TIMEOUT_S)
            old_write.getresponse()
        plant.wait_for_time(plant.read_status()["plant_ms"] + 60)
        document = plant.fetch_json(SETPOINT_PATH, 1) if mode == "voltage" else plant.read_status()["station"]
        assert document["value_pu"] == 0.99
        subprocess.run([PROGRAM, "down", "--directory", plant.directory], timeout=TIMEOUT_S)
        assert read_report(plant.directory)["promises"]["setpoint"]["verdict"] == "pass"
    subprocess.run([PROGRAM, "run", "plant/replay.toml", "--runtime", "inprocess", "--output", "replay"])
    run_peerex("compare", "plant", "replay", "--exit-code")


def test_queue_is_shed_once_a_client_has_given_up():
    def count_shed_writes():
        with begin_write(plant, "u01", {"value_pu": 1.001}):
            pass
        wait_until(lambda: plant.send_request(SETPOINT_PATH, {"value_pu": 1.001})[0] == 200, TIMEOUT_S)
        with ExitStack() as stack:
            writes = [stack.enter_context(begin_write(plant, "u01", {"value_pu": 1.001})) for _ in range(60)]
            time.sleep(CLIENT_TIMEOUT_S)
            plant.send_request(SETPOINT_PATH, {"value_pu": 1.001})
            return sum(json.load(write.getresponse()).get("reason") == "timeout" for write in writes)

    with start_plant(*SMALL_PLANT, "--speed", 0.03) as plant:
        assert any(count_shed_writes() for _ in range(4))


def test_station_request_that_expired_in_a_pause_is_not_written_later():
    with start_plant(*SMALL_PLANT) as plant, ThreadPoolExecutor() as executor:
        wait_until(lambda: plant.send_request("station/setpoint", {"mode": "bus_voltage", "value_pu": 1})[0] == 200)
        plant.wait_for_time(plant.read_status()["plant_ms"] + 300)
        request_id = f"px-{plant.read_status()['station']['version']}-shift"
        process_id = read_process_table(plant.directory)["gateway1"]
        plant.inject_fault("pause", "gateway1")
        wait_until(lambda: has_stopped(process_id), TIMEOUT_S)
        reply = executor.submit(plant.send_request, "station/setpoint", {
            "mode": "bus_voltage", "value_pu": 1.02, "request_id": request_id, "attempt": "first"})
        time.sleep(3 * CLIENT_TIMEOUT_S)
        wait_until(lambda: plant.send_request("units/u02/setpoint", {"value_pu": 1.001}, 1)[0] == 200, TIMEOUT_S)
        plant.run_command("clear")
        assert reply.result()[0] == 504
        wait_until(lambda: Path("plant/operator/gateway1_attempts.json").read_text() == "[]", TIMEOUT_S)
        assert plant.fetch_json(SETPOINT_PATH)["value_pu"] == 1


def start_with_slow_log(hosts, delay_ms):
    marker = Path("slow").resolve()
    hosts.environments = dict.fromkeys("abc", {"LD_PRELOAD": build_library("slow_sync.c"),
                                               "SLOW_SYNC_MARKER": str(marker), "SLOW_SYNC_MS": str(delay_ms)})
    hosts.failure_timeout_ms = 10_000
    hosts.start_hosts(*"abc")
    wait_for_redundancy(hosts)
    marker.touch()


@pytest.mark.parametrize(("sync_ms", "interval_s"), [(150, 0.1), (300, 0.025)])
def test_steady_writes_do_not_supersede_each_other_while_the_log_is_slow(sync_ms, interval_s):
    def count_acknowledgements():
        with ExitStack() as stack:
            writes = []
            for _ in range(write_count):
                writes.append(write_modbus(stack, hosts.addresses["a"], hosts.modbus_port, 1.01))
                time.sleep(interval_s)
            return sum(map(is_acknowledged, writes))

    write_count = round(2 / interval_s)
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        start_with_slow_log(hosts, sync_ms)
        # The log's change of speed, like a pause of a loaded machine, looks like a stall at first.
        assert any(count_acknowledgements() >= 0.8 * write_count for _ in range(8))


def test_burst_that_waits_for_a_slow_log_does_not_replace_a_later_write():
    def write_after_burst():
        with ExitStack() as stack:
            address, token = hosts.addresses["a"], hosts.read_token("a")
            connect_clients(hosts, "a").wait_for_document(SETPOINT_PATH)
            old_writes = [stack.enter_context(closing(HTTPConnection(address, hosts.http_port + 1, timeout=TIMEOUT_S)))
                          for _ in range(120)]
            for write in old_writes:
                body = json.dumps({"value_pu": 1.03, "request_id": f"old-{next(numbers)}"})
                write.request("POST", f"/api/v1/{SETPOINT_PATH}", body, {"Authorization": f"Bearer {token}"})
            time.sleep(CLIENT_TIMEOUT_S)
            is_written = is_acknowledged(write_modbus(stack, address, hosts.modbus_port, 0.99))
            for write in old_writes:
                write.getresponse()
            return is_written

    numbers = itertools.count()
    with prepare_hosts(SHARES_WITHOUT_RACKS, uses_proxy=False) as hosts:
        start_with_slow_log(hosts, 300)
        for _ in range(3):
            wait_until(write_after_burst, TIMEOUT_S)
            assert connect_clients(hosts).wait_for_document(SETPOINT_PATH)["value_pu"] == pytest.approx(0.99)


@pytest.mark.parametrize("changes_executor", [False, True])
def test_write_that_waits_at_a_cut_off_host_does_not_replace_a_later_one(changes_executor):
    with prepare_hosts(SHARES_WITHOUT_RACKS) as hosts, ExitStack() as stack:
        hosts.start_hosts(*"abc")
        executor = wait_for_redundancy(hosts)["run"]["simulator_host"]
        follower, other_follower = sorted(set(hosts.addresses) - {executor})
        hosts.proxy.isolated_hosts = {follower}
        # The host ends the wait of all its writes 1.5 s after the cut, however recent they are.
        old_writes = []
        for _ in range(1 if changes_executor else 32):
            old_writes.append(write_modbus(stack, hosts.addresses[follower], hosts.modbus_port, 1.03))
            if select.select(old_writes, [], [], CLIENT_TIMEOUT_S if changes_executor else 0.05)[0]:
                break
        if not changes_executor:
            assert not any(is_acknowledged(write) for write in old_writes)
        wait_until(lambda: is_acknowledged(write_modbus(stack, hosts.addresses[executor], hosts.modbus_port, 0.99)))
        if changes_executor:
            hosts.signal_host(executor, signal.SIGTERM)
            wait_until(lambda: f"its simulator on host {other_follower}" in read_log(other_follower)
                       or hosts.processes[executor].poll() is not None, TIMEOUT_S)
        hosts.proxy.isolated_hosts = set()
        advance_plant(hosts, 200, follower)
        assert connect_clients(hosts, follower).wait_for_document(SETPOINT_PATH)["value_pu"] == pytest.approx(0.99)


@pytest.mark.parametrize("retry_gateway_index", [0, 1])
@pytest.mark.parametrize(("has_newer_setpoint", "writer_count"), [(False, 0), (True, 0), (True, 300)])
def test_retry_of_an_attempt_that_was_read_after_a_pause_replaces_no_newer_setpoint(has_newer_setpoint, writer_count,
                                                                                    retry_gateway_index):
    with start_plant(*SMALL_PLANT) as plant, ExitStack() as stack:
        process_id = read_process_table(plant.directory)["gateway1"]
        plant.inject_fault("pause", "gateway1")
        wait_until(lambda: has_stopped(process_id), TIMEOUT_S)
        for index in range(writer_count):
            stack.enter_context(begin_write(plant, "u02", {"value_pu": 1, "request_id": f"other-{index}"}))
        with begin_write(plant, "u01", OLD_REQUEST) as connection:
            time.sleep(CLIENT_TIMEOUT_S)
            if has_newer_setpoint:
                wait_until(lambda: plant.send_request(SETPOINT_PATH, {"value_pu": 0.99}, 1)[0] == 200, TIMEOUT_S)
            end_ms = plant.fetch_json("status", 1)["plant_ms"] + 50
            wait_until(lambda: plant.fetch_json("status", 1)["plant_ms"] > end_ms, TIMEOUT_S)
            plant.run_command("clear")
            assert json.load(connection.getresponse())["result"] == "unknown"
        plant.wait_for_time(plant.read_status()["plant_ms"] + 200)
        status, _ = plant.send_request(SETPOINT_PATH, OLD_REQUEST, retry_gateway_index)
        assert (status, plant.fetch_json(SETPOINT_PATH)["value_pu"]) == ((504, 0.99) if has_newer_setpoint
                                                                         else (200, 1.03))
        subprocess.run([PROGRAM, "down", "--directory", plant.directory], timeout=TIMEOUT_S)
        assert read_report(plant.directory)["promises"]["setpoint"]["verdict"] == "pass"


@pytest.mark.parametrize("command", [("user", "remove", "ann"), ("user", "add", "bob"), ("fault", "crash", "u01.c1")],
                         ids=lambda command: command[1])
def test_command_that_failed_on_a_cut_off_host_does_not_take_effect_after_the_repair(command):
    with prepare_hosts(SHARES_WITHOUT_RACKS) as hosts:
        hosts.start_hosts(*"abc")
        executor = wait_for_redundancy(hosts)["run"]["simulator_host"]
        follower = "c" if executor != "c" else "b"
        wait_until(lambda: subprocess.run([PROGRAM, "user", "add", "ann", "--directory", executor]).returncode != 3)
        hosts.proxy.isolated_hosts = {follower}
        run_peerex(*command, "--directory", follower, expected_status=3, timeout_s=TIMEOUT_S)
        hosts.proxy.isolated_hosts = set()
        wait_for_redundancy(hosts)
        # A host's requests keep their order, so this read follows the command.
        users = wait_until(lambda: subprocess.run([PROGRAM, "user", "list", "--directory", follower],
                                                  capture_output=True, text=True).stdout, TIMEOUT_S)
        assert "ann" in users and "bob" not in users
        assert connect_clients(hosts).wait_for_document("faults")["faults"] == []


@pytest.mark.parametrize("retry_gateway_index", [0, 1])
def test_retry_of_a_request_beyond_the_limit_of_its_port_replaces_no_newer_setpoint(retry_gateway_index):
    with start_plant(*SMALL_PLANT) as plant, ExitStack() as stack:
        def send_bytes(request):
            connection = stack.enter_context(socket.create_connection(("127.0.0.1", plant.http_port), TIMEOUT_S))
            connection.sendall(request)
            return connection

        # The simulator's stop keeps these reads in progress.
        os.kill(plant.process_id, signal.SIGSTOP)
        readers = [send_bytes(f"GET /api/v1/{SETPOINT_PATH} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
                   for _ in range(MAX_ACTIVE_REQUEST_COUNT)]
        status, reply = plant.send_request(SETPOINT_PATH, OLD_REQUEST)
        os.kill(plant.process_id, signal.SIGCONT)
        assert (status, reply["result"], reply["reason"]) == (503, "unknown", "overloaded")
        for reader in readers:
            reader.recv(1)
        wait_until(lambda: plant.send_request(SETPOINT_PATH, {"value_pu": 0.99}, 1)[0] == 200, TIMEOUT_S)
        assert plant.send_request(SETPOINT_PATH, OLD_REQUEST, retry_gateway_index)[0] == 504
        assert plant.fetch_json(SETPOINT_PATH)["value_pu"] == 0.99


def test_attempt_that_one_gateway_has_stored_is_known_to_the_other_after_a_restart():
    with start_plant(*SMALL_PLANT) as plant:
        plant.run_command("down")
    # The gateway records this many attempts for seconds. The retries are at both ends of its list.
    attempts = [{"unit": 0, "mode": 0, "value_pu": 1.03, "request_id": f"old-{index:04}", "known_version": 0}
                for index in range(4096)]
    Path("plant/operator/gateway1_attempts.json").write_text(json.dumps(attempts))
    with start_plant() as plant:
        wait_until(lambda: plant.send_request(SETPOINT_PATH, {"value_pu": 0.99}, 1)[0] == 200, TIMEOUT_S)
        for request_id in ("old-0000", "old-4095"):
            assert plant.send_request(SETPOINT_PATH, {"value_pu": 1.03, "request_id": request_id}, 1)[0] == 504
        assert plant.fetch_json(SETPOINT_PATH, 1)["value_pu"] == 0.99
