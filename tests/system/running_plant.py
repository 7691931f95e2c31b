"""Starts a plant with `peerex up`, and talks to it as its operators do."""

import csv
import json
import os
import re
import signal
import subprocess
import urllib.error
import urllib.request
from contextlib import contextmanager
from pathlib import Path

from pymodbus.client import ModbusTcpClient

from background import is_process_alive, read_process_table
from program import run_peerex, wait_until

# The reference plant runs at a twentieth of real time on two cores.
TIMEOUT_S = 600
SMALL_PLANT = ["--set", "plant.unit_count=2", "--jobs", 1]
SHORT_RECORDS = ["--set", "recorder.pre_trigger_ms=50", "--set", "recorder.post_trigger_ms=100"]
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class RunningPlant:
    def __init__(self, directory, output):
        self.directory = directory
        self.process_id = int(re.search(r"as process (\d+)", output)[1])
        self.console_url = re.search(r"Console: (\S+)", output)[1]
        self.token = self.console_url.partition("#token=")[2]
        self.http_port = int(re.search(r"http://127.0.0.1:(\d+)", output)[1])
        self.modbus_port = int(re.search(r"Modbus TCP 127.0.0.1:(\d+)", output)[1])

    def run_command(self, *arguments, expected_status=0):
        return run_peerex(*arguments, "--directory", self.directory, expected_status=expected_status)

    def get_url(self, path, gateway_index=0):
        return f"http://127.0.0.1:{self.http_port + gateway_index}{path if path[0] == '/' else '/api/v1/' + path}"

    def send_request(self, path, body=None, gateway_index=0):
        """Returns the status and the JSON document. A body makes the request a POST."""
        data = body and json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(self.get_url(path, gateway_index), data, headers)
        try:
            response = OPENER.open(request, timeout=TIMEOUT_S)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, json.load(response)

    def fetch_json(self, path, gateway_index=0):
        status, document = self.send_request(path, gateway_index=gateway_index)
        assert status == 200, document
        return document

    def run_curl(self, path, *arguments, token=None):
        """Returns the status and the body."""
        command = ["curl", "--silent", "--noproxy", "*", "--write-out", "%{http_code}", *arguments, self.get_url(path)]
        output = subprocess.check_output([*command, "--oauth2-bearer", token or self.token], text=True)
        return int(output[-3:]), output[:-3]

    def connect_modbus(self, gateway_index=0):
        return ModbusTcpClient("127.0.0.1", self.modbus_port + gateway_index, timeout=60)

    def inject_fault(self, *arguments):
        """Returns the plant time at which the fault starts."""
        return float(re.search(r"(\S+) ms", self.run_command("fault", *arguments).stdout)[1])

    def read_status(self, *unit):
        return json.loads(self.run_command("status", "--json", *unit).stdout)

    def wait_for_time(self, plant_ms):
        wait_until(lambda: self.read_status()["plant_ms"] > plant_ms, TIMEOUT_S)

    def wait_for_records(self, unit, count):
        """Returns the unit's complete records, newest first, once there are `count`."""
        def list_complete_records():
            records = json.loads(self.run_command("records", "--json", "--unit", unit).stdout)
            complete_records = [record for record in records if record["state"] == "complete"]
            return len(complete_records) >= count and complete_records

        return wait_until(list_complete_records, TIMEOUT_S)

    def signal_node(self, node, signal_number):
        os.kill(read_process_table(self.directory)[node], signal_number)

    def export_table(self, table, *arguments):
        return list(csv.DictReader(run_peerex("export", self.directory, table, *arguments).stdout.splitlines()))

    def kill_processes(self):
        process_ids = [self.process_id, *read_process_table(self.directory).values()]
        if is_process_alive(self.process_id):
            os.kill(self.process_id, signal.SIGKILL)
            wait_until(lambda: not any(map(is_process_alive, process_ids)))


@contextmanager
def start_plant(*arguments, directory="plant"):
    directory = Path(directory).resolve()
    plant = RunningPlant(directory, run_peerex("up", *arguments, "--directory", directory).stdout)
    try:
        yield plant
    finally:
        plant.kill_processes()
