"""Both checkers must give each unhealthy, unsettled or healthy plant of tests/campaign/verdict_cases its verdict."""

import shutil

import pytest

from .checker import audit_run
from .evidence import SOURCE_DIRECTORY, run_program


@pytest.mark.parametrize("name, promise, expected", [
    ("five_small_steps", "voltage", "pass"), ("island", "voltage", "outside"), ("pole_slip", "voltage", "outside"),
    ("overshoot_beside_a_ramp", "voltage", "undecided"),
    ("ramp_hides_setpoint_error", "voltage", "undecided"), ("records_pending", "records", "undecided"),
    ("setpoint_held_off_by_limiter", "voltage", "outside"), ("start_beyond_limiter", "voltage", "outside"),
    ("thin_trunk", "liveness", "undecided"), ("trip_beside_neighbours", "voltage", "outside"),
    ("tripped_in_field_current_mode", "voltage", "outside"), ("unstable_with_blips", "voltage", "fail")])
def test_both_checkers_give_the_verdict(tmp_path, name, promise, expected):
    run_program("run", SOURCE_DIRECTORY / f"tests/campaign/verdict_cases/{name}.toml", "--output", tmp_path / "run",
                "--runtime", "inprocess", "--jobs", 1, allowed_statuses=(0, 1, 3))
    verdicts = audit_run(tmp_path / "run", [])
    assert verdicts[promise] == (expected, expected)
    assert all(own == reported for own, reported in verdicts.values()), verdicts
    shutil.rmtree(tmp_path)
