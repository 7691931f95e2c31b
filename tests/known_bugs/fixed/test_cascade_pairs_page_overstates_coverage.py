"""The pairs that the first page says are in its classes must be the sum of the classes' sizes."""

import json
import re
import subprocess

from harness.check import IS_CONTROL, PROGRAM, run_check

SCENARIO = """duration_ms = 200
plant = {{ station_count = {station_count}, unit_count = 1, sensors_per_unit = 3, bridges_per_unit = 2 }}
network.topology = "unit-cells"
"""


def check_bug(directory):
    scenario_path = directory / "river.toml"
    scenario_path.write_text(SCENARIO.format(station_count=1 if IS_CONTROL else 2))
    study = subprocess.run([PROGRAM, "contingency", scenario_path, "--pairs", "--at-ms", "20", "--failure-ms", "5",
                            "--jobs", "4", "--output", directory / "study"], capture_output=True, text=True)
    assert study.returncode in (0, 1, 3), study.stderr
    document = json.loads((directory / "study/contingency.json").read_text())
    assert document["batch"]["is_complete"]
    classified_count = sum(case["class_size"] for case in document["cases"])
    claim = re.search(r"([\d,]+) pairs[^.]*? in [\d,]+ classes", (directory / "study/contingency.html").read_text())
    stated_count = int(claim[1].replace(",", ""))
    return stated_count != classified_count, f'the page says "{claim[0]}"; the classes hold {classified_count} pairs'


if __name__ == "__main__":
    run_check(check_bug)
