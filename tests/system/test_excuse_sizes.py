"""An excuse is proportional to its cause, also in joint control and between the stations of a cascade."""

import json
import math
from pathlib import Path

import pytest
from program import run_peerex, write_scenario

SMALL_UNITS = "plant.sensors_per_unit = 3\nplant.bridges_per_unit = 2\ntiming.cycle_us = 2000\n"
# The overvoltage protection of s1.u01 is set below its setpoint.
SELF_TRIPPING_STATION = """
[[station]]
plant.unit_count = 1
generator = { setpoint_pu = 1.05, overvoltage_trip_pu = 1.04, overvoltage_delay_s = 2, rating_mva = 500 }
"""


def list_violations(text: str, expected_status: int, station: str = "") -> set[str]:
    """Returns "CLAUSE VERDICT" for each violation of `voltage` whose node starts with `station`."""
    run_peerex("run", write_scenario(SMALL_UNITS + text), "--output", "run", "--runtime", "inprocess", "--jobs", 1,
               expected_status=expected_status)
    violations = json.loads(Path("run/report.json").read_text())["promises"]["voltage"]["violations"]
    return {f"{item['clause']} {item['verdict']}" for item in violations if item["node"].startswith(station)}


def test_trip_of_a_tiny_station_is_no_cause_of_a_trip():
    text = f"""duration_ms = 3000\n{SELF_TRIPPING_STATION}
        [[station]]
        plant.unit_count = 1
        generator = {{ setpoint_pu = 1.05, overvoltage_trip_pu = 1.04, overvoltage_delay_s = 0.5, rating_mva = 1 }}"""
    assert list_violations(text, 1, "s1") == {"tripped fail"}


def test_negligible_fault_at_0_ms_is_no_cause_of_a_trip():
    text = f"""duration_ms = 3000
        event = [{{ at_ms = 0, type = "grid_fault", reactance_pu = 1000, duration_ms = 10 }}]\n{SELF_TRIPPING_STATION}
        {SELF_TRIPPING_STATION}"""
    assert list_violations(text, 1, "s1") == {"tripped fail"}


def test_setpoint_in_another_station_is_a_cause_of_a_trip():
    text = """duration_ms = 6000
        grid = { shared_ratio = 0.5, fluctuation_pu = 0 }
        event = [{ at_ms = 10, type = "setpoint", target = "s1.u01", mode = "reactive_power", value_pu = 0.05 },
                 { at_ms = 2000, type = "setpoint", target = "s2.u01", value_pu = 1.1 }]
        [[station]]
        plant.unit_count = 1
        generator = { overvoltage_trip_pu = 1.01, overvoltage_delay_s = 0.1, rating_mva = 10 }
        [[station]]
        plant.unit_count = 1
        generator.rating_mva = 500"""
    assert list_violations(text, 1, "s1") == {"tripped outside"}


def test_lasting_negligible_fault_does_not_keep_the_excuse_of_a_short_circuit():
    text = """duration_ms = 14000
        plant.unit_count = 1
        regulator = { uel_q0_pu = 0, uel_q1_pu = 0 }
        event = [{ at_ms = 100, type = "grid_fault", reactance_pu = 1000 },
                 { at_ms = 200, type = "grid_fault", reactance_pu = 0.2, duration_ms = 50 },
                 { at_ms = 300, type = "setpoint", target = "u01", value_pu = 0.95 }]"""
    assert list_violations(text, 1) == {"limited outside"}


def test_breaker_that_closes_after_a_soft_start_in_another_station_is_a_switching():
    text = """duration_ms = 30000
        grid = { shared_ratio = 0.5, fluctuation_pu = 0 }
        event = [{ at_ms = 10, type = "station_setpoint", target = "s1", mode = "bus_voltage", value_pu = 1.0 },
                 { at_ms = 100, type = "load_rejection", target = "s2.u01", duration_ms = 8000 },
                 { at_ms = 200, type = "setpoint", target = "s2.u01", mode = "off", value_pu = 0 },
                 { at_ms = 7000, type = "setpoint", target = "s2.u01", value_pu = 1.0 }]
        [[station]]
        plant.unit_count = 1
        generator = { active_power_pu = 0.3, rating_mva = 20 }
        [[station]]
        plant.unit_count = 1
        generator = { active_power_pu = 0.1, rating_mva = 500 }"""
    assert list_violations(text, 0, "s1") == set()


def test_brief_fault_in_another_unit_does_not_end_the_judgement_of_a_held_voltage():
    text = """duration_ms = 24000
        plant.unit_count = 2
        grid.fluctuation_pu = 0
        unit.u01.regulator = { model = "SEXS", k = 10 }
        event = [
          { at_ms = 50, type = "station_setpoint", mode = "bus_voltage", value_pu = 0.995 },
          { at_ms = 2000, type = "station_setpoint", mode = "off" },
          { at_ms = 2500, type = "sensor_fault", target = "u02.s*", mode = "gain", gain = 1.001, duration_ms = 1000 },
          { at_ms = 10000, type = "grid_voltage", value_pu = 0.9 }]"""
    assert list_violations(text, 1, "u01") == {"voltage_not_held fail"}


def test_unit_may_hold_another_voltage_than_its_twin_after_a_loss_of_orders():
    text = """duration_ms = 65000
        plant.unit_count = 1
        event = [{ at_ms = 10, type = "station_setpoint", mode = "bus_voltage", value_pu = 1.03 },
                 { at_ms = 100, type = "crash", target = "gateway*", duration_ms = 2500 },
                 { at_ms = 3000, type = "station_setpoint", mode = "off" }]"""
    assert list_violations(text, 0) == set()


@pytest.mark.parametrize("line_x_pu, expected_status", [(1.5, 3), (0.3, 0)])
def test_short_run_passes_an_open_pole_only_if_the_unit_stays_in_step(line_x_pu, expected_status):
    text = f"""duration_ms = 520
        plant.unit_count = 1
        generator.active_power_pu = {0.3 if expected_status else 0.02}
        grid.lines = [{{ r_pu = 0.01, x_pu = {line_x_pu} }}]
        event = [{{ at_ms = 500, type = "line_trip", line = 1, single_pole = true, duration_ms = 10000 }}]"""
    assert list_violations(text, expected_status) == set()


@pytest.mark.parametrize("fault", ['type = "crash", target = "gateway*"',
                                   'type = "isolate", target = "gateway*", direction = "out"'])
def test_missing_orders_do_not_excuse_an_unstable_regulator(fault):
    text = f"""duration_ms = 8000
        plant.unit_count = 1
        regulator = {{ kpr = 900, tr = 0.05, ta = 0.05 }}
        event = [{{ at_ms = 10, type = "station_setpoint", mode = "bus_voltage", value_pu = 1.0 }},
                 {{ at_ms = 100, {fault} }}]"""
    assert "undamped_oscillation fail" in list_violations(text, 1)


@pytest.mark.parametrize("events", [
    '{ at_ms = 50, type = "station_setpoint", mode = "bus_voltage", value_pu = 0.995 }, '
    '{ at_ms = 2000, type = "station_setpoint", mode = "off" }',
    '{ at_ms = 50, type = "setpoint", target = "u01", mode = "off", value_pu = 0 }'], ids=["hold", "off"])
@pytest.mark.parametrize("gain, expected_violations", [(10, {"voltage_not_held fail"}), (200, set())])
def test_held_voltage_is_judged_while_the_source_drifts(events, gain, expected_violations):
    Path("drift.csv").write_text("time_ms,voltage_pu\n0,1\n30000,0.88\n")
    text = f"""duration_ms = 40000
        plant.unit_count = 1
        grid.profile_file = "{Path("drift.csv").resolve()}"
        regulator = {{ model = "SEXS", k = {gain}, limiters_enabled = false }}
        event = [{events}]"""
    assert list_violations(text, len(expected_violations)) == expected_violations


def test_profile_does_not_excuse_noise_in_the_field_voltage():
    rows = [f"{100 * index},{50 + 0.1 * math.sin(2.1 * index):.5f}\n" for index in range(60)]
    Path("frequency.csv").write_text("time_ms,frequency_hz\n" + "".join(rows))
    text = f"""duration_ms = 5000
        plant.unit_count = 1
        grid.profile_file = "{Path("frequency.csv").resolve()}"
        regulator = {{ kpr = 200, tr = 0 }}
        sensor.noise_rms_pu = 0.001"""
    assert list_violations(text, 1) == {"undamped_oscillation fail"}


@pytest.mark.parametrize("tuning, expected_status", [("kpr = 0, kir = 0.05", 3), ("kpr = 0, kir = 0.005", 3),
                                                     ("kpr = 2, kir = 0.05", 0)])
def test_short_run_does_not_pass_a_slow_swing_that_grows(tuning, expected_status):
    text = f"""duration_ms = 3000
        plant.unit_count = 1
        grid.fluctuation_pu = 0
        regulator = {{ {tuning} }}
        event = [{{ at_ms = 10, type = "setpoint", target = "u01", mode = "reactive_power", value_pu = 0.05 }}]"""
    assert list_violations(text, expected_status) == set()


def test_end_of_a_reload_does_not_fail_joint_control():
    text = """duration_ms = 45000
        plant.unit_count = 1
        generator.active_power_pu = 0.3
        event = [{ at_ms = 100, type = "station_setpoint", mode = "bus_voltage", value_pu = 1.0 },
                 { at_ms = 2000, type = "load_rejection", target = "u01", duration_ms = 500 }]"""
    assert list_violations(text, 0) == set()


@pytest.mark.known_bug
@pytest.mark.xfail(strict=True, reason="journal/bugs/sharing-overshoots-with-negative-droop.md")
def test_sharing_settles_with_a_negative_droop():
    text = """duration_ms = 15000
        plant.unit_count = 3
        regulator.droop_pu = -0.05
        event = [{ at_ms = 10, type = "setpoint", target = "u01", value_pu = 1.02 },
                 { at_ms = 4000, type = "station_setpoint", mode = "bus_voltage", value_pu = 1.0 }]"""
    run_peerex("run", write_scenario(text), "--output", "run", "--runtime", "inprocess", "--jobs", 1)


@pytest.mark.parametrize("gain_per_s, expected_status", [(3, 3), (1, 0)])
def test_short_run_does_not_pass_a_loop_that_is_unstable_between_stations(gain_per_s, expected_status):
    text = f"""duration_ms = 5000
        plant.station_count = 2
        plant.unit_count = 1
        grid = {{ shared_ratio = 0.5, fluctuation_pu = 0, lines = [{{ r_pu = 0.02, x_pu = 0.3 }}] }}
        regulator.reactive_power_gain_per_s = {gain_per_s}
        event = [{{ at_ms = 10, type = "station_setpoint", mode = "reactive_power", value_pu = 0.05 }}]"""
    assert list_violations(text, expected_status) == set()


def test_station_out_of_step_does_not_fail_the_joint_control_of_another():
    text = """duration_ms = 20000
        grid.shared_ratio = 0.5
        plant.station_count = 2
        plant.unit_count = 1
        event = [{ at_ms = 50, type = "station_setpoint", target = "s1", mode = "bus_voltage", value_pu = 0.988 },
                 { at_ms = 1445, type = "grid_fault", target = "s2", reactance_pu = 0.01, duration_ms = 600 }]"""
    summary = run_peerex("run", write_scenario(text), "--output", "run", "--runtime", "inprocess", "--jobs", 1,
                         expected_status=1).stdout
    assert "Verdict: outside" in summary


def test_reclosing_out_of_phase_does_not_fail_another_station():
    text = """duration_ms = 9000
        grid.shared_ratio = 0.5
        event = [{ at_ms = 1075, type = "line_trip", target = "s2", line = 1, duration_ms = 1400 }]
        [[station]]
        plant.unit_count = 1
        generator.active_power_pu = 0.5
        [[station]]
        plant.unit_count = 1
        generator.active_power_pu = 0.2
        grid.lines = [{ r_pu = 0.01, x_pu = 0.1 }]"""
    assert list_violations(text, 1, "s1") == set()


def test_small_station_out_of_step_does_not_fail_a_large_one():
    text = """duration_ms = 24000
        event = [{ at_ms = 1000, type = "line_trip", target = "s2", line = 1, duration_ms = 1000 }]
        [[station]]
        plant.unit_count = 1
        generator = { rating_mva = 500, active_power_pu = 0.2 }
        grid.lines = [{ r_pu = 0.01, x_pu = 0.2 }]
        [[station]]
        plant.unit_count = 1
        generator = { rating_mva = 20, active_power_pu = 0.5 }
        grid.lines = [{ r_pu = 0.01, x_pu = 0.4 }]"""
    assert list_violations(text, 1, "s1") == set()


def test_overshoot_beyond_a_tenth_of_a_step_fails():
    text = """duration_ms = 4000
        plant.unit_count = 1
        regulator = { model = "ESAC8B", ka = 1, kir = 30, te = 0.3 }
        event = [{ at_ms = 119, type = "setpoint", target = "u01", value_pu = 0.9 }]"""
    assert list_violations(text, 1) == {"out_of_band fail"}
