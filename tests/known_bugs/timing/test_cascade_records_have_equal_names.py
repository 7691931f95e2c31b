"""Downloads the first record of both stations into one directory. --control triggers them at different times."""

from pathlib import Path

from harness.check import IS_CONTROL, run_check
from harness.commands import run_program
from running_plant import SHORT_RECORDS
from test_running_cascade import TWO_STATIONS, start_cascade

SCENARIO = f"""event = [
  {{ at_ms = 300, type = "trigger_record", target = "s1.u01" }},
  {{ at_ms = {900 if IS_CONTROL else 300}, type = "trigger_record", target = "s2.u01" }},
]
"""


def check_bug(_):
    Path("scenario.toml").write_text(SCENARIO)
    with start_cascade("scenario.toml", *TWO_STATIONS, *SHORT_RECORDS) as (_, *stations):
        for station in stations:
            name = min(record["name"] for record in station.wait_for_records("u01", 6))
            result = run_program("records", "--download", name, "--station", station.name, "--directory", "plant",
                                 expected=None)
        return result.returncode != 0, f"the second download exits with {result.returncode}: {result.stderr}"


if __name__ == "__main__":
    run_check(check_bug)
