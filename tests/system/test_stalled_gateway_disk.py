"""A gateway whose real disk does not complete a sync."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from program import build_library, wait_until
from running_plant import SMALL_PLANT, TIMEOUT_S, start_plant


@pytest.mark.known_bug
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/setpoint-waits-for-other-gateways-disk.md")
def test_setpoint_does_not_wait_for_the_disk_of_the_other_gateway(monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", build_library("hung_sync.c"))
    monkeypatch.setenv("HUNG_SYNC_MARKER", str(Path("hung").resolve()))
    monkeypatch.setenv("HUNG_SYNC_PATH", str(Path("plant/nodes/gateway1/versions.store").resolve()))
    with ThreadPoolExecutor() as executor, start_plant(*SMALL_PLANT) as plant:
        def is_unit_stale():
            return plant.fetch_json("status", 1)["units"][1]["stale"]

        wait_until(lambda: not is_unit_stale(), TIMEOUT_S)
        Path("hung").touch()
        reply = executor.submit(plant.send_request, "units/u01/setpoint", {"value_pu": 1.001}, 1)
        # Every unit becomes stale if plant time stops.
        wait_until(lambda: reply.done() or is_unit_stale(), TIMEOUT_S)
        assert reply.done() and reply.result()[0] == 200
