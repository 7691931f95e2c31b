#!/usr/bin/python3
"""A lost record of a removed unit keeps store_damaged active."""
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
from typing import Any

PEEREX = os.environ.get("PEEREX", "peerex")


def find_free_ports() -> int:
    """Returns the first of four consecutive free loopback ports in PEEREX_PORTS (FIRST-LAST)."""
    first_port, last_port = map(int, os.environ.get("PEEREX_PORTS", "23000-23999").split("-"))
    for _ in range(200):
        base_port = random.SystemRandom().randrange(first_port, last_port - 3, 4)
        try:
            for port in range(base_port, base_port + 4):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            return base_port
        except OSError:
            continue
    raise RuntimeError(f"no four free ports in {first_port}-{last_port}")


def wait_until(condition: Callable[[], bool], description: str, timeout_s: float = 120) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise RuntimeError(f"timeout of {timeout_s} s while waiting for {description}")
        time.sleep(0.02)


class Plant:
    def __init__(self) -> None:
        self.root = tempfile.mkdtemp(prefix="peerex-")
        self.directory = os.path.join(self.root, "plant")
        self.port = find_free_ports()
        self.process: subprocess.Popen[bytes] | None = None
        self.token = ""

    def __enter__(self) -> "Plant":
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_plant()
        shutil.rmtree(self.root, ignore_errors=True)

    def try_start_plant(self, settings: Sequence[str] = (), options: Sequence[str] = ()) -> bool:
        """Returns False if `peerex up` exits instead of starting the plant."""
        command = [PEEREX, "up", "--foreground", "--directory", self.directory, "--jobs", "1", "--allow-modbus-writes",
                   "--http-port", str(self.port), "--modbus-port", str(self.port + 2), *options]
        for setting in settings:
            command += ["--set", setting]
        with open(os.path.join(self.root, "output"), "w") as output:
            process = self.process = subprocess.Popen(command, stdout=output, stderr=output, start_new_session=True)
        wait_until(lambda: "Modbus TCP" in self.read_output() or process.poll() is not None, "peerex up")
        if process.poll() is not None:
            return False
        with open(os.path.join(self.directory, "operator", "token")) as token_file:
            self.token = token_file.read().strip()
        return True

    def start_plant(self, settings: Sequence[str] = (), options: Sequence[str] = ()) -> None:
        if not self.try_start_plant(settings, options):
            raise RuntimeError("peerex up failed: " + self.read_output())

    def read_output(self) -> str:
        with open(os.path.join(self.root, "output")) as output:
            return output.read()

    def stop_plant(self) -> int:
        """Returns the exit status of `peerex down`."""
        exit_status = self.run_command("down").returncode
        assert self.process is not None
        self.process.wait(60)
        return exit_status

    def kill_plant(self) -> None:
        if self.process is not None and self.process.poll() is None:
            os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()
            time.sleep(0.2)

    def run_command(self, *arguments: str) -> "subprocess.CompletedProcess[str]":
        return subprocess.run([PEEREX, arguments[0], "--directory", self.directory, *arguments[1:]],
                              capture_output=True, text=True, timeout=200)

    def check_command(self, *arguments: str) -> str:
        result = self.run_command(*arguments)
        if result.returncode != 0:
            raise RuntimeError(f"peerex {arguments} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def send_request(self, gateway_number: int, path: str, body: object = None,
                     timeout_s: float = 30) -> tuple[int, Any]:
        """Returns the HTTP status and the body, decoded if it is JSON."""
        connection = http.client.HTTPConnection("127.0.0.1", self.port + gateway_number - 1, timeout=timeout_s)
        try:
            connection.request("GET" if body is None else "POST", "/api/v1/" + path,
                               None if body is None else json.dumps(body), {"Authorization": "Bearer " + self.token})
            response = connection.getresponse()
            content = response.read()
            return response.status, json.loads(content) if "json" in response.getheader("Content-Type", "") else content
        finally:
            connection.close()

    def get_document(self, path: str, gateway_number: int = 1) -> Any:
        return self.send_request(gateway_number, path)[1]

    def wait_plant_ms(self, duration_ms: float, gateway_number: int = 1) -> None:
        end_ms = self.get_document("status", gateway_number)["plant_ms"] + duration_ms
        wait_until(lambda: bool(self.get_document("status", gateway_number)["plant_ms"] >= end_ms), f"{end_ms} ms", 300)


def run_main(run_trial: Callable[[bool], tuple[bool, str]]) -> None:
    """Exits with 1 if run_trial(is_control) reports the bug, with 0 if not, and with 2 on an exception."""
    try:
        has_bug, summary = run_trial("--control" in sys.argv[1:])
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS FAILURE: {error}")
        sys.exit(2)
    print(("BUG: " if has_bug else "OK: ") + summary)
    sys.exit(1 if has_bug else 0)


def run_trial(is_control: bool) -> tuple[bool, str]:
    settings = ["recorder.pre_trigger_ms=50", "recorder.post_trigger_ms=100"]
    with Plant() as plant:
        plant.start_plant([*settings, "plant.unit_count=2"], ["--speed", "10"])
        plant.check_command("fault", "trigger_record", "u02")
        plant.wait_plant_ms(1500)
        name = plant.get_document("records")["records"][0]["name"]
        plant.stop_plant()
        for archive in ("archive1", "archive2"):
            os.remove(os.path.join(plant.directory, "nodes", archive, "records", name + ".dat"))
        results = []
        for _ in range(2):
            plant.start_plant([*settings, f"plant.unit_count={2 if is_control else 1}"], ["--speed", "10"])
            plant.wait_plant_ms(6000)
            results.append("store_damaged" in json.dumps(plant.get_document("alarms")["active"]))
            reasons = [row["reason"] for row in plant.get_document("records")["records"] if row["name"] == name]
            plant.stop_plant()
        return any(results), f"store_damaged is active after 6 s of each of two runs: {results}; reason: {reasons}"


run_main(run_trial)
