"""The search for unhealthy plants that pass, and the proof that it can find one."""

import json
import shutil

import pytest

from .evidence import SOURCE_DIRECTORY, VERDICT_STATUSES, run_program
from .plant_health import check_passed_units, check_random_plant


@pytest.mark.parametrize("seed", range(3))
def test_no_unhealthy_random_plant_passes(tmp_path, seed):
    assert check_random_plant(tmp_path / "run", seed)[1] == []


@pytest.mark.parametrize("name, expected", [("pole_slip", "lost synchronism"),
                                            ("ramp_hides_setpoint_error", "not settled"),
                                            ("governor_limit_cycle", "active_power_pu keeps swinging")])
def test_forged_pass_is_found(tmp_path, name, expected):
    scenario = shutil.copy(SOURCE_DIRECTORY / f"tests/campaign/verdict_cases/{name}.toml", tmp_path / "run.toml")
    run_program("run", scenario, "--output", tmp_path / "run", "--runtime", "inprocess", "--jobs", 1,
                allowed_statuses=VERDICT_STATUSES)
    report = json.loads((tmp_path / "run/report.json").read_text()) | {"verdict": "pass"}
    report["units"]["u01"]["promises"]["voltage"]["verdict"] = "pass"
    assert any(expected in failure for failure in check_passed_units(tmp_path / "run", report))
    shutil.rmtree(tmp_path)
