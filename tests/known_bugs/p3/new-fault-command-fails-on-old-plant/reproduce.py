#!/usr/bin/env python3
"""Injects a fault into a running plant of the previous release. --control uses that release's command."""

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
    old_program = os.path.abspath(os.environ["PEEREX_OLD"])
    start_plant(root, "--set", "plant.unit_count=1", program=old_program)
    try:
        result = subprocess.run([old_program if IS_CONTROL else PROGRAM, "fault", "crash", "u01.c1"], cwd=root,
                                capture_output=True, text=True, timeout=200)
        wait_for_plant_time(root, wait_for_plant_time(root, 0, old_program)["plant_ms"] + 200, old_program)
    finally:
        run_command(root, "down", statuses=(0, 1, 3), program=old_program)
    is_injected = ",crash,u01.c1,1" in run_command(root, "export", "runs/plant", "events").stdout
    return is_injected and result.returncode != 0, (
        f"fault exited with {result.returncode} {result.stderr}; the fault was injected: {is_injected}")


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
