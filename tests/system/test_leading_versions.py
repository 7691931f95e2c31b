"""Setpoint versions that lead plant time."""

import csv

from program import run_peerex, write_scenario


def test_survivor_whose_version_leads_plant_time_does_not_replace_a_later_setpoint():
    scenario = write_scenario("""
        duration_ms = 1200
        plant.unit_count = 1
        event = [
          {at_ms = 2, type = "crash", target = "u01.c3", duration_ms = 698},
          {at_ms = 20, type = "clock_error", target = "u01.*", duration_ms = 200, offset_us = 5000000},
          {at_ms = 150, type = "setpoint", target = "u01", value_pu = 1.003, gateway = "gateway2"},
          {at_ms = 680, type = "crash", target = "u01.b*", duration_ms = 20},
          {at_ms = 680, type = "crash", target = "u01.c[12]", duration_ms = 20, disk = "old"},
          {at_ms = 680, type = "crash", target = "u01.c4", duration_ms = 400},
          {at_ms = 900, type = "setpoint", target = "u01", value_pu = 1.005, gateway = "gateway1"}]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run", expected_status=1)
    rows = list(csv.DictReader(run_peerex("export", "run", "controllers").stdout.splitlines()))
    assert [float(row["setpoint_pu"]) for row in rows[-4:]] == [1.005] * 4
