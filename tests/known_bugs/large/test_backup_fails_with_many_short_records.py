"""Backs up a running plant that has 33,600 records of just under 64 KiB.

It needs 4.5 GB in /dev/shm, and 17 GB of memory. With --control there are half as many.
"""

import re
from pathlib import Path

from harness.check import IS_CONTROL, run_check, wait_until
from harness.commands import run_program
from harness.daemons import send_request

TRIGGER_COUNT = 525 if IS_CONTROL else 1050
INTERVAL_MS = 50
SCENARIO = f"""
duration_ms = 100000
plant = {{ unit_count = 4, sensors_per_unit = 8, bridges_per_unit = 2 }}
recorder = {{ pre_trigger_ms = 192, post_trigger_ms = 20 }}

[[event]]
type = "trigger_record"
target = "u*"
at_ms = 300
repeat_count = {TRIGGER_COUNT}
repeat_interval_ms = {INTERVAL_MS}
"""


def check_bug(directory):
    (directory / "scenario.toml").write_text(SCENARIO)
    plant = Path("/dev/shm/plant")
    output = run_program("up", directory / "scenario.toml", "--directory", plant, "--speed", 100, "--jobs", 3).stdout
    process_id = re.search(r"as process (\d+)", output)[1]
    end_ms = TRIGGER_COUNT * INTERVAL_MS + 1500
    if not wait_until(lambda: send_request("127.0.0.1", "GET", "/api/v1/status")[1].get("plant_ms", 0) > end_ms, 900):
        raise RuntimeError(f"the plant has not reached {end_ms} ms")
    record_count = len(list(plant.glob("nodes/archive1/records/*.cfg")))
    if record_count != 32 * TRIGGER_COUNT:
        raise RuntimeError(f"archive1 has {record_count} records; expected {32 * TRIGGER_COUNT}")
    result = run_program("backup", directory / "plant.tar.zst", "--directory", plant, timeout_s=900, expected=None)
    peak_kib = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())[1])
    print(result.stdout, result.stderr, (plant / "operator/log").read_text())
    message = f"with {record_count} records, backup exits with {result.returncode}; peak memory {peak_kib >> 10} MiB"
    return result.returncode != 0, message


if __name__ == "__main__":
    run_check(check_bug)
