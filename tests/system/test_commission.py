"""`peerex commission` from outside."""

import csv
import json
from pathlib import Path

import pytest
from program import MISSION, run_peerex, write_scenario


def read_figure(procedure, name):
    return json.loads(Path("out/commission.json").read_text())["procedures"][procedure]["figures"][name]["value"]


def test_reference_unit_meets_every_limit():
    result = run_peerex("commission", MISSION, "--output", "out")
    assert "13 of 13 commissioning procedures passed. Without a limit, so not counted: On-load step." in result.stdout
    assert 0 < read_figure("steady_state", "max_error_pct") <= 0.05
    assert read_figure("steady_state", "current_sharing_ratio") >= 0.9
    assert 0 < read_figure("no_load_step", "overshoot_pct") <= 15
    assert 0 < read_figure("no_load_step", "settling_time_s") <= 3
    assert 1.05 < read_figure("load_rejection", "peak_voltage_pu") <= 1.15
    for procedure in ("stabiliser_local_mode", "stabiliser_inter_unit_mode"):
        assert read_figure(procedure, "on_damping_ratio") >= 2 * read_figure(procedure, "off_damping_ratio") > 0
    for procedure in ("changeover", "changeover_in_load_rejection"):
        assert read_figure(procedure, "controller_bump_pct") <= 0.01
        assert 0 < read_figure(procedure, "sensor_bump_pct") <= 0.01
    assert "Terminal voltage (pu)" in Path("out/commission.html").read_text()
    run_peerex("check", "out/runs/load_rejection")


def test_disabled_functions_are_neither_run_nor_counted():
    scenario = write_scenario("plant.unit_count = 1\nregulator = { pss_enabled = false, limiters_enabled = false }")
    assert "7 of 7 commissioning procedures passed" in run_peerex("commission", scenario, "--output", "out").stdout
    procedures = json.loads(Path("out/commission.json").read_text())["procedures"]
    for name, procedure in procedures.items():
        is_disabled = "stabiliser" in name or "limiter" in name
        assert procedure["verdict"] == ("disabled" if is_disabled else "no_limit" if name == "on_load_step" else "pass")
        assert ("runs" in procedure) != is_disabled
    run_peerex("commission", scenario, "--output", "out", "--force", "--procedure", "volts_per_hertz_limiter")
    assert json.loads(Path("out/commission.json").read_text())["verdict"] == "not_exercised"


def test_badly_tuned_unit_fails():
    scenario = write_scenario("plant = { unit_count = 2, frequency_hz = 60 }\nunit.u02.regulator.kpr = 1")
    arguments = ("commission", scenario, "--output", "out", "--procedure", "no_load_step")
    assert "FAIL" in run_peerex(*arguments, "--unit", "u02", expected_status=1).stdout
    assert "--force" in run_peerex(*arguments, expected_status=2).stderr
    assert read_figure("no_load_step", "overshoot_pct") > 15
    run_peerex(*arguments, "--force", "--set", "regulator.ramp_pu_s=0.005")
    assert read_figure("no_load_step", "overshoot_pct") < 15


def test_limiter_that_oscillates_through_its_limit_fails():
    scenario = write_scenario("plant.unit_count = 1\nregulator = { kpr = 400, tr = 0.05, ta = 0.05 }")
    run_peerex("commission", scenario, "--output", "out", "--procedure", "under_excitation_limiter", expected_status=1)
    assert read_figure("under_excitation_limiter", "final_error_pu") > 0.005


def test_procedure_that_the_unit_cannot_perform_fails_with_its_cause():
    scenario = write_scenario("regulator.kp = 1.7")
    result = run_peerex("commission", scenario, "--output", "out", "--procedure", "load_rejection", expected_status=1)
    assert "regulator.kp = 1.7" in result.stdout


def test_bad_input_writes_nothing():
    arguments = ("commission", MISSION, "--output", "out")
    assert "u01 to u40" in run_peerex(*arguments, "--unit", "u41", expected_status=2).stderr
    message = run_peerex(*arguments, "--set", "unit.u07.regulator.kp=1", expected_status=2).stderr
    assert "u07" in message and "regulator.kp" in message
    assert not Path("out").exists()


def test_undecided_run_is_repeated_with_more_time():
    plant = write_scenario('plant.unit_count = 1\nregulator = { model = "ESST1A", ka = 150 }')
    run_peerex("commission", plant, "--procedure", "changeover_in_load_rejection", "--output", "out")
    report = json.loads(Path("out/runs/changeover_in_load_rejection.baseline/report.json").read_text())
    assert (report["plant_ms"], report["verdict"]) == (23_000, "pass")


def test_default_bias_is_that_of_the_plant_file():
    plant = write_scenario('plant.unit_count = 1\nregulator = { model = "SEXS", k = 100, ta_tb = 0.5, kc = 0 }')
    run_peerex("run", plant, "--runtime", "inprocess", "--output", "run")
    first_row = next(csv.DictReader(run_peerex("export", "run", "machines", "--to-ms", 1).stdout.splitlines()))
    overshoots_pct = []
    for options in [[], ["--set", f"regulator.bias_pu={first_row['field_voltage_pu']}"]]:
        run_peerex("commission", plant, *options, "--procedure", "no_load_step", "--output", "out", "--force",
                   expected_status=1)
        overshoots_pct.append(read_figure("no_load_step", "overshoot_pct"))
    assert abs(overshoots_pct[0] - overshoots_pct[1]) < 0.1


def test_swing_that_ends_at_once_has_a_high_damping_ratio():
    procedure = "stabiliser_inter_unit_mode"
    run_peerex("commission", write_scenario("plant.unit_count = 1\nregulator.pss_ks1 = 30\n"), "--procedure", procedure,
               "--output", "damped")
    figures = json.loads(Path("damped/commission.json").read_text())["procedures"][procedure]["figures"]
    assert figures["on_damping_ratio"]["value"] > 0.5
    assert figures["on_frequency_hz"]["value"] is None


def test_mode_transfer_does_not_depend_on_the_setpoint_limits():
    scenario = write_scenario("regulator = {power_factor_min = 0.98, reactive_setpoint_max_pu = 0.1}\n")
    run_peerex("commission", scenario, "--procedure", "mode_transfer", "--output", "narrow")


def test_long_records_do_not_fail_a_procedure():
    scenario = write_scenario("plant.unit_count = 1\nrecorder.post_trigger_ms = 30000")
    assert "1 of 1" in run_peerex("commission", scenario, "--procedure", "load_rejection", "--output", "out").stdout


def test_replay_has_no_link_glob_of_the_replaced_topology():
    scenario = write_scenario("""plant.unit_count = 1
        network.topology = "custom"
        switch = [{name = "core", nodes = "*"}]
        link."*".delay_us = 2""")
    run_peerex("commission", scenario, "--procedure", "steady_state", "--output", "out")
    replay_path = min(Path("out").rglob("replay.toml"))
    expected_digest = json.loads(replay_path.with_name("report.json").read_text())["digest"]
    assert expected_digest in run_peerex("run", replay_path, "--runtime", "inprocess", "--output", "replay").stdout


def test_trip_is_named_as_the_cause_of_a_failure():
    scenario = write_scenario("""
        plant.unit_count = 1
        generator = { overvoltage_trip_pu = 1.08, overvoltage_delay_s = 0.05 }""")
    result = run_peerex("commission", scenario, "--procedure", "load_rejection", "--output", "out", expected_status=1)
    assert "tripped by the overvoltage protection at" in result.stdout


@pytest.mark.parametrize("procedure", ["under_excitation_limiter", "stator_current_limiter"])
def test_limit_cycle_of_a_limiter_fails_its_procedure(procedure):
    scenario = write_scenario("""
        plant.unit_count = 1
        sensor.noise_rms_pu = 0
        regulator = { kpr = 80, ta = 0.005, reactive_current_gain = 10 }""")
    result = run_peerex("commission", scenario, "--procedure", procedure, "--output", "out", expected_status=1)
    assert "undamped oscillation" in result.stdout


def test_plant_wide_override_that_the_tested_unit_replaces_is_refused():
    scenario = write_scenario("plant.unit_count = 2\nunit.u01.generator.h = 3")
    command = ("commission", scenario, "--procedure", "steady_state", "--force", "--output", "out")
    result = run_peerex(*command, "--set", "generator.h=4", expected_status=2)
    assert "--set generator.h=4: has no effect on u01" in result.stderr
    run_peerex(*command, "--set", "generator.h=3")
    run_peerex(*command, "--set", "generator.h=4", "--unit", "u02")
    run_peerex(*command, "--set", "generator.h=4", "--set", "unit.u01.generator.h=5")
