"""One setpoint attempt must have one audit entry, also if its gateway pauses while many other requests are logged."""

import csv
import io
from concurrent.futures import ThreadPoolExecutor

from harness.check import IS_CONTROL, run_check, wait_for_value
from harness.gateways import Plant

OTHER_REQUEST_COUNT = 3000 if IS_CONTROL else 4200


def check_bug(_):
    with Plant("plant.unit_count=1", options=("--speed", 0.05)) as plant, ThreadPoolExecutor(64) as executor:
        def list_entries():
            rows = csv.DictReader(io.StringIO(plant.get_json(1, "audit?format=csv").decode()))
            return [(row["id"], row["result"], row["reason"]) for row in rows if row["request_id"] == "paused"]

        attempt = executor.submit(plant.send_request, 0, "units/u01/setpoint",
                                  {"value_pu": 1.001, "request_id": "paused"}, timeout_s=100)
        wait_for_value(list_entries, "the attempt is logged")
        plant.check_command("fault", "pause", "gateway1")
        statuses = set(executor.map(lambda _: plant.send_request(1, "units/u01/setpoint", {"value_pu": 2})[0],
                                    range(OTHER_REQUEST_COUNT)))
        assert statuses == {422} and not attempt.done(), statuses
        plant.check_command("clear")
        result = attempt.result()[1]["result"]
        plant.wait_plant_ms(50)
        entries = list_entries()
        return len(entries) != 1, f"one attempt with the result {result} has the entries {entries}"


if __name__ == "__main__":
    run_check(check_bug)
