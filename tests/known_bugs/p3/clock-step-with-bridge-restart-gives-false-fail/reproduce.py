#!/usr/bin/python3
"""Restarts a unit's bridges while all its clocks are 5 s ahead."""
import os
import subprocess
import sys
import tempfile
from pathlib import Path

CLOCK_EVENT = '{at_ms = 10, type = "clock_error", target = "u01.*", offset_us = 5000000, duration_ms = 150}'
CRASH_EVENT = '{at_ms = 40, type = "crash", target = "u01.b*", duration_ms = 5}'
with tempfile.TemporaryDirectory() as directory:
    events = CLOCK_EVENT if "--control" in sys.argv else f"{CLOCK_EVENT}, {CRASH_EVENT}"
    path = Path(directory, "scenario.toml")
    path.write_text(f"duration_ms = 650\nplant.unit_count = 1\nevent = [{events}]\n")
    result = subprocess.run([os.environ["PEEREX"], "run", path, "--runtime", "inprocess", "--output",
                             f"{directory}/run"], capture_output=True, text=True)
print(result.stdout, result.stderr)
sys.exit(2 if "Verdict: " not in result.stdout else int("Verdict: fail" in result.stdout))
