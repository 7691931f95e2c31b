"""Clients that read setpoints by every interface, and the promise that none of them sees a reverted one."""

import contextlib
import json
import random
import struct
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial

from .client_record import Read, check_reads
from .clients import REPLY_TIMEOUT_S, Clients, exchange_modbus, run_threads
from .evidence import GATEWAYS
from .plant import TRANSPORT_ERRORS, Gateways
from .setpoint_promise import APPLY_LIMIT_US, Attempt, RunningMaximum

READ_INTERVAL_S = 0.02


@dataclass(frozen=True)
class DisplayedSetpoint:
    """A version that a gateway showed without marking it stale, at plant time time_us or later."""

    unit: str
    interface: str
    time_us: float
    version: int


def check_displayed_setpoints(attempts: list[Attempt], displayed: list[DisplayedSetpoint]) -> Iterator[str]:
    """Checks one unit in one run: from 5 cycles after an acknowledgement, no older version is shown as current."""
    required = RunningMaximum([(-1 if item.is_from_earlier_run else item.replied_us + APPLY_LIMIT_US, item.version)
                               for item in attempts if item.version is not None and item.replied_us is not None])
    return (f"older than an acknowledgement: {item}" for item in displayed
            if item.version < required.get_version_before(item.time_us))


class Readers:
    """The readers of one run."""

    def __init__(self, plant: Gateways, clients: Clients) -> None:
        self.plant = plant
        self.clients = clients
        self.quorum_reads: list[Read] = []
        self.displayed: list[DisplayedSetpoint] = []

    def read_displayed_setpoints(self, gateway_index: int, unit: str) -> None:
        http_status, body = self.plant.send_request(gateway_index, "status", None, REPLY_TIMEOUT_S)
        if http_status != 200:
            return
        status = json.loads(body)
        time_us = 1000 * status["plant_ms"]
        self.displayed += [DisplayedSetpoint(item["name"], "HTTP", time_us, item["setpoint"]["version"])
                           for item in status["units"] if not item["stale"] and item["setpoint"]]
        # Input registers 16 to 21: the version, the mode and the stale flag.
        reply = exchange_modbus(self.plant, gateway_index, struct.pack(">BBHH", int(unit[1:]), 4, 16, 6))
        if reply[1] == 4:
            version, _, is_stale = struct.unpack(">QHH", reply[3:])
            self.displayed += [] if is_stale else [DisplayedSetpoint(unit, "Modbus", time_us, version)]

    def read_by_quorum(self, gateway_index: int, unit: str) -> None:
        if read := fetch_setpoint(self.plant, gateway_index, unit):
            self.quorum_reads.append(read)

    def run_reader(self, gateway_index: int, uses_quorum: bool, stop_event: threading.Event) -> None:
        generator = random.Random(gateway_index)
        read_unit = self.read_by_quorum if uses_quorum else self.read_displayed_setpoints
        while not stop_event.wait(READ_INTERVAL_S):
            with contextlib.suppress(*TRANSPORT_ERRORS):
                read_unit(gateway_index, generator.choices(self.clients.units, self.clients.weights)[0])

    def generate_load(self) -> contextlib.AbstractContextManager[None]:
        return run_threads([partial(self.run_reader, index, uses_quorum)
                            for index in range(len(GATEWAYS)) for uses_quorum in (False, True)])

    def find_violations(self) -> list[str]:
        violations = []
        if not self.quorum_reads or len({item.interface for item in self.displayed}) < 2:
            violations.append("an interface answered no read")
        for unit in self.clients.units:
            attempts = [attempt for attempt in self.clients.attempts if attempt.unit == unit]
            violations += check_reads(attempts, [read for read in self.quorum_reads if read.unit == unit])
            violations += check_displayed_setpoints(attempts, [item for item in self.displayed if item.unit == unit])
        return violations


def fetch_setpoint(plant: Gateways, gateway_index: int, unit: str) -> Read | None:
    """Returns the result of a quorum read, or None if it failed."""
    sent_time = time.monotonic()
    with contextlib.suppress(*TRANSPORT_ERRORS):
        status, body = plant.send_request(gateway_index, f"units/{unit}/setpoint", None, REPLY_TIMEOUT_S)
        if status == 200:
            reply = json.loads(body)
            return Read(unit, sent_time, time.monotonic(), reply["version"], reply["value_pu"])
    return None
