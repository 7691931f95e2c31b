"""A gateway's memory must not grow with the age of IEC 104 connections that send no setpoint command."""

import socket
import time

from harness.check import IS_CONTROL, run_check
from harness.gateways import Plant

CONNECTION_COUNT = 400
TEST_FRAME = bytes([0x68, 4, 0x43, 0, 0, 0])
WARM_UP_S, INTERVAL_S = 3, 6
MAX_GROWTH_KIB = 160


def read_memory_kib(process_id):
    with open(f"/proc/{process_id}/status") as file:
        return next(int(line.split()[1]) for line in file if line.startswith("RssAnon"))


def send_test_frames(connections, duration_s):
    """The control sends a frame every 5 s instead of every 60 ms."""
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        for connection in connections:
            connection.sendall(TEST_FRAME)
        for connection in connections:
            assert connection.recv(4096), "the gateway has closed a connection"
        time.sleep(5 if IS_CONTROL else 0.06)


def check_bug(_):
    with Plant("plant.unit_count=1") as plant:
        process_id = plant.get_process_id("gateway1")
        connections = [socket.create_connection(("127.0.0.1", plant.iec104_port), 10) for _ in range(CONNECTION_COUNT)]
        send_test_frames(connections, WARM_UP_S)
        growths_kib = []
        for _ in range(2):
            start_kib = read_memory_kib(process_id)
            send_test_frames(connections, INTERVAL_S)
            growths_kib.append(read_memory_kib(process_id) - start_kib)
        return (
            min(growths_kib) > MAX_GROWTH_KIB,
            (
                f"with {CONNECTION_COUNT} connections, gateway1 grew by {growths_kib} "
                f"KiB in two successive intervals of {INTERVAL_S} s"
            ),
        )


if __name__ == "__main__":
    run_check(check_bug)
