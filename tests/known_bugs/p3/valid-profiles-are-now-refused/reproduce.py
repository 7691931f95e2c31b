#!/usr/bin/env python3
"""Reads grid profiles with an ignored column. --control omits that column."""

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

PROGRAM = os.path.abspath(os.environ.get("PEEREX", "peerex"))
IS_CONTROL = "--control" in sys.argv
RUN_OPTIONS = ("--jobs", "1", "--force", "--output", "run")


def run_command(root: Path, *arguments: str, statuses: tuple[int, ...] = (0, 1, 3),
                program: str = PROGRAM) -> "subprocess.CompletedProcess[str]":
    result = subprocess.run([program, *arguments], capture_output=True, text=True, timeout=200, cwd=root)
    if result.returncode not in statuses:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result


def run_trial(root: Path) -> tuple[bool, str]:
    profiles = [["time_ms,frequency_hz,undervoltage_alarm", "0,50.0,0", "1000,50.01,0"],
                ["time_ms,frequency_hz,quality", "0,50,192", "1000,49,192"]]
    (root / "scenario.toml").write_text('duration_ms = 1000\nplant.unit_count = 1\ngrid.profile_file = "grid.csv"\n')
    errors = []
    for rows in profiles:
        (root / "grid.csv").write_text("".join((row.rsplit(",", 1)[0] if IS_CONTROL else row) + "\n" for row in rows))
        result = run_command(root, "show", "scenario.toml", statuses=(0, 2))
        if result.returncode != 0:
            errors.append(result.stderr)
    return bool(errors), f"{len(errors)} of {len(profiles)} profiles were refused. " + " ".join(errors)


def main() -> int:
    try:
        with tempfile.TemporaryDirectory(prefix="peerex-reproduce-") as directory:
            has_bug, observation = run_trial(Path(directory))
        print(("BUG: " if has_bug else "OK: ") + " ".join(observation.split()))
        return int(has_bug)
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS FAILURE: {error!r}")
        return 2


if __name__ == "__main__":
    sys.exit(main())
