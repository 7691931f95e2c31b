"""Runs the hosts of one running plant on loopback."""

import itertools
import json
import os
import re
import shutil
import signal
import struct
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any
from urllib.request import Request

from host_proxy import Proxy, start_proxy
from ports import find_free_ports
from program import PROGRAM, wait_until
from running_plant import OPENER, SHORT_RECORDS, SMALL_PLANT

TIMEOUT_S = 120
LOG_IDENTIFIER_OFFSET = 24
# A test's hosts may see this many epochs for each start of a host. More show that they pass the plant back and forth.
MAX_EPOCHS_PER_START = 5
# The simulator's first host also has a rack and a gateway, so that they are lost together with it.
SHARES = {
    "a": 'stations = [1]\nracks = [1]\nnodes = ["gateway1"]',
    "b": 'racks = [2]\nnodes = ["gateway2"]',
    "c": 'racks = [3]\nnodes = ["archive2"]',
    "d": 'racks = [4]\nnodes = ["archive1"]',
}
SHARES_WITHOUT_RACKS = {"a": "stations = [1]", "b": "", "c": ""}
THREE_HOSTS = {"a": "stations = [1]", "b": 'racks = [1, 2]\nnodes = ["gateway*"]', "c": "racks = [3, 4]"}


class Hosts:
    """Each host has the directory of its name, and writes NAME.log. The addresses for clients count up from
    127.0.0.2, and so do those for the other hosts unless these use the proxy."""

    def __init__(self, proxy: Proxy, uses_proxy: bool) -> None:
        self.proxy = proxy
        self.uses_proxy = uses_proxy
        self.http_port = find_free_ports(4)
        self.modbus_port = self.http_port + 2
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.scenario_arguments: list[object] = []
        self.failure_timeout_ms = 1000
        self.plant_arguments: list[object] = [*SMALL_PLANT, *SHORT_RECORDS]
        # By host, the variables that are added to its environment.
        self.environments: dict[str, dict[str, str]] = {}
        self.plant_identifiers: set[int] = set()
        self.max_epoch_count = MAX_EPOCHS_PER_START
        self.addresses = {name: f"127.0.0.{number}" for number, name in enumerate(proxy.shares, 2)}

    def list_arguments(self, name: str) -> list[object]:
        placement = self.proxy.write_placement(name, f"failure_timeout_ms = {self.failure_timeout_ms}", {})
        if not self.uses_proxy:
            numbers = itertools.count(2)
            placement.write_text(re.sub(r"127\.0\.0\.\d", lambda _: f"127.0.0.{next(numbers)}", placement.read_text()))
        has_default_address = not self.uses_proxy or "--address" in self.scenario_arguments
        return ["up", "--placement", placement, "--name", name, "--directory", name, "--allow-modbus-writes",
                "--http-port", self.http_port, "--modbus-port", self.modbus_port, *self.plant_arguments,
                *([] if has_default_address else ["--address", self.addresses[name]]), *self.scenario_arguments]

    def start_hosts(self, *names: str) -> None:
        for name in names:
            with open(f"{name}.log", "a") as log:
                command = map(str, [PROGRAM, *self.list_arguments(name), "--foreground"])
                self.processes[name] = subprocess.Popen(list(command), stdout=log, stderr=log, start_new_session=True,
                                                        env={**os.environ, **self.environments.get(name, {})})
            self.proxy.process_ids[name] = self.processes[name].pid
            self.max_epoch_count += MAX_EPOCHS_PER_START

    def signal_host(self, name: str, signal_number: int) -> None:
        # The id of a process that has been waited for can already belong to a host of another test.
        if self.processes[name].returncode is None:
            with suppress(ProcessLookupError):
                os.killpg(self.processes[name].pid, signal_number)

    def freeze_host(self, name: str) -> None:
        """Returns once each thread of the host has stopped. They all continue until one has received SIGSTOP."""
        self.signal_host(name, signal.SIGSTOP)
        wait_until(lambda: has_stopped(self.processes[name].pid), TIMEOUT_S)

    def kill_host(self, name: str, loses_disk: bool = False, reboots: bool = False) -> None:
        self.signal_host(name, signal.SIGKILL)
        process = self.processes.pop(name)
        if process.returncode is None:
            process.wait()
            # A node that has been sent SIGKILL can still finish one write.
            wait_until(lambda: not has_live_process(process.pid), TIMEOUT_S)
        with suppress(OSError, struct.error):
            log = Path(name, "operator/replication/log-s1").read_bytes()
            self.plant_identifiers.update(struct.unpack_from("=Q", log, LOG_IDENTIFIER_OFFSET))
        if reboots:
            self.clear_shared_memory(name)
        if loses_disk:
            shutil.rmtree(name, ignore_errors=True)

    def clear_shared_memory(self, name: str) -> None:
        """Deletes the checksums by which host `name` verifies its disk, as a reboot of its machine does."""
        for identifier in self.plant_identifiers:
            for path in Path("/dev/shm").glob(f"peerex-{identifier:016x}-{name}-*"):
                # Tests that start from one fixture have the same identifier.
                path.unlink(missing_ok=True)

    def read_token(self, name: str) -> str:
        path = Path(name, "operator/token")
        wait_until(path.exists, TIMEOUT_S)
        return path.read_text().strip()

    def fetch_status(self, name: str, timeout_s: float = TIMEOUT_S) -> Any:
        """Returns the status of the replica on host `name`, or None if neither gateway answers with 200."""
        for port in (self.http_port, self.http_port + 1):
            with suppress(OSError, HTTPException):
                request = Request(f"http://{self.addresses[name]}:{port}/api/v1/status", headers={"Max-Forwards": "0"})
                with OPENER.open(request, timeout=timeout_s) as response:
                    return json.load(response)
        return None

    def wait_for_status(self, name: str, is_expected: Callable[[Any], object] = bool) -> Any:
        return wait_until(lambda: (status := self.fetch_status(name)) and is_expected(status) and status, TIMEOUT_S)


def has_stopped(process_id: int) -> bool:
    with suppress(FileNotFoundError, ProcessLookupError):
        return all(Path(f"/proc/{process_id}/task/{thread_id}/stat").read_text().rpartition(") ")[2].startswith("T")
                   for thread_id in os.listdir(f"/proc/{process_id}/task"))
    return False


def has_live_process(session_id: int) -> bool:
    states = subprocess.run(["ps", "--sid", str(session_id), "-o", "state="], capture_output=True, text=True).stdout
    return bool(set(states.split()) - {"Z", "X"})


def damage_file(path: Path) -> None:
    """Inverts one byte in the middle of the file, and keeps its size."""
    with path.open("r+b", buffering=0) as file:
        offset = path.stat().st_size // 2
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xFF]), offset)


def read_log(name: str) -> str:
    return Path(f"{name}.log").read_text()


def wait_for_log(name: str, text: str) -> None:
    wait_until(lambda: text in read_log(name), TIMEOUT_S)


def read_runs(name: str) -> Any:
    path = Path(name, "runs.json")
    return json.loads(path.read_text())["runs"] if path.exists() else []


@contextmanager
def prepare_hosts(shares: dict[str, str], uses_proxy: bool = True) -> Iterator[Hosts]:
    with start_proxy(shares) as proxy:
        hosts = Hosts(proxy, uses_proxy)
        try:
            yield hosts
            for name in shares:
                epoch_count = read_log(name).count("has its simulator on") if Path(f"{name}.log").exists() else 0
                assert epoch_count <= hosts.max_epoch_count, f"host {name} has seen {epoch_count} epochs"
        finally:
            for name in list(hosts.processes):
                hosts.kill_host(name)
            hosts.clear_shared_memory("*")
            for path in sorted(Path().glob("*.log")):
                print(f"== {path}\n{path.read_text()}")
