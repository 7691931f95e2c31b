"""Which sensors the controllers exclude if three of the six are wrong."""

import csv
import json
from pathlib import Path

import pytest
from program import FIXTURE_DIRECTORY, run_peerex, write_scenario
from test_voltage_verdicts import run_unit

OBSERVER_RESET_FAULTS = ['type = "crash"', 'type = "isolate", from = "u01.s?"']


def read_last_rejection_states() -> dict[str, str]:
    rows = csv.DictReader(run_peerex("export", "run", "alarms").stdout.splitlines())
    return {row["subject"]: row["active"] for row in rows if row["alarm"] == "sensor_rejected"}


def test_short_circuit_beside_crashed_bridges_does_not_exclude_the_correct_sensors():
    settings = """plant.bridges_per_unit = 3
        generator = {model = "GENROU", xd = 1.8, xq = 1.7, xq_p = 0.55, tqo_p = 0.8, tqo_pp = 0.05, tdo_pp = 0.03}"""
    events = ['{at_ms = 100, type = "crash", target = "u01.b[23]"}',
              '{at_ms = 950, type = "sensor_fault", target = "u01.s[1-3]", mode = "gain", gain = 0.9, ramp_ms = 1000}',
              '{at_ms = 1100, type = "grid_fault", reactance_pu = 0.01, duration_ms = 50}']
    run_unit(4000, settings, events)
    rows = csv.DictReader(run_peerex("export", "run", "controllers", "--from-ms", 3990).stdout.splitlines())
    (sensor_mask,) = {int(row["sensor_mask"]) for row in rows}
    if sensor_mask & 0b111000 != 0b111000:
        pytest.fail(f"sensor_mask {sensor_mask:#08b} lacks some of the correct sensors s4 to s6")


def test_setpoint_step_beside_paused_bridges_does_not_exclude_the_correct_sensors():
    settings = """
        generator = {model = "GENROU", xd = 1.8, xq = 1.7, xq_p = 0.55, tqo_p = 0.8, tqo_pp = 0.05, tdo_pp = 0.03}"""
    events = ['{at_ms = 194, type = "pause", target = "u01.b[2347]"}',
              '{at_ms = 200, type = "sensor_fault", target = "u01.s[1-3]", mode = "gain", gain = 0.9, ramp_ms = 4000}',
              '{at_ms = 397, type = "setpoint", target = "u01", value_pu = 0.95}']
    run_unit(8000, settings, events)
    if "u01.c1,u01.s4,sensor_rejected,1" in run_peerex("export", "run", "alarms").stdout:
        pytest.fail("the correct sensor s4 is excluded")


def test_alarms_clear_after_repeated_overvoltage_ties_with_an_independent_supply():
    run_unit(7000, 'regulator.model = "SEXS"',
             ['{at_ms = 200, type = "sensor_fault", target = "u01.s[1-3]", mode = "gain", gain = 0.5, '
              "duration_ms = 1000, repeat_count = 2, repeat_interval_ms = 1200}"])
    assert read_last_rejection_states() == {"u01.s1": "0", "u01.s2": "0", "u01.s3": "0"}


@pytest.mark.parametrize("parameter_spread", [0.05, 0.5])
def test_tie_that_begins_after_a_load_rejection_does_not_trip_the_unit(parameter_spread):
    events = ['{at_ms = 970, type = "load_rejection", target = "u01"}',
              '{at_ms = 1070, type = "sensor_fault", target = "u01.s[1-3]", mode = "gain", gain = 0.2}']
    if "tripped" in run_unit(3000, f'regulator.model = "SEXS"\ngenerator.parameter_spread = {parameter_spread}\n'
                             "generator.active_power_pu = 0.6\nseed = 100869", events, 3):
        pytest.fail("the overvoltage protection tripped the unit")


def test_soft_start_does_not_exclude_the_correct_sensors():
    settings = """seed = 1089
        start = "cold"
        plant.bridges_per_unit = 2
        generator = {model = "GENROU", xd = 2.0967, xq = 1.8969, xq_p = 0.5966, tqo_p = 0.5212, tqo_pp = 0.0396, \
                     tdo_pp = 0.0736, xd_pp = 0.1945, xd_p = 0.3345, xl = 0.128, tdo_p = 8.0248, \
                     breaker_closed = false}"""
    drift = '{at_ms = 413, type = "sensor_fault", target = "u01.s[145]", mode = "gain", gain = 1.1, ramp_ms = 4000}'
    run_unit(6000, settings, [drift], 3)
    if "u01.c1,u01.s2,sensor_rejected,1" in run_peerex("export", "run", "alarms").stdout:
        pytest.fail("the correct sensor s2 is excluded")


@pytest.mark.parametrize("settings, events, status", [
    ("seed = 100366\nplant.bridges_per_unit = 6\n"
     "generator = {parameter_spread = 0.5, active_power_pu = 0.3, breaker_closed = false}",
     ['{at_ms = 273, type = "pause", target = "u01.b[1346]"}',
      '{at_ms = 923, type = "sensor_fault", target = "u01.s[235]", mode = "gain", gain = 0.96, ramp_ms = 1000}',
      '{at_ms = 1399, type = "setpoint", target = "u01", value_pu = 0.95}'], 0),
    *[("seed = 100393\nsensor.noise_rms_pu = 0\n"
       'generator = {model = "GENROU", xd = 1.8, xq = 1.7, xq_p = 0.55, tqo_p = 0.8, tqo_pp = 0.05, tdo_pp = 0.03}',
       ['{at_ms = 79, type = "pause", target = "u01.b[2457]"}',
        '{at_ms = 831, type = "sensor_fault", target = "u01.s[356]", mode = "gain", gain = 1.1, ramp_ms = 300}',
        '{at_ms = 959, type = "grid_fault", reactance_pu = 0.01, duration_ms = 100}',
        f'{{at_ms = 1852, {fault}, target = "u01.c[234]", duration_ms = 50}}'], 0)
      for fault in OBSERVER_RESET_FAULTS]],
    ids=["large_parameter_spread", "controller_restart", "missed_samples"])
def test_correct_sensors_are_not_excluded_beside_paused_bridges_with_an_uncertain_observer(settings, events, status):
    run_unit(5000, f'regulator.model = "ESST1A"\n{settings}', events, status)
    if ",u01.s1,sensor_rejected,1" in run_peerex("export", "run", "alarms").stdout:
        pytest.fail("the correct sensor s1 is excluded")


@pytest.mark.parametrize("fault", OBSERVER_RESET_FAULTS, ids=["controller_restart", "missed_samples"])
def test_overvoltage_tie_does_not_trip_the_unit_after_an_observer_reset(fault):
    events = ['{at_ms = 100, type = "sensor_fault", target = "u01.s[1-3]", mode = "gain", gain = 0.5, ramp_ms = 1000}',
              f'{{at_ms = 300, {fault}, target = "u01.c?", duration_ms = 30}}']
    if "tripped by the overvoltage protection" in run_unit(3000, 'regulator.model = "SEXS"', events, 1):
        pytest.fail("the overvoltage protection tripped the unit")


def format_gain_fault(at_ms: int, sensors: str, gain: float, **options: int) -> str:
    """`sensors` has one digit for each sensor, and `options` are further keys of the event."""
    suffix = "".join(f", {key} = {value}" for key, value in options.items())
    return (f'{{at_ms = {at_ms}, type = "sensor_fault", target = "u01.s[{sensors}]", mode = "gain", '
            f"gain = {gain}{suffix}}}")


@pytest.mark.parametrize("repaired_sensors, events, expected_rejected", [
    ("123", [format_gain_fault(2000, "45", 0.7, ramp_ms=2000)], {"u01.s4", "u01.s5"}),
    ("123", [format_gain_fault(2000, "456", 2, ramp_ms=2000)], {"u01.s4", "u01.s5", "u01.s6"}),
    ("123", ['{at_ms = 2000, type = "crash", target = "u01.s5"}', format_gain_fault(2100, "4", 0.5)], {"u01.s4"}),
    ("12", [format_gain_fault(2000, "3", 0.9, ramp_ms=1000)], {"u01.s3"})],
    ids=["low_gain", "high_gain", "sensor_crash", "four_sensors"])
def test_repaired_sensors_are_readmitted_while_the_remaining_ones_fail(repaired_sensors, events, expected_rejected):
    settings = f'regulator.model = "SEXS"\nplant.sensors_per_unit = {2 * len(repaired_sensors)}'
    first_fault = format_gain_fault(200, repaired_sensors, 0.8, duration_ms=2000)
    assert "tripped" not in run_unit(8000, settings, [first_fault, *events])
    assert {sensor for sensor, state in read_last_rejection_states().items() if state == "1"} == expected_rejected


@pytest.mark.parametrize("sensor_count, events", [
    (6, [format_gain_fault(400, "123", 0.8), format_gain_fault(2800, "45", 0.7, ramp_ms=300)]),
    (4, [format_gain_fault(300, "12", 0.8), format_gain_fault(2000, "3", 1.5, ramp_ms=300)])],
    ids=["low_gain", "high_gain"])
def test_second_sensor_fault_during_an_overvoltage_exclusion_does_not_trip_the_unit(sensor_count, events):
    settings = f'regulator.model = "SCRX"\nregulator.cswitch = 1\nplant.sensors_per_unit = {sensor_count}'
    if "tripped by the overvoltage protection" in run_unit(8000, settings, events):
        pytest.fail("the overvoltage protection tripped the unit")


@pytest.mark.parametrize("settings, events, status", [
    ("", [format_gain_fault(1, "4", 1.007), format_gain_fault(1, "5", 0.993)], 0),
    ("", [format_gain_fault(1, "123456", 0.981)], 1),
    ("sensor.noise_rms_pu = 0.02", [], 1)], ids=["gain_mismatch", "common_gain_error", "noise"])
def test_overvoltage_tie_does_not_trip_the_unit_with_small_sensor_errors(settings, events, status):
    summary = run_unit(8000, f'regulator.model = "SEXS"\n{settings}', [*events, format_gain_fault(3000, "123", 0.5)],
                       status)
    if "tripped by the overvoltage protection" in summary:
        pytest.fail("the overvoltage protection tripped the unit")


def test_sample_gaps_in_a_short_circuit_do_not_delay_the_exclusion_of_wrong_sensors():
    settings = """seed = 300888
        generator = {model = "GENROU", xd = 1.8, xq = 1.7, xq_p = 0.55, tqo_p = 0.8, tqo_pp = 0.05, tdo_pp = 0.03}"""
    events = [format_gain_fault(2504, "1234", 1.15, ramp_ms=1500),
              '{at_ms = 2559, type = "grid_voltage", value_pu = 1.1, duration_ms = 300}',
              '{at_ms = 2643, type = "grid_fault", reactance_pu = 1e-6, duration_ms = 200}',
              '{at_ms = 2664, type = "isolate", target = "u01.c?", from = "u01.s?", duration_ms = 12, '
              "repeat_count = 3, repeat_interval_ms = 42}"]
    run_unit(6000, settings, events, 1)
    assert json.loads(Path("run/report.json").read_text())["metrics"]["max_twin_deviation_pct"] < 3.5


def test_observer_that_was_reset_in_a_transient_readmits_no_sensor():
    scenario = write_scenario("""duration_ms = 6000
        seed = 278
        plant.unit_count = 1
        regulator = {model = "SCRX", cswitch = 1}
        generator = {model = "GENROU", xd = 1.8, xq = 1.7, xq_p = 0.55, tqo_p = 0.8, tqo_pp = 0.05, tdo_pp = 0.03, \
                     setpoint_pu = 1.05, active_power_pu = 0.9}
        event = [{at_ms = 300, type = "sensor_fault", target = "u01.s[123]", mode = "gain", gain = 0.8},
                 {at_ms = 2500, type = "grid_fault", reactance_pu = 1e-6, duration_ms = 200},
                 {at_ms = 2723, type = "crash", target = "u01.s?", duration_ms = 30},
                 {at_ms = 3300, type = "sensor_fault", target = "u01.s[123]", mode = "gain", gain = 0.5}]""")
    summary = run_peerex("run", scenario, "--output", "run", "--runtime", "inprocess", expected_status=1).stdout
    assert "tripped" not in summary


def test_sample_gap_does_not_keep_repaired_sensors_excluded():
    fault = '{{at_ms = {}, type = "sensor_fault", target = "u01.s[{}]", mode = "gain", {}}}'
    events = [fault.format(200, 123, "gain = 0.8, duration_ms = 2300"),
              fault.format(2000, 45, "gain = 0.5, ramp_ms = 1500"),
              '{at_ms = 2300, type = "crash", target = "u01.s?", duration_ms = 30}']
    assert "tripped" not in run_unit(7000, 'regulator.model = "SEXS"', events, 1)


OPEN_BUG_MARKS = [pytest.mark.known_bug,
                  pytest.mark.xfail(strict=True, reason="journal/unconfirmed-readings.md#what-is-left")]


@pytest.mark.parametrize("scenario", [
    *sorted((FIXTURE_DIRECTORY / "lost_sensing").iterdir()),
    *(pytest.param(path, marks=OPEN_BUG_MARKS)
      for path in sorted((FIXTURE_DIRECTORY / "unconfirmed_readings").iterdir()))], ids=lambda path: path.stem)
def test_restart_of_all_controllers_with_all_sensors_wrong_does_not_trip_the_unit(scenario):
    run_peerex("run", scenario, "--output", "run", "--runtime", "inprocess", expected_status=1)
    assert json.loads(Path("run/report.json").read_text())["units"]["u01"]["trip_us"] is None
    alarms = run_peerex("export", "run", "alarms").stdout
    assert "voltage_measurement_lost" in alarms and "lost_synchronism" not in alarms
