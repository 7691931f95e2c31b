#!/usr/bin/env python3
"""A host that returns with a verdict that the others forgot is refused if its state has the higher version."""
import http.client
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

PEEREX = os.path.abspath(os.environ["PEEREX"])
IS_CONTROL = "--control" in sys.argv[1:]
# The script has its own network namespace, so every port is free.
HTTP_PORT = 22100
# The placement of docs/distributed-plant.md.
SHARES = {
    "control": "stations = [1]",
    "rack1": 'racks = [1]\nnodes = ["gateway1"]',
    "rack2": 'racks = [2]\nnodes = ["gateway2"]',
    "rack3": 'racks = [3]\nnodes = ["archive1"]',
    "rack4": 'racks = [4]\nnodes = ["archive2"]',
}
ADDRESSES = {name: f"10.77.{index}.2" for index, name in enumerate(SHARES)}
SMALL_PLANT = ["--set", "plant.unit_count=2", "--set", "recorder.pre_trigger_ms=50",
               "--set", "recorder.post_trigger_ms=100"]


def poll_until(get_result, timeout_s):
    """Returns the first true result of get_result(), or None after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := get_result():
            return result
        time.sleep(0.05)
    return None


def wait_until(get_result, description, timeout_s=60):
    result = poll_until(get_result, timeout_s)
    if not result:
        raise RuntimeError(f"timeout of {timeout_s} s expired while waiting for {description}")
    return result


def run_ip_commands(prefix, *commands):
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Plant:
    """Runs five hosts, each in a network namespace. This script's namespace routes between them."""

    def __init__(self, arguments=SMALL_PLANT, settings=""):
        self.arguments = list(arguments)
        self.root = Path(tempfile.mkdtemp(prefix="peerex-"))
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", self.root], check=True)
        self.processes = {}
        self.namespace_processes = {}
        subprocess.run([PEEREX, "keygen", self.root / "plant.key"], check=True, capture_output=True)
        (self.root / "placement.toml").write_text(settings + "\n" + "".join(
            f'[[host]]\nname = "{name}"\naddress = "{ADDRESSES[name]}"\nport = {HTTP_PORT + 4}\n{share}\n'
            for name, share in SHARES.items()))
        self.token = ""
        run_ip_commands([], "link set lo up")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for index, name in enumerate(SHARES):
            (self.root / name).mkdir()
            process = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
            self.namespace_processes[name] = process
            wait_until(lambda: os.readlink(f"/proc/{process.pid}/ns/net") != os.readlink("/proc/self/ns/net"),
                       "a network namespace")
            run_ip_commands([], f"link add name {name} type veth peer name eth0 netns {process.pid}",
                            f"address add 10.77.{index}.1/24 dev {name}", f"link set dev {name} up")
            run_ip_commands(self.get_command_prefix(name), "link set lo up", "link set eth0 up gso_max_segs 1",
                            f"address add {ADDRESSES[name]}/24 dev eth0", f"route add default via 10.77.{index}.1")

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.kill_hosts(*self.processes)
        for name, process in self.namespace_processes.items():
            process.kill()
            process.wait()
            if os.environ.get("PRINT_LOGS"):
                print(f"== {name}\n{self.read_log(name)}")
        subprocess.run(["umount", "--lazy", self.root], check=True)
        self.root.rmdir()

    def get_command_prefix(self, name):
        return ["nsenter", "--target", str(self.namespace_processes[name].pid), "--net"]

    def start_hosts(self, *names):
        for name in names:
            command = [*self.get_command_prefix(name), PEEREX, "up", *self.arguments, "--foreground",
                       "--placement", "placement.toml", "--name", name, "--directory", f"{name}/plant", "--jobs", "1",
                       "--http-port", str(HTTP_PORT), "--modbus-port", str(HTTP_PORT + 2), "--allow-modbus-writes"]
            with open(self.root / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(command, cwd=self.root, stdout=log, stderr=log,
                                                        stdin=subprocess.DEVNULL, start_new_session=True)

    def kill_hosts(self, *names):
        """The kernel kills a host's node processes with it."""
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()

    def run_command(self, name, *arguments, timeout_s=100):
        return subprocess.run([*self.get_command_prefix(name), PEEREX, *arguments, "--directory", f"{name}/plant"],
                              cwd=self.root, capture_output=True, text=True, timeout=timeout_s)

    def set_forward_rules(self, *rules):
        """Replaces the nftables rules for the packets between hosts. Each interface has its host's name."""
        ruleset = ("flush ruleset\ntable ip filter {\nchain forward {\ntype filter hook forward priority 0;\n"
                   + "\n".join(rules) + "\n}\n}\n")
        subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)

    def send_request(self, gateway_number, path, body=None, timeout_s=5):
        """Returns the HTTP status and the decoded body, or (0, None) without a response."""
        connection = http.client.HTTPConnection(ADDRESSES[f"rack{gateway_number}"], HTTP_PORT + gateway_number - 1,
                                                timeout=timeout_s)
        try:
            connection.request("GET" if body is None else "POST", f"/api/v1/{path}",
                               None if body is None else json.dumps(body), {"Authorization": "Bearer " + self.token})
            response = connection.getresponse()
            content = response.read()
            return response.status, json.loads(content) if "json" in response.getheader("Content-Type") else content
        except (OSError, http.client.HTTPException):
            return 0, None
        finally:
            connection.close()

    def get_document(self, path, body=None):
        """Returns the first response with status 200 of either gateway, or None."""
        for gateway_number in (1, 2):
            status, document = self.send_request(gateway_number, path, body)
            if status == 200:
                return document
        return None

    def wait_for_run(self, min_run_number=1, min_plant_ms=200, driving_count=4, timeout_s=90):
        def get_status():
            status = self.get_document("status")
            return status and status["run"]["number"] >= min_run_number and status["plant_ms"] >= min_plant_ms and all(
                unit["driving_controller_count"] >= driving_count for unit in status["units"]) and status
        status = wait_until(get_status, f"run {min_run_number} to reach {min_plant_ms} ms", timeout_s)
        self.token = self.token or (self.root / "rack1/plant/operator/token").read_text().strip()
        return status

    def read_log(self, name):
        path = self.root / f"{name}.log"
        return path.read_text() if path.exists() else ""


def run_main(reproduce):
    """Runs reproduce() in new network and mount namespaces. It returns whether the bug showed, and a summary."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        if os.environ.get("NAMESPACE_PID") != str(os.getpid()):
            os.environ.update(NAMESPACE_PID=str(os.getpid()), PATH=os.environ["PATH"] + ":/usr/sbin:/sbin")
            subprocess.run(["unshare", "--net", "--mount", "true"], check=True)
            os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
        has_bug, summary = reproduce()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS FAILURE: {error}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {summary}")
    sys.exit(1 if has_bug else 0)


def reproduce():
    SHARES.clear()
    SHARES.update(control="stations = [1]", rack1='racks = [1, 2]\nnodes = ["gateway1"]',
                  rack2='racks = [3, 4]\nnodes = ["gateway2"]')
    with Plant() as plant:
        def read_verdict(name):
            return json.loads((plant.root / name / "plant/runs.json").read_text())["runs"][0]["intervals"][0]["verdict"]

        def advance_plant(duration_ms):
            plant.wait_for_run(1, plant.wait_for_run(driving_count=0)["plant_ms"] + duration_ms, driving_count=0)

        plant.start_hosts(*SHARES)
        plant.wait_for_run()
        # A hard link keeps the inode of agreement.bin, as a snapshot of the file system does.
        directory, snapshot = plant.root / "control/plant", plant.root / "snapshot"
        subprocess.run(["cp", "-a", directory, snapshot])
        (snapshot / "operator/agreement.bin").unlink()
        os.link(directory / "operator/agreement.bin", snapshot / "operator/agreement.bin")
        plant.kill_hosts("rack2")
        plant.run_command("control", "fault", "pause", "u01.c*", "duration_ms=50").check_returncode()
        advance_plant(300)
        # Each trigger advances the version of the agreed state, as each 5 s of plant time do.
        for _ in range(0 if IS_CONTROL else 10):
            plant.run_command("control", "fault", "trigger_record", "u02").check_returncode()
            advance_plant(400)
        plant.processes["control"].terminate()
        plant.processes["control"].wait(60)
        wait_until(lambda: read_verdict("rack1") == "outside", "the verdict on rack1")
        plant.kill_hosts("rack1")
        directory.rename(plant.root / "discarded")
        snapshot.rename(directory)
        plant.start_hosts("control", "rack2")
        plant.wait_for_run(2, driving_count=0)
        plant.start_hosts("rack1")
        poll_until(lambda: plant.processes["rack1"].poll() is not None or read_verdict("rack2") == "outside", 15)
        exit_status = plant.processes["rack1"].poll()
        print((plant.root / "rack1/plant/runs.json").read_text().replace("\n", ""), plant.read_log("rack1")[-400:])
        plant.run_command("rack2", "down")
        verdict = read_verdict("rack2")
        return verdict != "outside", f"exit status of the returned host: {exit_status}; verdict of run 1: {verdict}"


run_main(reproduce)
