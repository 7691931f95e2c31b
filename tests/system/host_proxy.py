"""Joins hosts on loopback through a proxy that can damage their traffic."""

import random
import select
import socket
import subprocess
import threading
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager

from background import start_peerex
from program import run_peerex, write_scenario


def bind_socket() -> socket.socket:
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp_socket.bind(("127.0.0.1", 0))
    return udp_socket


class Proxy(threading.Thread):
    """Forwards datagrams from 127.0.0.1:PORT to the host at 127.0.0.2:PORT."""

    def __init__(self, shares: dict[str, str]) -> None:
        super().__init__()
        self.shares = shares
        self.sockets = {name: bind_socket() for name in shares}
        self.fault_ratio = 0.0
        self.is_cut = False
        # This host can send but receives nothing.
        self.unreachable_host = ""
        self.is_stopping = False
        self.max_datagram_size = 0

    def run(self) -> None:
        generator = random.Random(1)
        delayed = []
        while not self.is_stopping:
            for udp_socket in select.select(self.sockets.values(), [], [], 0.05)[0]:
                datagram = (udp_socket.recv(65536), ("127.0.0.2", udp_socket.getsockname()[1]))
                self.max_datagram_size = max(self.max_datagram_size, len(datagram[0]))
                if self.is_cut or udp_socket is self.sockets.get(self.unreachable_host):
                    continue
                fault = generator.choice(["drop", "delay", "repeat"]) if generator.random() < self.fault_ratio else ""
                if fault == "delay":
                    delayed.append(datagram)
                elif fault != "drop":
                    for payload, address in [datagram] * (2 if fault == "repeat" else 1) + delayed:
                        udp_socket.sendto(payload, address)
                    delayed.clear()

    def start_host(
        self, name: str, *arguments: object, settings: str = "failure_timeout_ms = 1000", **shares: str
    ) -> AbstractContextManager[subprocess.Popen[str]]:
        """Runs scenario.toml in the directory `name`. The keyword HOST_share replaces that host's share."""
        text = settings + "\n"
        for host, share in self.shares.items():
            address = "127.0.0.2" if host == name else "127.0.0.1"
            port = self.sockets[host].getsockname()[1]
            text += f'[[host]]\nname = "{host}"\naddress = "{address}"\nport = {port}\n'
            text += shares.get(f"{host}_share", share) + "\n"
        placement = write_scenario(text, f"{name}.toml")
        return start_peerex(
            "host", "scenario.toml", "--placement", placement, "--name", name, "--output", name, "--jobs", 1, *arguments
        )


@contextmanager
def start_proxy(shares: dict[str, str]) -> Iterator[Proxy]:
    """`shares` maps each host's name to its lines in the placement file."""
    run_peerex("keygen", "plant.key")
    proxy = Proxy(shares)
    proxy.start()
    try:
        yield proxy
    finally:
        proxy.is_stopping = True
        proxy.join()
        for udp_socket in proxy.sockets.values():
            udp_socket.close()
