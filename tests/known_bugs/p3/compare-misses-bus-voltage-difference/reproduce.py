#!/usr/bin/env python3
"""Compares two runs that differ in the grid's voltage, with the breaker open. --control closes it."""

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
    tables = []
    for name, value_pu in (("first", 1.0), ("second", 1.05)):
        (root / "scenario.toml").write_text(
            f"plant.unit_count = 1\ngenerator.breaker_closed = {str(IS_CONTROL).lower()}\n"
            f'event = [{{ at_ms = 300, type = "grid_voltage", value_pu = {value_pu} }}]\n')
        run_command(root, "run", "scenario.toml", "--output", name, statuses=(0, 1, 3))
        tables.append(run_command(root, "export", name, "machines").stdout)
    if tables[0] == tables[1]:
        raise RuntimeError("expected the machines tables to differ")
    output = run_command(root, "compare", "first", "second").stdout
    return "First difference" not in output, output[:200]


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
