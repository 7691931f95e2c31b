"""Joins hosts on loopback through a proxy that can damage their traffic."""

import functools
import glob
import itertools
import os
import random
import select
import socket
import struct
import subprocess
import threading
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from background import start_peerex
from ports import find_free_ports
from program import run_peerex, write_scenario

# IPv4, and TCP with timestamps.
PACKET_HEADER_SIZE = 52
# That of a host with failure_timeout_ms = 1000. Its kernel never applies it, because the proxy acknowledges all data.
TCP_USER_TIMEOUT_S = 5


def bind_port() -> tuple[socket.socket, socket.socket]:
    """Returns a TCP listener and a UDP socket with the same port. The kernel could give an ephemeral port to another
    process on the host's address while the host is down."""
    address = ("127.0.0.1", find_free_ports(1))
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp_socket.bind(address)
    return socket.create_server(address, backlog=256), udp_socket


def find_peer_inode(connection: socket.socket) -> int | None:
    """Returns the inode of the local socket at the other end, from sock_diag(7). `ss -p` reads the descriptors of all
    processes, which on a loaded machine takes longer than a host waits for a handshake."""
    netlink_sock_diag, sock_diag_by_family, request_flag, inode_offset = 4, 20, 1, 84
    (source, source_port), (destination, destination_port) = connection.getpeername(), connection.getsockname()
    request = (struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1)
               + struct.pack("!HH16s16s4xq", source_port, destination_port, socket.inet_aton(source),
                             socket.inet_aton(destination), -1))
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, netlink_sock_diag) as netlink:
        netlink.send(struct.pack("=IHH8x", 16 + len(request), sock_diag_by_family, request_flag) + request)
        reply = netlink.recv(4096)
    is_found = struct.unpack_from("=4xH", reply)[0] == sock_diag_by_family
    return struct.unpack_from("=I", reply, inode_offset)[0] if is_found else None


def withhold_bytes(source: socket.socket, data: bytes) -> bytes:
    """Returns no bytes once `source` is closed, or all of them once it is idle. Only a connection for steps gets idle.
    It must continue, because its host would wait for ever for the reply to data that the proxy has acknowledged."""
    while select.select([source], [], [], TCP_USER_TIMEOUT_S)[0]:
        if not (later_data := source.recv(65536)):
            return b""
        data += later_data
    return data


class Proxy(threading.Thread):
    """Forwards datagrams and connections from 127.0.0.1:PORT to the host at 127.0.0.2:PORT."""

    def __init__(self, shares: dict[str, str]) -> None:
        super().__init__()
        self.shares = shares
        self.listeners, self.sockets = {}, {}
        for name in shares:
            self.listeners[name], self.sockets[name] = bind_port()
        # Of the datagrams that are dropped, delayed or repeated, and of the TCP segments that are split and delayed.
        self.fault_ratio = 0.0
        self.is_cut = False
        self.drops_all_datagrams = False
        # This host receives no datagrams, but its connections work.
        self.udp_blocked_host = ""
        # The datagrams that these hosts send are dropped, but their connections work.
        self.udp_blocked_senders: list[str] = []
        # This host can send datagrams but receives none. Its connections stall, as they do without acknowledgements.
        self.unreachable_host = ""
        # These hosts exchange nothing with any other.
        self.isolated_hosts: set[str] = set()
        # These two hosts exchange nothing with each other.
        self.cut_pair: set[str] = set()
        # These hosts receive datagrams but cannot send any, so their connections stall too.
        self.mute_hosts: set[str] = set()
        # A session's connection to this host stalls for good at its first 1,400 bytes in a row, in either direction.
        self.black_hole_host = ""
        self.stalled_connections: set[socket.socket] = set()
        self.open_connections: dict[str, list[socket.socket]] = {name: [] for name in shares}
        # A connection of such a host stalls at its first packet of more bytes, until the sender's TCP_USER_TIMEOUT.
        self.host_mtus: dict[str, int] = {}
        self.stop_event = threading.Event()
        self.max_datagram_size = 0
        self.process_ids: dict[str, int] = {}
        self.generator = random.Random(1)
        self.datagram_counter = itertools.count()
        self.delayed_datagrams: list[tuple[bytes, tuple[str, int]]] = []

    def run(self) -> None:
        names = {listener: name for name, listener in self.listeners.items()}
        while not self.stop_event.is_set():
            for ready_socket in select.select([*self.sockets.values(), *names], [], [], 0.05)[0]:
                if ready_socket in names:
                    arguments = (ready_socket.accept()[0], names[ready_socket])
                    threading.Thread(target=self.forward_connection, args=arguments, daemon=True).start()
                else:
                    self.forward_datagram(ready_socket)

    def forward_datagram(self, udp_socket: socket.socket) -> None:
        content, (_, source_port) = udp_socket.recvfrom(65536)
        blocked_senders = {*self.udp_blocked_senders, *self.isolated_hosts, *self.mute_hosts}
        if udp_socket in map(self.sockets.get, self.cut_pair):
            blocked_senders |= self.cut_pair
        if any(self.sockets[name].getsockname()[1] == source_port for name in blocked_senders):
            return
        datagram = (content, ("127.0.0.2", udp_socket.getsockname()[1]))
        self.max_datagram_size = max(self.max_datagram_size, len(datagram[0]))
        blocked_sockets = map(self.sockets.get, (self.unreachable_host, self.udp_blocked_host, *self.isolated_hosts))
        if self.is_cut or self.drops_all_datagrams or udp_socket in blocked_sockets:
            return
        fault = self.generator.choice(["drop", "delay", "repeat"]) if self.generator.random() < self.fault_ratio else ""
        # A short lockstep run has only a few datagrams, its heartbeats.
        if self.fault_ratio > 0 and next(self.datagram_counter) < 4:
            fault = "repeat"
        if fault == "delay":
            self.delayed_datagrams.append(datagram)
        elif fault != "drop":
            for payload, address in [datagram] * (2 if fault == "repeat" else 1) + self.delayed_datagrams:
                udp_socket.sendto(payload, address)
            self.delayed_datagrams.clear()

    def stall_step_connections(self, names: str) -> None:
        """Stalls the connections to these hosts, except for the sessions, which each earlier host opened first."""
        for name in names:
            self.stalled_connections.update(self.open_connections[name][list(self.shares).index(name):])

    def find_client_host(self, client: socket.socket) -> str:
        """Returns the name of the host that has the other end of `client`, or an empty string."""
        with suppress(OSError):
            target = f"socket:[{find_peer_inode(client)}]"
            for name, process_id in list(self.process_ids.items()):
                for path in glob.glob(f"/proc/{process_id}/fd/*"):
                    with suppress(OSError):
                        if os.readlink(path) == target:
                            return name
        return ""

    def forward_connection(self, client: socket.socket, server_host: str) -> None:
        @functools.cache
        def list_hosts() -> tuple[str, str]:
            return self.find_client_host(client), server_host

        def is_stalled() -> bool:
            if client in self.stalled_connections or (self.cut_pair and self.cut_pair == set(list_hosts())):
                return True
            stalled_hosts = {self.unreachable_host, *self.isolated_hosts, *self.mute_hosts} - {""}
            return self.is_cut or (bool(stalled_hosts) and not stalled_hosts.isdisjoint(list_hosts()))

        def exceeds_mtu(data: bytes) -> bool:
            packet_size = min(len(data), client.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)) + PACKET_HEADER_SIZE
            return any(packet_size > mtu and host in list_hosts() for host, mtu in self.host_mtus.items())

        def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            carries_steps = False
            with suppress(OSError):
                while True:
                    data = source.recv(65536)
                    while is_stalled() and not self.stop_event.wait(0.01):
                        pass
                    if exceeds_mtu(data):
                        # A reply to a handshake can have been read together with the message that follows it.
                        destination.sendall(data[:min(self.host_mtus.values(), default=0) // 2])
                        self.stop_event.wait(TCP_USER_TIMEOUT_S)
                        source.shutdown(socket.SHUT_RDWR)
                        break
                    if server_host == self.black_hole_host and len(data) > 1400 and not carries_steps:
                        carries_steps = bool(data := withhold_bytes(source, data))
                    if not data:
                        break
                    split_index = len(data) // 2 if self.generator.random() < self.fault_ratio else 0
                    if split_index > 0:
                        destination.sendall(data[:split_index])
                        self.stop_event.wait(0.001)
                    destination.sendall(data[split_index:])
            with suppress(OSError):
                destination.shutdown(socket.SHUT_WR)

        with client, suppress(OSError), socket.create_connection(("127.0.0.2", client.getsockname()[1])) as server:
            self.open_connections[server_host].append(client)
            reverse_thread = threading.Thread(target=copy_bytes, args=(server, client), daemon=True)
            reverse_thread.start()
            copy_bytes(client, server)
            reverse_thread.join()
            self.open_connections[server_host].remove(client)

    def write_placement(self, name: str, settings: str, shares: dict[str, str]) -> Path:
        """Writes the placement file of host `name`. The key HOST_share replaces that host's share."""
        text = settings + "\n"
        for host, share in self.shares.items():
            address = "127.0.0.2" if host == name else "127.0.0.1"
            port = self.sockets[host].getsockname()[1]
            text += f'[[host]]\nname = "{host}"\naddress = "{address}"\nport = {port}\n'
            text += shares.get(f"{host}_share", share) + "\n"
        return write_scenario(text, f"{name}.toml")

    @contextmanager
    def start_host(
        self, name: str, *arguments: object, settings: str = "failure_timeout_ms = 1000", **shares: str
    ) -> Iterator[subprocess.Popen[str]]:
        """Runs scenario.toml in the directory `name`. The keyword HOST_share replaces that host's share."""
        placement = self.write_placement(name, settings, shares)
        with start_peerex(
            "host", "scenario.toml", "--placement", placement, "--name", name, "--output", name, "--jobs", 1, *arguments
        ) as process:
            self.process_ids[name] = process.pid
            yield process

    @contextmanager
    def start_hosts(
        self, *arguments: object, names: Iterable[str] = (), **options: str
    ) -> Iterator[dict[str, subprocess.Popen[str]]]:
        """Starts the hosts `names`, or all."""
        with ExitStack() as stack:
            names = names or self.shares
            yield {name: stack.enter_context(self.start_host(name, *arguments, **options)) for name in names}


@contextmanager
def start_proxy(shares: dict[str, str]) -> Iterator[Proxy]:
    """`shares` maps each host's name to its lines in the placement file."""
    run_peerex("keygen", "plant.key")
    proxy = Proxy(shares)
    proxy.start()
    try:
        yield proxy
    finally:
        proxy.stop_event.set()
        proxy.join()
        for bound_socket in [*proxy.sockets.values(), *proxy.listeners.values()]:
            bound_socket.close()
