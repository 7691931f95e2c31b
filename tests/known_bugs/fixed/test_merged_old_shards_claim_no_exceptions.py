"""The merged report of release 0.3.0's shards must not say that no exception was used, if one was.

--control creates the same shards with the program under test.
"""

import re
import shutil
from pathlib import Path

from harness.check import IS_CONTROL, SOURCE_DIRECTORY, run_check
from harness.commands import run_program

SCENARIO = """duration_ms = 1000
plant.unit_count = 1
event = [{ at_ms = 100, type = "crash", target = "u01.b1", duration_ms = 100 }]
"""


def check_bug(directory):
    if IS_CONTROL:
        Path("scenario.toml").write_text(SCENARIO)
        for number in (1, 2):
            run_program("sweep", "scenario.toml", "--vary", "event.1.duration_ms=100,300", "--shard", f"{number}/2",
                        "--jobs", 1, "--output", f"shard{number}")
    else:
        shutil.unpack_archive(SOURCE_DIRECTORY / "tests/system/fixtures/sweep_shards_of_release_0_3_0.tar.xz")
    run_program("merge", "shard1", "shard2", "--output", "merged")
    text = " ".join(re.sub(r"<[^>]+>", " ", (directory / "merged/sweep.html").read_text()).split())
    section = re.search(r"Exceptions that were used (.*?) Checksums", text)
    return section and section[1] == "None.", f"Exceptions that were used: {section and section[1]}"


if __name__ == "__main__":
    run_check(check_bug)
