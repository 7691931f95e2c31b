#!/usr/bin/env python3
"""An unloaded island with an unstable governor passes. --control uses a stable tuning."""
import json
import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

TUNING = "temporary_droop_pu = 0.8, tr = 12" if "--control" in sys.argv else "temporary_droop_pu = 0.1, tr = 0.5"
SCENARIO = f"""plant.unit_count = 1
generator.active_power_pu = 0
governor = {{enabled = true, tw = 3, tg = 1, qnl = 0.3, droop_pu = 0.02, {TUNING}}}
event = [{{at_ms = 1000, type = "line_trip", line = 1}}, {{at_ms = 1000, type = "line_trip", line = 2}}]
"""


def run_scenario(duration_ms):
    """Returns the verdict of a run of duration_ms."""
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "scenario.toml").write_text(f"duration_ms = {duration_ms}\n{SCENARIO}")
        subprocess.run([os.path.abspath(os.environ["PEEREX"]), "run", "scenario.toml", "--output", "run",
                        "--jobs", "1"], cwd=directory, capture_output=True, timeout=200)
        return json.loads(Path(directory, "run/report.json").read_text())["verdict"]


try:
    short_verdict, long_verdict = run_scenario(20000), run_scenario(60000)
except Exception:
    traceback.print_exc()
    sys.exit(2)
has_bug = short_verdict == "pass" and long_verdict == "fail"
print(f"{'BUG' if has_bug else 'OK'}: verdict {short_verdict} after 20 s, {long_verdict} after 60 s")
sys.exit(int(has_bug))
