"""Request ids that a unit's store no longer holds."""

import struct
import tarfile
from pathlib import Path

from program import wait_until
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
