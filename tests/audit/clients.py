"""HTTP, Modbus and command-line clients that send setpoints and record every attempt."""

import contextlib
import itertools
import json
import math
import random
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, replace
from functools import partial
from pathlib import Path

from .evidence import GATEWAYS, run_process
from .plant import TRANSPORT_ERRORS, Gateways, Plant
from .setpoint_promise import ANY_GATEWAY, Attempt

CLIENT_COUNT = 20
MODBUS_CLIENT_COUNT = 6
# The Modbus clients, and two HTTP clients that send no request_id.
SINGLE_ATTEMPT_CLIENT_COUNT = 8
RATE_PER_S = 200
ZIPF_EXPONENT = 1.1
REPLY_TIMEOUT_S = 3
MAX_ATTEMPT_COUNT = 4
VALUE_COUNT = 65536
HTTP_RESULTS = {200: "acknowledged", 400: "refused", 409: "refused", 422: "refused", 503: "refused", 504: "unknown"}
COMMAND_RESULTS = ["acknowledged", "refused", "refused", "unknown"]
MODBUS_RESULTS = {3: "refused", 6: "refused", 11: "unknown"}


@contextlib.contextmanager
def run_threads(functions: Sequence[Callable[[threading.Event], None]]) -> Iterator[None]:
    """Calls each function on a thread of its own, with an event that is set on exit."""
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(function, stop_event) for function in functions]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def send_http(plant: Gateways, attempt: Attempt) -> Attempt:
    body: dict[str, object] = {"value_pu": attempt.value_pu}
    if attempt.request_id:
        body["request_id"] = attempt.request_id
    status, text = plant.send_request(GATEWAYS.index(attempt.gateway), f"units/{attempt.unit}/setpoint", body,
                                      REPLY_TIMEOUT_S)
    reply = json.loads(text)
    # The port's limit refuses a request before it knows whether that has an id.
    if (status, reply.get("result"), reply.get("reason")) == (503, "unknown", "overloaded"):
        return replace(attempt, result="unknown", reason="overloaded")
    if (status not in HTTP_RESULTS or reply.get("result", "refused") != HTTP_RESULTS[status]
            or (status == 503 and attempt.request_id)):
        raise ValueError(f"undocumented reply to {attempt}: status {status}, body {reply}")
    if status == 200:
        attempt = replace(attempt, version=int(reply["version"]), replied_us=1000 * reply["plant_ms"])
    return replace(attempt, result=HTTP_RESULTS[status], reason=reply.get("reason", ""))


def exchange_modbus(plant: Gateways, gateway_index: int, request: bytes) -> bytes:
    """The request and the reply begin with the unit id and the function."""
    address = (plant.get_address(gateway_index), plant.modbus_ports[gateway_index])
    with socket.create_connection(address, REPLY_TIMEOUT_S) as connection, connection.makefile("rb") as stream:
        connection.sendall(struct.pack(">HHH", 1, 0, len(request)) + request)
        reply = stream.read(int.from_bytes(stream.read(6)[4:], "big"))
    if not reply:
        raise ConnectionResetError("the gateway closed the connection")
    return reply


def send_modbus(plant: Gateways, attempt: Attempt) -> Attempt:
    """Writes holding registers 0 and 1 with function 16."""
    request = struct.pack(">BBHHBf", int(attempt.unit[1:]), 16, 0, 2, 4, attempt.value_pu)
    reply = exchange_modbus(plant, GATEWAYS.index(attempt.gateway), request)
    if reply == request[:6]:
        return replace(attempt, result="acknowledged")
    if reply[1] != 0x90 or reply[2] not in MODBUS_RESULTS:
        raise ValueError(f"undocumented reply to {attempt}: {reply.hex()}")
    return replace(attempt, result=MODBUS_RESULTS[reply[2]], reason=f"exception {reply[2]}")


class Clients:
    """The clients of one plant directory, over all of its runs."""

    def __init__(self, units: list[str], seed: int, client_count: int = CLIENT_COUNT) -> None:
        self.units = units
        self.weights = [1 / (rank + 1) ** ZIPF_EXPONENT for rank in range(len(units))]
        self.generators = [random.Random(f"{seed}/{index}") for index in range(client_count)]
        self.request_numbers = itertools.count(1)
        self.attempts: list[Attempt] = []

    def create_request(self, generator: random.Random) -> Attempt:
        """Each valid value is unique, exact in single precision, and within 0.4% of 1 pu but not 1."""
        number = next(self.request_numbers)
        if number >= VALUE_COUNT:
            raise OverflowError(f"the workload has only {VALUE_COUNT} distinct values")
        value_pu = 1 + ((number * 40503 + VALUE_COUNT // 2) % VALUE_COUNT - VALUE_COUNT // 2) / 2**23
        if generator.random() < 0.05:
            value_pu = generator.choice([math.nan, math.inf, -1.0, 0.0, 0.8999, 1.1001, 1e30])
        unit = generator.choices(self.units, self.weights)[0]
        return Attempt(f"audit-{number}", unit, value_pu, generator.choice(GATEWAYS), 0, 0, "unknown")

    def send_attempt(self, plant: Gateways, request: Attempt, uses_modbus: bool) -> Attempt:
        attempt = replace(request, sent_time=time.monotonic())
        if uses_modbus:
            attempt = replace(attempt, protocol="modbus", user="")
        try:
            attempt = (send_modbus if uses_modbus else send_http)(plant, attempt)
        except TRANSPORT_ERRORS as error:
            attempt = replace(attempt, result="no_reply", reason=type(error).__name__)
        self.attempts.append(replace(attempt, replied_time=time.monotonic()))
        return attempt

    def send_by_command(self, plant: Plant, request: Attempt) -> None:
        """The command chooses the gateway and the request id, and retries by itself."""
        sent_time = time.monotonic()
        process = run_process("setpoint", "--directory", plant.directory, "--", request.unit, request.value_pu)
        self.attempts.append(replace(
            request, request_id="", gateway=ANY_GATEWAY, sent_time=sent_time, replied_time=time.monotonic(),
            result=COMMAND_RESULTS[process.returncode], reason=f"exit status {process.returncode}",
            version=int(process.stdout.split("version ")[1]) if process.returncode == 0 else None))

    def send_to_both_gateways(self, plant: Gateways, request: Attempt) -> None:
        with ThreadPoolExecutor(len(GATEWAYS)) as executor:
            futures = [executor.submit(self.send_attempt, plant, replace(request, gateway=gateway), False)
                       for gateway in GATEWAYS]
        for future in futures:
            future.result()

    def send_with_retries(self, plant: Gateways, request: Attempt, generator: random.Random) -> None:
        """Retries through the other gateway after `unknown` or no reply, and sometimes after an acknowledgement."""
        for _ in range(MAX_ATTEMPT_COUNT):
            result = self.send_attempt(plant, request, uses_modbus=False).result
            request = replace(request, gateway=GATEWAYS[1 - GATEWAYS.index(request.gateway)])
            if result == "refused" or (result == "acknowledged" and generator.random() > 0.1):
                break
        if result == "acknowledged" and generator.random() < 0.05:
            conflict = replace(request, value_pu=self.create_request(generator).value_pu)
            self.send_attempt(plant, conflict, uses_modbus=False)
            self.send_to_both_gateways(plant, conflict)

    def send_next_request(self, plant: Gateways, client_index: int, stop_event: threading.Event) -> None:
        generator = self.generators[client_index]
        if client_index < MODBUS_CLIENT_COUNT:
            self.send_attempt(plant, self.create_request(generator), uses_modbus=True)
        elif client_index < SINGLE_ATTEMPT_CLIENT_COUNT:
            self.send_attempt(plant, replace(self.create_request(generator), request_id=""), uses_modbus=False)
        elif client_index == CLIENT_COUNT - 1 and isinstance(plant, Plant):
            self.send_by_command(plant, self.create_request(generator))
        elif generator.random() < 0.15:
            self.send_to_both_gateways(plant, self.create_request(generator))
        else:
            self.send_with_retries(plant, self.create_request(generator), generator)

    def run_client(self, plant: Gateways, client_index: int, stop_event: threading.Event) -> None:
        generator = self.generators[client_index]
        due_ms = plant.time_ms
        while not stop_event.wait(0.005):
            if plant.time_ms >= due_ms:
                due_ms += 1000 * generator.expovariate(RATE_PER_S / len(self.generators))
                self.send_next_request(plant, client_index, stop_event)

    def write_attempts(self, directory: Path) -> None:
        (directory / "clients.jsonl").write_text("".join(json.dumps(asdict(item)) + "\n" for item in self.attempts))

    @contextlib.contextmanager
    def generate_load(self, plant: Gateways) -> Iterator[None]:
        """Runs the clients against one run of the plant, paced by plant time."""
        self.attempts = [replace(attempt, is_from_earlier_run=True) for attempt in self.attempts]
        with run_threads([partial(self.run_client, plant, index) for index in range(len(self.generators))]):
            yield
