"""What clients get of a record after a power loss, damage to its files, or a change of the plant file."""

import json
import os
import shutil
import struct
import subprocess
import tarfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection
from pathlib import Path
from urllib.error import HTTPError

import pytest
from distributed_plant import damage_file
from program import FIXTURE_DIRECTORY, run_peerex, wait_until, write_scenario
from running_plant import OPENER, SHORT_RECORDS, SMALL_PLANT, TIMEOUT_S, start_plant

RATINGS = ["--set", "generator.rating_mva=100", "--set", "generator.rated_voltage_kv=13.8"]
OTHER_PLANT = ["--set", "generator.rating_mva=150", "--set", "generator.rated_voltage_kv=15",
               "--set", "plant.unit_count=3", "--jobs", 1]


def list_records(plant):
    return plant.fetch_json("records")["records"]


def download_files(plant, names):
    return {name: OPENER.open(plant.get_url(f"records/{name}"), timeout=TIMEOUT_S).read() for name in names}


def read_stored_files(archive="archive1"):
    return {path.name: path.read_bytes() for path in Path("plant/nodes", archive, "records").iterdir()}


def advance_time(plant, duration_ms):
    plant.wait_for_time(plant.read_status()["plant_ms"] + duration_ms)


def store_records():
    """Returns the list of u02's six records and their files, and leaves the plant stopped."""
    with start_plant(*SMALL_PLANT, *SHORT_RECORDS, *RATINGS) as plant:
        plant.inject_fault("trigger_record", "u02")
        plant.wait_for_records("u02", 6)
        advance_time(plant, 500)
        records = list_records(plant)
        plant.run_command("down")
    return records, read_stored_files()


def check_repair_in_another_plant(records, files):
    with start_plant(*OTHER_PLANT, "--speed", 10) as plant:
        plant.wait_for_time(200)
        assert list_records(plant) == records
        plant.inject_fault("crash", "archive1", "disk=empty", "duration_ms=50")
        advance_time(plant, 1500)
        assert list_records(plant) == records
        assert download_files(plant, files) == files
    assert read_stored_files() == files


def test_listed_outcome_survives_a_power_loss():
    # The slow disks keep each write unsynced for 400 ms, and the sensor has its record only in memory.
    with start_plant(*SMALL_PLANT, *SHORT_RECORDS) as plant:
        plant.inject_fault("disk_fault", "u01.s1", "mode=full")
        plant.inject_fault("disk_fault", "archive*", "mode=slow", "delay_us=400000")
        plant.inject_fault("trigger_record", "u01")

        def get_state():
            return next((record["state"] for record in list_records(plant) if record["node"] == "u01.s1"), None)

        wait_until(lambda: get_state() == "complete", TIMEOUT_S)
        fault = {"type": "crash", "target": ["u01.*", "archive*"], "duration_ms": 20}
        assert plant.send_request("faults", fault)[0] == 200
        advance_time(plant, 100)
        assert wait_until(lambda: {get_state()} & {"complete", "lost"}, TIMEOUT_S) == {"complete"}


@pytest.mark.parametrize("path, status", [("records", 200), ("records/u01_s1_1.dat", 404)])
def test_gateway_acknowledges_a_setpoint_while_it_reads_an_index(path, status):
    with ThreadPoolExecutor() as executor, start_plant(*SMALL_PLANT) as plant:
        # The gateway's read of this FIFO lasts until the test closes it.
        index_path = Path("plant/operator/unarchived.bin")
        os.mkfifo(index_path)
        listing = executor.submit(plant.send_request, path)
        with index_path.open("wb"):
            write = executor.submit(plant.send_request, "units/u01/setpoint", {"value_pu": 1.001})
            assert write.result(60)[0] == 200
        assert listing.result(TIMEOUT_S)[0] == status


def test_listings_that_arrive_during_a_read_of_the_indices_share_the_next_read():
    with start_plant(*SMALL_PLANT) as plant, ExitStack() as stack:
        index_path = Path("plant/operator/unarchived.bin")
        os.mkfifo(index_path)
        first, *others = [stack.enter_context(closing(HTTPConnection("127.0.0.1", plant.http_port, timeout=30)))
                          for _ in range(9)]
        first.request("GET", "/api/v1/records")
        with index_path.open("wb"):
            for connection in others:
                connection.request("GET", "/api/v1/records")
            # A listing reads only an index that has changed.
            os.utime(index_path)
            # The gateway's event loop has read those requests once it has answered a later one.
            plant.fetch_json("status")
        assert first.getresponse().status == 200
        # This ends the second read of the FIFO. A third would block.
        index_path.write_bytes(b"")
        assert [connection.getresponse().status for connection in others] == [200] * 8


def test_abandoned_downloads_do_not_lock_out_other_clients():
    with start_plant(*SMALL_PLANT) as plant, ExitStack() as stack:
        def request_download():
            connection = stack.enter_context(closing(HTTPConnection("127.0.0.1", plant.http_port, timeout=TIMEOUT_S)))
            connection.request("GET", "/api/v1/records/u01_s1_1.dat")
            # The gateway's event loop has read that request once it has answered a later one.
            plant.fetch_json("status")
            return connection

        index_path = Path("plant/operator/unarchived.bin")
        os.mkfifo(index_path)
        waiting_connections = [request_download() for _ in range(3)]
        with index_path.open("wb"):
            for _ in range(200):
                request_download().close()
            assert plant.send_request("units/u01/setpoint", {"value_pu": 1.002})[0] == 200
            index_path.unlink()
        assert [connection.getresponse().status for connection in waiting_connections] == [404] * 3


def test_hung_record_file_is_skipped_until_its_read_ends():
    _, files = store_records()
    name = next(name for name in files if name.endswith(".dat"))
    hung_path, other_path = [Path("plant/nodes", archive, "records", name) for archive in ("archive1", "archive2")]
    with start_plant("--jobs", 1) as plant:
        plant.wait_for_time(200)
        plant.inject_fault("pause", "archive*")
        advance_time(plant, 100)
        hung_path.unlink()
        os.mkfifo(hung_path)
        other_path.unlink()
        assert plant.send_request(f"records/{name}")[0] == 503
        other_path.write_bytes(files[name])
        assert download_files(plant, files) == files
        with hung_path.open("wb"):
            other_path.replace(hung_path)

        def try_download_files():
            with suppress(HTTPError):
                return download_files(plant, files)

        assert wait_until(try_download_files, TIMEOUT_S) == files


def test_damaged_files_are_never_served_and_are_repaired():
    _, files = store_records()
    paths = sorted(Path("plant/nodes/archive1/records").iterdir())
    os.truncate(paths[0], 100)
    paths[2].write_bytes(files[paths[2].name].replace(b"\r\n50\r\n", b"\r\n60\r\n"))
    paths[5].write_bytes(files[paths[5].name][::-1])
    with start_plant("--jobs", 1, "--speed", 10) as plant:
        assert download_files(plant, files) == files
        plant.wait_for_time(3000)
        assert "store_damaged" in {alarm["alarm"] for alarm in plant.fetch_json("alarms")["log"]}
        assert plant.fetch_json("alarms")["active"] == []
    assert read_stored_files() == files


def test_record_is_unchanged_by_another_plant_file():
    check_repair_in_another_plant(*store_records())


def test_record_with_an_index_of_version_1_is_unchanged_by_another_plant_file():
    # Release e01da04 wrote this directory, with two units and RATINGS.
    with tarfile.open(FIXTURE_DIRECTORY / "record_index_version_1.tar.xz") as archive:
        archive.extractall()
    files = read_stored_files()
    with start_plant(*OTHER_PLANT) as plant:
        records = plant.wait_for_records("u02", 6)
        plant.run_command("down")
    check_repair_in_another_plant(records, files)


def test_spool_of_version_1_is_uploaded():
    # Release e01da04 wrote this directory, while both archives were down.
    with tarfile.open(FIXTURE_DIRECTORY / "spool_version_1.tar.xz") as archive:
        archive.extractall()
    assert len(list(Path("plant/nodes").glob("u02.s?/spool*.bin"))) == 6
    with start_plant("--jobs", 1) as plant:
        assert [record["sample_count"] for record in plant.wait_for_records("u02", 6)] == [384] * 6


def read_field_voltages_pu(files, name):
    line = next(line for line in files[f"{name}.cfg"].decode().splitlines() if ",Efd," in line)
    return [float(line.split(",")[5]) * row[8] for row in struct.iter_unpack("<II8h", files[f"{name}.dat"])]


def test_spool_of_version_1_keeps_its_field_voltage_in_a_plant_with_a_high_ceiling():
    voltages_pu = []
    for ceiling_pu in (6, 20):
        with tarfile.open(FIXTURE_DIRECTORY / "spool_version_1.tar.xz") as archive:
            archive.extractall(str(ceiling_pu))
        with start_plant("--set", f"regulator.kp={ceiling_pu}", "--jobs", 1, directory=f"{ceiling_pu}/plant") as plant:
            name = plant.wait_for_records("u02", 6)[0]["name"]
            voltages_pu.append(read_field_voltages_pu(download_files(plant, [f"{name}.cfg", f"{name}.dat"]), name))
    assert voltages_pu[0] == voltages_pu[1]


@pytest.mark.parametrize("is_spooled", [False, True])
def test_record_covers_a_high_field_ceiling(is_spooled):
    scenario = write_scenario(f"""
        unit.u02.regulator = {{model = "SEXS", kp = 20, k = 400}}
        event = [{{at_ms = 300, type = "grid_fault", reactance_pu = 0.1, duration_ms = 50}},
                 {"{at_ms = 0, type = 'crash', target = 'archive*'}" if is_spooled else ""}]""")
    with start_plant(scenario, *SMALL_PLANT, *SHORT_RECORDS, "--speed", 10) as plant:
        plant.wait_for_time(1500)
    peak_pu = max(float(row["field_voltage_pu"]) for row in plant.export_table("machines"))
    with start_plant(write_scenario("regulator.kp = 6"), *SMALL_PLANT, "--speed", 10) as plant:
        name = plant.wait_for_records("u02", 6)[-1]["name"]
        files = download_files(plant, [f"{name}.cfg", f"{name}.dat"])
    assert peak_pu > 14
    assert max(read_field_voltages_pu(files, name)) == pytest.approx(peak_pu, rel=0.01)


def test_run_with_a_high_field_ceiling_passes_its_check_in_either_release():
    # Release e01da04 wrote this run, with a `kp` of 20.
    with tarfile.open(FIXTURE_DIRECTORY / "run_with_unscaled_field_voltage.tar.xz") as archive:
        archive.extractall()
    assert "3 complete" in run_peerex("check", "run").stdout
    assert "3 complete" in run_peerex("run", "run/replay.toml", "--runtime", "inprocess", "--output", "replay").stdout


def test_killed_run_with_a_high_field_ceiling_exports_intact_records_in_either_release():
    # Release e01da04 was killed in this directory, with a `kp` of 20.
    shutil.unpack_archive(FIXTURE_DIRECTORY / "killed_run_with_unscaled_field_voltage.tar.xz")
    with start_plant(*SMALL_PLANT, *SHORT_RECORDS, "--set", "regulator.kp=9", "--speed", 10) as plant:
        plant.wait_for_time(plant.inject_fault("trigger_record", "u01") + 1000)
    for directory, record_count in (("killed", 3), ("plant", 6)):
        assert run_peerex("export", directory, "records").stdout.count(".cfg") == record_count


def test_records_are_unchanged_by_other_sensor_and_unit_counts():
    records, files = store_records()
    for override in ["plant.sensors_per_unit=8", "plant.sensors_per_unit=4", "plant.unit_count=1"]:
        with start_plant("--set", override, "--jobs", 1, "--speed", 10) as plant:
            plant.wait_for_time(2000)
            assert list_records(plant) == records
            assert download_files(plant, files) == files
            plant.run_command("down")


def test_more_sensors_add_no_record_to_a_trigger_that_no_archive_knew():
    with start_plant(*SMALL_PLANT, *SHORT_RECORDS, "--speed", 10) as plant:
        plant.inject_fault("crash", "archive*")
        plant.wait_for_time(plant.inject_fault("trigger_record", "u02") + 500)
    for _ in range(2):
        with start_plant("--set", "plant.sensors_per_unit=8", "--jobs", 1, "--speed", 10) as plant:
            plant.wait_for_time(2000)
            assert [record["state"] for record in list_records(plant)] == ["complete"] * 6
            assert plant.fetch_json("alarms")["active"] == []
            plant.run_command("down")


def test_more_sensors_add_no_record_to_a_trigger_that_no_spool_has():
    with start_plant(*SMALL_PLANT, *SHORT_RECORDS) as plant:
        plant.inject_fault("crash", "archive*")
        plant.inject_fault("trigger_record", "u02")
    for path in Path("plant/nodes").glob("u02.s?/spool*.bin"):
        path.unlink()
    with start_plant("--set", "plant.sensors_per_unit=8", "--jobs", 1) as plant:
        assert [record["reason"] for record in list_records(plant)] == ["not_archived"] * 6


def test_more_sensors_add_no_record_to_a_trigger_that_expires_at_the_start():
    with start_plant(*SMALL_PLANT, *SHORT_RECORDS, "--set", "plant.sensors_per_unit=4", "--speed", 10) as plant:
        for _ in range(3):
            plant.wait_for_time(plant.inject_fault("trigger_record", "u02") + 1500)
        plant.run_command("down")
    with start_plant("--set", "plant.sensors_per_unit=6", "--set", "recorder.retention_count=1",
                     "--speed", 10) as plant:
        plant.wait_for_time(5000)
        assert [record["state"] for record in list_records(plant)] == ["complete"] * 4


@pytest.mark.parametrize("archive", ["archive1", "archive2"])
@pytest.mark.parametrize("reason", ["source_unreachable", "source_restarted"])
def test_more_sensors_add_no_record_to_a_stored_trigger_while_an_archive_is_down(archive, reason):
    with start_plant(*SMALL_PLANT, "--set", "recorder.post_trigger_ms=60000", "--speed", 10) as plant:
        plant.wait_for_time(plant.inject_fault("trigger_record", "u02") + 200)
    # No sensor announces the trigger, so only the archive's outcomes can withdraw the rows of the added sensors.
    if reason == "source_unreachable":
        scenario = write_scenario(f"""
            start = "cold"
            event = [{{at_ms = 0, type = "crash", target = ["{archive}", "u02.s*"]}}]""")
    else:
        scenario = write_scenario(f"event = [{{at_ms = 0, type = 'crash', target = '{archive}'}}]")
        for path in Path("plant/nodes").glob("u02.s?/spool*.bin"):
            path.unlink()
    with start_plant(scenario, *SMALL_PLANT, *SHORT_RECORDS, "--set", "plant.sensors_per_unit=8",
                     "--speed", 10) as plant:
        plant.wait_for_time(3000)
        assert [record["reason"] for record in list_records(plant)] == [reason] * 6


# Each run is its sensors_per_unit, its retention_count and its number of triggers.
@pytest.mark.parametrize("runs, record_count", [([(4, 0, 2), (6, 0, 1), (6, 2, 0)], 10),
                                                ([(6, 0, 1), (4, 0, 1), (4, 0, 1), (6, 1, 0)], 6)])
def test_later_retention_adds_no_record_of_a_sensor_that_the_trigger_lacked(runs, record_count):
    for sensor_count, retention_count, trigger_count in runs:
        with start_plant(*SMALL_PLANT, *SHORT_RECORDS, "--set", f"plant.sensors_per_unit={sensor_count}",
                         "--set", f"recorder.retention_count={retention_count}", "--speed", 10) as plant:
            for _ in range(trigger_count):
                plant.wait_for_time(plant.inject_fault("trigger_record", "u02") + 200)
            advance_time(plant, 2000)
            states = [record["state"] for record in list_records(plant)]
            plant.run_command("down")
    assert states == ["complete"] * record_count


def store_expiring_records():
    for _ in range(2):
        with start_plant(*SMALL_PLANT, *SHORT_RECORDS, "--set", "recorder.retention_count=1", "--speed", 10) as plant:
            plant.wait_for_time(plant.inject_fault("trigger_record", "u02") + 1500)
            plant.run_command("down")
    assert len(read_stored_files()) == 12


def test_check_of_the_previous_run_passes_after_retention_has_deleted_its_records():
    store_expiring_records()
    run_peerex("check", "plant/operator/previous")


def test_check_of_the_previous_run_excuses_no_record_that_retention_keeps():
    # The second run gives each of the first run's records one newer record, which expires none.
    for _ in range(2):
        with start_plant(*SMALL_PLANT, *SHORT_RECORDS, "--set", "recorder.retention_count=2", "--speed", 10) as plant:
            plant.wait_for_time(plant.inject_fault("trigger_record", "u02") + 1500)
            name = list_records(plant)[-1]["name"]
            plant.run_command("down")
    run_peerex("check", "plant/operator/previous")
    for path in Path("plant/nodes").glob(f"archive?/records/{name}.*"):
        path.unlink()
    assert "1 record" in run_peerex("check", "plant/operator/previous", expected_status=3).stdout


@pytest.mark.parametrize("fault", ["isolate", "crash"])
def test_expired_record_does_not_return_from_the_index_of_a_failed_archive(fault):
    scenario = write_scenario(f"""
        recorder.retention_count = 1
        event = [{{at_ms = 500, type = "trigger_record", target = "u01", repeat_count = 2, repeat_interval_ms = 2000}},
                 {{at_ms = 570, type = "{fault}", target = "archive1"}}]""")
    with start_plant(scenario, *SMALL_PLANT, *SHORT_RECORDS, "--speed", 10) as plant:
        plant.wait_for_time(3000)
        assert [record["state"] for record in list_records(plant)] == ["complete"] * 6


def test_unarchived_records_outlive_a_run_without_their_unit():
    for unit_count, record_count in ((2, 6), (1, 12)):
        with start_plant("--set", f"plant.unit_count={unit_count}", *SHORT_RECORDS, "--speed", 10) as plant:
            plant.inject_fault("crash", "archive*")
            plant.wait_for_time(plant.inject_fault("trigger_record", f"u0{unit_count}") + 2500)
            assert [record["reason"] for record in list_records(plant)] == ["not_archived"] * record_count


def test_only_the_records_that_no_archive_has_after_a_lost_disk_are_listed_as_lost():
    store_records()
    with start_plant("--set", "recorder.retention_count=1", "--speed", 10) as plant:
        plant.wait_for_time(plant.inject_fault("trigger_record", "u02") + 1500)
        names = [record["name"] for record in list_records(plant)]
        plant.run_command("down")
    with start_plant("--speed", 10) as plant:
        plant.wait_for_time(300)
        for target, reason in (("archive1", ""), ("archive2", ""), ("archive*", "disk_error")):
            plant.wait_for_time(plant.inject_fault("crash", target, "disk=empty", "duration_ms=50") + 1500)
            assert [(record["name"], record["reason"]) for record in list_records(plant)] == [
                (name, reason) for name in names]
    assert len(names) == 6


def test_erased_records_are_listed_as_lost_after_a_kill_at_the_loss_of_the_disks():
    store_records()
    with start_plant("--speed", 0.2) as plant:
        plant.wait_for_time(20)
        plant.inject_fault("crash", "archive*", "disk=empty")
        wait_until(lambda: not list(Path("plant/nodes").glob("archive?/index.bin")), TIMEOUT_S)
    with start_plant() as plant:
        assert [record["reason"] for record in list_records(plant)] == ["disk_error"] * 6


def test_records_of_a_removed_unit_end_lost_if_they_are_pending_or_erased():
    store_records()
    with start_plant("--set", "recorder.post_trigger_ms=60000") as plant:
        plant.wait_for_time(plant.inject_fault("trigger_record", "u02") + 200)
    with start_plant("--set", "plant.unit_count=1", *SHORT_RECORDS, "--speed", 10) as plant:
        for target in ("archive1", "archive2", "archive*"):
            assert [(record["state"], record["reason"]) for record in list_records(plant)] == [
                ("lost", "source_unreachable")] * 6 + [("complete", "")] * 6
            plant.wait_for_time(plant.inject_fault("crash", target, "disk=empty", "duration_ms=50") + 500)
        assert [record["reason"] for record in list_records(plant)] == ["disk_error"] * 12


def test_dump_to_distant_archives_meets_its_time_limit():
    scenario = write_scenario("""
        duration_ms = 7000
        plant.unit_count = 2
        recorder = {dump_rate_mbit_s = 5, pre_trigger_ms = 100, post_trigger_ms = 900}
        link."archive?/?".delay_us = 30000
        event = [{at_ms = 600, type = "trigger_record", target = "u*"}]""")
    assert "12 complete" in run_peerex("run", scenario, "--runtime", "inprocess", "--output", "run").stdout


def test_records_of_archives_that_are_emptied_between_runs_are_listed_as_lost():
    store_records()
    for archive in ("archive1", "archive2"):
        shutil.rmtree(Path("plant/nodes", archive))
    with start_plant("--speed", 10) as plant:
        plant.wait_for_time(1000)
        assert [record["state"] for record in list_records(plant)] == ["lost"] * 6


def test_records_are_complete_again_when_the_archives_directories_return():
    records, _ = store_records()
    paths = list(Path("plant/nodes").glob("archive?"))
    for path in paths:
        path.rename(path.name)
    with start_plant("--speed", 10) as plant:
        assert [record["reason"] for record in list_records(plant)] == ["disk_error"] * 6
        plant.run_command("down")
    for path in paths:
        shutil.rmtree(path, ignore_errors=True)
        Path(path.name).rename(path)
    with start_plant("--speed", 10) as plant:
        assert list_records(plant) == records


def test_old_list_of_settled_records_does_not_bring_back_expired_records():
    store_records()
    path = Path("plant/operator/settled.bin")
    old_content = path.read_bytes()
    with start_plant("--set", "recorder.retention_count=1", "--speed", 10) as plant:
        plant.wait_for_time(plant.inject_fault("trigger_record", "u02") + 1500)
        plant.run_command("down")
    # A kill can leave such a file.
    path.write_bytes(old_content)
    with start_plant("--set", "recorder.retention_count=0") as plant:
        assert [record["state"] for record in list_records(plant)] == ["complete"] * 6


@pytest.mark.parametrize("override", ["plant.unit_count=1", "plant.sensors_per_unit=4"])
def test_records_of_a_removed_unit_or_sensor_are_repaired(override):
    records, files = store_records()
    with start_plant("--set", override, "--set", "generator.rating_mva=150", "--speed", 10) as plant:
        for archive in ("archive1", "archive2"):
            plant.wait_for_time(plant.inject_fault("crash", archive, "disk=empty", "duration_ms=50") + 2000)
            assert read_stored_files(archive) == files
            assert list_records(plant) == records
        assert plant.fetch_json("alarms")["active"] == []
        plant.run_command("down")


@pytest.mark.parametrize("archives, reason", [("archive?", "disk_error"), ("archive1", "")])
def test_damaged_record_of_a_removed_unit_gets_an_outcome_that_ends_the_alarm(archives, reason):
    records, _ = store_records()
    for path in Path("plant/nodes").glob(f"{archives}/records/{records[0]['name']}.dat"):
        path.unlink()
    # archive1 ends the record before it learns whether archive2 has a copy.
    scenario = write_scenario("event = [{at_ms = 0, type = 'isolate', target = 'archive2', duration_ms = 1000}]")
    with start_plant(scenario, "--set", "plant.unit_count=1", "--speed", 10) as plant:
        plant.wait_for_time(3000)
        assert [record["reason"] for record in list_records(plant)] == [reason] + [""] * 5
        assert plant.fetch_json("alarms")["active"] == []
    assert len(read_stored_files()) == (10 if reason else 12)


@pytest.mark.parametrize("old_retention_count, new_retention_count, lost_count", [(1, 0, 0), (1, 1, 0), (2, 0, 2)])
def test_pending_record_of_a_removed_sensor_is_lost_unless_it_expired(old_retention_count, new_retention_count,
                                                                      lost_count):
    # archive2 keeps the pending entries of the first trigger. If it is to be lost, the sensors restart during it.
    events = ["{at_ms = 500, type = 'trigger_record', target = 'u01', repeat_count = 2, repeat_interval_ms = 600}",
              "{at_ms = 700, type = 'crash', target = 'archive2'}"]
    events += ["{at_ms = 750, type = 'crash', target = 'u01.s[56]', duration_ms = 20}"] if lost_count else []
    scenario = write_scenario(f"""
        plant.unit_count = 1
        recorder = {{pre_trigger_ms = 50, post_trigger_ms = 400, retention_count = {old_retention_count}}}
        event = [{", ".join(events)}]""")
    with start_plant(scenario, "--speed", 10) as plant:
        plant.wait_for_time(2500)
    scenario = write_scenario(f"""
        plant = {{unit_count = 1, sensors_per_unit = 4}}
        recorder.retention_count = {new_retention_count}""")
    with start_plant(scenario, "--speed", 10) as plant:
        plant.wait_for_time(3000)
        assert sum(record["state"] != "complete" for record in list_records(plant)) == lost_count


def test_down_counts_records_as_lost_that_are_wiped_after_their_history_was_deleted():
    scenario = write_scenario("""
        plant = {unit_count = 1, bridges_per_unit = 4, sensors_per_unit = 3}
        timing.cycle_us = 3000
        recorder.sample_rate_hz = 1100
        event = [{at_ms = 900, type = "trigger_record", target = "u01"},
                 {at_ms = 75000, type = "crash", target = "archive*", disk = "empty", duration_ms = 300}]""")
    with start_plant(scenario, *SHORT_RECORDS, "--history-mib", 1, "--speed", 1000, "--jobs", 1) as plant:
        plant.wait_for_time(85000)
        plant.run_command("down")
    assert json.loads(Path("plant/report.json").read_text())["metrics"]["records_lost"] == 3


def test_check_of_a_copied_previous_run_passes_after_retention_has_deleted_its_records():
    store_expiring_records()
    shutil.copytree("plant/operator/previous", "copy", symlinks=False)
    run_peerex("check", "copy")


@pytest.mark.parametrize("is_damaged", [False, True])
def test_later_records_stay_listed_after_a_backup_is_unpacked_over_them(is_damaged):
    """Their checksums are gone, so they are complete only if both archives have the same files."""
    for record_count in [6, 12]:
        with start_plant(*SMALL_PLANT, *SHORT_RECORDS) as plant:
            plant.inject_fault("trigger_record", "u01")
            names = [record["name"] for record in plant.wait_for_records("u01", record_count)]
            wait_until(lambda: not list(Path("plant/nodes").glob("u01.s?/spool*.bin")), TIMEOUT_S)
            plant.run_command("down")
        if record_count == 6:
            subprocess.run(["tar", "-cf", "backup.tar", "plant"], check=True)
    files = read_stored_files()
    subprocess.run(["tar", "-xf", "backup.tar"], check=True)
    expected_outcome = ("lost", "disk_error") if is_damaged else ("complete", "")
    for name in names[:6] if is_damaged else []:
        damage_file(Path("plant/nodes/archive2/records", f"{name}.dat"))
    # Neither the remainder of an expired record nor a foreign file is listed.
    for name in ["u01_s1_5.cfg", f"u01_s1_{10**14}.txt"]:
        Path("plant/nodes/archive1/records", name).touch()
    for _ in range(2):
        with start_plant(*SMALL_PLANT, *SHORT_RECORDS) as plant:
            plant.wait_for_time(600)
            outcomes = {record["name"]: (record["state"], record["reason"]) for record in list_records(plant)}
            assert is_damaged or download_files(plant, files) == files
            plant.run_command("down")
        assert outcomes == dict(zip(names, [expected_outcome] * 6 + [("complete", "")] * 6))


def test_hung_index_does_not_block_the_list_of_the_other_archive():
    store_records()
    with start_plant("--jobs", 1) as plant:
        plant.wait_for_time(200)
        plant.inject_fault("pause", "archive*")
        advance_time(plant, 100)
        index_path = Path("plant/nodes/archive1/index.bin")
        index_path.unlink()
        os.mkfifo(index_path)
        assert json.load(OPENER.open(plant.get_url("records"), timeout=60))["records"]


@pytest.mark.parametrize("is_restored", [False, True])
def test_expired_records_stay_unlisted_after_both_archives_are_wiped(is_restored):
    arguments = [*SMALL_PLANT, *SHORT_RECORDS, "--set", "recorder.retention_count=2", "--speed", 10]
    for run_index, trigger_count in enumerate([1, 1, 2]):
        with start_plant(*arguments) as plant:
            for _ in range(trigger_count):
                plant.wait_for_time(plant.inject_fault("trigger_record", "u01") + 800)
            retained_names = [record["name"] for record in list_records(plant)]
            plant.run_command("down")
        if run_index == 0:
            subprocess.run(["tar", "-cf", "backup.tar", "plant"], check=True)
        elif run_index == 1 and is_restored:
            subprocess.run(["tar", "-xf", "backup.tar"], check=True)
            # With a single copy, the second trigger's records are listed as lost.
            for name in retained_names[:6]:
                Path("plant/nodes/archive2/records", f"{name}.dat").unlink()
    assert len(retained_names) == 12
    for archive in ["archive1", "archive2"]:
        shutil.rmtree(Path("plant/nodes", archive))
    with start_plant(*arguments) as plant:
        plant.wait_for_time(2000)
        assert [record["name"] for record in list_records(plant)] == retained_names
