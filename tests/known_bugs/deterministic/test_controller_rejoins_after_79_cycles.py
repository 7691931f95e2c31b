"""A controller that has samples and reaches a driving peer must drive within 10 cycles."""

import json
import subprocess

from harness.check import IS_CONTROL, PROGRAM, run_check

SCENARIO = """duration_ms = 1500
plant.unit_count = 1
event = [
  {{ at_ms = 136, type = "isolate", target = "u01.c4", direction = "out", duration_ms = 363 }},
  {{ at_ms = 136, type = "isolate", target = "u01.s*", direction = "out", from = "u01.c[1-3]", duration_ms = 363 }},
  {grid_fault}
]
"""
GRID_FAULT = '{ at_ms = 118, type = "grid_fault", duration_ms = 35, reactance_pu = 0.33 },'


def check_bug(directory):
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text(SCENARIO.format(grid_fault="" if IS_CONTROL else GRID_FAULT))
    subprocess.run([PROGRAM, "run", scenario_path, "--jobs", "2", "--output", directory / "run"], capture_output=True)
    report = json.loads((directory / "run/report.json").read_text())
    verdict = report["promises"]["rejoin"]["verdict"]
    return verdict == "fail", f'rejoin is {verdict}; the slowest took {report["metrics"]["max_rejoin_cycles"]} cycles'


if __name__ == "__main__":
    run_check(check_bug)
