"""Lists 9,600 records with `peerex records`, and compares the bytes that the gateways read with the size of the
indices.

With --control there are 720 records.
"""

import re
import time
from pathlib import Path

from harness.check import IS_CONTROL, run_check, wait_until
from harness.commands import run_program
from harness.daemons import send_request

TRIGGER_COUNT = 30 if IS_CONTROL else 400
MAX_PASS_COUNT = 8
SCENARIO = f"""
duration_ms = 100000
plant = {{ unit_count = 3, sensors_per_unit = 8, bridges_per_unit = 2 }}
recorder = {{ sample_rate_hz = 1000, pre_trigger_ms = 0, post_trigger_ms = 20 }}
[[event]]
type = "trigger_record"
target = "u*"
at_ms = 100
repeat_count = {TRIGGER_COUNT}
repeat_interval_ms = 40
"""


def count_read_bytes():
    gateways = [
        path.parent for path in Path("/proc").glob("[0-9]*/comm") if path.read_text().startswith("peerex:gateway")
    ]
    return sum(int(re.search(r"rchar: (\d+)", (gateway / "io").read_text())[1]) for gateway in gateways)


def check_bug(directory):
    (directory / "scenario.toml").write_text(SCENARIO)
    plant = Path("/dev/shm/plant")
    run_program("up", directory / "scenario.toml", "--directory", plant, "--speed", 100, "--jobs", 2)
    end_ms = TRIGGER_COUNT * 40 + 1000
    if not wait_until(lambda: send_request("127.0.0.1", "GET", "/api/v1/status")[1].get("plant_ms", 0) > end_ms, 600):
        raise RuntimeError(f"the plant has not reached {end_ms} ms")
    index_bytes = sum(path.stat().st_size for path in plant.glob("nodes/archive?/index.bin"))
    start_bytes, start_time = count_read_bytes(), time.monotonic()
    record_count = len(run_program("records", "--directory", plant).stdout.splitlines()) - 1
    duration_s, pass_count = time.monotonic() - start_time, (count_read_bytes() - start_bytes) / index_bytes
    return (
        pass_count > MAX_PASS_COUNT,
        f"listing {record_count} records took {duration_s:.2f} s and read the indices {pass_count:.0f} times",
    )


if __name__ == "__main__":
    run_check(check_bug)
