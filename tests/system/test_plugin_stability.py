"""The checker runs no plug-in, so the summary must say when a run has not shown that such a plant is stable."""

import pytest
from program import run_peerex, write_scenario
from test_plugins import EXAMPLE, build_plugin

GRID_FAULT = 'event = [{at_ms = 10, type = "grid_fault", reactance_pu = 0.1, duration_ms = 80}]'
PROFILE = r'grid_profile.csv = "time_ms,voltage_pu\n0,1\n100,1.002"'
UNDISTURBED_NOTE = "Stability not tested, because the rotor never swung by 0.1%: u01"
PROFILE_NOTE = "Stability not tested, because the grid profile varies"


@pytest.mark.parametrize("duration_ms, text, note, is_expected", [
    (2000, "", UNDISTURBED_NOTE, True), (8000, GRID_FAULT, UNDISTURBED_NOTE, False),
    (10000, PROFILE, PROFILE_NOTE, True), (10200, PROFILE, PROFILE_NOTE, False)])
def test_summary_says_when_stability_is_not_tested(duration_ms, text, note, is_expected):
    build_plugin(EXAMPLE)
    scenario = write_scenario(f"duration_ms = {duration_ms}\nplant.unit_count = 1\n{text}\n")
    result = run_peerex("run", scenario, "--output", "run", "--runtime", "inprocess",
                        "--set", 'regulator.plugin="law.so"')
    assert (note in result.stdout) == is_expected
