"""Outside clients that send setpoints over HTTP, and the check of what they recorded."""

import itertools
import random
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from http.client import HTTPException

from running_plant import RunningPlant

CLIENT_COUNT = 20
RATE_PER_PLANT_S = 200
ZIPF_EXPONENT = 1.1
APPLY_LIMIT_MS = 5


@dataclass
class Acknowledgement:
    unit: str
    value_pu: float
    version: int
    plant_ms: float
    latency_ms: float
    attempt_count: int
    sent_wall_s: float
    replied_wall_s: float


def write_setpoint(plant: RunningPlant, index: int, unit: str) -> Acknowledgement:
    """Repeats the request through the other gateway until it is acknowledged."""
    value_pu = 1 + index * 1e-6
    body = {"value_pu": value_pu, "request_id": f"load-{index}"}
    sent_wall_s = time.monotonic()
    for attempt in range(6):
        try:
            status, reply = plant.send_request(f"units/{unit}/setpoint", body, (index + attempt) % 2)
        except (OSError, HTTPException):
            continue
        assert reply["result"] != "refused", reply
        if status == 200:
            return Acknowledgement(unit, value_pu, reply["version"], reply["plant_ms"], reply["latency_ms"],
                                   attempt + 1, sent_wall_s, time.monotonic())
    raise AssertionError(f"request {index} was never acknowledged")


def run_setpoint_load(
    plant: RunningPlant, request_count: int, actions: Mapping[int, Callable[[], None]], seed: int = 1
) -> list[Acknowledgement]:
    """Sends Poisson traffic in plant time, which it reads from gateway2. Calls actions[n] after sending request n."""
    generator = random.Random(seed)
    status = plant.fetch_json("status", 1)
    units = [unit["name"] for unit in status["units"]]
    weights = [rank ** -ZIPF_EXPONENT for rank in range(1, len(units) + 1)]
    due_ms = status["plant_ms"]
    with ThreadPoolExecutor(CLIENT_COUNT) as clients:
        futures = []
        for index, unit in enumerate(generator.choices(units, weights, k=request_count)):
            due_ms += 1000 * generator.expovariate(RATE_PER_PLANT_S)
            while plant.fetch_json("units/u01", 1)["plant_ms"] < due_ms:
                time.sleep(0.003)
            futures.append(clients.submit(write_setpoint, plant, index, unit))
            actions.get(index, lambda: None)()
        return [future.result() for future in futures]


def check_setpoint_promise(plant: RunningPlant, acknowledgements: list[Acknowledgement]) -> None:
    """Checks the clients' record against itself, and against the controllers' history of the stopped plant."""
    for first, second in itertools.permutations(acknowledgements, 2):
        if first.unit == second.unit:
            assert first.version != second.version
            assert first.version < second.version or first.replied_wall_s > second.sent_wall_s

    for unit in {acknowledgement.unit for acknowledgement in acknowledgements}:
        pending = sorted((entry for entry in acknowledgements if entry.unit == unit), key=lambda entry: -entry.plant_ms)
        values = {entry.version: entry.value_pu for entry in pending}
        rows = plant.export_table("controllers", "--unit", unit, "--from-ms", pending[-1].plant_ms)
        required_version = 0
        for row in sorted(rows, key=lambda row: float(row["time_us"])):
            while pending and pending[-1].plant_ms + APPLY_LIMIT_MS <= float(row["time_us"]) / 1000:
                required_version = max(required_version, pending.pop().version)
            if row["state"] == "driving" and required_version:
                assert int(row["setpoint_version"]) >= required_version, row
                assert float(row["setpoint_pu"]) == values[int(row["setpoint_version"])], row
        assert pending == []
