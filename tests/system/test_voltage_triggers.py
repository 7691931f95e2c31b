"""A unit that runs just inside the trigger band records each excursion once."""

import pytest
from program import run_peerex, write_scenario

FAULT = 'type = "grid_fault", reactance_pu = 0.1, duration_ms = 20'
NEAR_LOWER_THRESHOLD = "generator.setpoint_pu = 0.96\nrecorder.trigger_below_pu = 0.95"
NEAR_UPPER_THRESHOLD = "generator.setpoint_pu = 1.04\nrecorder.trigger_above_pu = 1.05"


def list_trigger_times_ms(plant_text, events):
    scenario = write_scenario(f"duration_ms = 12000\nplant.unit_count = 1\n{plant_text}\nevent = [{events}]")
    run_peerex("run", scenario, "--runtime", "inprocess", "--jobs", 1, "--output", "run")
    rows = [line.split(",") for line in run_peerex("export", "run", "records").stdout.splitlines()]
    return [float(row[1]) / 1000 for row in rows if row[0] == "u01.s1"]


@pytest.mark.parametrize("plant_text", [NEAR_LOWER_THRESHOLD, NEAR_UPPER_THRESHOLD], ids=["lower", "upper"])
def test_each_short_circuit_triggers_near_a_threshold(plant_text):
    times_ms = list_trigger_times_ms(plant_text, f"{{at_ms = 100, {FAULT}}}, {{at_ms = 6000, {FAULT}}}")
    assert pytest.approx(100, abs=3) in times_ms and pytest.approx(6000, abs=3) in times_ms


def test_slow_sag_from_near_the_threshold_triggers_once():
    events = '{at_ms = 1000, type = "setpoint", target = "u01", value_pu = 0.92}'
    assert len(list_trigger_times_ms(f"{NEAR_LOWER_THRESHOLD}\nregulator.ramp_pu_s = 0.01", events)) == 1
