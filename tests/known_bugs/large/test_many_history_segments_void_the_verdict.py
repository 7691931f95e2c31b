"""Saves 1,050 checkpoints, as backups, before a running plant with `ulimit -Sn 1024` first checks its history.

With --control the soft limit of open files equals the hard limit.
"""

import re
import resource
from pathlib import Path

from harness.check import IS_CONTROL, run_check, wait_until
from harness.commands import run_program
from harness.daemons import send_request

CHECKPOINT_COUNT = 1050
END_MS = 420_000
HARD_LIMIT = resource.getrlimit(resource.RLIMIT_NOFILE)[1]


def get_plant_ms():
    return send_request("127.0.0.1", "GET", "/api/v1/status")[1].get("plant_ms", 0)


def check_bug(directory):
    if HARD_LIMIT < 4096:
        raise RuntimeError(f"the hard limit of open files is {HARD_LIMIT}; expected at least 4096")
    resource.setrlimit(resource.RLIMIT_NOFILE, (HARD_LIMIT if IS_CONTROL else 1024, HARD_LIMIT))
    plant, backup = Path("/dev/shm/plant"), Path("/dev/shm/plant.tar.zst")
    run_program(
        "up", "--directory", plant, "--set", "plant.unit_count=1", "--set", "plant.sensors_per_unit=3",
        "--set", "plant.bridges_per_unit=4", "--set", "recorder.sample_rate_hz=1000", "--speed", 100, "--jobs", 1,
        "--history-mib", 50,
    )
    for _ in range(CHECKPOINT_COUNT):
        run_program("backup", backup, "--directory", plant)
        backup.unlink()
    if not (plant / "history/main-000001.segment").exists():
        raise RuntimeError("the first check came before the last backup; raise --history-mib and END_MS")
    if not wait_until(lambda: get_plant_ms() > END_MS, 600):
        raise RuntimeError(f"the plant has not reached {END_MS} ms")
    print((plant / "operator/log").read_text())
    result = run_program("down", "--directory", plant, expected=None)
    verdict = re.search(r"^Verdict: (.*)$", result.stdout, re.MULTILINE)[1]
    return not verdict.startswith("pass"), f"down exits with {result.returncode} and the verdict {verdict}"


if __name__ == "__main__":
    run_check(check_bug)
