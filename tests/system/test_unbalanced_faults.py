"""Unbalanced faults in records and verdicts, reclosing, and the ride-through test."""

import cmath
import csv
import json
import math
import struct
from pathlib import Path

import pytest
from background import compute_inprocess_digest, read_report
from program import run_peerex, write_scenario
from running_plant import start_plant

UNIT = "plant = { unit_count = 1, sensors_per_unit = 3, bridges_per_unit = 2 }\n"
SAMPLES_PER_PERIOD = 256
INPROCESS = ("--runtime", "inprocess", "--jobs", 1)


def read_sequences(config_path, first_sample):
    """Returns the magnitudes of the zero, positive and negative sequence over one period, of voltage and current."""
    scales = [float(line.split(",")[5]) for line in config_path.read_text().splitlines()[2:8]]
    rows = list(struct.iter_unpack("<2I8h", config_path.with_suffix(".dat").read_bytes()))
    rows = rows[first_sample:first_sample + SAMPLES_PER_PERIOD]
    phasors = [math.sqrt(2) * scale / len(rows) * sum(row[2 + channel] * cmath.exp(-2j * math.pi * index / len(rows))
                                                      for index, row in enumerate(rows))
               for channel, scale in enumerate(scales)]
    return [[abs(sum(phasors[first + phase] * cmath.exp(2j * math.pi * sequence * phase / 3) for phase in range(3))) / 3
             for sequence in range(3)] for first in (0, 3)]


def test_record_has_the_sequences_of_a_line_to_line_fault():
    # With these time constants the fluxes stand still for the one period that the record needs.
    scenario = write_scenario(UNIT + """
        duration_ms = 400
        generator = { tdo_p = 100, tdo_pp = 50, tqo_pp = 50, h = 100, active_power_pu = 0 }
        grid = { lines = [{ x_pu = 0.2 }], fluctuation_pu = 0 }
        recorder = { pre_trigger_ms = 40, post_trigger_ms = 60 }
        event = [{ at_ms = 100, type = "grid_fault", kind = "line_to_line", reactance_pu = 0.02 }]""")
    run_peerex("run", scenario, "--output", "run", *INPROCESS, expected_status=3)
    config_path = min(Path("run/nodes/archive1").rglob("*.cfg"))
    assert read_sequences(config_path, 0) == [pytest.approx([0, 1, 0], abs=1e-3), pytest.approx([0, 0, 0], abs=1e-3)]
    thevenin_pu = 1 / (1 / 0.2 + 1 / 0.37)
    current_pu = thevenin_pu / (2 * thevenin_pu + 0.02) / 0.37
    voltages, currents = read_sequences(config_path, 2 * SAMPLES_PER_PERIOD + 32)
    assert voltages == pytest.approx([0, 1 - 0.23 * current_pu, 0.23 * current_pu], rel=0.005, abs=1e-3)
    assert currents == pytest.approx([0, current_pu, current_pu], rel=0.005, abs=1e-3)


def test_single_pole_reclosing_keeps_a_unit_on_its_only_line():
    text = UNIT + """
        duration_ms = 6000
        grid.lines = [{ r_pu = 0.01, x_pu = 0.2 }]
        recorder = { pre_trigger_ms = 20, post_trigger_ms = 50 }
        [[event]]
        at_ms = 100
        type = "grid_fault"
        kind = "line_to_ground"
        reactance_pu = 0.001
        duration_ms = 80
        line = 1
        reclose_ms = 600
        """
    result = run_peerex("run", write_scenario(text), "--output", "three", *INPROCESS, expected_status=1)
    assert "synchronism" in result.stdout
    scenario = write_scenario(text + "single_pole = true")
    run_peerex("run", scenario, "--output", "one", *INPROCESS, "--checkpoint-interval-ms", 400)
    assert [event["type"] for event in read_report("one")["events"]] == ["grid_fault", "line_trip"]
    assert read_report("one")["digest"] == compute_inprocess_digest("one/replay.toml")


@pytest.mark.parametrize("time_ms, expected_status", [(120, 0), (600, 1)])
def test_ride_through_passes_only_a_curve_within_the_critical_clearing_time(time_ms, expected_status):
    scenario = write_scenario(UNIT + f"""
        recorder = {{ pre_trigger_ms = 20, post_trigger_ms = 50 }}
        grid.ride_through = [{{ time_ms = {time_ms}, voltage_pu = 0.05 }}, {{ time_ms = {time_ms}, voltage_pu = 0.7 }},
                             {{ time_ms = 700, voltage_pu = 0.7 }}]""")
    run_peerex("commission", scenario, "--procedure", "ride_through", "--output", "out",
               expected_status=expected_status)
    figures = json.loads(Path("out/commission.json").read_text())["procedures"]["ride_through"]["figures"]
    assert figures["dip_2_bus_voltage_pu"]["value"] == pytest.approx(0.699, abs=0.0011)
    assert (figures["dip_1_rotor_angle_deg"]["value"] > 180) == bool(expected_status)


def test_ride_through_fails_a_unit_that_slips_only_without_a_recovery_between_the_levels():
    scenario = write_scenario(UNIT + """
        recorder = { pre_trigger_ms = 20, post_trigger_ms = 50 }
        generator = { parameter_spread = 0, h = 3.6, active_power_pu = 0.9 }
        grid.lines = [{ r_pu = 0.002, x_pu = 0.04 }, { r_pu = 0.002, x_pu = 0.04 }]
        grid.ride_through = [{ time_ms = 250, voltage_pu = 0.05 }, { time_ms = 250, voltage_pu = 0.7 },
                             { time_ms = 700, voltage_pu = 0.7 }]""")
    run_peerex("commission", scenario, "--procedure", "ride_through", "--output", "out", expected_status=1)
    figures = json.loads(Path("out/commission.json").read_text())["procedures"]["ride_through"]["figures"]
    angles_deg = {name: figures[f"{name}_rotor_angle_deg"]["value"] for name in ("dip_1", "dip_2", "curve")}
    assert max(angles_deg["dip_1"], angles_deg["dip_2"]) < 180 < angles_deg["curve"]


def test_ride_through_needs_a_rising_curve():
    command = ("commission", write_scenario(UNIT), "--procedure", "ride_through", "--output", "out")
    assert "requires a curve in grid.ride_through" in run_peerex(*command, expected_status=2).stderr
    curve = "grid.ride_through=[{time_ms=0,voltage_pu=0.5},{time_ms=100,voltage_pu=0.2}]"
    assert "may fall" in run_peerex(*command, "--set", curve, expected_status=2).stderr
    assert not Path("out").exists()


def assert_line_opens_when_fault_ends(run_directory):
    rows = csv.DictReader(run_peerex("export", run_directory, "events").stdout.splitlines())
    times_us = {(row["type"], row["active"]): float(row["time_us"]) for row in rows}
    assert times_us["line_trip", "1"] == times_us["grid_fault", "0"]
    assert times_us["line_trip", "1"] - times_us["grid_fault", "1"] == pytest.approx(20_000, abs=0.01)


def test_line_opens_at_the_end_of_an_injected_fault():
    with start_plant(write_scenario(UNIT), "--jobs", 1) as plant:
        start_ms = plant.inject_fault("grid_fault", "reactance_pu=5", "duration_ms=20", "line=1", "reclose_ms=20")
        plant.wait_for_time(start_ms + 3000)
        plant.run_command("down")
    assert_line_opens_when_fault_ends("plant")


def test_line_opens_at_the_end_of_a_fault_after_an_acknowledgement():
    scenario = write_scenario("duration_ms = 4000\n" + UNIT + """
        [[event]]
        at_ms = 100
        type = "setpoint"
        target = "u01"
        value_pu = 1.001
        request_id = "step"
        [[event]]
        at_ms = 0
        after_acknowledgement = "step"
        type = "grid_fault"
        reactance_pu = 5
        duration_ms = 20
        line = 1
        reclose_ms = 20""")
    run_peerex("run", scenario, "--output", "run", *INPROCESS)
    assert_line_opens_when_fault_ends("run")
