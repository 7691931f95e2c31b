"""Records reach both archives within the time limit of the promise."""

import json
import lzma
import struct
from pathlib import Path

from program import run_peerex, write_scenario


def test_a_wiped_archive_of_40_units_is_repaired_within_the_time_limit():
    fixture = Path(__file__).with_name("wiped_archive_of_40_units.toml.xz")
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


def test_records_beyond_the_capacity_of_the_archives_end_as_not_archived():
    plant = "plant.unit_count = 1\nrecorder = {pre_trigger_ms = 0, post_trigger_ms = 10}\n"
    event = '{at_ms = 500, type = "trigger_record", target = "u01", repeat_count = 3, repeat_interval_ms = 300}'
    arguments = ["--runtime", "inprocess", "--jobs", 1, "--output"]
    run_peerex("run", write_scenario(f"{plant}event = [{event}]\nduration_ms = 2000"), *arguments, "first")
    paths = list(Path("first/nodes").glob("archive?/index.bin"))
    index = make_index_of_lost_records(paths[0].read_bytes(), 262_140)
    for path in paths:
        path.write_bytes(index)
    scenario = f'{plant}event = [{event}]\nduration_ms = 12000\ninitial_state = "first"\ntiming.first_cycle = 1000000'
    run_peerex("run", write_scenario(scenario), *arguments, "second")
    rows = run_peerex("export", "second", "records").stdout
    assert (rows.count(",complete,"), rows.count(",not_archived,")) == (4, 14)
