"""Chooses the ports of the tests' servers."""

import random
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

# A port is unbound while its host is down, so an abstract socket of its name keeps parallel tests from choosing it.
PORT_RESERVATIONS: list[ExitStack] = []


@contextmanager
def release_new_ports() -> Iterator[None]:
    """Each reservation is a descriptor, and select() fails once a process has 1,024."""
    earlier_count = len(PORT_RESERVATIONS)
    try:
        yield
    finally:
        while len(PORT_RESERVATIONS) > earlier_count:
            PORT_RESERVATIONS.pop().close()


def find_free_ports(count: int) -> int:
    """Returns the first of `count` consecutive ports, below the kernel's ephemeral range."""
    while True:
        first_port = random.randrange(12000, 30000)
        with suppress(OSError), ExitStack() as sockets:
            for port in range(first_port, first_port + count):
                sockets.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0peerex-test-port-{port}")
                for address in ("127.0.0.1", "127.0.0.2", "127.0.0.3"):
                    with socket.socket() as probe:
                        probe.bind((address, port))
            PORT_RESERVATIONS.append(sockets.pop_all())
            return first_port
