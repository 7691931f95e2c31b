"""A plant returns to a snapshot that another build has saved."""

import re
import subprocess
from pathlib import Path

import pytest
from background import read_report
from program import PROGRAM, run_peerex
from running_plant import RunningPlant, start_plant
from stored_state import TINY_PLANT, check_content, fill_plant, read_content, unpack_fixture
from test_backup_content import read_files
from test_snapshots import advance_time, list_fault_targets


def read_plant(plant, token):
    return read_content(f"http://127.0.0.1:{plant.http_port}", token)


def check_replay(plant):
    advance_time(plant, 1200)
    plant.run_command("down")
    run_peerex("run", "plant/replay.toml", "--output", "replay", "--runtime", "inprocess", "--jobs", 1)
    assert read_report("replay")["digest"] == read_report("plant")["digest"]


def create_other_build():
    notes = subprocess.check_output(["readelf", "--notes", PROGRAM], text=True)
    build_id = bytes.fromhex(re.search(r"Build ID: (\w+)", notes)[1])
    path = Path("other_build").resolve()
    path.write_bytes(Path(PROGRAM).read_bytes().replace(build_id, build_id[::-1]))
    path.chmod(0o700)
    return path


def test_snapshot_of_release_0_4_0_has_its_time_faults_and_data():
    """Its run began on used disks. It has a crashed bridge, and a link failure of the scenario that was cleared."""
    token, expected = unpack_fixture("snapshot_of_release_0_4_0")
    original_files = read_files("plant/operator/snapshots")
    with start_plant("--jobs", 1, "--speed", 5) as plant:
        for is_first in (True, False):
            plant.run_command("setpoint", "u01", 1.002)
            result = plant.run_command("snapshot", "restore", "lesson")
            assert "continues from lesson at 230 ms" in result.stdout and ("recomputing" in result.stderr) == is_first
            assert list_fault_targets(plant) == ["u01.b1"]
            content = read_plant(plant, token)
            assert content["setpoint"][0] == 1.004 and content["records"].keys() >= expected["records"].keys()
            assert set(expected["records"].values()) <= set(content["records"].values())
        plant.run_command("setpoint", "u01", 1.001, "--request-id", "shift-1")
        assert plant.fetch_json("units/u01/setpoint")["value_pu"] == 1.004
        check_replay(plant)
    assert original_files.items() < read_files("plant/operator/snapshots").items()


@pytest.mark.parametrize("defect", [None, "event_limit", "other_result"])
def test_snapshot_of_another_build_has_its_data_even_if_it_cannot_be_recomputed(defect):
    program = create_other_build()
    arguments = [*TINY_PLANT, *(["--max-events", 2] if defect == "event_limit" else [])]
    output = subprocess.check_output([program, "up", *map(str, arguments), "--directory", "plant"], text=True)
    plant = RunningPlant(Path("plant").resolve(), output)
    try:
        plant.inject_fault("crash", "u01.b1")
        token = fill_plant("plant")
        expected = read_plant(plant, token)
        plant.run_command("snapshot", "save", "lesson")
        plant.run_command("setpoint", "u01", 1.002)
    finally:
        plant.kill_processes()
    if defect == "other_result":
        path = Path("plant/operator/snapshots/lesson/events.toml")
        path.write_text(path.read_text().replace("1.004", "1.003"))
    with start_plant("--jobs", 1, "--speed", 5) as plant:
        error = plant.run_command("snapshot", "restore", "lesson").stderr
        assert ("without its faults" in error) == (defect is not None)
        assert list_fault_targets(plant) == ([] if defect else ["u01.b1"])
        check_content(read_plant(plant, token), expected)
        check_replay(plant)
