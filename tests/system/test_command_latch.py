"""Plants whose commands can reach the bridges after their latch, although they meet `timing.deadline_us`."""

import json
from pathlib import Path

import pytest

from program import run_peerex, write_scenario


@pytest.mark.parametrize("event", ['type = "wrong_output", value_pu = 1', 'type = "crash"'])
def test_nearest_controller_is_not_a_primary(event):
    scenario = write_scenario(f"""
        duration_ms = 1500
        plant.unit_count = 1
        timing.deadline_us = 700
        link."?.rack[234]/up".delay_us = 100
        event = [{{ at_ms = 100, target = "u01.c1", {event} }}]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run")
    assert json.loads(Path("run/report.json").read_text())["metrics"]["missed_cycle_count"] == 0


def test_analysis_refuses_commands_that_can_miss_the_latch():
    scenario = write_scenario("""
        plant.unit_count = 3
        network = { field_link_rate_mbit_s = 100, trunk_delay_us = 100 }""")
    run_peerex("analyze", scenario)
    result = run_peerex("analyze", scenario, "--set", "timing.deadline_us=655", expected_status=1)
    assert "command flows exceeds the 143 µs until the bridges latch" in result.stdout
