#!/usr/bin/env python3
"""Four of five hosts lose power. Two of them return, and form a majority with the host that never stopped.

--control lets three return.
"""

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
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

PEEREX = os.path.abspath(os.environ["PEEREX"])
IS_CONTROL = "--control" in sys.argv[1:]
# The placement of docs/distributed-plant.md.
SHARES = {
    "control": "stations = [1]",
    "rack1": 'racks = [1]\nnodes = ["gateway1"]',
    "rack2": 'racks = [2]\nnodes = ["gateway2"]',
    "rack3": 'racks = [3]\nnodes = ["archive1"]',
    "rack4": 'racks = [4]\nnodes = ["archive2"]',
}
SETTINGS = ["--set", "plant.unit_count=1", "--set", "recorder.pre_trigger_ms=50",
            "--set", "recorder.post_trigger_ms=100"]


def poll_until(get_result: Callable[[], Any], timeout_s: float) -> Any:
    """Returns the first true result of get_result(), or None after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := get_result():
            return result
        time.sleep(0.05)
    return None


def wait_until(get_result: Callable[[], Any], description: str, timeout_s: float = 90) -> Any:
    if result := poll_until(get_result, timeout_s):
        return result
    raise TimeoutError(f"timeout of {timeout_s} s expired while waiting for {description}")


def find_free_ports(port_count: int) -> int:
    for _ in range(200):
        first_port = random.randrange(24000, 25000 - port_count, port_count)
        with suppress(OSError), ExitStack() as sockets:
            for port in range(first_port, first_port + port_count):
                sockets.enter_context(socket.socket()).bind(("0.0.0.0", port))
            return first_port
    raise RuntimeError("no free ports")


class Plant:
    """Runs each host of one plant as `peerex up --foreground --placement`, on a loopback address of its own."""

    def __init__(self, shares: dict[str, str]) -> None:
        self.root = Path(tempfile.mkdtemp(prefix="peerex-"))
        self.program = PEEREX
        self.http_port = find_free_ports(5)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.addresses = {name: f"127.0.0.{index + 2}" for index, name in enumerate(shares)}
        subprocess.run([PEEREX, "keygen", self.root / "plant.key"], check=True, capture_output=True)
        (self.root / "placement.toml").write_text("".join(
            f'[[host]]\nname = "{name}"\naddress = "{self.addresses[name]}"\nport = {self.http_port + 4}\n{share}\n'
            for name, share in shares.items()))

    def __enter__(self) -> "Plant":
        return self

    def __exit__(self, *exception: object) -> None:
        self.kill_hosts(*self.processes)
        if os.environ.get("PRINT_LOGS"):
            for name in self.processes:
                print(f"== {name}\n{self.read_log(name)}")
        for _ in range(3):
            shutil.rmtree(self.root, ignore_errors=True)
            time.sleep(0.2)

    def start_hosts(self, *names: str, arguments: Sequence[str] = (), user_id: int | None = None) -> None:
        for name in names:
            command = [self.program, "up", *arguments, *SETTINGS, "--foreground", "--placement", "placement.toml",
                       "--name", name, "--directory", name, "--jobs", "1",
                       "--http-port", str(self.http_port), "--modbus-port", str(self.http_port + 2)]
            with open(self.root / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(command, cwd=self.root, stdout=log, stderr=log, user=user_id,
                                                        stdin=subprocess.DEVNULL, start_new_session=True)

    def kill_hosts(self, *names: str) -> None:
        """The kernel kills a host's node processes with it."""
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()

    def list_running_hosts(self) -> list[str]:
        return [name for name, process in self.processes.items() if process.poll() is None]

    def run_command(self, name: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.program, *arguments, "--directory", name], cwd=self.root, text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=90)

    def get_document(self, path: str) -> Any:
        """Returns the first response with status 200 of either gateway, or None."""
        for index, name in enumerate(("rack1", "rack2")):
            connection = http.client.HTTPConnection(self.addresses[name], self.http_port + index, timeout=5)
            with suppress(OSError, http.client.HTTPException), ExitStack() as cleanup:
                cleanup.callback(connection.close)
                connection.request("GET", f"/api/v1/{path}")
                response = connection.getresponse()
                if response.status == 200:
                    return json.loads(response.read())
        return None

    def wait_for_run(self, min_run_number: int = 1, min_plant_ms: float = 0) -> Any:
        def get_status() -> Any:
            status = self.get_document("status")
            is_new = status and status["run"]["number"] >= min_run_number
            return is_new and status["plant_ms"] >= min_plant_ms and status
        return wait_until(get_status, f"run {min_run_number} to reach {min_plant_ms} ms")

    def read_log(self, name: str) -> str:
        return (self.root / f"{name}.log").read_text()


def run_main(reproduce: Callable[[], tuple[bool, str]]) -> None:
    """reproduce() returns whether the bug showed, and a summary."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, summary = reproduce()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {summary}")
    sys.exit(1 if has_bug else 0)


def reproduce() -> tuple[bool, str]:
    with Plant(SHARES) as plant:
        plant.start_hosts(*SHARES)
        plant.wait_for_run(min_plant_ms=500)
        plant.kill_hosts("rack1", "rack2", "rack3", "rack4")
        time.sleep(3)
        plant.start_hosts("rack1", "rack3", *(["rack2"] if IS_CONTROL else []))
        start_s = time.monotonic()
        status = poll_until(lambda: plant.get_document("status"), 50)
        return not status, (f"{plant.list_running_hosts()} have {'a' if status else 'no'} run "
                            f"after {time.monotonic() - start_s:.0f} s")


run_main(reproduce)
