"""Healthy plants in unusual operation pass, and a breach names its true cause."""

import csv
import json
from pathlib import Path

import pytest
from program import SOURCE_DIRECTORY, run_peerex, write_scenario
from running_plant import start_plant

UNLOADED = "generator.breaker_closed = false\n"
ISLAND_EVENTS = [f'{{at_ms = 1100, type = "line_trip", line = {line}}}' for line in (1, 2)]
NOISY_STABILISER = ('regulator = {pss_model = "IEEEST", ieeest_input = "speed", ieeest_ks = 3, ieeest_t1 = 0.3, '
                    "ieeest_t2 = 0.05, ieeest_t4 = 0}")
ROUND_ROTOR = ('generator = {model = "GENROU", xd = 1.8, xq = 1.7, xq_p = 0.55, tqo_p = 0.8, tqo_pp = 0.05, '
               "tdo_pp = 0.03}")
CUT_FROM_TWO_PEERS = 'type = "isolate", target = "u01.c2", from = "u01.c[34]"'
STABLE_TUNING = "temporary_droop_pu = 0.8, tr = 12"
UNSTABLE_TUNING = "temporary_droop_pu = 0.1, tr = 0.5"


def make_governor(tuning: str) -> str:
    return f"governor = {{enabled = true, tw = 3, tg = 1, qnl = 0.3, droop_pu = 0.02, {tuning}}}"


def make_setpoint(at_ms: int, value_pu: float, mode: str) -> str:
    return f'{{at_ms = {at_ms}, type = "setpoint", target = "u01", value_pu = {value_pu}, mode = "{mode}"}}'


def run_unit(duration_ms: int, settings: str, events: list[str], expected_status: int = 0) -> str:
    """Returns the summary."""
    scenario = write_scenario(
        f"duration_ms = {duration_ms}\nplant.unit_count = 1\n{settings}\nevent = [{', '.join(events)}]\n")
    return run_peerex("run", scenario, "--output", "run", "--runtime", "inprocess", "--jobs", 1,
                      expected_status=expected_status).stdout


@pytest.mark.parametrize("droop_pu, power_pu, fault_ms, expected_verdict", [
    (-0.05, 0.4, 100, "pass"), (0, 0, 100, "pass"), (0, 0, 3000, "outside")])
def test_short_circuit_excuses_its_transient_dip_and_no_more(droop_pu, power_pu, fault_ms, expected_verdict):
    fault = f'{{at_ms = 1000, type = "grid_fault", reactance_pu = 0.001, duration_ms = {fault_ms}}}'
    summary = run_unit(15000, f"regulator.droop_pu = {droop_pu}\ngenerator.active_power_pu = {power_pu}", [fault],
                       int(expected_verdict != "pass"))
    assert f"Verdict: {expected_verdict}" in summary


@pytest.mark.parametrize("at_ms, value_pu", [(1100, 1.1), (12000, 0.5), (12000, 0.05), (12000, 0)])
def test_field_current_setpoint_is_reached_during_and_after_de_excitation(at_ms, value_pu):
    run_unit(25000, UNLOADED, [make_setpoint(100, 0, "off"), make_setpoint(at_ms, value_pu, "field_current")])


@pytest.mark.parametrize("model, value_pu", [("SEXS", 0), ("ESST4B", 0.009)])
def test_noise_does_not_restart_field_flashing_at_a_low_field_current(model, value_pu):
    run_unit(35000, f'plant.sensors_per_unit = 3\nregulator.model = "{model}"\n{UNLOADED}',
             [make_setpoint(100, value_pu, "field_current")])


def test_short_run_does_not_pass_an_exciter_that_cannot_hold_the_setpoint():
    assert "the voltage drifts" in run_unit(1000, 'regulator = {model = "ESST1A", vamax = 1.38}', [], 3)


def test_short_run_does_not_pass_an_exciter_that_cannot_hold_the_field_current():
    assert "the voltage drifts" in run_unit(3000, 'regulator = {model = "ESST1A", vamax = 1.35}',
                                            [make_setpoint(10, 1.42, "field_current")], 3)


@pytest.mark.parametrize("line_x_pu, is_stable", [(0.6, False), (0.2, True)])
def test_short_run_passes_an_overload_only_if_the_unit_is_stable_on_its_limiter(line_x_pu, is_stable):
    settings = f"regulator.scl_limit_pu = 0.8\ngenerator.setpoint_pu = 1.02\ngrid.lines = [{{x_pu = {line_x_pu}}}]"
    assert ("once the limiters hold" in run_unit(1000, settings, [], 0 if is_stable else 3)) != is_stable


@pytest.mark.parametrize("line_x_pu, is_stable", [(0.4, False), (0.2, True)])
def test_short_run_passes_a_lasting_grid_fault_only_if_the_unit_stays_synchronised(line_x_pu, is_stable):
    summary = run_unit(8000, f"regulator.scl_limit_pu = 0.9\ngrid.lines = [{{x_pu = {line_x_pu}}}]",
                       ['{at_ms = 100, type = "grid_fault", reactance_pu = 1}'], 0 if is_stable else 3)
    assert ("once the limiters hold" in summary) != is_stable


@pytest.mark.parametrize("bridge_count, fault", [
    (2, 'type = "isolate", target = "u01.b2", from = "u01.c[1-3]"'), (3, 'type = "crash", target = "u01.b[23]"')])
def test_three_wrong_sensors_are_excluded_beside_faulty_bridges(bridge_count, fault):
    run_unit(3000, f"plant.bridges_per_unit = {bridge_count}",
             [f"{{at_ms = 100, {fault}}}",
              '{at_ms = 500, type = "sensor_fault", target = "u01.s[1-3]", mode = "gain", gain = 1.1}'])
    assert json.loads(Path("run/report.json").read_text())["metrics"]["max_voltage_error_pct"] < 1


@pytest.mark.parametrize("bridge_count, fault, ramp", [
    (8, 'type = "isolate", target = "u01.b1"', "gain = 0.96, ramp_ms = 4000"),
    (8, 'type = "crash", target = "u01.b[1-4]"', "gain = 0.9, ramp_ms = 2500"),
    (2, 'type = "isolate", target = "u01.b2", from = "u01.c[1-3]"', "gain = 1.1, ramp_ms = 2500")])
def test_three_drifting_sensors_are_excluded_beside_silent_bridges(bridge_count, fault, ramp):
    run_unit(6000, f"plant.bridges_per_unit = {bridge_count}",
             [f"{{at_ms = 100, {fault}}}",
              f'{{at_ms = 500, type = "sensor_fault", target = "u01.s[1-3]", mode = "gain", {ramp}}}'])
    assert json.loads(Path("run/report.json").read_text())["metrics"]["max_voltage_error_pct"] < 1


@pytest.mark.parametrize("settings, events, ramp, status, max_pct", [
    ('regulator.model = "SEXS"', ['{at_ms = 500, type = "load_rejection", target = "u01"}'],
     "at_ms = 1000, gain = 0.7, ramp_ms = 1000", 0, 10),
    ("seed = 61\nplant.bridges_per_unit = 3", ['{at_ms = 100, type = "crash", target = "u01.b[23]"}',
                                               '{at_ms = 500, type = "grid_voltage", value_pu = 1.1, ramp_ms = 20}'],
     "at_ms = 628, gain = 1.3, ramp_ms = 2000", 0, 5)])
def test_tie_during_a_transient_does_not_exclude_the_correct_sensors(settings, events, ramp, status, max_pct):
    drift = f'{{type = "sensor_fault", target = "u01.s[1-3]", mode = "gain", {ramp}}}'
    assert "tripped" not in run_unit(5000, f"{settings}\n{ROUND_ROTOR}", [*events, drift], status)
    assert json.loads(Path("run/report.json").read_text())["metrics"]["max_twin_deviation_pct"] < max_pct


def test_load_rejection_during_a_tie_does_not_trip_a_unit_with_an_independent_supply():
    events = ['{at_ms = 100, type = "sensor_fault", target = "u01.s[1-3]", mode = "gain", gain = 0.7, ramp_ms = 1000}',
              '{at_ms = 2000, type = "load_rejection", target = "u01"}']
    assert "tripped" not in run_unit(3000, f'regulator.model = "SEXS"\n{ROUND_ROTOR}', events, 3)


def test_limiter_explains_the_ramp_after_a_restart_of_all_controllers():
    crash = '{at_ms = 15000, type = "crash", target = "u01.c*", duration_ms = 20}'
    settings = ("regulator = {oel_limit_pu = 1.3, oel_peak_time_s = 0.5, field_current_gain = 0.05, "
                "field_ramp_pu_s = 0.05}")
    assert "Verdict: outside" in run_unit(18000, settings, [make_setpoint(100, 1.6, "field_current"), crash], 1)


@pytest.mark.parametrize("rate_per_s", [1000, 3000])
def test_joiner_that_hears_no_gateway_rejoins_during_a_stream_of_setpoints(rate_per_s):
    events = ['{at_ms = 100, type = "isolate", target = "u01.c2", from = "gateway*"}',
              '{at_ms = 300, type = "pause", target = "u01.c2", duration_ms = 50, repeat_count = 3, '
              "repeat_interval_ms = 500}"]
    run_unit(2000, f"operators = {{rate_per_s = {rate_per_s}, step_pu = 1e-5}}", events)


def test_field_flashing_from_rest_ends_above_the_noise():
    run_unit(15000, f'regulator.model = "SCRX"\n{UNLOADED}',
             [make_setpoint(10, 0, "off"), make_setpoint(9000, 0.006, "field_current")])


def test_short_run_does_not_pass_a_limited_exciter_with_droop():
    settings = 'grid.fluctuation_pu = 0\nregulator = {model = "ESST1A", vamax = 1.35, droop_pu = 0.1}'
    assert "the voltage drifts" in run_unit(2000, settings, [], 3)


@pytest.mark.parametrize("gain", [0.997, 1.003])
def test_one_wrong_sensor_may_shift_the_start_of_a_thermal_limiter(gain):
    fault = f'{{at_ms = 100, type = "sensor_fault", target = "u01.s1", mode = "gain", gain = {gain}}}'
    assert "Verdict: outside" in run_unit(90000, "regulator = {oel_limit_pu = 1.3, oel_peak_time_s = 6}", [fault], 1)


def test_intermittent_sensor_error_may_shift_the_start_of_a_thermal_limiter():
    fault = ('{at_ms = 100, type = "sensor_fault", target = "u01.s1", mode = "gain", gain = 0.5, duration_ms = 50, '
             "repeat_count = 300, repeat_interval_ms = 250}")
    settings = ("seed = 8\nsensor.noise_rms_pu = 0.002\nplant.sensors_per_unit = 3\nplant.bridges_per_unit = 4\n"
                "regulator = {oel_limit_pu = 1.3, oel_peak_time_s = 6}")
    assert "Verdict: outside" in run_unit(100000, settings, [fault], 1)


def test_controller_with_one_noisy_sensor_rejoins_twenty_times_a_second():
    run_unit(3000, "sensor.noise_rms_pu = 0.002",
             ['{at_ms = 100, type = "isolate", target = "u01.c2", from = "u01.s[2-6]"}',
              '{at_ms = 200, type = "pause", target = "u01.c2", duration_ms = 5, repeat_count = 40, '
              'repeat_interval_ms = 50}'])


@pytest.mark.parametrize("error_ms, events", [(1022, []), (200, ['{at_ms = 50, type = "crash", target = "u01.s6"}'])])
def test_healthy_controller_rejoins_beside_one_that_misses_sensors(error_ms, events):
    run_unit(1500, "sensor.noise_rms_pu = 0.002",
             ['{at_ms = 100, type = "isolate", target = "u01.c2", from = "u01.s[2-6]"}',
              f'{{at_ms = {error_ms}, type = "clock_error", target = "u01.c2", offset_us = 600}}',
              '{at_ms = 1020, type = "pause", target = "u01.c1", duration_ms = 5}', *events])


@pytest.mark.parametrize("sensors, fault, interval_ms", [
    ("3-6", 'type = "sensor_fault", target = "u01.s2", mode = "gain", gain = 1.016', 20),
    ("2-6", CUT_FROM_TWO_PEERS, 250)])
def test_noisy_joiner_matches_despite_a_marginal_sensor_or_unheard_peers(sensors, fault, interval_ms):
    run_unit(4500, "sensor.noise_rms_pu = 0.004",
             [f'{{at_ms = 100, type = "isolate", target = "u01.c2", from = "u01.s[{sensors}]"}}',
              f"{{at_ms = 100, {fault}}}",
              f'{{at_ms = 200, type = "pause", target = "u01.c2", duration_ms = 5, '
              f'repeat_count = {4000 // interval_ms}, repeat_interval_ms = {interval_ms}}}'])


def test_controller_with_one_noisy_sensor_and_one_peer_rejoins_twenty_times_a_second():
    test_noisy_joiner_matches_despite_a_marginal_sensor_or_unheard_peers("2-6", CUT_FROM_TWO_PEERS, 50)


def make_isolation(node: str, peers: str, direction: str = "both") -> str:
    return f'{{at_ms = 100, type = "isolate", target = "u01.{node}", from = "u01.{peers}", direction = "{direction}"}}'


@pytest.mark.parametrize("sensors, isolations", [
    ("s[2-6]", [("c2", "c4", "out")]), ("s[3-6]", [("s1", "c4")]),
    ("s[3-6]", [("c2", "c[34]", "out"), ("s2", "c[14]")])])
def test_noisy_joiner_matches_although_a_driver_misses_it_or_its_sensors(sensors, isolations):
    pause = ('{at_ms = 200, type = "pause", target = "u01.c2", duration_ms = 50, repeat_count = 6, '
             "repeat_interval_ms = 500}")
    run_unit(3000, "sensor.noise_rms_pu = 0.002",
             [make_isolation("c2", sensors), pause, *(make_isolation(*isolation) for isolation in isolations)])


def test_endless_joiner_does_not_swing_the_field_through_a_bridge_that_hears_one_peer():
    run_unit(3000, f"plant.bridges_per_unit = 2\n{NOISY_STABILISER}",
             [make_isolation("c2", "s[2-6]"), make_isolation("b1", "c[234]"),
              '{at_ms = 200, type = "clock_error", target = "u01.c2", offset_us = 600}'])


def test_noisy_joiner_that_hears_one_peer_rejoins_during_a_stream_of_setpoints():
    events = ['{at_ms = 50, type = "isolate", target = "gateway2"}', make_isolation("c2", "s[2-6]"),
              make_isolation("c2", "c[34]"), make_isolation("b1", "c[234]", "in"),
              '{at_ms = 300, type = "pause", target = "u01.c2", duration_ms = 5, repeat_count = 20, '
              "repeat_interval_ms = 50}"]
    run_unit(1500, "sensor.noise_rms_pu = 0.004\noperators = {rate_per_s = 4000, step_pu = 1e-5}", events)


def test_noise_is_not_named_as_the_cause_if_bridges_miss_commands():
    summary = run_unit(2000, 'link."?.hall/up".delay_us = 430', [], 1)
    assert "from the twin's" in summary and "amplifies" not in summary


def test_runback_of_a_limiter_explains_the_swing_of_the_load_angle():
    settings = ("seed = 2428\ngenerator = {active_power_pu = 0.95, setpoint_pu = 1.06}\ngrid.fluctuation_pu = 0\n"
                "regulator = {droop_pu = 0.05, scl_time_s = 0.5, scl_limit_pu = 0.865}")
    assert "Verdict: outside" in run_unit(12000, settings, [], 1)


@pytest.mark.parametrize("loss_ratio, duration_ms", [(0.5, 20000), (0.7, 20000), (0.8, 5000)])
def test_lossy_joiner_with_one_sensor_does_not_swing_the_field(loss_ratio, duration_ms):
    run_unit(duration_ms, f"seed = 24\n{NOISY_STABILISER}",
             ['{at_ms = 100, type = "isolate", target = "u01.c2", from = "u01.s[2-6]"}',
              f'{{at_ms = 200, type = "link_noise", target = "u01.c2/*", loss_ratio = {loss_ratio}}}'])


@pytest.mark.parametrize("events", [[], [make_isolation("c2", "c[34]")]])
def test_noisy_joiner_rejoins_twenty_times_a_second_beside_a_bridge_that_hears_one_peer(events):
    pause = ('{at_ms = 200, type = "pause", target = "u01.c2", duration_ms = 3, repeat_count = 48, '
             "repeat_interval_ms = 50}")
    run_unit(3000, "seed = 5401\nplant.bridges_per_unit = 6\nsensor.noise_rms_pu = 0.002",
             [make_isolation("c2", "s[2-6]"), pause, make_isolation("b1", "c[234]", "in"), *events])


@pytest.mark.parametrize("controllers", ["c[124]", "c[24]"])
def test_noisy_joiner_rejoins_beside_a_controller_that_never_joins(controllers):
    pause = ('{at_ms = 200, type = "pause", target = "u01.c4", duration_ms = 50, repeat_count = 22, '
             "repeat_interval_ms = 503}")
    run_unit(12000, "seed = 1\nplant.sensors_per_unit = 3\nsensor.noise_rms_pu = 0.004",
             ['{at_ms = 200, type = "clock_error", target = "u01.c2", offset_us = 600}',
              make_isolation("s2", controllers), pause])


@pytest.mark.parametrize("events", [[], [make_isolation("c4", "c1")]])
def test_frequent_joiner_with_one_sensor_does_not_swing_the_field_beside_a_crashed_sensor(events):
    pause = ('{at_ms = 200, type = "pause", target = "u01.c4", duration_ms = 3, repeat_count = 776, '
             "repeat_interval_ms = 25}")
    run_unit(20000, f"seed = 1\n{NOISY_STABILISER}",
             ['{at_ms = 50, type = "crash", target = "u01.s4"}', make_isolation("c4", "s[12346]"), pause, *events])


def test_heat_that_a_restart_of_all_controllers_lost_does_not_fail_the_twin_much_later():
    run_unit(95000, "regulator = {oel_limit_pu = 1.3, oel_peak_time_s = 6}",
             ['{at_ms = 15000, type = "crash", target = "u01.c*", duration_ms = 20}'], 1)
    report = json.loads(Path("run/report.json").read_text())
    assert report["metrics"]["max_twin_deviation_pct"] > 0.2
    assert report["promises"]["voltage"]["verdict"] == "pass"


def test_lost_heat_explains_the_whole_overload_of_an_unloaded_unit_below_rated_voltage():
    settings = ("generator = {breaker_closed = false, s10 = 0, s12 = 0, setpoint_pu = 0.9}\n"
                "regulator = {oel_limit_pu = 0.85, oel_peak_time_s = 3.4}")
    crash = '{at_ms = 50000, type = "crash", target = "u01.c*", duration_ms = 20}'
    assert "Verdict: outside" in run_unit(115000, settings, [crash], 1)


def test_soft_start_follows_a_field_current_below_the_flashing_level():
    run_unit(35000, UNLOADED, [make_setpoint(100, 0.05, "field_current"), make_setpoint(20000, 1, "voltage")])


def test_one_wrong_sensor_of_three_does_not_fail_a_shutdown():
    run_unit(15000, "seed = 6\nplant.sensors_per_unit = 3\nregulator.kp = 8\nsensor.noise_rms_pu = 0.001\n" + UNLOADED,
             ['{at_ms = 50, type = "sensor_fault", target = "u01.s1", mode = "gain", gain = 0.9}',
              make_setpoint(100, 0, "off")])


def test_load_rejection_between_two_samples_is_measured():
    summary = run_unit(25000, "", ['{at_ms = 1000.4, type = "load_rejection", target = "u01", duration_ms = 0.3}'])
    assert "6 complete" in summary


@pytest.mark.parametrize("events", [[], ['{at_ms = 0, type = "crash", target = "u01.s[12]", duration_ms = 50}']])
def test_cold_start_is_no_fault(events):
    assert ("Faults beyond the premise" in run_unit(1000, 'start = "cold"', events)) == bool(events)


def test_oscillation_names_sensor_noise_only_if_the_twin_is_steady():
    summary = run_unit(3000, "regulator = {kpr = 150, ta = 0, tr = 0}\nsensor.noise_rms_pu = 0.004", [], 1)
    assert "sensor.noise_rms_pu" in next(line for line in summary.splitlines() if line.startswith("Undamped"))
    summary = run_peerex("run", SOURCE_DIRECTORY / "tests/campaign/verdict_cases/small_growing_swing.toml", "--output",
                         "unstable", "--runtime", "inprocess", expected_status=1).stdout
    assert "Undamped" in summary and "noise" not in summary


def test_limiter_explains_the_first_row_of_a_restart():
    with start_plant("--set", "plant.unit_count=2", "--speed", 10, "--jobs", 1) as plant:
        plant.run_command("setpoint", "u02", 1.03)
        plant.run_command("setpoint", "u01", 0.9)
        plant.wait_for_time(plant.read_status()["plant_ms"] + 8000)
        plant.run_command("down", expected_status=1)
    with start_plant() as plant:
        plant.wait_for_time(100)
        assert "Verdict: outside" in plant.run_command("down", expected_status=1).stdout


@pytest.mark.parametrize("tuning, is_stable", [(UNSTABLE_TUNING, False), (STABLE_TUNING, True)])
def test_governor_must_settle_the_speed_after_a_load_rejection(tuning, is_stable):
    summary = run_unit(80000, f"generator.active_power_pu = 0.3\n{make_governor(tuning)}",
                       ['{at_ms = 1000, type = "load_rejection", target = "u01"}'], 0 if is_stable else 3)
    assert ("the governor keeps the speed swinging" in summary) != is_stable


def test_unloaded_island_passes():
    run_unit(5000, "generator.active_power_pu = 0", ISLAND_EVENTS)


@pytest.mark.parametrize("grid, events", [("", ISLAND_EVENTS), ("grid.lines = [{x_pu = 10000}]", [])])
@pytest.mark.parametrize("tuning, is_stable", [(UNSTABLE_TUNING, False), (STABLE_TUNING, True)])
def test_governor_must_settle_the_speed_of_an_island(grid, events, tuning, is_stable):
    summary = run_unit(5000, f"generator.active_power_pu = 0\n{grid}\n{make_governor(tuning)}", events,
                       0 if is_stable else 3)
    assert ("in an island, the governor keeps the speed swinging" in summary) != is_stable


def test_island_that_drifts_towards_a_pole_slip_is_undecided():
    fault = '{at_ms = 1000, type = "grid_fault", reactance_pu = 0.1, duration_ms = 50}'
    assert "towards a pole slip" in run_unit(12000, "generator.active_power_pu = 0", [fault, *ISLAND_EVENTS], 3)


def test_distance_from_the_twin_names_sensor_noise():
    summary = run_unit(10000, "regulator = {pss_ks1 = 40, kpr = 1}\nsensor.noise_rms_pu = 0.005", [], 1)
    violations = json.loads(Path("run/report.json").read_text())["promises"]["voltage"]["violations"]
    messages = [violation["message"] for violation in violations if violation["clause"] == "twin_deviation"]
    assert messages and all("sensor.noise_rms_pu" in message for message in messages), summary


def test_station_is_not_blamed_for_a_pole_slip_in_another():
    fault = '{at_ms = 1000, type = "grid_fault", target = "s2", reactance_pu = 0.001, duration_ms = 500}'
    assert "Verdict: outside" in run_unit(9000, "plant.station_count = 2", [fault], 1)


@pytest.mark.parametrize("fault", ['type = "wrong_output", value_pu = 0.9', 'type = "slow", delay_us = 800'])
def test_three_wrong_sensors_are_excluded_beside_a_controller_whose_commands_do_not_count(fault):
    run_unit(3000, "", ['{at_ms = 100, type = "isolate", target = "u01.s1", from = "u01.c[34]"}',
                        f'{{at_ms = 100, target = "u01.c4", {fault}}}',
                        '{at_ms = 608, type = "sensor_fault", target = "u01.s[1-3]", mode = "gain", gain = 0.8}'])


@pytest.mark.parametrize("pause_ms", [250, 207])
def test_noisy_joiner_rejoins_although_another_sensor_pauses(pause_ms):
    settings = """seed = 2
        regulator = {pss_model = "IEEEST", ieeest_input = "speed", ieeest_ks = 3, \
                     ieeest_t1 = 0.3, ieeest_t2 = 0.05, ieeest_t4 = 0}"""
    run_unit(300, settings, ['{at_ms = 100, type = "isolate", target = "u01.c2", from = "u01.s[124]"}',
                             '{at_ms = 200, type = "pause", target = "u01.c2", duration_ms = 3.9}',
                             f'{{at_ms = {pause_ms}, type = "pause", target = "u01.s3", duration_ms = 3}}'])


def test_reference_above_the_setpoint_range_ramps_away_from_the_limiter():
    run_unit(12000, "", [make_setpoint(100, 2.2, "field_current"), make_setpoint(7000, 0.6, "reactive_power")], 1)
    rows = list(csv.DictReader(run_peerex("export", "run", "machines", "--from-ms", 11900).stdout.splitlines()))
    assert float(rows[-1]["voltage_pu"]) == pytest.approx(1.1, abs=0.005)


def test_reference_below_the_setpoint_range_ramps_away_from_the_limiter():
    events = [make_setpoint(6444, 0.67, "field_current"), make_setpoint(16929, -0.406, "reactive_power"),
              '{at_ms = 13550, type = "line_trip", line = 1, duration_ms = 500}']
    settings = 'seed = 600474\nregulator = {model = "SEXS", droop_pu = 0.05}'
    assert "Verdict: outside" in run_unit(19002, settings, events, 1)


@pytest.mark.parametrize("first, second", [
    ((0, "reactive_power"), (1.05, "voltage")), ((0.95, "voltage"), (0, "reactive_power"))])
def test_mode_change_just_after_a_soft_start_has_the_transfer_ramp(first, second):
    run_unit(16000, UNLOADED, [make_setpoint(100, 0, "off"), make_setpoint(600, *first), make_setpoint(5000, *second)])


def test_setpoint_range_limits_the_power_factor_during_a_rotor_swing():
    events = ['{at_ms = 5316, type = "setpoint", target = "u*", value_pu = -0.797, mode = "power_factor"}',
              '{at_ms = 23600, type = "line_trip", line = 1}']
    scenario = write_scenario(f"duration_ms = 26000\nplant.unit_count = 2\nevent = [{', '.join(events)}]\n")
    summary = run_peerex("run", scenario, "--output", "run", "--runtime", "inprocess", "--jobs", 1,
                         expected_status=1).stdout
    assert "Verdict: outside" in summary


def test_field_current_ramp_after_flashing_does_not_start_from_one_noisy_sample():
    events = ['{at_ms = 17674, type = "grid_voltage", value_pu = 0.85, ramp_ms = 3000}',
              '{at_ms = 4647, type = "load_rejection", target = "u01"}',
              make_setpoint(22669, 0.778, "field_current"), make_setpoint(20533, 0, "off")]
    run_unit(40000, "seed = 600169", events)


@pytest.mark.parametrize("request_ms", [1080, 1125, 1141])
def test_voltage_request_at_the_end_of_a_field_current_ramp_passes(request_ms):
    run_unit(45000, UNLOADED, [make_setpoint(100, 0, "off"), make_setpoint(600, 0.7, "field_current"),
                               make_setpoint(request_ms, 1.0, "voltage")])


def test_limited_field_reference_does_not_survive_a_mode_change():
    events = [make_setpoint(100, 2.6, "field_current"), make_setpoint(13000, 1.0, "voltage"),
              make_setpoint(14000, 1.8, "field_current")]
    assert "Verdict: outside" in run_unit(21000, "", events, 1)
    rows = csv.DictReader(run_peerex("export", "run", "machines", "--from-ms", 14000).stdout.splitlines())
    currents_pu = [float(row["field_current_pu"]) for row in rows]
    assert max(currents_pu) < currents_pu[0] + 0.02


@pytest.mark.parametrize("value_pu, mode", [(1.4, "field_current"), (0, "reactive_power"), (0, "off")])
def test_limited_voltage_reference_does_not_survive_a_mode_change(value_pu, mode):
    events = [make_setpoint(100, 1.1, "voltage"), make_setpoint(6000, value_pu, mode),
              make_setpoint(6100, 1.0, "voltage")]
    assert "Verdict: outside" in run_unit(12000, "regulator.vhz_limit_pu = 1.04", events, 1)


def test_field_reference_does_not_keep_the_current_of_a_short_circuit():
    events = [make_setpoint(100, 1.45, "field_current"), make_setpoint(2030, 1.0, "voltage"),
              make_setpoint(2100, 1.45, "field_current"),
              '{at_ms = 2000, type = "grid_fault", reactance_pu = 0.001, duration_ms = 100}']
    run_unit(17000, "", events)


@pytest.mark.parametrize("request_ms", [700, 3000])
def test_transfer_from_a_low_voltage_has_the_rate_of_a_soft_start_up_to_the_setpoint_range(request_ms):
    events = [make_setpoint(100, 0, "off"), make_setpoint(600, 0.6, "field_current"),
              make_setpoint(request_ms, 0.95, "voltage")]
    run_unit(13000, UNLOADED, events)


def test_slow_soft_start_at_the_end_of_a_field_current_ramp_passes():
    run_unit(25000, UNLOADED + "regulator = {transfer_ramp_pu_s = 1, soft_start_ramp_pu_s = 0.02}",
             [make_setpoint(100, 0, "off"), make_setpoint(600, 0.6, "field_current"),
              make_setpoint(1070, 1.0, "voltage")])


def test_fast_transfer_into_the_setpoint_range_is_outside():
    events = [make_setpoint(100, 0.6, "field_current"), make_setpoint(5595, -0.4, "reactive_power")]
    assert "Verdict: outside" in run_unit(10000, "regulator.transfer_ramp_pu_s = 0.2", events, 1)


def test_lower_setpoint_after_a_soft_start_from_field_current_control_passes():
    run_unit(30000, UNLOADED + "regulator.ramp_pu_s = 0.01",
             [make_setpoint(100, 0, "off"), make_setpoint(600, 0.7, "field_current"),
              make_setpoint(1000, 1.0, "voltage"), make_setpoint(8000, 0.9, "voltage")])


@pytest.mark.parametrize("duration_ms, open_ms, close_ms, requests", [
    pytest.param(8160, 1270, 2070, [(100, 0.7, "field_current"), (1600, 0, "off"), (1660, 0.4, "reactive_power")],
                 id="soft_start_above_its_target"),
    pytest.param(7000, 178, 3141, [(1188, 0.86, "field_current"), (3116, 0, "off"), (3440, 0.967, "voltage")],
                 id="breaker_closes_in_de_excitation"),
    pytest.param(8336, 578, 2336, [(770, 0, "off"), (772, 0.077, "field_current")], id="two_cycles_of_de_excitation"),
    pytest.param(5500, 501, 5217, [(1254, 0, "off"), (1414, 0.886, "field_current")], id="flux_step_from_overspeed")])
def test_unit_that_resynchronises_around_a_change_of_mode_has_no_violation(duration_ms, open_ms, close_ms, requests):
    rejection = f'{{at_ms = {open_ms}, type = "load_rejection", target = "u01", duration_ms = {close_ms - open_ms}}}'
    run_unit(duration_ms, "", [rejection, *(make_setpoint(*request) for request in requests)], 3)
    assert json.loads(Path("run/report.json").read_text())["promises"]["voltage"]["violation_count"] == 0


@pytest.mark.parametrize("exciter", [
    'model = "ESDC1A", ka = 300, ta = 0.02, tb = 0, tc = 0, kp = 10, ke = 0, te = 0.4, kf = 0.03',
    'model = "IEEET1", ka = 400, ta = 0.02, kp = 7.3, te = 0.4, kf = 0.03',
    'model = "ESAC8B", ka = 1, kpr = 60, kir = 30, kdr = 10, tdr = 0.05, kp = 12, te = 0.3'],
    ids=["ESDC1A", "IEEET1", "ESAC8B"])
@pytest.mark.parametrize("at_ms, value_pu, mode", [(238, 1, "voltage"), (308, 1, "voltage"), (448, 0.97, "voltage"),
                                                   (308, 0.1, "reactive_power"), (308, 1.1, "field_current")])
def test_rotating_exciter_returns_from_a_brief_off(exciter, at_ms, value_pu, mode):
    run_unit(5000, f"{UNLOADED}regulator = {{{exciter}}}",
             [make_setpoint(105, 0, "off"), make_setpoint(at_ms, value_pu, mode)])


def list_voltage_violations() -> list[dict]:
    return json.loads(Path("run/report.json").read_text())["promises"]["voltage"]["violations"]


@pytest.mark.parametrize("requests", [[(105, 0, "off"), (308, 1, "voltage")], [(308, 1.02, "voltage")]],
                         ids=["brief_off", "plain_step"])
def test_rotating_exciter_without_rate_feedback_fails_only_by_its_overshoot(requests):
    run_unit(9000, UNLOADED + 'regulator = {model = "ESDC1A", te = 0.4}',
             [make_setpoint(*request) for request in requests], 1)
    [violation] = list_voltage_violations()
    assert float(violation["message"].split()[1]) > requests[-1][1] + 0.01


def test_exciter_that_leaves_the_band_despite_full_forcing_is_limited_by_its_ceiling():
    summary = run_unit(9000, UNLOADED + 'regulator = {model = "IEEET1", ka = 400, kp = 2.5, te = 0.6, kf = 0.04}',
                       [make_setpoint(105, 0, "off"), make_setpoint(408, 0.97, "voltage")], 1)
    assert "Verdict: outside" in summary and "the field ceiling holds the voltage" in summary


def test_de_excitation_forces_a_rotating_exciter_down():
    exciter = 'regulator = {model = "IEEET1", ka = 400, kp = 12, te = 0.4, kf = 0.03}'
    run_unit(16000, f"{UNLOADED}generator.tdo_p = 3\n{exciter}", [make_setpoint(105, 0, "off")])


def test_bus_voltage_target_after_voltage_steps_has_no_violation():
    request = make_setpoint(737, 0.9754, "bus_voltage").replace("}", ', request_id = "r60", gateway = "gateway1"}')
    run_unit(1300, "seed = 723020933\noperators = {rate_per_s = 50, step_pu = 0.01}", [request], 3)


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("mode, value_pu", [("bus_voltage", 0.995), ("station_reactive_power", 0)])
def test_station_target_is_reached_after_a_step_that_the_voltage_still_lags(sign, mode, value_pu):
    run_unit(14000, "regulator.ramp_pu_s = 1",
             [make_setpoint(100, 1 + sign * 0.06, "voltage"), make_setpoint(170, value_pu, mode)])


def test_voltage_step_through_a_brief_mode_change_has_no_violation():
    requests = [(100, 1.05, "voltage"), (200, 0.1, "reactive_power"), (220, 1.0, "voltage")]
    run_unit(12000, "regulator.ramp_pu_s = 0.5", [make_setpoint(*request) for request in requests])
