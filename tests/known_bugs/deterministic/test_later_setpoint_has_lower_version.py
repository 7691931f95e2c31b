"""After two boots of the plant, one with wrong clocks, versions must still rise. --control has right clocks."""

from harness.check import IS_CONTROL, run_check
from harness.commands import export_rows
from test_leading_versions import (FIRST_RESTART, GATEWAY_DISK_LOSS, OTHER_NODES, PLANT_BOOT_AHEAD, make_restart,
                                   run_survivor_scenario)


def check_bug(directory):
    events = FIRST_RESTART + GATEWAY_DISK_LOSS + make_restart(OTHER_NODES, 20)
    clock_error = PLANT_BOOT_AHEAD + '{at_ms = 2, type = "crash", target = "u01.c3", duration_ms = 120},'
    run_survivor_scenario(events, "" if IS_CONTROL else clock_error)
    first, second = (int(row["version"]) for row in export_rows(directory / "run", "setpoints"))
    return first > second, f"the earlier setpoint has version {first}, and the later one {second}"


if __name__ == "__main__":
    run_check(check_bug)
