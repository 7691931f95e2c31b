"""A valid request must be acknowledged for every documented timing.first_cycle."""

import json
import subprocess

from harness.check import IS_CONTROL, PROGRAM, run_check

SCENARIO = """duration_ms = 400
seed = 616448702
plant = { unit_count = 1, sensors_per_unit = 3, bridges_per_unit = 2 }
event = [
  { at_ms = 179, type = "crash", target = "u01.c3", duration_ms = 1 },
  { at_ms = 180, type = "crash", target = "u01.c4", duration_ms = 39 },
  { at_ms = 180, type = "crash", target = "u01.c2", duration_ms = 1 },
  { at_ms = 180, type = "pause", target = "u01.c[23]", duration_ms = 14 },
  { at_ms = 186, type = "setpoint", target = "u01", value_pu = 0.999, request_id = "r44", gateway = "gateway2" },
  { at_ms = 189, type = "setpoint", target = "u01", value_pu = 1.007, request_id = "r17", gateway = "gateway2" },
  { at_ms = 243, type = "setpoint", target = "u01", value_pu = 0.999, request_id = "r44", gateway = "gateway2" },
]
"""


def check_bug(directory):
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text(SCENARIO)
    first_cycle = 10**14 if IS_CONTROL else 5 * 10**14
    run = subprocess.run(
        [
            PROGRAM, "run", scenario_path, "--set", f"timing.first_cycle={first_cycle}", "--jobs", "2",
            "--output", directory / "run",
        ],
        capture_output=True,
        text=True,
    )
    if run.returncode == 2 and "first_cycle" in run.stderr and not IS_CONTROL:
        return False, "the value is refused"
    promise = json.loads((directory / "run/report.json").read_text())["promises"]["setpoint"]
    return (
        promise["verdict"] == "fail",
        f'setpoint is {promise["verdict"]}: {[v["message"] for v in promise["violations"]]}',
    )


if __name__ == "__main__":
    run_check(check_bug)
