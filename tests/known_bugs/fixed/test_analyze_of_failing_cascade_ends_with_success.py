"""Reads the end of the output of analyze for a cascade with one failing station."""

from harness.check import IS_CONTROL, run_check
from harness.commands import run_program

FAILING_STATION = """
[[station]]
plant.unit_count = 4
network.priority_queues = false
network.shaping = false
"""
PASSING_STATION = """
[[station]]
plant.unit_count = 2
"""


def check_bug(directory):
    stations = [PASSING_STATION, FAILING_STATION] if IS_CONTROL else [FAILING_STATION, PASSING_STATION]
    (directory / "river.toml").write_text("".join(stations))
    result = run_program("analyze", "river.toml", expected=(1,))
    last_paragraph = result.stdout.strip().split("\n\n")[-1]
    has_bug = "meets the" in last_paragraph and "s1" not in last_paragraph + result.stderr
    return has_bug, f"analyze exits with 1, and ends with {last_paragraph[:160]!r}"


if __name__ == "__main__":
    run_check(check_bug)
