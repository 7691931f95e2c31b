"""`merge` must refuse a shard whose points/N.toml is truncated, or write a file that repeats the point."""

import json
import os

from harness.check import IS_CONTROL, run_check
from harness.commands import run_program

SCENARIO = """duration_ms = 2000
plant.unit_count = 1
event = [{ at_ms = 100, type = "grid_fault", duration_ms = 100, reactance_pu = 0.01 }]
"""


def check_bug(directory):
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text(SCENARIO)
    for number in (1, 2):
        run_program(
            "sweep", scenario_path, "--vary", "event.1.duration_ms=100,900", "--shard", f"{number}/2", "--jobs", "1",
            "--output", directory / f"shard{number}", expected=None,
        )
    point = json.loads((directory / "shard2/sweep.json").read_text())["points"][0]
    assert point["verdict"] in ("fail", "outside"), point["verdict"]
    if not IS_CONTROL:
        point_path = directory / "shard2" / point["scenario"]
        os.truncate(point_path, point_path.read_bytes().index(b"[[event]]"))
    merge = run_program(
        "merge", directory / "shard1", directory / "shard2", "--output", directory / "merged", expected=None
    )
    if merge.returncode == 2 and not IS_CONTROL:
        return False, "merge refused the damaged shard"
    run_program(
        "run", directory / "merged" / point["scenario"], "--runtime", "inprocess", "--jobs", "4",
        "--output", directory / "run", expected=None,
    )
    report = json.loads((directory / "run/report.json").read_text())
    return (
        report["digest"] != point["digest"],
        (
            f'merge exited {merge.returncode}; point 1 is {point["verdict"]} ({point["digest"][:8]}); '
            f'the merged {point["scenario"]} gives {report["verdict"]} ({report["digest"][:8]})'
        ),
    )


if __name__ == "__main__":
    run_check(check_bug)
