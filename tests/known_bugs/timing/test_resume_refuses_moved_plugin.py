"""Interrupts a run with a plug-in, renames the job's directory, and resumes. --control keeps the directory's name."""

import os
import signal
import subprocess
from pathlib import Path

from harness.check import IS_CONTROL, PROGRAM, SOURCE_DIRECTORY, TIMEOUT_S, run_check, wait_for_value
from harness.commands import run_program

ARGUMENTS = ["run", "day.toml", "--allow-plugins", "--runtime", "inprocess", "--jobs", "1", "--resume",
             "--checkpoint-interval-ms", "500", "--output", "out"]
SCENARIO = """duration_ms = 20000
plant.unit_count = 1
regulator = { plugin = "regulator.so", plugin_p1 = 10, plugin_p2 = 10 }
"""


def check_bug(_):
    os.mkdir("slot1")
    os.chdir("slot1")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-I", SOURCE_DIRECTORY / "include",
                    SOURCE_DIRECTORY / "examples/pid_regulator.c", "-o", "regulator.so"], check=True)
    Path("day.toml").write_text(SCENARIO)
    process = subprocess.Popen([PROGRAM, *ARGUMENTS, "--speed", "1"])
    wait_for_value(lambda: list(Path().glob("out/checkpoints/*.checkpoint")), "a checkpoint")
    process.send_signal(signal.SIGINT)
    assert process.wait(TIMEOUT_S) == 3
    if not IS_CONTROL:
        os.rename("../slot1", "../slot2")
    result = run_program(*ARGUMENTS, expected=(0, 2))
    return result.returncode == 2, f"--resume exited with {result.returncode}: {result.stderr}"


if __name__ == "__main__":
    run_check(check_bug)
