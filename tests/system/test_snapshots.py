"""`peerex snapshot`: a running plant returns to a saved state, and forgets no record or breach."""

import json
from pathlib import Path

from background import read_report
from program import run_peerex
from running_plant import SHORT_RECORDS, SMALL_PLANT, extract_group, start_plant

FAST_PLANT = [*SMALL_PLANT, *SHORT_RECORDS, "--speed", 5]


def advance_time(plant, duration_ms):
    plant.wait_for_time(plant.read_status()["plant_ms"] + duration_ms)


def save_snapshot(plant, name):
    return float(extract_group(r"time (\d+) ms", plant.run_command("snapshot", "save", name).stdout))


def download_records(plant):
    records = json.loads(plant.run_command("records", "--json").stdout)
    return {record["name"]: plant.run_curl(f"records/{record['name']}.cfg") for record in records}


def list_fault_targets(plant):
    return [fault["target"] for fault in plant.fetch_json("faults")["faults"]]


def test_return_restores_the_state_and_keeps_later_records_and_breaches():
    with start_plant(*FAST_PLANT) as plant:
        plant.run_command("setpoint", "u01", 1.002)
        plant.inject_fault("crash", "u02.b1")
        plant.inject_fault("trigger_record", "u01")
        plant.wait_for_records("u01", 6)
        saved_ms = save_snapshot(plant, "lesson-1")
        assert "run" not in plant.fetch_json("status")

        plant.run_command("setpoint", "u01", 1.004)
        plant.run_command("clear")
        later_id = extract_group(r"--id (\d+)", plant.run_command("fault", "crash", "u01.b2").stdout)
        plant.inject_fault("pause", "u01.c*", "duration_ms=50")
        plant.inject_fault("trigger_record", "u02")
        plant.wait_for_records("u02", 6)
        plant.wait_for_time(saved_ms + 5000)
        records = download_records(plant)

        assert "the verdict outside" in plant.run_command("snapshot", "restore", "lesson-1").stdout
        status = plant.fetch_json("status")
        assert (status["run"]["number"], status["run"]["snapshot"]) == (2, "lesson-1")
        assert plant.fetch_json("units/u01/setpoint")["value_pu"] == 1.002
        assert list_fault_targets(plant) == ["u02.b1"]
        expected_records = {name + ("_run1" if name.startswith("u02") else ""): content
                            for name, content in records.items()}
        assert download_records(plant) == expected_records
        plant.inject_fault("link_down", "u01.b3/a")
        plant.run_command("clear", "--id", later_id, expected_status=2)
        advance_time(plant, 1500)
        assert "Verdict since `up`: outside" in plant.run_command("down", expected_status=1).stdout

    report = read_report("plant")
    assert report["verdict"] == "pass" and report["metrics"]["records_complete"] == 6
    assert [row["value_pu"] for row in plant.export_table("setpoints") if row["value_pu"]][:1] == ["1.002"]
    run_peerex("run", "plant/replay.toml", "--output", "replay", "--runtime", "inprocess", "--jobs", 1)
    assert read_report("replay")["digest"] == report["digest"]
    assert "records    pass      12 complete" in run_peerex("check", "plant/operator/ended/1", expected_status=1).stdout
    assert ",1.004," in run_peerex("export", "plant/operator/ended/1", "setpoints").stdout

    run_peerex("backup", "plant.tar.zst", "--directory", "plant")
    run_peerex("restore", "plant.tar.zst", "--directory", "copy")
    with start_plant("--jobs", 1, directory="copy") as plant:
        assert download_records(plant) == expected_records


def test_snapshot_of_an_earlier_up_is_restored_twice_and_no_cycle_is_used_again():
    with start_plant(*FAST_PLANT) as plant:
        plant.run_command("setpoint", "u01", 1.001)
        plant.run_command("down")
    with start_plant("--jobs", 1, "--speed", 5) as plant:
        plant.inject_fault("trigger_record", "u01")
        save_snapshot(plant, "recording")
        plant.kill_processes()
    with start_plant("--jobs", 1, "--speed", 5) as plant:
        plant.run_command("setpoint", "u01", 1.003)
        version = plant.fetch_json("units/u01/setpoint")["version"]
        for _ in range(2):
            advance_time(plant, 1200)
            plant.run_command("snapshot", "restore", "recording")
            assert plant.fetch_json("units/u01/setpoint")["value_pu"] == 1.001
        advance_time(plant, 1500)
        assert "Verdict since `up`: pass" in plant.run_command("down").stdout
    run_peerex("run", "plant/replay.toml", "--output", "replay", "--runtime", "inprocess", "--jobs", 1)
    assert read_report("replay")["digest"] == read_report("plant")["digest"]
    assert read_report("plant")["metrics"]["records_complete"] == 6
    with start_plant("--jobs", 1) as plant:
        assert plant.fetch_json("faults")["first_cycle"] > version // 32


def test_bad_requests_are_refused_and_the_run_continues():
    def read_error(*arguments):
        return plant.run_command("snapshot", *arguments, expected_status=2).stderr

    with start_plant(*FAST_PLANT) as plant:
        assert "no snapshot" in plant.run_command("snapshot", "list").stdout
        for name in ("second", "first"):
            save_snapshot(plant, name)
        assert [line.split()[0] for line in plant.run_command("snapshot", "list").stdout.splitlines()[1:]] == [
            "second", "first"]
        assert "exists" in read_error("save", "first")
        assert "letters, digits" in read_error("save", "../first")
        assert "takes a NAME" in read_error("restore")
        assert "no snapshot third" in read_error("restore", "third")
        arguments = ("up", *SMALL_PLANT, "--directory", "plant/operator/snapshots/first")
        assert "is a snapshot" in run_peerex(*arguments, expected_status=2).stderr
        path, = Path("plant/operator/snapshots/second/checkpoints").glob("*.checkpoint")
        path.write_bytes(path.read_bytes()[:-9])
        assert "cannot be used" in read_error("restore", "second")
        assert "run" not in plant.fetch_json("status")
        plant.run_command("down")
    with start_plant("--jobs", 1, "--set", "regulator.kpr=11") as plant:
        assert "other plant settings" in read_error("restore", "first")
