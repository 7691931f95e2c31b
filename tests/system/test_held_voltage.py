"""The voltage of a unit in the mode `hold` outlasts restarts."""

import csv
import shutil

import pytest
from program import FIXTURE_DIRECTORY, run_peerex, write_scenario

HOLD_EVENTS = """{at_ms = 10, type = "station_setpoint", mode = "bus_voltage", value_pu = 1.02},
    {at_ms = 4000, type = "station_setpoint", mode = "off"},"""
GRID_FAULT = '{at_ms = 6000, type = "grid_fault", reactance_pu = 0.1, duration_ms = 100},'
RESTART = '{at_ms = 6050, type = "crash", target = "u01.c?", duration_ms = 10},'


def run_events(output_directory: str, duration_ms: int, events: str = "", settings: str = "",
               expected_status: int = 0) -> list[float]:
    """Returns the terminal voltage in each row."""
    scenario = write_scenario(f"duration_ms = {duration_ms}\nplant.unit_count = 1\n{settings}\nevent = [{events}]")
    output = run_peerex("run", scenario, "--runtime", "inprocess", "--output", output_directory,
                        expected_status=expected_status).stdout
    assert "Verdict: fail" not in output
    rows = csv.DictReader(run_peerex("export", output_directory, "machines").stdout.splitlines())
    return [float(row["voltage_pu"]) for row in rows]


@pytest.mark.parametrize("events", [
    GRID_FAULT + RESTART,
    GRID_FAULT + RESTART + '{at_ms = 5000, type = "crash", target = "u01.c1", duration_ms = 1055, disk = "empty"},',
    RESTART.replace("c?", "c[123]") + '{at_ms = 100, type = "pause", target = "u01.c4", duration_ms = 5960},',
], ids=["grid_fault", "grid_fault_and_lost_disk", "survivor_with_an_older_state"])
def test_held_voltage_returns_after_a_restart(events):
    voltages_pu = run_events("run", 12000, HOLD_EVENTS + events, expected_status=1)
    held_pu = voltages_pu[len(voltages_pu) * 49 // 100]
    assert held_pu > 1.015
    assert voltages_pu[-1] == pytest.approx(held_pu, abs=0.002)


def test_plant_starts_from_its_disks_at_the_held_voltage():
    held_pu = run_events("first", 7000, HOLD_EVENTS)[-1]
    assert held_pu > 1.015
    voltages_pu = run_events("second", 1000, settings='initial_state = "first"\ntiming.first_cycle = 8000')
    assert (min(voltages_pu), max(voltages_pu)) == pytest.approx((held_pu, held_pu), abs=0.001)


def test_hold_of_release_0_4_0_starts_at_the_plant_files_voltage_and_stores_that():
    # That release ran HOLD_EVENTS, and stored no voltage.
    shutil.unpack_archive(FIXTURE_DIRECTORY / "held_voltage_of_release_0_4_0.tar.xz")
    settings = 'initial_state = "old"\ntiming.first_cycle = 8000\ngenerator.setpoint_pu = 1.01'
    assert run_events("first", 500, settings=settings)[-1] == pytest.approx(1.01, abs=0.001)
    assert "store_damaged" not in run_peerex("export", "first", "alarms").stdout
    settings = 'initial_state = "first"\ntiming.first_cycle = 9000'
    assert run_events("second", 500, settings=settings)[-1] == pytest.approx(1.01, abs=0.001)
