"""Clients that mix station requests with units' requests, retries and reused ids, under cuts of the network."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from .plant import STALL_TIMEOUT_S, Plant, poll_until
from .station_record import JOINT_MODE, STATION, StationAttempt, StationRead, StationRequest

# Above the lifespan of a write, and the period of a status.
SETTLING_MS = 120


class StationClients:
    def __init__(self, plant: Plant, units: list[str], seed: int) -> None:
        self.plant, self.units, self.random = plant, units, random.Random(seed)
        self.requests: list[StationRequest] = []
        self.reads: list[StationRead] = []

    def fetch_json(self, gateway_index: int, path: str) -> dict[str, Any]:
        def fetch_document() -> dict[str, Any] | None:
            document: dict[str, Any] | None = self.plant.fetch_json(gateway_index, path, timeout_s=STALL_TIMEOUT_S)
            return document

        return poll_until(fetch_document, path)

    def draw_request(self) -> StationRequest:
        subject = self.random.choice([STATION, self.random.choice(self.units)])
        mode = self.random.choice([JOINT_MODE, JOINT_MODE, "off" if subject == STATION else "voltage"])
        number = len(self.requests) + 1
        version = self.fetch_json(self.random.randrange(2), "status")[STATION].get("version", 0)
        request_ids = [None, f"own-{number}", f"px-{version}-{number}"]
        # Every unit has bound the id of an acknowledged station request, so a reuse of it must be refused.
        request_ids += [request.request_id for request in self.requests if request.subject == STATION
                        and request.attempts and request.attempts[0].result == "acknowledged"][-1:]
        value_pu = round(1 + number * 1e-5, 5)
        self.requests.append(StationRequest(subject, mode, value_pu, self.random.choice(request_ids)))
        return self.requests[-1]

    def send_attempt(self, request: StationRequest, gateway_index: int, declares_retry: bool) -> None:
        body: dict[str, object] = {"mode": request.mode, "value_pu": request.value_pu}
        if request.request_id:
            body["request_id"] = request.request_id
        if request.attempts and declares_retry:
            body["attempt"] = "retry"
        path = "station/setpoint" if request.subject == STATION else f"units/{request.subject}/setpoint"
        sent_time = time.monotonic()
        reply = json.loads(self.plant.send_request(gateway_index, path, body, STALL_TIMEOUT_S)[1])
        units = reply.get("units", {request.subject: reply})
        request.request_id = request.request_id or reply.get("request_id")
        request.attempts.append(StationAttempt(sent_time, time.monotonic(), reply["result"],
                                               {unit: entry["result"] for unit, entry in units.items()}))

    def send_concurrently(self, requests: list[StationRequest]) -> None:
        with ThreadPoolExecutor(max(len(requests), 1)) as executor:
            futures = [executor.submit(self.send_attempt, request, self.random.randrange(2), self.random.random() < 0.5)
                       for request in requests]
        for future in futures:
            future.result()

    def send_new_requests(self, max_count: int) -> None:
        self.send_concurrently([self.draw_request() for _ in range(self.random.randint(1, max_count))])

    def read_registers(self) -> None:
        self.plant.wait_until(self.fetch_json(0, "status")["plant_ms"] + SETTLING_MS)
        for unit in self.units:
            sent_time = time.monotonic()
            setpoint = self.fetch_json(self.random.randrange(2), f"units/{unit}/setpoint")
            self.reads.append(StationRead(unit, sent_time, setpoint["value_pu"]))
        for gateway_index in range(2):
            def fetch_current_station(index: int = gateway_index) -> dict[str, Any] | None:
                status = self.fetch_json(index, "status")
                return None if any(unit["stale"] for unit in status["units"]) else dict(status[STATION])

            sent_time = time.monotonic()
            if (station := poll_until(fetch_current_station, "a current status"))["mode"] != "off":
                self.reads.append(StationRead(STATION, sent_time, station["value_pu"]))

    def run_round(self) -> None:
        """Sends requests during a cut and after it, and then repeats old ones."""
        unit, gateway = self.random.choice(self.units), f"gateway{self.random.randint(1, 2)}"
        cut = self.random.choice([[gateway], [f"{unit}.c1", f"{unit}.c2"], [gateway, f"from={unit}.*"]])
        self.plant.run_command("fault", "isolate", *cut)
        self.send_new_requests(3)
        self.plant.run_command("clear")
        self.read_registers()
        self.send_new_requests(2)
        self.read_registers()
        repeatable = [request for request in self.requests[-8:] if request.request_id]
        self.send_concurrently([request for request in repeatable
                                if request.attempts[-1].result == "unknown" or self.random.random() < 0.2])
        self.read_registers()
