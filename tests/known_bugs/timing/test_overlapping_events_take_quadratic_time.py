"""Runs 2,500 and 10,000 overlapping `link_noise` events on one link. With --control they do not overlap."""

import resource

from harness.check import IS_CONTROL, run_check
from harness.commands import run_scenario

SCENARIO = """duration_ms = 1200
plant.unit_count = 1

[[event]]
type = "link_noise"
target = "u01.c1/a"
loss_ratio = 0.00001
at_ms = 10
duration_ms = {duration_ms}
repeat_count = {event_count}
repeat_interval_ms = 0.002
"""


def measure_cpu_s(root, event_count):
    start_s = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    text = SCENARIO.format(event_count=event_count, duration_ms=0.001 if IS_CONTROL else 100)
    run_scenario(root, f"run{event_count}", text)
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - start_s


def check_bug(root):
    small_s, large_s = (measure_cpu_s(root, event_count) for event_count in (2500, 10000))
    return large_s > 7 * small_s, f"4 times the events take {large_s:.1f} s of CPU time instead of {small_s:.1f} s"


if __name__ == "__main__":
    run_check(check_bug)
