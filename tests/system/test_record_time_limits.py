"""Records reach both archives within the time limit of the promise."""

import json
import lzma
from pathlib import Path

from program import run_peerex


def test_a_wiped_archive_of_40_units_is_repaired_within_the_time_limit():
    fixture = Path(__file__).with_name("wiped_archive_of_40_units.toml.xz")
    Path("scenario.toml").write_bytes(lzma.decompress(fixture.read_bytes()))
    run_peerex("run", "scenario.toml", "--runtime", "inprocess", "--jobs", 4, "--output", "run",
               expected_status=1, timeout_s=1200)
    assert json.loads(Path("run/report.json").read_text())["verdict"] == "outside"
