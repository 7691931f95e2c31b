"""Bridges that hold their last command must not be reported as a limit that acts. --control does not cut the ring."""

from harness.check import IS_CONTROL, run_check
from harness.commands import run_scenario

SCENARIO = """duration_ms = 25000
plant.unit_count = 3
network = { topology = "hsr-ring", unit_uplink_delay_us = 120, trunk_delay_us = 120 }
"""
CUT = 'event = [{ at_ms = 1000, type = "link_down", target = "?.u01/ring" }]'


def check_bug(directory):
    _, process, _ = run_scenario(directory, "run", SCENARIO + ("" if IS_CONTROL else CUT))
    return "by a limiter" in process.stdout, process.stdout.splitlines()[-1]


if __name__ == "__main__":
    run_check(check_bug)
