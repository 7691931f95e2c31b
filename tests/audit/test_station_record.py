"""Station requests and units' requests together keep every acknowledgement, and the check finds each kind of loss."""

import shutil

import pytest

from .evidence import list_units
from .plant import Plant
from .station_clients import StationClients
from .station_record import STATION, StationAttempt, StationRead, StationRequest, find_station_violations

ROUND_COUNT = 10


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_no_request_or_retry_reverts_an_acknowledged_one(tmp_path, seed):
    plant = Plant(tmp_path / "plant", ["--set=plant.unit_count=3", "--jobs=1", "--speed=20"])
    try:
        clients = StationClients(plant, list_units(3), seed)
        for _ in range(ROUND_COUNT):
            clients.run_round()
    finally:
        plant.kill_processes()
        shutil.rmtree(tmp_path)
    assert find_station_violations(clients.requests, clients.reads) == []
    assert {"acknowledged", "unknown"} <= {request.attempts[0].result for request in clients.requests}
    assert any(read.register == STATION for read in clients.reads)


def make_request(subject, mode, value_pu, *attempts):
    return StationRequest(subject, mode, value_pu, "id", [
        StationAttempt(time, time + 1, result, {"u01": unit_result}) for time, result, unit_result in attempts])


@pytest.mark.parametrize("retry_time, is_lost", [(2.5, False), (4, True)])
@pytest.mark.parametrize("register, newer", [
    (STATION, make_request("u02", "bus_voltage", 1.02, (2, "acknowledged", None))),
    ("u01", make_request(STATION, "off", 1.02, (2, "acknowledged", "skipped"))),
    ("u01", make_request("u01", "voltage", 1.02, (2, "acknowledged", "acknowledged")))])
def test_only_a_concurrent_retry_may_replace_a_newer_request(register, newer, retry_time, is_lost):
    old = make_request(STATION, "bus_voltage", 1.01, (0, "unknown", "unknown"), (retry_time, "unknown", "unknown"))
    assert bool(find_station_violations([old, newer], [StationRead(register, 9, 1.01)])) == is_lost


def test_refused_value_is_found():
    refused = make_request(STATION, "bus_voltage", 1.01, (0, "refused", "refused"))
    assert "refused" in find_station_violations([refused], [StationRead(STATION, 9, 1.01)])[0]
