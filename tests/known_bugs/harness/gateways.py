"""Runs a plant in the background, and sends requests to each of its gateways."""

import http.client
import json
import os
import subprocess
import tempfile
from typing import Any

from harness.check import PROGRAM, TIMEOUT_S, wait_for_value


class Plant:
    """Gateways are indexed from 0; in a cascade, station N has the indices 2N - 2 and 2N - 1."""

    def __init__(self, *settings: str, options: Any = (), station_count: int = 1) -> None:
        self.root = tempfile.mkdtemp(prefix="peerex-")
        self.directory = os.path.join(self.root, "plant")
        self.http_port, self.iec104_port = 8470, 2404
        if station_count > 1:
            settings += (f"plant.station_count={station_count}",)
        self.options = [*options, *(word for setting in settings for word in ("--set", setting))]

    def __enter__(self) -> "Plant":
        self.start_plant()
        return self

    def __exit__(self, *_: object) -> None:
        self.run_command("down")

    def start_plant(self) -> None:
        result = self.run_command(
            "up", "--iec104-port", self.iec104_port, "--allow-iec104-writes", "--allow-modbus-writes", "--jobs", 2,
            *self.options,
        )
        if result.returncode != 0:
            raise RuntimeError(f"`peerex up` exited with {result.returncode}: {result.stderr}")
        self.process_id = int(result.stdout.split("as process ")[1].split(";")[0])
        with open(os.path.join(self.directory, "operator/token")) as file:
            self.token = file.read().strip()
        for gateway in (0, 1):
            wait_for_value(lambda: not self.get_json(gateway, "status")["alarms_stale"], "the gateway is current")

    def run_command(self, *arguments: object, timeout_s: float = TIMEOUT_S) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [PROGRAM, *map(str, arguments), "--directory", self.directory], capture_output=True, text=True,
            timeout=timeout_s,
        )

    def check_command(self, *arguments: object) -> str:
        result = self.run_command(*arguments)
        if result.returncode != 0:
            raise RuntimeError(f"`peerex {arguments}` exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def get_process_id(self, node: str, station: str | None = None) -> Any:
        directory = os.path.join(self.directory, "stations", station) if station else self.directory
        with open(os.path.join(directory, "processes.json")) as file:
            return json.load(file)[node]

    def send_request(
        self, gateway: int, path: str, body: object = None, token: str | None = None, timeout_s: float = 120
    ) -> tuple[int, Any]:
        """Returns the HTTP status and the body, which is parsed if it is JSON."""
        connection = http.client.HTTPConnection("127.0.0.1", self.http_port + gateway, timeout=timeout_s)
        try:
            connection.request(
                "GET" if body is None else "POST", path if path[0] == "/" else "/api/v1/" + path,
                None if body is None else json.dumps(body), {"Authorization": "Bearer " + (token or self.token)},
            )
            response = connection.getresponse()
            data = response.read()
            is_json = "json" in response.getheader("Content-Type", "")
            return response.status, json.loads(data) if is_json else data
        finally:
            connection.close()

    def get_json(self, gateway: int, path: str) -> Any:
        return self.post_json(gateway, path, None)

    def post_json(self, gateway: int, path: str, body: object) -> Any:
        status, document = self.send_request(gateway, path, body)
        if status != 200:
            raise OSError(f"{path}: expected status 200, got {status}: {document}")
        return document

    def wait_plant_ms(self, duration_ms: float, gateway: int = 0) -> None:
        end_ms = self.get_json(gateway, "status")["plant_ms"] + duration_ms
        wait_for_value(
            lambda: self.get_json(gateway, "status")["plant_ms"] >= end_ms, f"plant_ms is {end_ms}", TIMEOUT_S
        )
