"""Requests for many units at once, through a gateway whose link cannot carry all replies of every cycle."""

import pytest
from program import run_peerex, write_scenario


@pytest.mark.parametrize("request_count", [1, 4, 8, 30])
def test_simultaneous_requests_for_all_units_are_acknowledged(request_count):
    events = [f'{{at_ms = 300, type = "setpoint", target = "u*", value_pu = 1.002, request_id = "raise{index}", '
              'gateway = "gateway1"}' for index in range(request_count)]
    scenario = write_scenario(f"""duration_ms = 1300
        plant.unit_count = 4
        link."gateway?/?".rate_mbit_s = 10
        event = [{", ".join(events)}]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run")
    assert run_peerex("export", "run", "setpoints").stdout.count(",acknowledged,") == 4 * request_count


@pytest.mark.parametrize("links", ["gateway?/b", "gateway?/?"])
def test_requests_with_rate_limited_polls_are_acknowledged_during_a_restart_loop(links):
    events = [f'{{at_ms = {200 + 8 * index}, type = "setpoint", target = "u*", value_pu = 1.002, '
              f'request_id = "r{index}", gateway = "gateway1", retries = "possible"}}' for index in range(60)]
    scenario = write_scenario(f"""duration_ms = 1300
        plant.unit_count = 3
        timing.disk_sync_us = 15000
        link."{links}".rate_mbit_s = 10
        event = [{", ".join(events)},
                 {{at_ms = 200, type = "crash", target = "u01.c1", duration_ms = 2, repeat_count = 20, \
                   repeat_interval_ms = 20}}]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run")
    assert run_peerex("export", "run", "setpoints").stdout.count(",acknowledged,") == 3 * len(events)
