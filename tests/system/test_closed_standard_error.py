"""A standard error that refuses writes ends no command."""

import os
import subprocess
from pathlib import Path

from program import PROGRAM, write_scenario


def test_run_outlives_its_terminal():
    scenario = write_scenario("duration_ms = 2000\nplant.unit_count = 1\n")
    terminal, terminal_device = os.openpty()
    with subprocess.Popen([PROGRAM, "run", scenario, "--output", "run", "--jobs", "1", "--speed", "1"],
                          stdout=subprocess.DEVNULL, stderr=terminal_device, start_new_session=True) as process:
        os.close(terminal_device)
        assert b"[" in os.read(terminal, 4096)
        os.close(terminal)
    assert process.returncode == 0 and Path("run/report.json").exists()


def test_hosts_give_a_verdict_with_standard_error_on_a_full_disk():
    scenario = write_scenario("duration_ms = 300\nplant.unit_count = 1\n")
    with open("/dev/full", "w") as full_device:
        result = subprocess.run([PROGRAM, "host", scenario, "--local", "2", "--output", "run", "--jobs", "1"],
                                stdout=subprocess.PIPE, stderr=full_device, text=True, timeout=600)
    assert result.returncode == 0 and "Verdict: pass" in result.stdout
