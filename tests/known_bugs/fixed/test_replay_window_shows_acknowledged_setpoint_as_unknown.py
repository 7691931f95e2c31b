"""A window of `peerex replay` must not give a setpoint another result than the run that it repeats.

The request is sent 5 ms before the window's end. --control ends the window 100 ms later.
"""

from harness.check import IS_CONTROL, run_check
from harness.commands import run_program

SCENARIO = """duration_ms = 2000
plant.unit_count = 1
event = [{ type = "setpoint", target = "u01", at_ms = 995, value_pu = 1.002, request_id = "shift" }]
"""


def check_bug(root):
    (root / "scenario.toml").write_text(SCENARIO)
    run_program("run", root / "scenario.toml", "--output", root / "run", "--jobs", 1, expected=None)
    window = ["--from-ms", 900, "--to-ms", 1100 if IS_CONTROL else 1000]
    run_program("replay", root / "run", *window, "--output", root / "window", "--jobs", 1)
    expected, actual = (run_program("export", root / name, "setpoints", *window).stdout.splitlines()[1:]
                        for name in ("run", "window"))
    return actual != expected, f"the run has {expected}; its replayed window has {actual}"


if __name__ == "__main__":
    run_check(check_bug)
