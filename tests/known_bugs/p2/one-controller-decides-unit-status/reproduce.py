#!/usr/bin/env python3
"""One controller that hears only a faulty sensor makes a healthy unit's status show a wrong voltage or mode.

--control leaves out the controller's isolation.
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


@contextlib.contextmanager
def start_plant(*up_arguments: str) -> Iterator[Plant]:
    plant = Plant(find_free_ports(4), *up_arguments)
    try:
        plant.start_process()
        yield plant
    finally:
        plant.kill_processes()
        shutil.rmtree(plant.root, ignore_errors=True)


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


def list_wrong_statuses(*fault_parameters: str) -> list[tuple[str, float | None]]:
    """Returns the mode and voltage of each of 200 statuses that is wrong and not stale."""
    with start_plant() as plant:
        if not IS_CONTROL:
            plant.run_command("fault", "isolate", "u01.c1", "from=u01.s[2-6]").check_returncode()
        plant.run_command("fault", "sensor_fault", "u01.s1", *fault_parameters).check_returncode()
        plant.wait_plant_ms(400)
        wrong_statuses = []
        for _ in range(200):
            unit = plant.request_json("units/u01")
            mode, voltage_pu = unit["regulation"]["mode"], unit["measurement"]["voltage_pu"]
            if not unit["stale"] and (mode != "voltage" or voltage_pu is None or abs(voltage_pu - 1) > 0.01):
                wrong_statuses.append((mode, voltage_pu))
            time.sleep(0.02)
        voltages = plant.request_json("units/u01/trend")["columns"]["voltage_pu"]
        if any(abs(value - 1) > 0.005 for interval in voltages for value in interval or []):
            raise RuntimeError("the true voltage has left its setpoint")
        return wrong_statuses


def reproduce_bug() -> tuple[bool, str]:
    results = {"gain": list_wrong_statuses("mode=gain", "gain=1.2"), "nan": list_wrong_statuses("mode=nan")}
    return any(results.values()), "the true voltage stayed at 1 pu; " + "; ".join(
        f"{name}: {len(statuses)} of 200 statuses were wrong {statuses[:1]}" for name, statuses in results.items())


run_reproduction(reproduce_bug)
