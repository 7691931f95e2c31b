"""Counts the records that 20 station requests take in a gateway's log of ids. --control sends a unit's requests."""

import time

from harness.check import IS_CONTROL, run_check
from harness.plant import Plant

RECORD_BYTES = 32
REQUEST_COUNT = 20


def check_bug(root):
    plant = Plant(root / "plant").start("--set", "plant.unit_count=4")
    path, mode = ("units/u01/setpoint", "voltage") if IS_CONTROL else ("station/setpoint", "bus_voltage")
    time.sleep(1)
    for index in range(REQUEST_COUNT):
        plant.get_json(path, {"value_pu": 1.001, "mode": mode, "request_id": f"request-{index}"})
    plant.stop()
    content = (plant.directory / "nodes/gateway1/request_ids.store").read_bytes()
    record_count = sum(any(content[start:start + RECORD_BYTES]) for start in range(0, len(content), RECORD_BYTES))
    return record_count > 2 * REQUEST_COUNT, f"{REQUEST_COUNT} acknowledged ids take {record_count} records"


if __name__ == "__main__":
    run_check(check_bug)
