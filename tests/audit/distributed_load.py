"""Loads a plant on several hosts from outside, and judges it by its clients' own record.

python3 -m audit.distributed_load --token-file FILE --duration-s 120 GATEWAY1_ADDRESS GATEWAY2_ADDRESS
"""

import argparse
import contextlib
import itertools
import json
import math
import random
import socket
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

from .client_record import ClientRecord, Trigger, is_valid_voltage
from .clients import MODBUS_CLIENT_COUNT, REPLY_TIMEOUT_S, SINGLE_ATTEMPT_CLIENT_COUNT, Clients, run_threads
from .evidence import GATEWAYS
from .plant import STALL_TIMEOUT_S, TRANSPORT_ERRORS, Gateways
from .readers import fetch_setpoint

RETRY_INTERVAL_S = 0.05
POLL_INTERVAL_S = 0.02
RECORD_POLL_INTERVAL_S = 1
TRIGGER_INTERVAL_MS = 500
RECORD_PAGE_SIZE = 1000


def run_tasks(tasks: list[tuple[Callable[[], object], float]]) -> contextlib.AbstractContextManager[None]:
    """Calls each function repeatedly on a thread of its own, with its interval."""
    def repeat_task(task: Callable[[], object], interval_s: float, stop_event: threading.Event) -> None:
        while not stop_event.wait(interval_s):
            task()

    return run_threads([partial(repeat_task, *task) for task in tasks])


class PersistentClients(Clients):
    """Each client alternates between the gateways until its setpoint is acknowledged, and records the wait."""

    def __init__(self, units: list[str], seed: int) -> None:
        super().__init__(units, seed)
        self.waits_s: list[float] = []

    def send_next_request(self, plant: Gateways, client_index: int, stop_event: threading.Event) -> None:
        generator = self.generators[client_index]
        if generator.random() < 0.2:
            return super().send_next_request(plant, client_index, stop_event)
        uses_modbus = client_index < MODBUS_CLIENT_COUNT
        has_request_id = client_index >= SINGLE_ATTEMPT_CLIENT_COUNT
        request, start_time = self.create_request(generator), time.monotonic()
        while True:
            attempt = request if has_request_id or uses_modbus else replace(request, request_id="")
            result = self.send_attempt(plant, attempt, uses_modbus)
            if not is_valid_voltage(request):
                return
            if result == "acknowledged" or stop_event.wait(RETRY_INTERVAL_S):
                return self.waits_s.append(time.monotonic() - start_time)
            other_gateway = GATEWAYS[1 - GATEWAYS.index(request.gateway)]
            # Without a request id, a repetition is a new request.
            while not has_request_id and not is_valid_voltage(request := replace(
                    self.create_request(generator), unit=request.unit)):
                pass
            request = replace(request, gateway=other_gateway)


class DistributedLoad:
    def __init__(self, plant: Gateways, seed: int, post_trigger_ms: float) -> None:
        self.plant = plant
        self.generator = random.Random(seed)
        self.record = ClientRecord(post_trigger_ms=post_trigger_ms)
        self.loaded_plant_ms = 0.0
        self.run_number, self.simulator_host, self.run_time_ms = 0, "", 0.0
        self.units = [unit["name"] for unit in self.wait_for_document("status")["units"]]
        self.clients = PersistentClients(self.units, seed)

    def fetch_body(self, gateway_index: int, path: str, body: object = None, timeout_s: float = REPLY_TIMEOUT_S
                   ) -> bytes | None:
        with contextlib.suppress(*TRANSPORT_ERRORS):
            status, content = self.plant.send_request(gateway_index, path, body, timeout_s)
            return content if status == 200 else None
        return None

    def wait_for_document(self, path: str) -> Any:
        deadline = time.monotonic() + STALL_TIMEOUT_S
        while (body := self.fetch_body(self.generator.randrange(len(GATEWAYS)), path)) is None:
            if time.monotonic() > deadline:
                raise TimeoutError(f"no gateway has answered {path} for {STALL_TIMEOUT_S} s")
            time.sleep(RETRY_INTERVAL_S)
        return json.loads(body)

    def poll_status(self, gateway_index: int) -> None:
        """Keeps plant.time_ms at the sum of all runs' plant times."""
        if (body := self.fetch_body(gateway_index, "status", timeout_s=1)) is None:
            return
        status = json.loads(body)
        with self.record.lock:
            durations_ms, first_cycle = self.record.run_durations_ms, status["run"]["first_cycle"]
            durations_ms[first_cycle] = max(durations_ms.get(first_cycle, 0), status["plant_ms"])
            if status["run"]["number"] > self.run_number:
                self.run_number, self.simulator_host = status["run"]["number"], status["run"]["simulator_host"]
                self.run_time_ms = max(status["plant_ms"], 0)
            if status["run"]["number"] == self.run_number and status["plant_ms"] > self.run_time_ms:
                self.plant.time_ms += status["plant_ms"] - self.run_time_ms
                self.run_time_ms = status["plant_ms"]

    def read_setpoint(self, gateway_index: int, unit: str) -> bool:
        if read := fetch_setpoint(self.plant, gateway_index, unit):
            self.record.reads.append(read)
        return read is not None

    def trigger_record(self) -> None:
        if self.plant.time_ms < TRIGGER_INTERVAL_MS * len(self.record.triggers):
            return
        unit = self.generator.choice(self.units)
        event = {"type": "trigger_record", "target": unit}
        if body := self.fetch_body(self.generator.randrange(len(GATEWAYS)), "faults", event):
            self.record.triggers.append(Trigger(unit, json.loads(body)["faults"][0]["start_ms"]))

    def list_records(self, gateway_index: int) -> dict[str, dict[str, Any]]:
        records: dict[str, dict[str, Any]] = {}
        # The list grows at its front, so a page can repeat earlier ones and add no name.
        offsets = itertools.count(0, RECORD_PAGE_SIZE)
        while body := self.fetch_body(gateway_index, f"records?offset={next(offsets)}"):
            page = json.loads(body)["records"]
            records.update((record["name"], record) for record in page)
            if len(page) < RECORD_PAGE_SIZE:
                break
        return records

    def download_record(self, gateway_index: int, name: str) -> bool:
        configuration, data = (self.fetch_body(gateway_index, f"records/{name}.{suffix}") for suffix in ("cfg", "dat"))
        if configuration is not None and data is not None:
            self.record.add_download(name, configuration, data)
        return configuration is not None and data is not None

    def download_new_records(self) -> None:
        gateway_index = self.generator.randrange(len(GATEWAYS))
        for name, record in self.list_records(gateway_index).items():
            if record["state"] == "complete" and name not in self.record.complete_names:
                self.record.complete_names.add(name)
                self.download_record(gateway_index, name)

    @contextlib.contextmanager
    def generate_load(self) -> Iterator[None]:
        """On exit, which needs every host running, it reads every setpoint and record through both gateways."""
        def read_random_unit(gateway_index: int) -> None:
            self.read_setpoint(gateway_index, self.generator.choices(self.units, self.clients.weights)[0])

        with run_tasks([(partial(self.poll_status, index), POLL_INTERVAL_S) for index in range(len(GATEWAYS))]):
            with self.clients.generate_load(self.plant), run_tasks([
                    (lambda: read_random_unit(0), POLL_INTERVAL_S), (lambda: read_random_unit(1), POLL_INTERVAL_S),
                    (self.trigger_record, RETRY_INTERVAL_S), (self.download_new_records, RECORD_POLL_INTERVAL_S)]):
                yield
            self.record.attempts = self.clients.attempts
            self.loaded_plant_ms = self.plant.time_ms
            self.read_final_state()

    def read_final_state(self) -> None:
        def wait_until(is_done: Callable[[], bool], description: str) -> None:
            while not is_done():
                if time.monotonic() > deadline:
                    return self.record.failures.append(f"timeout: {description}")
                time.sleep(RETRY_INTERVAL_S)

        def has_all_outcomes() -> bool:
            self.record.final_records = self.list_records(gateway_index)
            return not self.record.find_missing_records()

        for gateway_index in range(len(GATEWAYS)):
            deadline = time.monotonic() + 5 * STALL_TIMEOUT_S
            for unit in self.units:
                wait_until(lambda: self.read_setpoint(gateway_index, unit), f"the setpoint of {unit}")
            wait_until(has_all_outcomes, "an outcome of every record")
            for name, record in self.record.final_records.items():
                if record["state"] == "complete" and not self.download_record(gateway_index, name):
                    self.record.failures.append(f"{GATEWAYS[gateway_index]} cannot serve the complete record {name}")

    def summarize(self) -> dict[str, object]:
        waits_s = sorted(self.clients.waits_s)
        times = sorted(item.replied_time for item in self.record.attempts if item.result == "acknowledged")
        return {"violations": self.record.find_violations(), "run_count": self.run_number,
                "plant_s": self.loaded_plant_ms / 1000,
                "attempts": Counter(attempt.result for attempt in self.record.attempts),
                "wait_s": {name: round(waits_s[math.ceil(ratio * len(waits_s)) - 1], 3)
                           for name, ratio in (("p50", 0.5), ("p99", 0.99), ("max", 1))},
                "gaps_over_1_s": [round(end - start, 2) for start, end in zip(times, times[1:]) if end - start > 1],
                "takeover_s": [round(time_s, 2) for time_s in self.record.compute_takeover_times_s()],
                "read_count": len(self.record.reads), "trigger_count": len(self.record.triggers),
                "run_ms_after_lost_triggers": sorted({round(ms) for ms in self.record.list_lost_records().values()}),
                "records": Counter(f"{record['state']} {record['reason']}".strip()
                                   for record in self.record.final_records.values())}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("addresses", nargs=len(GATEWAYS))
    parser.add_argument("--token-file", type=Path, required=True)
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--http-port", type=int, default=8470)
    parser.add_argument("--modbus-port", type=int, default=5020)
    parser.add_argument("--post-trigger-ms", type=float, default=2000, help="the plant's recorder.post_trigger_ms")
    arguments = parser.parse_args()
    # A gateway refuses a name in the Host header.
    addresses = [socket.gethostbyname(address) for address in arguments.addresses]
    gateways = Gateways(addresses, [arguments.http_port, arguments.http_port + 1],
                        [arguments.modbus_port, arguments.modbus_port + 1], arguments.token_file.read_text().strip())
    load = DistributedLoad(gateways, arguments.seed, arguments.post_trigger_ms)
    with load.generate_load():
        time.sleep(arguments.duration_s)
    summary = load.summarize()
    print(json.dumps(summary))
    return 1 if summary["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
