"""The first page's input checksum must be the XXH128 of `peerex show`, also if the base case is extended."""

import re
import subprocess

from harness.check import IS_CONTROL, PROGRAM, run_check

SCENARIO = """duration_ms = {duration_ms}
plant.unit_count = 1
event = [{{ at_ms = 1000, type = "grid_fault", duration_ms = 100, reactance_pu = 0.1 }}]
"""


def check_bug(directory):
    scenario_path = directory / "sign-off.toml"
    scenario_path.write_text(SCENARIO.format(duration_ms=5000 if IS_CONTROL else 3000))
    study = subprocess.run([PROGRAM, "contingency", scenario_path, "--jobs", "4", "--output", directory / "study"],
                           capture_output=True, text=True)
    assert study.returncode == 0, study.stdout + study.stderr
    shown = subprocess.run([PROGRAM, "show", scenario_path], capture_output=True, check=True).stdout
    expected = subprocess.run(["xxh128sum"], input=shown, capture_output=True, check=True).stdout.split()[0].decode()
    page = (directory / "study/contingency.html").read_text()
    observed = re.search(r"Input</dt><dd>([0-9a-f]{32})", page)[1]
    return observed != expected, f"first page's input checksum {observed}; `peerex show | xxh128sum` {expected}"


if __name__ == "__main__":
    run_check(check_bug)
