"""Runs a plant's hosts with their own disk, shared memory and packet filter, and has HTTP and Modbus clients."""

import http.client
import json
import os
import signal
import socket
import struct
import subprocess
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from harness.check import PROGRAM, wait_for_value


def run_tool(text: str | list[str], **options: Any) -> None:
    subprocess.run(text.split() if isinstance(text, str) else text, check=True, **options)


class Host:
    """One machine: a network namespace with its own /dev/shm, and a tmpfs as its disk."""

    def __init__(self, cluster: "Cluster", number: int) -> None:
        self.cluster, self.name, self.address = cluster, chr(96 + number), f"10.0.0.{number}"
        self.disk = cluster.root / f"disk_{self.name}"
        self.disk.mkdir()
        run_tool(f"mount -t tmpfs -o size=1500m tmpfs {self.disk}")
        self.directory, self.log_path = self.disk / "plant", cluster.root / f"{self.name}.log"
        self.holder = subprocess.Popen(
            ["unshare", "--net", "--mount", "sh", "-c", "mount -t tmpfs tmpfs /dev/shm && echo && exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert self.holder.stdout
        self.holder.stdout.readline()
        self.prefix = f"nsenter --target {self.holder.pid} --net --mount".split()
        self.process: subprocess.Popen[bytes] | None = None
        run_tool(f"ip link add port{number} type veth peer name eth0 netns {self.holder.pid}")
        run_tool(f"ip link set port{number} master bridge0 up")
        for command in ("link set lo up", f"address add {self.address}/24 dev eth0", "link set eth0 up"):
            run_tool(self.prefix + ["ip", *command.split()])

    def start_process(self) -> None:
        command = [
            *self.prefix, PROGRAM, "up", *self.cluster.options, "--foreground",
            "--placement", self.cluster.root / "placement.toml", "--name", self.name, "--directory", self.directory,
            "--allow-modbus-writes", "--iec104-port=2404", "--allow-iec104-writes",
        ]
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, start_new_session=True)

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def send_signal(self, number: int) -> None:
        if self.process and self.is_running():
            os.killpg(self.process.pid, number)

    def kill_processes(self, reboots: bool = False) -> None:
        if self.process and self.is_running():
            self.send_signal(signal.SIGKILL)
            session_id = str(self.process.pid)
            wait_for_value(
                lambda: set(
                    subprocess.run(
                        ["ps", "--sid", session_id, "-o", "state="], capture_output=True, text=True
                    ).stdout.split()
                )
                <= {"Z", "X"},
                "the host's exit",
            )
            self.process.wait()
        self.process = None
        if reboots:
            run_tool(self.prefix + "find /dev/shm -mindepth 1 -delete".split())

    def set_packet_filter(self, input_rules: Iterable[str] = (), output_rules: Iterable[str] = ()) -> None:
        """Replaces this machine's nftables rules; without arguments it delivers everything."""
        text = (
            "flush ruleset\ntable ip fault {\n"
            + "".join(
                f"chain {hook} {{ type filter hook {hook} priority 0;\n"
                + "".join(rule + "\n" for rule in rules)
                + "}\n"
                for hook, rules in (("input", input_rules), ("output", output_rules))
            )
            + "}\n"
        )
        run_tool(self.prefix + ["nft", "-f", "-"], input=text.encode())

    def isolate_from_peers(self) -> None:
        """Drops all packets between this host and the other hosts. Clients still reach it."""
        peers = [host for host in self.cluster.hosts if host is not self]
        self.set_packet_filter(
            [f"ip saddr {peer.address} drop" for peer in peers], [f"ip daddr {peer.address} drop" for peer in peers]
        )

    def run_command(self, *arguments: object, timeout_s: float = 60) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [*self.prefix, PROGRAM, *map(str, arguments), "--directory", str(self.directory)], capture_output=True,
            text=True, timeout=timeout_s,
        )

    def send_request(
        self, path: str, body: object = None, gateway: int = 0, timeout_s: float = 5, token: str | None = None,
        headers: dict[str, str] | None = None, is_raw: bool = False,
    ) -> tuple[int, Any]:
        """Returns the HTTP status and the body; the status is 0 without a reply, and -1 without a connection."""
        connection = http.client.HTTPConnection(self.address, 8470 + gateway, timeout=timeout_s)
        try:
            connection.connect()
        except OSError as error:
            return -1, {"error": repr(error)}
        try:
            connection.request(
                "GET" if body is None else "POST", path if path.startswith("/") else "/api/v1/" + path,
                None if body is None else json.dumps(body),
                {"Authorization": f"Bearer {token or self.cluster.token}", **(headers or {})},
            )
            response = connection.getresponse()
            content = response.read()
            return response.status, content if is_raw and response.status == 200 else json.loads(content)
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            connection.close()

    def exchange_modbus(self, unit_number: int, pdu: bytes, gateway: int = 0, timeout_s: float = 5) -> bytes | None:
        """Returns the reply's PDU, b"" without a reply, or None without a connection."""
        try:
            connection = socket.create_connection((self.address, 5020 + gateway), timeout_s)
        except OSError:
            return None
        with connection:
            try:
                connection.sendall(struct.pack(">HHHB", 1, 0, len(pdu) + 1, unit_number) + pdu)
                return connection.recv(300)[7:]
            except OSError:
                return b""

    def write_modbus_setpoint(self, unit_number: int, value_pu: float, gateway: int = 0, timeout_s: float = 5) -> str:
        """Returns "acknowledged", "exception N", "no reply" or "no connection"."""
        reply = self.exchange_modbus(unit_number, struct.pack(">BHHBf", 16, 0, 2, 4, value_pu), gateway, timeout_s)
        if not reply:
            return "no connection" if reply is None else "no reply"
        return f"exception {reply[1]}" if reply[0] & 0x80 else "acknowledged"


class Cluster:
    def __init__(
        self, host_count: int = 3, options: Any = ("--set", "plant.unit_count=2"), placement_header: str = "",
        shares: dict[str, str] | None = None,
    ) -> None:
        self.root = Path(tempfile.mkdtemp(prefix="peerex-"))
        self.options, self.token = list(options), ""
        self.hosts: list[Host] = []
        run_tool("ip link add bridge0 up type bridge")
        run_tool("ip address add 10.0.0.200/24 dev bridge0")
        run_tool([PROGRAM, "keygen", str(self.root / "plant.key")], stdout=subprocess.DEVNULL)
        for number in range(1, host_count + 1):
            self.hosts.append(Host(self, number))
        shares = shares or {"a": ", stations = [1]"}
        entries = [
            f'{{ name = "{host.name}", address = "{host.address}"{shares.get(host.name, "")} }}' for host in self.hosts
        ]
        (self.root / "placement.toml").write_text(placement_header + "\nhost = [\n" + ",\n".join(entries) + "\n]\n")

    def start_hosts(self) -> None:
        for host in self.hosts:
            host.start_process()
        token_path = self.hosts[0].directory / "operator/token"
        self.token = wait_for_value(lambda: token_path.read_text().strip(), "the token")
        self.wait_until_serving()

    def wait_until_serving(self, hosts: Iterable[Host] | None = None, timeout_s: float = 120) -> None:
        for host in hosts or self.hosts:
            wait_for_value(
                lambda: all(
                    host.send_request("units/u01/setpoint", gateway=gateway, headers={"Max-Forwards": "0"})[0] == 200
                    for gateway in (0, 1)
                ),
                f"host {host.name}",
                timeout_s,
            )

    def find_executor(self) -> Host | None:
        for host in self.hosts:
            status, body = host.send_request("status", timeout_s=1)
            if status == 200:
                return next(other for other in self.hosts if other.name == body["run"]["simulator_host"])
        return None


def start_cluster(**options: Any) -> Cluster:
    cluster = Cluster(**options)
    cluster.start_hosts()
    return cluster
