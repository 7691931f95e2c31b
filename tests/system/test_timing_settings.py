"""Runs end with any accepted timing settings."""

import pytest
from program import run_peerex, write_scenario


@pytest.mark.parametrize("execution_us, clock_error_us", [(10, 20), (5, 10)])
def test_run_ends_if_the_clock_error_exceeds_a_bridges_step(execution_us, clock_error_us):
    scenario = write_scenario(f"""duration_ms = 100
        plant.unit_count = 1
        timing = {{bridge_execution_us = {execution_us}, clock_error_us = {clock_error_us}}}""")
    assert "Verdict: pass" in run_peerex("run", scenario, "--output", "run").stdout
