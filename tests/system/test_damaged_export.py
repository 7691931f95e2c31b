"""`export` of a killed run prints the intact rows of tables that combine several streams."""

import csv
import struct
from pathlib import Path

from program import run_peerex, write_scenario
from running_plant import start_plant

BLOCK_ROW_COUNT = 512
REQUEST_STREAM = 10
ROW_BUFFERS = Path("plant/history/unfinished/buffers")


def run_and_kill_plant(settings, duration_ms):
    scenario = write_scenario(f"""plant.unit_count = 1
        recorder = {{pre_trigger_ms = 10, post_trigger_ms = 100}}
        {settings}""")
    with start_plant(scenario, "--speed", 1000, "--jobs", 1) as plant:
        for time_ms in range(0, duration_ms + 1, 1000):
            plant.wait_for_time(time_ms)


def read_rows(table, expected_status=0):
    return list(csv.DictReader(
        run_peerex("export", "plant", table, expected_status=expected_status).stdout.splitlines()))


def test_damaged_block_of_requests_costs_only_its_rows():
    run_and_kill_plant("""operators = {rate_per_s = 200, client_count = 20}
        event = [{type = "trigger_record", target = "u01", at_ms = 1000}]""", 5000)
    setpoints, records = read_rows("setpoints"), read_rows("records")
    assert len(setpoints) > BLOCK_ROW_COUNT and len(records) == 6
    segment = Path("plant/history/main-000000.segment")
    index_records = struct.iter_unpack("<Q24xI28x", Path(f"{segment}.index").read_bytes())
    offset = next(offset for offset, stream in index_records if stream == REQUEST_STREAM)
    content = bytearray(segment.read_bytes())
    content[offset + 40] ^= 1
    segment.write_bytes(content)
    intact_setpoints = read_rows("setpoints", 3)
    missing_count = len(setpoints) - len(intact_setpoints)
    assert 0 < missing_count <= BLOCK_ROW_COUNT
    assert intact_setpoints == [row if row["replied_us"] else row | {"reason": "damaged_history"}
                                for row in setpoints[missing_count:]]
    assert read_rows("records", 3) == records


def test_missing_reply_rows_are_not_exported_as_unanswered_requests():
    run_and_kill_plant("""event = [
        {type = "setpoint", target = "u01", value_pu = 1, gateway = "gateway2", at_ms = 100},
        {type = "setpoint", target = "u01", value_pu = 1, at_ms = 200, repeat_count = 520, repeat_interval_ms = 2}]""",
                       2000)
    ROW_BUFFERS.unlink()
    assert read_rows("setpoints", 3)[0]["reason"] == "damaged_history"


def test_records_of_a_high_ceiling_are_intact_without_the_row_buffers():
    run_and_kill_plant("""regulator.kp = 30
        event = [{type = "trigger_record", target = "u01", at_ms = 500, repeat_count = 150, repeat_interval_ms = 130}]
        """, 21000)
    ROW_BUFFERS.unlink()
    copy_counts = {row["copy_count"] for row in read_rows("records", 3) if row["state"] == "complete"}
    assert "2" in copy_counts and "0" not in copy_counts
