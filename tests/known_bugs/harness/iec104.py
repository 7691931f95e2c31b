"""A minimal IEC 60870-5-104 master."""

import calendar
import collections
import queue
import socket
import struct
import threading
from typing import Any

ALARM_NAMES = (
    "node_dead path_down bridge_holding peer_outvoted sensor_rejected record_lost disk_error "
    "observer_isolated voltage_measurement_lost incompatible_qos capacity_exceeded voltage_out_of_band "
    "unit_tripped lost_synchronism breaker_open limiter_active store_damaged setpoint_required link_down "
    "deadline_missed order_missing"
).split()


Point = collections.namedtuple("Point", "address value is_invalid is_not_topical unix_ms")


class Iec104Master:
    """`events` has every spontaneous point, and `image` the last point of each address."""

    def __init__(self, port: int) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), 10)
        self.socket.settimeout(None)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.lock = threading.Lock()
        self.send_count = self.receive_count = 0
        self.events: list[Point] = []
        self.image: dict[int, Point] = {}
        self.replies: queue.Queue[tuple[int, int, bool] | None] = queue.Queue()
        self.is_closed = False
        self.socket.sendall(bytes([0x68, 4, 7, 0, 0, 0]))
        threading.Thread(target=self.read_frames, daemon=True).start()

    def close(self) -> None:
        try:
            self.socket.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
        self.socket.close()

    def read_frames(self) -> None:
        try:
            with self.socket.makefile("rb") as stream:
                while len(header := stream.read(2)) == 2:
                    frame = stream.read(header[1])
                    with self.lock:
                        if frame[0] == 0x43:
                            self.socket.sendall(bytes([0x68, 4, 0x83, 0, 0, 0]))
                        if frame[0] & 1:
                            continue
                        self.receive_count = (self.receive_count + 1) % 32768
                        self.socket.sendall(struct.pack("<BBHH", 0x68, 4, 1, self.receive_count << 1))
                    self.parse_asdu(frame[4:])
        except OSError:
            pass
        self.is_closed = True
        self.replies.put(None)

    def parse_asdu(self, asdu: bytes) -> None:
        type_id, cause = asdu[0], asdu[2] & 63
        if type_id not in (1, 13, 30, 36):
            return self.replies.put((type_id, cause, not asdu[2] & 64))
        size = {1: 4, 13: 8, 30: 11, 36: 15}[type_id]
        for index in range(asdu[1] & 127):
            item = asdu[6 + index * size:6 + (index + 1) * size]
            is_single = type_id in (1, 30)
            value, quality = (bool(item[3] & 1), item[3]) if is_single else struct.unpack("<fB", item[3:8])
            unix_ms = None
            if type_id >= 30:
                milliseconds, minute, hour, day, month, year = struct.unpack("<HBBBBB", item[-7:])
                unix_ms = (
                    1000 * calendar.timegm((2000 + year, month, day & 31, hour & 31, minute & 63, 0)) + milliseconds
                )
            point = Point(int.from_bytes(item[:3], "little"), value, bool(quality & 128), bool(quality & 64), unix_ms)
            self.image[point.address] = point
            if cause == 3:
                self.events.append(point)

    def send_asdu(self, type_id: int, address: int, payload: bytes) -> None:
        asdu = struct.pack("<BBBBH", type_id, 1, 6, 0, 1) + address.to_bytes(3, "little") + payload
        with self.lock:
            self.socket.sendall(
                struct.pack("<BBHH", 0x68, 4 + len(asdu), self.send_count << 1, self.receive_count << 1) + asdu
            )
            self.send_count = (self.send_count + 1) % 32768

    def read_reply(self, timeout_s: float = 60) -> Any:
        """Returns whether the reply is positive, or None if there is none."""
        try:
            reply = self.replies.get(timeout=timeout_s)
        except queue.Empty:
            return None
        return reply and reply[2]

    def interrogate_station(self) -> dict[int, Point]:
        self.send_asdu(100, 0, b"\x14")
        if not (self.read_reply() and self.read_reply()):
            raise OSError("the general interrogation has no positive confirmation and termination")
        return dict(self.image)

    def select_setpoint(self, address: int, value: float, timeout_s: float = 60) -> Any:
        self.send_asdu(50, address, struct.pack("<fB", value, 128))
        return self.read_reply(timeout_s)

    def execute_setpoint(self, address: int, value: float, timeout_s: float = 60) -> Any:
        self.send_asdu(50, address, struct.pack("<fB", value, 0))
        is_confirmed = self.read_reply(timeout_s)
        if is_confirmed:
            self.read_reply(timeout_s)
        return is_confirmed
