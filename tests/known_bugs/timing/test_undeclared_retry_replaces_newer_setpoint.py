"""A gateway dies before it reads an attempt, and the retry follows a newer setpoint. --control declares the retry."""

import contextlib
import os
import signal

from harness.check import IS_CONTROL, run_check, wait_for_value
from harness.gateways import Plant

PATH = "units/u01/setpoint"
REQUEST = {"value_pu": 1.005, "request_id": "shift"}


def check_bug(_):
    with Plant("plant.unit_count=1") as plant:
        process_id = plant.get_process_id("gateway1")
        os.kill(process_id, signal.SIGSTOP)
        with contextlib.suppress(TimeoutError):
            plant.send_request(0, PATH, REQUEST, timeout_s=0.5)
        os.kill(process_id, signal.SIGKILL)
        wait_for_value(lambda: plant.post_json(1, PATH, {"value_pu": 0.995}), "the newer setpoint")
        plant.send_request(1, PATH, REQUEST | ({"attempt": "retry"} if IS_CONTROL else {}))
        value_pu = plant.get_json(1, PATH)["value_pu"]
        return value_pu != 0.995, f"after the retry, the setpoint is {value_pu}; expected 0.995"


if __name__ == "__main__":
    run_check(check_bug)
