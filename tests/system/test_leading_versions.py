"""Setpoint versions that lead plant time."""

import csv

import pytest
from program import run_peerex, write_scenario

GATEWAY_RESTART = '{at_ms = 680, type = "crash", target = "gateway?", duration_ms = 20},'
UNIT_RESTART = '{at_ms = 1000, type = "crash", target = ["u01.c[123]", "u01.b*"], duration_ms = 20},'


def run_survivor_scenario(events: str) -> tuple[str, list[float]]:
    """Returns the verdict and the final setpoints. Only c4 keeps 1.003, and it is down while 1.005 is written."""
    scenario = write_scenario("""
        duration_ms = 1200
        plant.unit_count = 1
        event = [""" + events + """
          {at_ms = 2, type = "crash", target = "u01.c3", duration_ms = 698},
          {at_ms = 20, type = "clock_error", target = "u01.*", duration_ms = 200, offset_us = 5000000},
          {at_ms = 150, type = "setpoint", target = "u01", value_pu = 1.003, gateway = "gateway2"},
          {at_ms = 680, type = "crash", target = "u01.b*", duration_ms = 20},
          {at_ms = 680, type = "crash", target = "u01.c[12]", duration_ms = 20, disk = "old"},
          {at_ms = 680, type = "crash", target = "u01.c4", duration_ms = 400},
          {at_ms = 900, type = "setpoint", target = "u01", value_pu = 1.005, gateway = "gateway1"}]""")
    output = run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run", expected_status=1).stdout
    rows = list(csv.DictReader(run_peerex("export", "run", "controllers").stdout.splitlines()))
    return output.partition("Verdict: ")[2].split()[0], [float(row["setpoint_pu"]) for row in rows[-4:]]


@pytest.mark.parametrize("events", ["", UNIT_RESTART], ids=["unit_runs", "unit_restarts"])
def test_later_version_exceeds_a_leading_one_that_the_gateway_has_seen(events):
    assert run_survivor_scenario(events) == ("outside", [1.005] * 4)


def test_survivor_whose_version_leads_plant_time_does_not_replace_a_later_setpoint():
    assert run_survivor_scenario(GATEWAY_RESTART)[1] == [1.005] * 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/leading-survivor-replaces-later-setpoint.md")
def test_later_setpoint_outlasts_a_leading_survivor_if_the_gateways_and_then_the_unit_restart():
    assert run_survivor_scenario(GATEWAY_RESTART + UNIT_RESTART)[1] == [1.005] * 4
