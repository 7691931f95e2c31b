"""A killed or stopped worker of a batch says nothing about the plant."""

import contextlib
import json
import os
import signal
import time
from pathlib import Path

import pytest
from background import start_peerex
from program import run_peerex, write_scenario

SCENARIO = """
duration_ms = 3000
plant.unit_count = 1
event = [{ at_ms = 100, type = "pause", target = "u01.c2", duration_ms = 30 }]
"""
CAMPAIGN = ("campaign", "--runs", 6, "--set", "plant.unit_count=1")
FAILING_CAMPAIGN = ("campaign", "--runs", 1, "--set", "network.unit_uplink_delay_us=500", "--set", "duration_ms=1000")
SEPARATE_SWEEP = ("sweep", "scenario.toml", "--vary", "seed=1:6:1")
FORKED_SWEEP = ("sweep", "scenario.toml", "--vary", "event.1.at_ms=100:105:1")
STUDY = ("contingency", "scenario.toml", "--at-ms", 2800, "--shard", "1/12")


def list_descendants(process_id, depth):
    if depth == 0:
        return [process_id]
    try:
        children = Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split()
    except OSError:
        return []
    return [descendant for child in children for descendant in list_descendants(int(child), depth - 1)]


def read_results(directory):
    files = {path.relative_to(directory): path.read_text() for path in Path(directory).rglob("*.toml")}
    return json.loads(next(Path(directory).glob("*.json")).read_text()) | {"throughput": None}, files


@pytest.mark.parametrize("arguments, depth, signal_number, expected_status", [
    (CAMPAIGN, 1, signal.SIGKILL, 0),
    (CAMPAIGN, 1, signal.SIGSTOP, 0),
    (FAILING_CAMPAIGN, 2, signal.SIGKILL, 1),
    (SEPARATE_SWEEP, 1, signal.SIGTERM, 0),
    (FORKED_SWEEP, 1, signal.SIGKILL, 0),
    (FORKED_SWEEP, 2, signal.SIGKILL, 0),
    (STUDY, 1, signal.SIGKILL, 0),
    (STUDY, 2, signal.SIGKILL, 0),
])
def test_signals_to_workers_change_no_result(arguments, depth, signal_number, expected_status):
    """`depth` 2 selects a forked point or case, or a candidate of the shrinker."""
    write_scenario(SCENARIO)
    signalled_ids: set[int] = set()
    max_signal_count = 2 if signal_number == signal.SIGSTOP else 5
    with start_peerex(*arguments, "--jobs", 2, "--timeout-s", 3, "--output", "signalled") as process:
        while process.poll() is None and len(signalled_ids) < max_signal_count:
            for process_id in list_descendants(process.pid, depth):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process_id, signal_number)
                    signalled_ids.add(process_id)
            time.sleep(0.002)
        assert process.wait(600) == expected_status
    assert signalled_ids
    run_peerex(*arguments, "--jobs", 2, "--output", "whole", expected_status=expected_status)
    assert read_results("signalled") == read_results("whole")


def test_resume_repeats_the_crashes_that_a_campaign_does_not_list():
    arguments = ("campaign", "--runs", 3, "--max-failures", 1, "--set", "plant.unit_count=1", "--jobs", 2,
                 "--set", "duration_ms=5000")
    with start_peerex(*arguments, "--output", "crashed") as process:
        while process.poll() is None:
            for process_id in list_descendants(process.pid, 1):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process_id, signal.SIGSEGV)
            time.sleep(0.002)
    assert read_results("crashed")[0]["failure_counts"]["crash"] > 1
    run_peerex(*arguments, "--output", "crashed", "--resume")
    run_peerex(*arguments, "--output", "whole")
    assert read_results("crashed") == read_results("whole")
