"""Listings and downloads that take longer than the plant needs to change."""

import json
import socket
from contextlib import ExitStack
from http.client import HTTPResponse

from program import wait_until
from running_plant import TIMEOUT_S, start_plant


def test_records_command_lists_each_record_once_while_new_ones_arrive():
    with start_plant("--set", "plant.unit_count=4", "--set", "recorder.pre_trigger_ms=10",
                     "--set", "recorder.post_trigger_ms=10", "--speed", 100) as plant:
        plant.inject_fault("trigger_record", "u*", "repeat_count=1000", "repeat_interval_ms=10")
        wait_until(lambda: plant.fetch_json("records?limit=0")["total_count"] > 2000, TIMEOUT_S)
        earlier_names = set()
        for _ in range(10):
            names = [record["name"] for record in json.loads(plant.run_command("records", "--json").stdout)]
            assert len(names) == len(set(names)) and earlier_names <= set(names)
            earlier_names = set(names)


def test_connection_limit_closes_idle_connections_before_a_download_in_progress():
    with start_plant("--set", "plant.unit_count=1", "--set", "recorder.post_trigger_ms=15000", "--speed", 100,
                     "--set", "recorder.sample_rate_hz=25600") as plant, ExitStack() as sockets:
        def send_request(path):
            client = sockets.enter_context(socket.socket())
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
            client.connect(("127.0.0.1", plant.http_port))
            client.sendall(f"GET /api/v1/{path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
            response = sockets.enter_context(HTTPResponse(client))
            response.begin()
            return response

        plant.inject_fault("trigger_record", "u01")
        download = send_request(f"records/{plant.wait_for_records('u01', 1)[0]['name']}.dat")
        size = 0
        for _ in range(540):
            send_request("records?limit=0").read()
            size += len(download.read(8192))
        assert size + len(download.read()) == int(download.headers["Content-Length"]) > 9_000_000
