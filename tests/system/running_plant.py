"""Starts a plant with `peerex up`, and talks to it as its operators do."""

import csv
import json
import os
import re
import signal
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from pymodbus.client import ModbusTcpClient

from background import is_process_alive, read_process_table
from program import run_peerex, wait_until

# The reference plant runs at a twentieth of real time on two cores.
TIMEOUT_S = 600
SMALL_PLANT = ["--set", "plant.unit_count=2", "--jobs", 1]
SHORT_RECORDS = ["--set", "recorder.pre_trigger_ms=50", "--set", "recorder.post_trigger_ms=100"]
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def extract_group(pattern: str, text: str) -> str:
    """Returns the first capture group of the first match of `pattern`."""
    match = re.search(pattern, text)
    assert match, f"{pattern!r} does not match {text!r}"
    return match[1]


class RunningPlant:
    def __init__(self, directory: Path, output: str) -> None:
        self.directory = directory
        self.process_id = int(extract_group(r"as process (\d+)", output))
        self.console_url = extract_group(r"Console: (\S+)", output)
        self.token = self.console_url.partition("#token=")[2]
        self.http_port = int(extract_group(r"http://127.0.0.1:(\d+)", output))
        self.modbus_port = int(extract_group(r"Modbus TCP 127.0.0.1:(\d+)", output))

    def run_command(self, *arguments: object, expected_status: int = 0) -> subprocess.CompletedProcess[str]:
        return run_peerex(*arguments, "--directory", self.directory, expected_status=expected_status)

    def get_url(self, path: str, gateway_index: int = 0) -> str:
        return f"http://127.0.0.1:{self.http_port + gateway_index}{path if path[0] == '/' else '/api/v1/' + path}"

    def send_request(self, path: str, body: object = None, gateway_index: int = 0) -> tuple[int, Any]:
        """Returns the status and the JSON document. A body makes the request a POST."""
        data = None if body is None else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(self.get_url(path, gateway_index), data, headers)
        try:
            response = OPENER.open(request, timeout=TIMEOUT_S)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, json.load(response)

    def fetch_json(self, path: str, gateway_index: int = 0) -> Any:
        status, document = self.send_request(path, gateway_index=gateway_index)
        assert status == 200, document
        return document

    def run_curl(self, path: str, *arguments: str, token: str | None = None) -> tuple[int, str]:
        """Returns the status and the body."""
        command = ["curl", "--silent", "--noproxy", "*", "--write-out", "%{http_code}", *arguments, self.get_url(path)]
        output = subprocess.check_output([*command, "--oauth2-bearer", token or self.token], text=True)
        return int(output[-3:]), output[:-3]

    def connect_modbus(self, gateway_index: int = 0) -> ModbusTcpClient:
        return ModbusTcpClient("127.0.0.1", port=self.modbus_port + gateway_index, timeout=60)

    def inject_fault(self, *arguments: object) -> float:
        """Returns the plant time at which the fault starts."""
        return float(extract_group(r"(\S+) ms", self.run_command("fault", *arguments).stdout))

    def read_status(self, *unit: str) -> Any:
        return json.loads(self.run_command("status", "--json", *unit).stdout)

    def wait_for_time(self, plant_ms: float) -> None:
        wait_until(lambda: float(self.read_status()["plant_ms"]) > plant_ms, TIMEOUT_S)

    def wait_for_records(self, unit: str, count: int) -> list[dict[str, Any]]:
        """Returns the unit's complete records, newest first, once there are `count`."""
        def list_complete_records() -> list[dict[str, Any]] | None:
            records = json.loads(self.run_command("records", "--json", "--unit", unit).stdout)
            complete_records = [record for record in records if record["state"] == "complete"]
            return complete_records if len(complete_records) >= count else None

        return wait_until(list_complete_records, TIMEOUT_S)

    def signal_node(self, node: str, signal_number: int) -> None:
        os.kill(read_process_table(self.directory)[node], signal_number)

    def export_table(self, table: str, *arguments: object) -> list[dict[str, str]]:
        return list(csv.DictReader(run_peerex("export", self.directory, table, *arguments).stdout.splitlines()))

    def kill_processes(self) -> None:
        process_ids = [self.process_id, *read_process_table(self.directory).values()]
        if is_process_alive(self.process_id):
            os.kill(self.process_id, signal.SIGKILL)
            wait_until(lambda: not any(map(is_process_alive, process_ids)))


@contextmanager
def start_plant(*arguments: object, directory: str | Path = "plant") -> Iterator[RunningPlant]:
    directory = Path(directory).resolve()
    plant = RunningPlant(directory, run_peerex("up", *arguments, "--directory", directory).stdout)
    try:
        yield plant
    finally:
        plant.kill_processes()
