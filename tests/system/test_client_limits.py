"""Many clients of one gateway: each request gets a response, within the limits and beyond them."""

import json
import os
import resource
import selectors
import signal
import socket
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from http.client import HTTPConnection

import pytest

from running_plant import SMALL_PLANT, TIMEOUT_S, start_plant

MAX_ACTIVE_REQUEST_COUNT = 256
MAX_CONNECTION_COUNT = 512


@pytest.fixture(autouse=True)
def raise_open_file_limit():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def send_setpoint(plant, connection, request_id):
    connection.request("POST", "/api/v1/units/u01/setpoint", json.dumps({"value_pu": 1, "request_id": request_id}),
                       {"Authorization": f"Bearer {plant.token}"})


@pytest.mark.parametrize("client_count", [200, MAX_CONNECTION_COUNT + 100])
def test_every_request_of_persistent_clients_gets_a_response(client_count):
    def run_client(index):
        statuses: Counter[int] = Counter()
        with closing(HTTPConnection("127.0.0.1", plant.http_port, timeout=TIMEOUT_S)) as connection:
            for sequence in range(5):
                send_setpoint(plant, connection, f"client{index}-{sequence}")
                response = connection.getresponse()
                assert "result" in json.load(response)
                statuses[response.status] += 1
        return statuses

    with start_plant(*SMALL_PLANT) as plant, ThreadPoolExecutor(client_count) as clients:
        statuses = sum(clients.map(run_client, range(client_count)), Counter[int]())
    assert statuses.total() == 5 * client_count and statuses[200] > 0
    assert statuses[503] == 0 or client_count > MAX_ACTIVE_REQUEST_COUNT


def test_request_beyond_the_limit_gets_503_and_writes_nothing():
    with start_plant(*SMALL_PLANT) as plant, ExitStack() as stack:
        def open_connection():
            return stack.enter_context(closing(HTTPConnection("127.0.0.1", plant.http_port, timeout=TIMEOUT_S)))

        # The simulator's stop keeps these requests in progress.
        os.kill(plant.process_id, signal.SIGSTOP)
        connections = [open_connection() for _ in range(MAX_ACTIVE_REQUEST_COUNT + 1)]
        for index, connection in enumerate(connections):
            send_setpoint(plant, connection, f"request{index}")
        with selectors.DefaultSelector() as selector:
            for index, connection in enumerate(connections):
                selector.register(connection.sock, selectors.EVENT_READ, index)
            excess_index = selector.select(TIMEOUT_S)[0][0].data
        os.kill(plant.process_id, signal.SIGCONT)
        responses = [connection.getresponse() for connection in connections]
        excess_response = responses.pop(excess_index)
        assert (excess_response.status, excess_response.headers["Retry-After"]) == (503, "1")
        assert json.load(excess_response).items() >= {"result": "unknown", "reason": "overloaded"}.items()
        assert {response.status for response in responses} <= {200, 504}
        plant.run_command("down")
        rows = [row for row in plant.export_table("setpoints") if row["request_id"] == f"request{excess_index}"]
        assert {row["reason"] for row in rows} <= {"abandoned"}


def test_idle_connections_give_way_and_a_partial_request_does_not():
    with start_plant(*SMALL_PLANT) as plant, ExitStack() as stack:
        def open_connection(port):
            return stack.enter_context(socket.create_connection(("127.0.0.1", port), timeout=TIMEOUT_S))

        partial_connection = open_connection(plant.http_port)
        partial_connection.sendall(b"GET /api/v1/status HTTP/1.1\r\n")
        for _ in range(MAX_CONNECTION_COUNT):
            open_connection(plant.http_port)
        plant.fetch_json("status")
        partial_connection.sendall(b"Host: localhost\r\n\r\n")
        assert partial_connection.recv(12) == b"HTTP/1.1 200"
        # The Modbus client calls select(), which accepts no descriptor above 1,023.
        stack.close()

        modbus_connections = [open_connection(plant.modbus_port) for _ in range(MAX_CONNECTION_COUNT)]
        with plant.connect_modbus() as client:
            assert not client.read_input_registers(0, count=2, slave=1).isError()
        assert modbus_connections[0].recv(1) == b""
