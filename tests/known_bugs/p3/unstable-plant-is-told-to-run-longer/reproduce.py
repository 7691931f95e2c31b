#!/usr/bin/env python3
"""Reads the verdict line of a plant with too little damping. --control enables its stabiliser."""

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
    (root / "scenario.toml").write_text(f"""
        duration_ms = 60000
        plant.unit_count = 1
        regulator.pss_enabled = {str(IS_CONTROL).lower()}
        grid = {{lines = [{{r_pu = 0.02, x_pu = 0.29}}], fluctuation_pu = 0}}
        generator.setpoint_pu = 0.95""")
    output = run_command(root, "run", "scenario.toml", *RUN_OPTIONS, "--runtime", "inprocess").stdout
    verdict_line = output.splitlines()[-1]
    return "not stable" in output and "the run ended before" in verdict_line, verdict_line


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
