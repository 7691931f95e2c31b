"""An IEC 60870-5-104 client whose frames Scapy's layer encodes and decodes."""

import socket
from collections.abc import Callable
from datetime import datetime, timezone
from typing import Any

from scapy.contrib.scada import iec104

from running_plant import TIMEOUT_S

SPONTANEOUS, ACTIVATION, CONFIRMATION, DEACTIVATION, TERMINATION, INTERROGATED = 3, 6, 7, 8, 10, 20
INTERROGATION_TYPE = 100
SEQUENCE_MODULUS = 32_768


def get_unix_ms(point: Any) -> float:
    minute = datetime(2000 + point.year, point.month, point.day_of_month, point.hours, point.minutes,
                      tzinfo=timezone.utc)
    assert minute.isoweekday() == point.weekday
    return minute.timestamp() * 1000 + int(point.sec_milli)


class Client:
    def __init__(self, port: int, address: str = "127.0.0.1") -> None:
        self.socket = socket.create_connection((address, port), TIMEOUT_S)
        self.stream = self.socket.makefile("rb")
        self.send_count = self.receive_count = 0
        self.received_frames: list[bytes] = []
        self.spontaneous_points: list[Any] = []
        self.socket.sendall(bytes(iec104.IEC104_U_Message(startdt_act=1)))
        assert self.read_frame().startdt_con == 1

    def read_frame(self) -> Any:
        header = self.stream.read(2)
        if not header:
            raise ConnectionResetError("the gateway has closed the connection")
        self.received_frames.append(header + self.stream.read(header[1]))
        return iec104.iec104_decode(self.received_frames[-1])

    def read_asdu(self) -> Any:
        while not isinstance(frame := self.read_frame(), iec104.IEC104_I_Message):
            if getattr(frame, "testfr_act", 0):
                self.socket.sendall(bytes(iec104.IEC104_U_Message(testfr_con=1)))
        return self.acknowledge_asdu(frame)

    def wait_for_function(self, name: str) -> None:
        """Reads until a frame without an ASDU has the flag `name`."""
        while not getattr(frame := self.read_frame(), name, 0):
            if isinstance(frame, iec104.IEC104_I_Message):
                self.acknowledge_asdu(frame)

    def acknowledge_asdu(self, frame: Any) -> Any:
        assert frame.tx_seq_num == self.receive_count
        self.receive_count = (self.receive_count + 1) % SEQUENCE_MODULUS
        self.socket.sendall(bytes(iec104.IEC104_S_Message(rx_seq_num=self.receive_count)))
        if frame.cot == SPONTANEOUS:
            self.spontaneous_points += frame.io
        return frame

    def read_reply(self) -> Any:
        while (frame := self.read_asdu()).cot == SPONTANEOUS:
            pass
        return frame

    def send_object(self, information_object: Any, **fields: int) -> None:
        fields = {"cot": ACTIVATION, "common_asdu_address": 1, **fields}
        self.socket.sendall(bytes(iec104.IEC104_I_Message_SingleIOA(
            tx_seq_num=self.send_count, rx_seq_num=self.receive_count, io=information_object, **fields)))
        self.send_count = (self.send_count + 1) % SEQUENCE_MODULUS

    def interrogate_station(self, **fields: int) -> dict[int, Any]:
        """Returns the points by address."""
        self.send_object(iec104.IEC104_IO_C_IC_NA_1_IOA(qoi=20), **fields)
        reply = self.read_reply()
        assert (reply.type_id, reply.cot, reply.ack, reply.common_asdu_address) == (INTERROGATION_TYPE, 7, 0, 1)
        points: dict[int, Any] = {}
        while (frame := self.read_reply()).cot == INTERROGATED:
            points |= {point.information_object_address: point for point in frame.io}
        assert (frame.type_id, frame.cot) == (INTERROGATION_TYPE, TERMINATION)
        return points

    def send_setpoint(self, address: int, value: float, is_selection: bool, **fields: int) -> None:
        self.send_object(iec104.IEC104_IO_C_SE_NC_1_IOA(information_object_address=address, scaled_value=value,
                                                        action=int(is_selection)), **fields)

    def read_confirmation(self) -> bool:
        """Returns whether it is positive."""
        reply = self.read_reply()
        assert reply.cot == CONFIRMATION
        return not reply.ack

    def select_setpoint(self, address: int, value: float, **fields: int) -> bool:
        self.send_setpoint(address, value, True, **fields)
        return self.read_confirmation()

    def execute_setpoint(self, address: int, value: float) -> bool:
        self.send_setpoint(address, value, False)
        is_confirmed = self.read_confirmation()
        assert not is_confirmed or self.read_reply().cot == TERMINATION
        return is_confirmed

    def write_setpoint(self, address: int, value: float) -> bool:
        return self.select_setpoint(address, value) and self.execute_setpoint(address, value)

    def wait_for_point(self, address: int, is_expected: Callable[[Any], bool]) -> Any:
        """Returns the first spontaneous report of `address` that is expected."""
        while True:
            for point in self.spontaneous_points:
                if point.information_object_address == address and is_expected(point):
                    return point
            self.read_asdu()
