"""Which sensors the controllers exclude if three of the six are wrong."""

import csv

import pytest
from program import run_peerex
from test_voltage_verdicts import run_unit


@pytest.mark.known_bug
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/tie-break-excludes-correct-sensors.md")
def test_short_circuit_beside_crashed_bridges_does_not_exclude_the_correct_sensors():
    settings = """plant.bridges_per_unit = 3
        generator = {model = "GENROU", xd = 1.8, xq = 1.7, xq_p = 0.55, tqo_p = 0.8, tqo_pp = 0.05, tdo_pp = 0.03}"""
    events = ['{at_ms = 100, type = "crash", target = "u01.b[23]"}',
              '{at_ms = 950, type = "sensor_fault", target = "u01.s[1-3]", mode = "gain", gain = 0.9, ramp_ms = 1000}',
              '{at_ms = 1100, type = "grid_fault", reactance_pu = 0.01, duration_ms = 50}']
    run_unit(4000, settings, events, 3)
    rows = csv.DictReader(run_peerex("export", "run", "controllers", "--from-ms", 3990).stdout.splitlines())
    (sensor_mask,) = {int(row["sensor_mask"]) for row in rows}
    if sensor_mask & 0b111000 != 0b111000:
        pytest.fail(f"sensor_mask {sensor_mask:#08b} lacks some of the correct sensors s4 to s6")


@pytest.mark.known_bug
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="journal/silent-witness-excludes-correct-sensors.md")
def test_setpoint_step_beside_paused_bridges_does_not_exclude_the_correct_sensors():
    settings = """
        generator = {model = "GENROU", xd = 1.8, xq = 1.7, xq_p = 0.55, tqo_p = 0.8, tqo_pp = 0.05, tdo_pp = 0.03}"""
    events = ['{at_ms = 194, type = "pause", target = "u01.b[2347]"}',
              '{at_ms = 200, type = "sensor_fault", target = "u01.s[1-3]", mode = "gain", gain = 0.9, ramp_ms = 4000}',
              '{at_ms = 397, type = "setpoint", target = "u01", value_pu = 0.95}']
    run_unit(8000, settings, events, 1)
    if "u01.c1,u01.s4,sensor_rejected,1" in run_peerex("export", "run", "alarms").stdout:
        pytest.fail("the correct sensor s4 is excluded")
