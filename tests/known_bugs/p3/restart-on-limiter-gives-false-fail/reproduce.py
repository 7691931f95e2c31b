#!/usr/bin/env python3
"""Restarts a unit whose setpoint is beyond its under-excitation limiter. --control omits the restart."""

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


def run_trial(root: Path) -> tuple[bool, str]:
    start_plant(root, "--set", "plant.unit_count=2", "--speed", "10", "--jobs", "1")
    run_command(root, "setpoint", "u02", "1.03")
    run_command(root, "setpoint", "u01", "0.9")
    wait_for_plant_time(root, 8000)
    if not IS_CONTROL:
        run_command(root, "down", statuses=(0, 1, 3))
        start_plant(root)
        wait_for_plant_time(root, 2000)
    run_command(root, "down", statuses=(0, 1, 3))
    report = json.loads((root / "runs/plant/report.json").read_text())
    rows = report["promises"]["voltage"]["violations"]
    violations = [(row["verdict"], row["start_us"], row["end_us"]) for row in rows]
    return report["verdict"] == "fail", f"the verdict is {report['verdict']}; voltage violations: {violations}"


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
