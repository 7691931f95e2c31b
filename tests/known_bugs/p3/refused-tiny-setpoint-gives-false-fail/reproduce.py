#!/usr/bin/env python3
"""Runs a scenario with a setpoint of 1e-7 pu. --control uses one that is out of range."""

import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

PROGRAM = os.path.abspath(os.environ.get("PEEREX", "peerex"))
IS_CONTROL = "--control" in sys.argv


def run_command(root: Path, *arguments: str, statuses: tuple[int, ...] = (0,),
                program: str = PROGRAM) -> "subprocess.CompletedProcess[str]":
    result = subprocess.run([program, *arguments], capture_output=True, text=True, timeout=200, cwd=root)
    if result.returncode not in statuses:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result


def run_trial(root: Path) -> tuple[bool, str]:
    value_pu = 5 if IS_CONTROL else 1e-7
    (root / "scenario.toml").write_text(
        "plant.unit_count = 1\n"
        f'[[event]]\nat_ms = 100\ntype = "setpoint"\ntarget = "u01"\nmode = "reactive_power"\nvalue_pu = {value_pu}\n')
    result = run_command(root, "run", "scenario.toml", "--output", "run", statuses=(0, 1))
    lines = [line for line in result.stdout.splitlines() if line.startswith(("Verdict", "      "))]
    return result.returncode == 1, "; ".join(lines)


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
        shutil.rmtree(root, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())
