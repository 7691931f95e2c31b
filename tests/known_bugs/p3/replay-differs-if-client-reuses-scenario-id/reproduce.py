#!/usr/bin/env python3
"""Replays a run in which a client repeated a request id of the scenario. --control uses another id."""

import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path
from typing import Any

PROGRAM = os.path.abspath(os.environ.get("PEEREX", "peerex"))
IS_CONTROL = "--control" in sys.argv


def run_command(root: Path, *arguments: str, statuses: tuple[int, ...] = (0,),
                program: str = PROGRAM) -> "subprocess.CompletedProcess[str]":
    result = subprocess.run([program, *arguments], capture_output=True, text=True, timeout=200, cwd=root)
    if result.returncode not in statuses:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result


def find_port_pair() -> str:
    while True:
        with socket.socket() as first, socket.socket() as second:
            first.bind(("127.0.0.1", 0))
            port: int = first.getsockname()[1]
            try:
                second.bind(("127.0.0.1", port + 1))
            except (OSError, OverflowError):
                continue
            return str(port)


def start_plant(root: Path, *arguments: str, statuses: tuple[int, ...] = (0,),
                program: str = PROGRAM) -> "subprocess.CompletedProcess[str]":
    return run_command(root, "up", *arguments, "--http-port", find_port_pair(), "--modbus-port", find_port_pair(),
                       statuses=statuses, program=program)


def wait_for_plant_time(root: Path, time_ms: float, program: str = PROGRAM) -> Any:
    deadline = time.monotonic() + 200
    while time.monotonic() < deadline:
        status = json.loads(run_command(root, "status", "--json", program=program).stdout)
        if status["plant_ms"] >= time_ms:
            return status
        time.sleep(0.1)
    raise RuntimeError(f"the plant did not reach {time_ms} ms")


SCENARIO = """plant.unit_count = 1
[[event]]
at_ms = 50
type = "setpoint"
target = "u01"
value_pu = 1.002
request_id = "raise-u01"
"""


def run_trial(root: Path) -> tuple[bool, str]:
    (root / "scenario.toml").write_text(SCENARIO)
    start_plant(root, "scenario.toml")
    wait_for_plant_time(root, 300)
    run_command(root, "setpoint", "u01", "1.002", "--request-id", "other" if IS_CONTROL else "raise-u01")
    run_command(root, "down", statuses=(0, 3))
    run_command(root, "run", "runs/plant/replay.toml", "--output", "replay", statuses=(0, 1, 3))
    result = run_command(root, "compare", "runs/plant", "replay", "--exit-code", statuses=(0, 1))
    return result.returncode == 1, result.stdout


def main() -> int:
    root = Path(tempfile.mkdtemp(prefix="peerex-reproduce-"))
    try:
        has_bug, observation = run_trial(root)
        print(("BUG: " if has_bug else "OK: ") + " ".join(observation.split()))
        return int(has_bug)
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS FAILURE: {error!r}")
        return 2
    finally:
        subprocess.run([PROGRAM, "down"], capture_output=True, timeout=200, cwd=root)
        shutil.rmtree(root, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())
