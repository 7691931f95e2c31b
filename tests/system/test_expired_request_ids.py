"""Request ids that a unit's store no longer holds."""

import csv
import struct
import tarfile
from pathlib import Path

import pytest
from program import run_peerex, wait_until
from running_plant import SMALL_PLANT, TIMEOUT_S, start_plant

SETPOINT_PATH = "units/u01/setpoint"
ID_FORMAT = struct.Struct("<Qq")


def test_upgrade_keeps_an_expired_id_behind_more_ids_than_a_store_holds():
    with tarfile.open(Path(__file__).with_name("plant_version_2.tar.xz")) as archive:
        archive.extractall()
    # The file lists the key and cycle of each id of any unit. The first has been evicted from the table of u01.
    path = Path("plant/operator/request-ids.v1")
    content = path.read_bytes()
    first_cycle = ID_FORMAT.unpack_from(content)[1]
    other_ids = b"".join(ID_FORMAT.pack(index * 0x9E3779B97F4A7C15 % 2**64, first_cycle) for index in range(1, 16_500))
    path.write_bytes(content[:ID_FORMAT.size] + other_ids + content[ID_FORMAT.size:])
    for _ in range(2):
        with start_plant("--jobs", 1) as plant:
            request = {"value_pu": 1.001, "request_id": "evicted"}
            status, reply = plant.send_request(SETPOINT_PATH, request)
            assert (status, reply.get("reason")) == (504, "request_id_expired")
            assert plant.fetch_json(SETPOINT_PATH)["value_pu"] == 1.004
            assert plant.send_request("units/u02/setpoint", request)[0] == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/evicted-request-id-reverts-setpoint.md")
def test_undeclared_retry_of_an_evicted_id_of_the_client_keeps_the_newer_setpoint():
    requests = [(2, 1.002, "shift-42"), *((30 + index / 2, 1.0, index) for index in range(16_400)),
                (8300, 1.002, "shift-42")]
    Path("scenario.toml").write_text(
        "duration_ms = 8350\nplant.unit_count = 1\ntiming.background_poll_us = 350\n" + "".join(
            f"[[event]]\nat_ms = {at_ms}\ntype = 'setpoint'\ntarget = 'u01'\nvalue_pu = {value_pu}\n"
            f"request_id = '{request_id}'\ngateway = 'gateway{1 + index % 2}'\n"
            for index, (at_ms, value_pu, request_id) in enumerate(requests)))
    run_peerex("run", "scenario.toml", "--runtime", "inprocess", "--output", "run")
    rows = list(csv.DictReader(run_peerex("export", "run", "setpoints").stdout.splitlines()))
    assert rows[-1]["result"] != "acknowledged" or rows[-1]["version"] == rows[0]["version"]


def test_retries_after_unknown_do_not_replace_a_newer_setpoint():
    with start_plant(*SMALL_PLANT) as plant:
        plant.inject_fault("isolate", "gateway1", "from=u01.*")
        wait_until(lambda: plant.fetch_json("status")["units"][0]["stale"], TIMEOUT_S)
        generated_id = plant.send_request(SETPOINT_PATH, {"value_pu": 1.001}, gateway_index=1)[1]["request_id"]
        own_request = {"value_pu": 1.002, "request_id": "shift-42"}
        assert plant.send_request(SETPOINT_PATH, own_request)[0] == 504
        assert plant.send_request(SETPOINT_PATH, {"value_pu": 1.003}, gateway_index=1)[0] == 200
        for request in (own_request | {"attempt": "retry"}, {"value_pu": 1.002, "request_id": generated_id[:-1]}):
            status, reply = plant.send_request(SETPOINT_PATH, request, gateway_index=1)
            assert (status, reply.get("reason")) == (504, "request_id_expired")
        bound_request = {"value_pu": 1.001, "request_id": generated_id}
        assert plant.send_request(SETPOINT_PATH, bound_request, gateway_index=1)[0] == 200
        plant.run_command("setpoint", "u01", 1.002, "--request-id", "px-0-unbound", expected_status=3)
        assert plant.send_request(SETPOINT_PATH, gateway_index=1)[1]["value_pu"] == 1.003
        for request in (own_request | {"attempt": 2}, {"value_pu": 1.002, "attempt": "retry"}):
            assert plant.send_request(SETPOINT_PATH, request)[0] == 400


def test_narrowed_limits_refuse_only_requests_that_were_never_applied():
    request = {"value_pu": 1.06, "request_id": "shift-42"}
    with start_plant(*SMALL_PLANT) as plant:
        assert plant.send_request(SETPOINT_PATH, request)[0] == 200
        plant.run_command("setpoint", "u01", 1.0)
    with start_plant(*SMALL_PLANT, "--set", "regulator.setpoint_max_pu=1.05") as plant:
        status, reply = plant.send_request(SETPOINT_PATH, request)
        assert (status, reply["reason"]) == (504, "request_id_expired")
        for change in ({"request_id": "shift-43"}, {"value_pu": 1.07}, {"value_pu": 1e300}, {"value_pu": None}):
            assert plant.send_request(SETPOINT_PATH, request | change)[0] == 422


def test_replay_repeats_a_run_whose_client_reused_an_id_of_the_scenario():
    Path("scenario.toml").write_text(
        "[[event]]\nat_ms = 100\ntype = 'setpoint'\ntarget = 'u01'\nvalue_pu = 1.001\nrequest_id = 'shared'\n")
    with start_plant("scenario.toml", *SMALL_PLANT) as plant:
        wait_until(lambda: plant.send_request(SETPOINT_PATH)[1].get("value_pu") == 1.001, TIMEOUT_S)
        plant.run_command("setpoint", "u01", 1.001, "--request-id", "shared")
        plant.run_command("down")
    run_peerex("run", "plant/replay.toml", "--runtime", "inprocess", "--output", "replay")
    run_peerex("compare", "plant", "replay", "--exit-code")


def test_generated_ids_name_the_version_that_precedes_them():
    with start_plant(*SMALL_PLANT) as plant:
        first_version = plant.send_request(SETPOINT_PATH, {"value_pu": 1.001})[1]["version"]
        second = plant.send_request(SETPOINT_PATH, {"value_pu": 1.002})[1]
        assert second["request_id"].startswith(f"px-{first_version}-")
        plant.run_command("setpoint", "u01", 1.003)
        plant.run_command("down")
        assert plant.export_table("setpoints")[-1]["request_id"].startswith(f"px-{second['version']}-")


def test_command_names_the_current_version_of_a_unit_that_is_stale_at_the_first_gateway():
    with start_plant(*SMALL_PLANT) as plant:
        plant.inject_fault("isolate", "gateway1", "from=u01.*")
        wait_until(lambda: [unit["stale"] for unit in plant.fetch_json("status")["units"]] == [True, False], TIMEOUT_S)
        version = plant.send_request(SETPOINT_PATH, {"value_pu": 1.001}, gateway_index=1)[1]["version"]
        plant.run_command("setpoint", "u01", 1.002)
        plant.run_command("down")
        assert plant.export_table("setpoints")[-1]["request_id"].startswith(f"px-{version}-")
