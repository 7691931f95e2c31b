#!/usr/bin/env python3
"""On five healthy hosts with empty archives, the download of an absent record gives 503 and "no gateway answers".

--control first archives a record.
"""
import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterator
from typing import Any

PEEREX = os.path.abspath(os.environ["PEEREX"])
IS_CONTROL = "--control" in sys.argv


def find_free_ports(port_count: int) -> int:
    """Returns the first of port_count consecutive free loopback ports."""
    for first_port in random.sample(range(22000, 22990, 10), 90):
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            for port in range(first_port, first_port + port_count):
                stack.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return first_port
    raise RuntimeError("no free ports")


def wait_until(predicate: Callable[[], object], timeout_s: float = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"condition not met within timeout_s={timeout_s}")
        time.sleep(0.05)


class Plant:
    """One `peerex up --foreground` in a temporary directory."""

    def __init__(self, http_port: int, *up_arguments: str) -> None:
        self.root = tempfile.mkdtemp(prefix="peerex-repro-")
        self.directory = os.path.join(self.root, "plant")
        self.http_port = http_port
        self.modbus_port = http_port + 2
        self.up_arguments = ["--set", "plant.unit_count=1", *up_arguments]
        self.process: subprocess.Popen[bytes] | None = None
        self.token = ""

    def start_process(self) -> None:
        with open(os.path.join(self.root, "up.log"), "w") as log:
            process = self.process = subprocess.Popen(
                [PEEREX, "up", *self.up_arguments, "--foreground", "--directory", self.directory,
                 "--http-port", str(self.http_port), "--modbus-port", str(self.modbus_port)],
                cwd=self.root, stdout=log, stderr=log, start_new_session=True)
        wait_until(lambda: "is running" in self.read_log() or process.poll() is not None)
        if process.poll() is not None:
            raise RuntimeError("up failed: " + self.read_log())
        with open(os.path.join(self.directory, "operator", "token")) as file:
            self.token = file.read().strip()

    def kill_processes(self) -> None:
        if self.process and self.process.poll() is None:
            os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()

    def read_log(self) -> str:
        with open(os.path.join(self.root, "up.log"), errors="replace") as file:
            return file.read()

    def run_command(self, command: str, *arguments: str, timeout_s: float = 60) -> subprocess.CompletedProcess[str]:
        return subprocess.run([PEEREX, command, "--directory", self.directory, *arguments], cwd=self.root,
                              capture_output=True, text=True, timeout=timeout_s)

    def send_request(self, path: str, body: object = None, gateway_index: int = 0,
                     headers: dict[str, str] | None = None, timeout_s: float = 30) -> tuple[int, bytes]:
        """Returns the status and body of a GET, or of a POST if body is given."""
        connection = http.client.HTTPConnection("127.0.0.1", self.http_port + gateway_index, timeout=timeout_s)
        with contextlib.closing(connection):
            connection.request("GET" if body is None else "POST", path if path[0] == "/" else "/api/v1/" + path,
                               None if body is None else json.dumps(body),
                               {"Authorization": "Bearer " + self.token, **(headers or {})})
            response = connection.getresponse()
            return response.status, response.read()

    def request_json(self, path: str, body: object = None, gateway_index: int = 0) -> Any:
        status, content = self.send_request(path, body, gateway_index)
        if status != 200:
            raise RuntimeError(f"{path}: status={status}, body={content[:300]!r}")
        return json.loads(content)

    def wait_plant_ms(self, duration_ms: float, gateway_index: int = 0) -> None:
        end_ms = self.request_json("status", None, gateway_index)["plant_ms"] + duration_ms
        wait_until(lambda: self.request_json("status", None, gateway_index)["plant_ms"] >= end_ms, 120)


HOST_SHARES = {
    "control": "stations = [1]",
    "rack1": 'racks = [1], nodes = ["gateway1"]',
    "rack2": 'racks = [2], nodes = ["gateway2"]',
    "rack3": 'racks = [3], nodes = ["archive1"]',
    "rack4": 'racks = [4], nodes = ["archive2"]',
}


@contextlib.contextmanager
def start_hosts(*up_arguments: str) -> Iterator[dict[str, Plant]]:
    """Starts the five hosts of docs/distributed-plant.md on loopback, and yields them by name."""
    http_port = find_free_ports(9)
    hosts = {name: Plant(http_port, "--name", name, *up_arguments) for name in HOST_SHARES}
    try:
        placement_path = os.path.join(hosts["control"].root, "placement.toml")
        subprocess.run([PEEREX, "keygen", "plant.key"], cwd=hosts["control"].root, check=True, capture_output=True)
        with open(placement_path, "w") as file:
            file.write("host = [\n" + "".join(
                f'{{ name = "{name}", address = "127.0.0.1", port = {http_port + 4 + index}, {share} }},\n'
                for index, (name, share) in enumerate(HOST_SHARES.items())) + "]\n")
        for host in hosts.values():
            host.up_arguments += ["--placement", placement_path]
            host.start_process()
        wait_until(lambda: hosts["rack1"].run_command("setpoint", "u01", "1.0").returncode == 0)
        yield hosts
    finally:
        for host in hosts.values():
            host.kill_processes()
        for host in hosts.values():
            shutil.rmtree(host.root, ignore_errors=True)


def run_reproduction(reproduce_bug: Callable[[], tuple[bool, str]]) -> None:
    """Exits with 1 if reproduce_bug() finds the bug, 0 if it does not, and 2 for a harness error."""
    try:
        has_bug, summary = reproduce_bug()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error!r}")
        sys.exit(2)
    print(("BUG: " if has_bug else "OK: ") + summary)
    sys.exit(1 if has_bug else 0)


def reproduce_bug() -> tuple[bool, str]:
    with start_hosts("--set", "recorder.pre_trigger_ms=50", "--set", "recorder.post_trigger_ms=100") as hosts:
        host = hosts["rack1"]
        if IS_CONTROL:
            host.run_command("fault", "trigger_record", "u01").check_returncode()
        host.wait_plant_ms(1500)
        status, body = host.send_request("records/u01_s1_5.dat")
        result = host.run_command("records", "--download", "u01_s1_5")
        return status != 404 or result.returncode != 2, (
            f"HTTP {status} {body!r}; `records --download` exited with {result.returncode}: {result.stderr!r}")


run_reproduction(reproduce_bug)
