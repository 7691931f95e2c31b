"""Injects a fault with reclosing into a running plant, and compares the exported event times."""

import csv
import io
import time

from harness.check import IS_CONTROL, run_check
from harness.commands import VERDICT_STATUSES, run_program


def check_bug(directory):
    fault = ["grid_fault", "kind=line_to_ground", "reactance_pu=0.01", "duration_ms=80", "line=1"]
    fault += ["single_pole=true", "reclose_ms=600"] + (["at_ms=100"] if IS_CONTROL else [])
    try:
        run_program("up", "--set", "plant.unit_count=1", expected=VERDICT_STATUSES)
        run_program("fault", *fault, expected=VERDICT_STATUSES)
        time.sleep(4)
    finally:
        run_program("down", expected=None)
    rows = csv.DictReader(io.StringIO(run_program("export", "runs/plant", "events", expected=VERDICT_STATUSES).stdout))
    times_us = {(row["type"], row["active"]): float(row["time_us"]) for row in rows}
    overlap_us = times_us["grid_fault", "0"] - times_us["line_trip", "1"]
    clearing_us = times_us["line_trip", "1"] - times_us["grid_fault", "1"]
    return (
        abs(overlap_us) > 10,
        f"the line opens after {clearing_us:.0f} us, and the fault lasts {overlap_us:.0f} us longer",
    )


if __name__ == "__main__":
    run_check(check_bug)
