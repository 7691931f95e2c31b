"""Starts, kills and replaces the hosts of one plant, each in its own network namespace."""

import glob
import http.client
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from harness.check import PROGRAM, run_shell, wait_until

HOST_NAMES = "abcdefgh"


def get_address(name: str) -> str:
    return f"10.0.0.{HOST_NAMES.index(name) + 1}"


class Cluster:
    def __init__(self, shares: dict[str, str], arguments: Iterable[str], header: str = "") -> None:
        """`shares` maps each founder's name to the further keys of its placement entry."""
        self.directory = Path(tempfile.mkdtemp(prefix="hosts-"))
        self.arguments = list(arguments)
        self.header = header
        self.entries = [
            f'{{ name = "{name}", address = "{get_address(name)}"{", " + share if share else ""} }}'
            for name, share in shares.items()
        ]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.namespaces: set[str] = set()
        self.token = ""
        run_shell("ip link add br0 up type bridge && ip address add 10.0.0.254/24 dev br0")
        subprocess.run([PROGRAM, "keygen", self.directory / "plant.key"], check=True, capture_output=True)

    def create_namespace(self, name: str) -> None:
        if name not in self.namespaces:
            self.namespaces.add(name)
            run_shell(
                f"ip netns add {name} && ip link add port{name} type veth peer name eth0 netns {name} && "
                f"ip link set port{name} master br0 up && ip -n {name} address add {get_address(name)}/24 dev eth0 && "
                f"ip -n {name} link set eth0 up && ip -n {name} link set lo up"
            )

    def start_host(
        self, name: str, command: Sequence[str] = ("up", "--foreground", "--directory"), prefix: Sequence[str] = ()
    ) -> None:
        self.create_namespace(name)
        placement = self.directory / f"{name}.toml"
        placement.write_text(f"{self.header}\nhost = [\n" + ",\n".join(self.entries) + "\n]\n")
        with open(self.directory / f"{name}.log", "a") as log:
            log.write(f"--- start {time.strftime('%T')}\n")
            log.flush()
            self.processes[name] = subprocess.Popen(
                [
                    "ip", "netns", "exec", name, *prefix, PROGRAM, *command, name, "--placement", placement.name,
                    "--name", name, *self.arguments,
                ],
                stdout=log,
                stderr=log,
                cwd=self.directory,
                start_new_session=True,
            )

    def signal_host(self, name: str, number: int) -> None:
        if self.processes[name].poll() is None:
            with suppress(ProcessLookupError):
                os.killpg(self.processes[name].pid, number)

    def kill_host(self, name: str, reboots: bool = False, loses_disk: bool = False) -> None:
        if name in self.processes:
            self.signal_host(name, signal.SIGKILL)
            process = self.processes.pop(name)
            process.wait()
            wait_until(
                lambda: not set(
                    subprocess.run(
                        ["ps", "--sid", str(process.pid), "-o", "state="], text=True, capture_output=True
                    ).stdout.split()
                )
                - {"Z", "X"},
                10,
            )
        if reboots:
            for path in glob.glob(f"/dev/shm/peerex-*-{name}-*"):
                os.unlink(path)
        if loses_disk:
            shutil.rmtree(self.directory / name, ignore_errors=True)

    def wait_for_exit(self, name: str, timeout_s: float) -> int | None:
        """Returns the exit status, or None if the host still runs after `timeout_s`."""
        with suppress(subprocess.TimeoutExpired):
            status = self.processes[name].wait(timeout_s)
            del self.processes[name]
            return status
        return None

    def block_hosts(self, name: str, others: Iterable[str]) -> None:
        """Host `name` drops all packets from `others`. It replaces the earlier rule."""
        rule = f"ip saddr {{ {', '.join(map(get_address, others))} }} drop" if others else ""
        subprocess.run(
            ["ip", "netns", "exec", name, "nft", "-f", "-"], text=True, check=True,
            input=f"flush ruleset\ntable ip t {{\nchain i {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n",
        )

    def run_command(self, name: str, *arguments: str, timeout_s: float = 90) -> tuple[int | None, str]:
        try:
            result = subprocess.run(
                ["ip", "netns", "exec", name, PROGRAM, *arguments, "--directory", name], cwd=self.directory, text=True,
                capture_output=True, timeout=timeout_s,
            )
            return result.returncode, result.stdout + result.stderr
        except subprocess.TimeoutExpired:
            return None, "timeout"

    def send_request(
        self, name: str, path: str, body: object = None, timeout_s: float = 3, port: int = 8470
    ) -> tuple[int | None, Any]:
        """Returns the HTTP status and the document, or (None, None) without a reply."""
        connection = http.client.HTTPConnection(get_address(name), port, timeout=timeout_s)
        try:
            self.token = self.token or (self.directory / name / "operator/token").read_text().strip()
            connection.request(
                "GET" if body is None else "POST", "/api/v1/" + path, None if body is None else json.dumps(body),
                {"Authorization": f"Bearer {self.token}", "Max-Forwards": "0"},
            )
            response = connection.getresponse()
            content = response.read()
            return response.status, json.loads(content) if content[:1] in (b"{", b"[") else content
        except (OSError, http.client.HTTPException):
            return None, None
        finally:
            connection.close()

    def fetch_status(self, name: str) -> Any:
        code, document = self.send_request(name, "status")
        return document if code == 200 else None

    def wait_for_status(self, name: str, timeout_s: float = 90, is_expected: Callable[[Any], object] = bool) -> Any:
        return wait_until(lambda: (status := self.fetch_status(name)) and is_expected(status) and status, timeout_s)

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def start_plant(self, names: Iterable[str], timeout_s: float = 90) -> None:
        for name in names:
            self.start_host(name)
        assert all(self.wait_for_status(name, timeout_s) for name in names), "the plant did not start"
