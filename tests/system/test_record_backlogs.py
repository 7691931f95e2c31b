"""Background work of the archives delays no new record, and a stop only postpones it."""

import csv
from pathlib import Path

from program import run_peerex, write_scenario

RUN_ARGUMENTS = ["--runtime", "inprocess", "--jobs", 1, "--output"]
PLANT = """
    plant = {unit_count = 1, sensors_per_unit = 8, bridges_per_unit = 2}
    recorder.sample_rate_hz = 1000
    recorder.pre_trigger_ms = 0
    recorder.post_trigger_ms = 20
    """


def format_triggers(at_ms, count, interval_ms):
    return (f'{{type = "trigger_record", target = "u01", at_ms = {at_ms}, repeat_count = {count}, '
            f"repeat_interval_ms = {interval_ms}}}")


def store_records(trigger_count):
    """Leaves 8 records for each trigger in the directory `first`."""
    text = f"duration_ms = {trigger_count * 40 + 1000}\n{PLANT}event = [{format_triggers(100, trigger_count, 40)}]"
    run_peerex("run", write_scenario(text), *RUN_ARGUMENTS, "first")


def continue_plant(initial_state, output, first_cycle, text):
    scenario = write_scenario(f'{PLANT}initial_state = "{initial_state}"\ntiming.first_cycle = {first_cycle}\n{text}')
    run_peerex("run", scenario, *RUN_ARGUMENTS, output)


def list_delays_ms(run, first_ms):
    """Returns the time to completion of each record that was triggered at or after `first_ms`."""
    rows = [row for row in csv.DictReader(run_peerex("export", run, "records").stdout.splitlines())
            if float(row["trigger_us"]) >= first_ms * 1000]
    assert {row["state"] for row in rows} == {"complete"}
    return [(float(row["ended_us"]) - float(row["trigger_us"])) / 1000 for row in rows]


def count_data_files(run):
    return len(list(Path(run, "nodes/archive1/records").glob("*.dat")))


def test_deletion_of_many_expired_records_delays_no_new_one():
    store_records(400)
    continue_plant("first", "second", 1_000_000,
                   f"duration_ms = 4000\nrecorder.retention_count = 20\nevent = [{format_triggers(200, 12, 50)}]")
    delays_ms = list_delays_ms("second", 0)
    assert len(delays_ms) == 96 and max(delays_ms) < 500
    assert count_data_files("second") == 8 * 20


def test_next_run_completes_an_interrupted_deletion():
    store_records(200)
    continue_plant("first", "second", 1_000_000, "duration_ms = 200\nrecorder.retention_count = 1")
    assert count_data_files("second") > 800
    continue_plant("second", "third", 2_000_000, "duration_ms = 3000\nrecorder.retention_count = 1")
    assert count_data_files("third") == 8


def test_files_without_an_entry_are_deleted_only_if_they_have_expired():
    store_records(3)
    directory = Path("first/nodes/archive1/records")
    kept_names = ["u01_s1_900000.dat", "u01_s1_50.dat.bak", "u02_s1_50.dat"]
    for name in ["u01_s1_50.dat", "u01_s1_50.cfg", *kept_names]:
        (directory / name).write_text("content")
    continue_plant("first", "second", 1_000_000, "duration_ms = 1000\nrecorder.retention_count = 3")
    remaining_paths = Path("second/nodes/archive1/records").iterdir()
    assert {path.name for path in remaining_paths if path.stat().st_size == len("content")} == set(kept_names)


def test_repair_of_a_lost_index_deletes_no_record_that_has_not_expired():
    store_records(200)
    Path("first/nodes/archive1/index.bin").write_bytes(b"")
    continue_plant("first", "second", 1_000_000, "duration_ms = 8000\nrecorder.retention_count = 1000")
    assert count_data_files("second") == 8 * 200


def test_backlog_of_triggers_after_an_outage_delays_no_new_record():
    crash = '{type = "crash", target = "archive*", at_ms = 100, duration_ms = 24900}'
    scenario = write_scenario(f"duration_ms = 35000\n{PLANT}"
                              f"event = [{crash}, {format_triggers(200, 600, 40)}, {format_triggers(26000, 12, 300)}]")
    run_peerex("run", scenario, *RUN_ARGUMENTS, "run")
    delays_ms = list_delays_ms("run", 26000)
    assert len(delays_ms) == 96 and max(delays_ms) < 500
