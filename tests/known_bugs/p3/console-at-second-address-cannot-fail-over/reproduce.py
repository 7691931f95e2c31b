#!/usr/bin/python3
"""See README.md. Exits with 1 if the bug shows, 0 if not, 2 on a harness error."""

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
    first_port, last_port = map(int, os.environ.get("PEEREX_PORTS", "22000-22999").split("-"))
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


SHARES = {
    "control": "stations = [1]",
    "rack1": 'racks = [1]\nnodes = ["gateway1"]',
    "rack2": 'racks = [2]\nnodes = ["gateway2"]',
    "rack3": 'racks = [3]\nnodes = ["archive1"]',
    "rack4": 'racks = [4]\nnodes = ["archive2"]',
}


class PlacedPlant:
    """Runs the placement of docs/distributed-plant.md in the network namespace of this script."""

    def __init__(self, settings: Sequence[str], shares: dict[str, str] = SHARES) -> None:
        self.root = tempfile.mkdtemp(prefix="peerex-")
        self.port = find_free_ports()
        self.settings = settings
        self.addresses = {name: f"10.77.0.{index + 1}" for index, name in enumerate(shares)}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.token = ""
        host_ports = iter(range(self.port + 4, self.port + 9))
        subprocess.run([PEEREX, "keygen", self.root + "/plant.key"], check=True, capture_output=True)
        with open(self.root + "/placement.toml", "w") as placement:
            for name, share in shares.items():
                placement.write(f'[[host]]\nname = "{name}"\naddress = "{self.addresses[name]}"\n'
                                f"port = {next(host_ports)}\n{share}\n")

    def __enter__(self) -> "PlacedPlant":
        return self

    def __exit__(self, *_: object) -> None:
        for name in self.processes:
            self.signal_host(name, signal.SIGKILL)
        shutil.rmtree(self.root, ignore_errors=True)

    def start_host(self, name: str, options: Sequence[str] = ()) -> None:
        command = [PEEREX, "up", "--foreground", "--placement", "placement.toml", "--name", name, "--directory", name,
                   "--jobs", "1", "--http-port", str(self.port), "--modbus-port", str(self.port + 2), *options]
        for setting in self.settings:
            command += ["--set", setting]
        with open(f"{self.root}/{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(command, cwd=self.root, stdout=log, stderr=log,
                                                    stdin=subprocess.DEVNULL, start_new_session=True)

    def signal_host(self, name: str, signal_number: int) -> None:
        if self.processes[name].poll() is None:
            os.killpg(self.processes[name].pid, signal_number)
        if signal_number == signal.SIGKILL:
            self.processes[name].wait()

    def start_plant(self) -> None:
        for name in self.addresses:
            self.start_host(name)
        wait_until(lambda: (self.send_request(1, "status")[1] or {}).get("plant_ms", 0) > 200, "the first run")
        with open(self.root + "/rack1/operator/token") as token_file:
            self.token = token_file.read().strip()

    def run_command(self, name: str, *arguments: str) -> "subprocess.CompletedProcess[str]":
        return subprocess.run([PEEREX, *arguments, "--directory", name], cwd=self.root, capture_output=True, text=True,
                              timeout=100)

    def send_request(self, gateway_number: int, path: str, body: object = None,
                     timeout_s: float = 10) -> tuple[int, Any]:
        """Returns the HTTP status and the decoded body, or (0, None) without a response."""
        connection = http.client.HTTPConnection(self.addresses[f"rack{gateway_number}"],
                                                self.port + gateway_number - 1, timeout=timeout_s)
        try:
            connection.request("GET" if body is None else "POST", "/api/v1/" + path,
                               None if body is None else json.dumps(body), {"Authorization": "Bearer " + self.token})
            response = connection.getresponse()
            content = response.read()
            return response.status, json.loads(content) if "json" in response.getheader("Content-Type", "") else content
        except (OSError, http.client.HTTPException):
            return 0, None
        finally:
            connection.close()


def open_browser() -> Any:
    from selenium import webdriver
    from selenium.webdriver.chrome.service import Service
    options = webdriver.ChromeOptions()
    for argument in ["--headless=new", "--no-sandbox", "--no-proxy-server", "--window-size=1500,1100",
                     "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 10.77.0.*"]:
        options.add_argument(argument)
    return webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options)


def read_text(driver: Any, selector: str) -> str:
    script = "return [...document.querySelectorAll(arguments[0])].map((element) => element.innerText)"
    return " | ".join(driver.execute_script(script, selector)).replace("\n", " ")


def run_trial(is_control: bool) -> tuple[bool, str]:
    for address in [*(f"10.77.0.{number}" for number in range(1, 6)), "10.77.0.9"]:
        subprocess.run(["ip", "address", "add", address + "/32", "dev", "lo"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with PlacedPlant(["plant.unit_count=1"]) as plant, open_browser() as driver:
        for name in plant.addresses:
            plant.start_host(name, ["--address", "0.0.0.0"])
        wait_until(lambda: (plant.send_request(1, "status")[1] or {}).get("plant_ms", 0) > 200, "the first run", 30)
        # 10.77.0.9 is a second address of gateway1's host.
        driver.get(f"http://{plant.addresses['rack1'] if is_control else '10.77.0.9'}:{plant.port}/")
        wait_until(lambda: "gateway1" in read_text(driver, "#connection"), "the console", 20)
        plant.run_command("rack1", "fault", "crash", "gateway1").check_returncode()
        time.sleep(5)
        banner = read_text(driver, "#banner")
        return "No gateway answers" in banner, f"banner: {banner}"


if os.environ.get("NAMESPACE_PID") != str(os.getpid()):
    os.environ.update(NAMESPACE_PID=str(os.getpid()), PATH=os.environ["PATH"] + ":/usr/sbin:/sbin")
    if subprocess.run(["unshare", "--net", "true"]).returncode != 0:
        sys.exit(2)
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
run_main(run_trial)
