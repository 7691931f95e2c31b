"""A run covers the time before duration_ms, so an event at that instant never happens."""

from pathlib import Path

import pytest
from program import run_peerex, write_scenario

PLANT = "duration_ms = 100\nplant.unit_count = 1\n"


@pytest.mark.parametrize("command", ["run", "contingency"])
def test_event_at_the_end_is_refused(command):
    scenario = write_scenario(PLANT + 'event = [{ at_ms = 100, type = "crash", target = "u01.c1" }]')
    result = run_peerex(command, scenario, "--output", "out", expected_status=2)
    assert "the event starts at the end of the run; duration_ms = 100" in result.stderr


def test_replay_omits_a_repetition_at_the_end():
    scenario = write_scenario(PLANT + """
        [[event]]
        at_ms = 50
        type = "link_down"
        target = "u01.c1/a"
        duration_ms = 1
        repeat_count = 2
        repeat_interval_ms = 50""")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "out")
    assert Path("out/replay.toml").read_text().count("[[event]]") == 1
    run_peerex("run", "out/replay.toml", "--runtime", "inprocess", "--output", "replay")


def test_replay_file_may_have_an_event_at_the_end():
    scenario = write_scenario(PLANT + 'event = [{ at_ms = 100, type = "crash", target = "u01.c1" }]', "replay.toml")
    run_peerex("run", scenario, "--runtime", "inprocess", "--output", "out")
