"""A study must accept the overrides that `peerex run` accepts: a longer run with a later grid fault."""

import subprocess

from harness.check import IS_CONTROL, PROGRAM, run_check

SCENARIO = """duration_ms = {duration_ms}
plant = {{ unit_count = 1, sensors_per_unit = 3, bridges_per_unit = 2 }}
event = [{{ at_ms = 1000, type = "grid_fault", duration_ms = 100, reactance_pu = 0.1 }}]
"""


def check_bug(directory):
    scenario_path = directory / "sign-off.toml"
    scenario_path.write_text(SCENARIO.format(duration_ms=9000 if IS_CONTROL else 4400))
    arguments = [scenario_path, "--set", "duration_ms=9000", "--set", "event.1.at_ms=5000", "--jobs", "4", "--output"]
    subprocess.run([PROGRAM, "run", "--runtime", "inprocess", *arguments, directory / "run"], capture_output=True,
                   check=True)
    study = subprocess.run([PROGRAM, "contingency", *arguments, directory / "study"], capture_output=True, text=True)
    message = study.stderr.strip() if study.returncode == 2 else study.stdout.splitlines()[-2]
    return study.returncode != 0, f"peerex run passes; the study exits {study.returncode}: {message}"


if __name__ == "__main__":
    run_check(check_bug)
