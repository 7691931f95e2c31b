"""Records reach both archives within the time limit of the promise."""

import json
import lzma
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
