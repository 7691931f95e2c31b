"""The stability test and the twin with a plug-in. `check` loads none, and must still give the run's verdict."""

from pathlib import Path

import pytest
from program import write_scenario
from test_plugins import CRASH, EXAMPLE, FAULTY, build_plugin, read_report, run_peerex

ONE_UNIT = "plant.unit_count = 1\n"
WRONG_SIGN = "return state[0] - 10 * input->error_pu"
SINGLE_PRECISION = ("const float error = input->error_pu + input->stabiliser_pu;"
                    "state[0] = (float)state[0] + 0.01f * error; return 10 * error + (float)state[0]")
TEN_BIT_COMMAND = ("const double error = input->error_pu + input->stabiliser_pu;"
                   "state[0] += 0.01 * error; return round(512 * (10 * error + state[0])) / 512")


def run_and_check(text: str, expected_status: int) -> str:
    """Returns the summary. `check` must confirm the report without the library."""
    scenario = write_scenario(f'regulator.plugin = "law.so"\n{text}\n')
    result = run_peerex("run", scenario, "--output", "run", "--runtime", "inprocess", expected_status=expected_status)
    Path("law.so").unlink()
    run_peerex("check", "run", expected_status=expected_status)
    assert not Path("run/original.report.json").exists()
    return result.stdout


@pytest.mark.parametrize("has_stabiliser", [False, True])
def test_undisturbed_plant_passes_only_if_it_is_stable(has_stabiliser):
    build_plugin(EXAMPLE)
    summary = run_and_check(ONE_UNIT + f"duration_ms = 2000\nregulator.pss_enabled = {str(has_stabiliser).lower()}\n"
                            "grid.lines = [{r_pu = 0.02, x_pu = 0.4}]", 0 if has_stabiliser else 3)
    assert ("the final operating point is not stable" in summary) != has_stabiliser
    assert "Stability not tested" not in summary


def test_deadband_hides_no_instability():
    build_plugin(FAULTY, CONDITION="fabs(input->error_pu) < 0.001", FAULT="return state[0]")
    summary = run_and_check(ONE_UNIT + "duration_ms = 500\nregulator.pss_enabled = false\n"
                            "grid.lines = [{r_pu = 0.02, x_pu = 0.5}]", 3)
    assert "the final operating point is not stable" in summary


@pytest.mark.parametrize("statements", [SINGLE_PRECISION, TEN_BIT_COMMAND], ids=["float", "ten_bits"])
def test_rounding_is_no_instability(statements):
    build_plugin(FAULTY, CONDITION=1, FAULT=statements)
    run_and_check(ONE_UNIT + "duration_ms = 500", 0)


def test_crash_in_the_stability_test_is_undecided():
    build_plugin(FAULTY, CONDITION='is_process("peerex:probe")', FAULT=CRASH)
    summary = run_and_check(ONE_UNIT + "duration_ms = 500", 3)
    assert "a plug-in failed in the stability test: it crashed with SIGSEGV" in summary


@pytest.mark.parametrize("has_wrong_sign, fault_ms, expected_verdict", [(1, 80, "fail"), (0, 900, "outside")])
def test_grid_fault_excuses_only_the_failure_of_a_stable_plant(has_wrong_sign, fault_ms, expected_verdict):
    build_plugin(FAULTY, CONDITION=has_wrong_sign, FAULT=WRONG_SIGN)
    run_and_check(ONE_UNIT + "duration_ms = 4500\n"
                  f'event = [{{at_ms = 100, type = "grid_fault", reactance_pu = 0.01, duration_ms = {fault_ms}}}]', 1)
    violations = read_report()["promises"]["voltage"]["violations"]
    assert {"tripped", "lost_synchronism"} & {violation["clause"] for violation in violations}
    assert read_report()["verdict"] == expected_verdict


@pytest.mark.parametrize("value, plant", [
    ("command", ONE_UNIT), ("input->parameters[0]", "plant.unit_count = 2\nunit.u02.regulator.plugin_p1 = 1\n")])
def test_static_variable_that_only_reset_writes_is_named(value, plant):
    build_plugin(FAULTY, ON_RESET=f"static_value = {value}", CONDITION=1, FAULT="state[0] += 1e-6 * static_value")
    assert "has memory outside `state`" in run_and_check(plant + "duration_ms = 500", 3)
