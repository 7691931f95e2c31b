"""Records reach both archives within the time limit of the promise."""

import json
import lzma
import struct
from pathlib import Path

import pytest

from program import FIXTURE_DIRECTORY, run_peerex, write_scenario

TRIGGERS = '{at_ms = 500, type = "trigger_record", target = "u01", repeat_count = 3, repeat_interval_ms = 300}'
RUN_ARGUMENTS = ["--runtime", "inprocess", "--jobs", 1, "--output"]


def test_a_wiped_archive_of_40_units_is_repaired_within_the_time_limit():
    fixture = FIXTURE_DIRECTORY / "wiped_archive_of_40_units.toml.xz"
    Path("scenario.toml").write_bytes(lzma.decompress(fixture.read_bytes()))
    run_peerex("run", "scenario.toml", "--runtime", "inprocess", "--jobs", 4, "--output", "run",
               expected_status=1, timeout_s=1200)
    assert json.loads(Path("run/report.json").read_text())["verdict"] == "outside"


def test_the_time_limit_allows_for_the_backlog_of_a_replaced_disk():
    scenario = write_scenario("""
        duration_ms = 215000
        plant = {unit_count = 1, sensors_per_unit = 3}
        event = [
          {at_ms = 1000, type = "trigger_record", target = "u01", repeat_count = 100, repeat_interval_ms = 1600},
          {at_ms = 195000, type = "trigger_record", target = "u01"},
          {at_ms = 200000, type = "crash", target = "archive1", disk = "empty", duration_ms = 100},
        ]""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--jobs", 1, "--output", "run")


def test_the_time_limit_follows_the_frame_size_and_the_cycle():
    scenario = write_scenario("""
        duration_ms = 20000
        plant.unit_count = 1
        timing.cycle_us = 2000
        network.max_payload_bytes = 512
        event = [{at_ms = 1500, type = "trigger_record", target = "u01", repeat_count = 8, repeat_interval_ms = 250}]
        """)
    run_peerex("run", scenario, "--runtime", "inprocess", "--jobs", 1, "--output", "run")


def make_index_of_lost_records(template: bytes, record_count: int) -> bytes:
    """Returns final entries without rows for the six sensors of u01, with the settings of the entry `template`."""
    table = list(range(256))
    for _ in range(8):
        table = [value >> 1 ^ (0x82F63B78 if value & 1 else 0) for value in table]
    content = bytearray()
    for index in range(record_count):
        entry = struct.pack("<4B2H4xq40x", 2, 2, 4, 1, 0, index % 6, 10_000 + 12 * (index // 6)) + template[64:128]
        crc = 0xFFFFFFFF
        for byte in entry:
            crc = table[crc & 255 ^ byte] ^ crc >> 8
        content += struct.pack("<I", crc ^ 0xFFFFFFFF) + entry
    return content


def write_large_archive_scenario(record_count: int, text: str) -> Path:
    """Returns the scenario `text` for a one-unit plant whose archives both start with `record_count` entries."""
    plant = "plant.unit_count = 1\nrecorder.pre_trigger_ms = 0\nrecorder.post_trigger_ms = 10\n"
    run_peerex("run", write_scenario(f"{plant}event = [{TRIGGERS}]\nduration_ms = 2000"), *RUN_ARGUMENTS, "first")
    paths = list(Path("first/nodes").glob("archive?/index.bin"))
    index = make_index_of_lost_records(paths[0].read_bytes(), record_count)
    for path in paths:
        path.write_bytes(index)
    return write_scenario(f'{plant}initial_state = "first"\ntiming.first_cycle = 1000000\n{text}')


def test_records_beyond_the_capacity_of_the_archives_end_as_not_archived():
    scenario = write_large_archive_scenario(262_140, f"event = [{TRIGGERS}]\nduration_ms = 12000")
    run_peerex("run", scenario, *RUN_ARGUMENTS, "second")
    rows = run_peerex("export", "second", "records").stdout
    assert (rows.count(",complete,"), rows.count(",not_archived,")) == (4, 14)


def test_a_large_retention_count_does_not_hang_the_archives_after_a_start():
    scenario = write_large_archive_scenario(240_006, "recorder.retention_count = 40000\nduration_ms = 4500")
    # One scan for each entry, instead of each sensor, visits 2e10 entries.
    run_peerex("run", scenario, *RUN_ARGUMENTS, "second", timeout_s=120)
    versions = Path("second/nodes/archive1/index.bin").read_bytes()[4::128]
    assert versions.count(2) == 240_000


@pytest.mark.parametrize("target, duration", [("archive1", ", duration_ms = 100"), ("archive*", "")])
def test_the_wipe_of_a_full_archive_does_not_fail_the_earlier_records(target, duration):
    crash = f'{{at_ms = 4000, type = "crash", target = "{target}", disk = "empty"{duration}}}'
    scenario = write_large_archive_scenario(262_140, f"event = [{TRIGGERS}, {crash}]\nduration_ms = 5000")
    run_peerex("run", scenario, *RUN_ARGUMENTS, "second")


@pytest.mark.parametrize("record_count", [6000, 150_000])
def test_a_restarted_archive_copies_new_records_within_the_time_limit(record_count):
    scenario = write_large_archive_scenario(record_count, """
        duration_ms = 4500
        event = [{at_ms = 50, type = "crash", target = "archive1", duration_ms = 1200},
            {at_ms = 100, type = "trigger_record", target = "u01", repeat_count = 10, repeat_interval_ms = 110}]
        """)
    run_peerex("run", scenario, *RUN_ARGUMENTS, "second")


def test_a_wiped_archive_copies_slow_records_of_one_sensor_in_turn():
    scenario = write_scenario("""
        duration_ms = 140000
        plant = {unit_count = 1, bridges_per_unit = 2, sensors_per_unit = 3}
        recorder.dump_rate_mbit_s = 1
        event = [{at_ms = 18019, type = "trigger_record", target = "u01"},
            {at_ms = 71534, type = "trigger_record", target = "u01"},
            {at_ms = 98356, type = "crash", target = "archive2", disk = "empty", duration_ms = 3000}]
        """)
    run_peerex("run", scenario, *RUN_ARGUMENTS, "run")


def test_triggers_that_the_nodes_have_displaced_are_lost_and_not_stalled():
    scenario = write_scenario("""
        duration_ms = 54000
        plant = {unit_count = 1, sensors_per_unit = 3, bridges_per_unit = 2}
        recorder = {pre_trigger_ms = 0, post_trigger_ms = 10, sample_rate_hz = 1000}
        event = [{at_ms = 1, type = "crash", target = "archive*", duration_ms = 50500},
            {at_ms = 20, type = "trigger_record", target = "u01", repeat_count = 4200, repeat_interval_ms = 12}]
        """)
    run_peerex("run", scenario, *RUN_ARGUMENTS, "run")
    assert ",not_archived," in run_peerex("export", "run", "records").stdout


def test_sustained_triggers_get_their_outcomes_within_the_time_limit():
    scenario = write_scenario("""
        duration_ms = 8000
        plant = {unit_count = 1, bridges_per_unit = 4}
        recorder = {pre_trigger_ms = 0, post_trigger_ms = 10, sample_rate_hz = 1000}
        event = [{at_ms = 100, type = "trigger_record", target = "u01", repeat_count = 1200, repeat_interval_ms = 6}]
        """)
    run_peerex("run", scenario, *RUN_ARGUMENTS, "run")
