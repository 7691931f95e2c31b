#!/usr/bin/env python3
"""Exports one unit's alarms after its uplink was down. --control cuts a controller's link instead."""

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


def count_rows(root: Path, table: str, *options: str) -> int:
    return run_command(root, "export", "run", table, *options).stdout.count(",link_down,")


def run_trial(root: Path) -> tuple[bool, str]:
    link = "u01.c1/a" if IS_CONTROL else "a.u01/up"
    (root / "scenario.toml").write_text(
        f'plant.unit_count = 2\nevent = [{{ at_ms = 100, type = "link_down", target = "{link}", duration_ms = 300 }}]')
    run_command(root, "run", "scenario.toml", "--output", "run")
    total_count, unit_count = count_rows(root, "alarms"), count_rows(root, "alarms", "--unit", "u01")
    if total_count == 0 or count_rows(root, "events", "--unit", "u01") == 0:
        raise RuntimeError("expected a link_down alarm, and the fault among the unit's events")
    return unit_count < total_count, f"{link} has {total_count} link_down alarm rows; --unit u01 prints {unit_count}"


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
