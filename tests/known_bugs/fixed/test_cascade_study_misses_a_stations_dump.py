"""A cascade's study labels the failures of s2 `dump`, although s2 dumps its records 4 s later, and gives no warning.

--control triggers both stations together.
"""

import csv

from harness.check import IS_CONTROL, run_check
from harness.commands import run_program

TRIGGER_MS = 1000 if IS_CONTROL else 5000
SCENARIO = f"""
duration_ms = 9000
plant = {{ station_count = 2, unit_count = 1 }}
event = [
  {{ at_ms = 1000, type = "trigger_record", target = "s1.u01" }},
  {{ at_ms = {TRIGGER_MS}, type = "trigger_record", target = "s2.u01" }},
]
"""


def check_bug(directory):
    scenario_path = directory / "river.toml"
    scenario_path.write_text(SCENARIO)
    process = run_program("contingency", scenario_path, "--list", "--jobs", 2)
    start_times_ms = {float(row["at_ms"]) for row in csv.DictReader(process.stdout.splitlines())
                      if row["target"].startswith("s2.") and row["moment"] == "dump"}
    has_dump_case = any(TRIGGER_MS <= start_ms <= TRIGGER_MS + 2000 for start_ms in start_times_ms)
    return not has_dump_case and "dump" not in process.stderr, (
        f"s2 triggers at {TRIGGER_MS} ms, and its dump cases start at {sorted(start_times_ms)} ms")


if __name__ == "__main__":
    run_check(check_bug)
