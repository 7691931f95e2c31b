"""200 clients with timeouts of 1.5 s write to a plant at speed 0.03. --control has two clients."""

import contextlib
import http.client
import time
from concurrent.futures import ThreadPoolExecutor

from harness.check import IS_CONTROL, run_check
from harness.plant import Plant

CLIENT_COUNT = 2 if IS_CONTROL else 200


def check_bug(root):
    plant = Plant(root / "plant").start("--set", "plant.unit_count=1", "--speed", 0.03)
    plant.set_setpoint("u01", 1.001)
    start_s = time.monotonic()

    def count_late_acknowledgements(index):
        count = 0
        while time.monotonic() < start_s + 12:
            with contextlib.suppress(OSError, http.client.HTTPException):
                status, _ = plant.send_request("units/u01/setpoint", {"value_pu": 1.001}, timeout_s=1.5,
                                               gateway=index % 2)
                count += status == 200 and time.monotonic() > start_s + 6
            time.sleep(0.1)
        return count

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        count = sum(executor.map(count_late_acknowledgements, range(CLIENT_COUNT)))
    return count == 0, f"{count} setpoints were acknowledged in the last 6 s"


if __name__ == "__main__":
    run_check(check_bug)
