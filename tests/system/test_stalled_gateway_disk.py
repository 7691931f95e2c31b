"""A gateway whose real disk does not complete a sync."""

import shutil
import struct
from pathlib import Path

import pytest
from background import read_replay_events
from program import build_library, run_peerex, wait_until
from running_plant import SMALL_PLANT, TIMEOUT_S, start_plant


@pytest.fixture
def store_path(monkeypatch):
    store_path = Path("plant/nodes/gateway1/versions.store").resolve()
    monkeypatch.setenv("LD_PRELOAD", build_library("hung_sync.c"))
    monkeypatch.setenv("HUNG_SYNC_MARKER", str(Path("hung").resolve()))
    monkeypatch.setenv("HUNG_SYNC_PATH", str(store_path))
    return store_path


def check_replay():
    run_peerex("run", "plant/replay.toml", "--runtime", "inprocess", "--output", "replay")
    run_peerex("compare", "plant", "replay", "--exit-code")


def test_setpoint_does_not_wait_for_the_disk_of_either_gateway(store_path):
    with start_plant(*SMALL_PLANT) as plant:
        wait_until(lambda: not plant.fetch_json("status", 1)["units"][1]["stale"], TIMEOUT_S)
        Path("hung").touch()
        try:
            # These are more writes than the gateway's storage queue holds.
            for index in range(300):
                status, reply = plant.send_request("units/u01/setpoint", {"value_pu": 1.001}, (index + 1) % 2)
                assert status == 200
        finally:
            Path("hung").unlink()
        wait_until(lambda: store_path.read_bytes().startswith(struct.pack("<Q", reply["version"])), TIMEOUT_S)
        plant.run_command("down")
    check_replay()


def test_request_ids_reach_their_file_after_a_stall_of_it(store_path, monkeypatch):
    log_path = store_path.with_name("request_ids.store")
    monkeypatch.setenv("HUNG_SYNC_PATH", str(log_path))
    with start_plant(*SMALL_PLANT) as plant:
        plant.wait_for_time(500)
        Path("hung").touch()
        try:
            for index in range(300):
                assert plant.send_request("units/u01/setpoint", {"value_pu": 1.001, "request_id": f"{index}"})[0] == 200
        finally:
            Path("hung").unlink()
        plant.run_command("down")
    assert sum(key != 0 for key, in struct.iter_unpack("<Q24x", log_path.read_bytes())) == 300
    check_replay()


def fail_overdue_write(plant):
    """Returns the version in that write."""
    plant.wait_for_time(500)
    assert plant.send_request("units/u01/setpoint", {"value_pu": 1.001})[0] == 200
    plant.wait_for_time(plant.read_status()["plant_ms"] + 200)
    Path("hung").touch()
    try:
        version = plant.send_request("units/u01/setpoint", {"value_pu": 1.002})[1]["version"]
        plant.wait_for_time(plant.read_status()["plant_ms"] + 200)
    finally:
        Path("hung").unlink()
    return version


def test_write_that_fails_after_its_completion_raises_an_alarm_and_is_repeated(store_path, monkeypatch):
    monkeypatch.setenv("HUNG_SYNC_FAILS", "1")
    with start_plant(*SMALL_PLANT) as plant:
        version = fail_overdue_write(plant)
        wait_until(lambda: "disk_error" in str(plant.fetch_json("alarms")), TIMEOUT_S)
        wait_until(lambda: store_path.read_bytes().startswith(struct.pack("<Q", version)), TIMEOUT_S)
        plant.run_command("down")
    check_replay()


def restart_gateway_after_failed_write(waits_for_logged_fault=True):
    """Returns the plant time in ms from the failure of the write to the crash."""
    shutil.rmtree("plant", ignore_errors=True)
    with start_plant(*SMALL_PLANT) as plant:
        fail_overdue_write(plant)
        if waits_for_logged_fault:
            wait_until(lambda: "disk_fault" in Path("plant/replay.toml").read_text(), TIMEOUT_S)
        plant.inject_fault("crash", "gateway1", "duration_ms=10")
        end_ms = plant.fetch_json("status", 1)["plant_ms"] + 1500
        wait_until(lambda: plant.fetch_json("status", 1)["plant_ms"] > end_ms, TIMEOUT_S)
        plant.run_command("down")
    start_ms = {event["type"]: event["at_ms"] for event in reversed(read_replay_events("plant"))}
    return start_ms["crash"] - start_ms.get("disk_fault", start_ms["crash"])


def test_replay_is_identical_if_the_gateway_crashes_as_soon_as_an_overdue_sync_is_released(store_path, monkeypatch):
    monkeypatch.setenv("HUNG_SYNC_FAILS", "fdatasync")
    restart_gateway_after_failed_write(waits_for_logged_fault=False)
    check_replay()


@pytest.mark.parametrize("failing_call", ["fdatasync", "pwrite"])
def test_replay_is_identical_if_the_gateway_restarts_after_an_overdue_write_fails(store_path, monkeypatch,
                                                                                  failing_call):
    monkeypatch.setenv("HUNG_SYNC_FAILS", failing_call)
    # The restart must be within the disk_fault of 1,000 ms, and a busy host can delay the request for the crash.
    wait_until(lambda: restart_gateway_after_failed_write() < 800, 600)
    check_replay()
