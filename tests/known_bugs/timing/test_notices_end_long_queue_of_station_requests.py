"""Without a fault or a client timeout, one more station request ends some of a long queue of the same gateway."""

import collections
import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.check import IS_CONTROL, Finding, run_check
from harness.plant import Plant

UNIT_COUNT = 12
REQUEST_COUNT = 48
LATER_REQUEST_DELAY_S = 0.35


def check_burst(root: Path) -> Finding:
    plant = Plant(root / "plant").start("--set", f"plant.unit_count={UNIT_COUNT}", "--speed", "0.02")
    plant.set_setpoint("u01", 1.0)

    def send_target(index: int) -> str:
        body = {"mode": "bus_voltage", "value_pu": 1 + index * 1e-5}
        reply = json.loads(plant.send_request("station/setpoint", body, timeout_s=120)[1])
        return f"{reply['result']} {reply.get('reason', '')}".strip()

    with ThreadPoolExecutor(REQUEST_COUNT + 1) as pool:
        futures = [pool.submit(send_target, index) for index in range(REQUEST_COUNT)]
        if not IS_CONTROL:
            time.sleep(LATER_REQUEST_DELAY_S)
        futures.append(pool.submit(send_target, REQUEST_COUNT))
    result_counts = collections.Counter(future.result() for future in futures)
    plant.kill()
    return set(result_counts) != {"acknowledged"}, f"results of the station requests: {dict(result_counts)}"


run_check(check_burst)
