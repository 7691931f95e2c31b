"""A plant without an operating point is refused with the keys that cause it."""

import pytest
from program import run_peerex, write_scenario

REVERSED_DROOP = "generator.transformer_x_pu = 0.04\n{}regulator.droop_pu = -0.06"


@pytest.mark.parametrize("settings, expected", [
    (REVERSED_DROOP.format(""), "u01: no operating point exists: regulator.droop_pu = -0.06 compensates all of "
     "generator.transformer_x_pu = 0.04"),
    (REVERSED_DROOP.format("unit.u02."), "u02: no operating point exists: regulator.droop_pu = -0.06"),
    ("grid.lines = [{r_pu = 0, x_pu = 5}]", "grid.lines cannot carry")])
def test_refusal_names_the_cause(settings, expected):
    scenario = write_scenario(f"duration_ms = 100\nplant.unit_count = 2\n{settings}")
    assert expected in run_peerex("run", scenario, "--output", "run", expected_status=2).stderr
