"""The main job, on the reference plant."""

import csv
import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from program import MISSION, PROGRAM


def run_mission(output_directory, *arguments, core_count=None):
    cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[:core_count]))
    command = ["taskset", "--cpu-list", cpus, PROGRAM, "run", MISSION, "--output", output_directory, *arguments]
    exit_status = subprocess.run(command, timeout=1500).returncode
    return exit_status, json.loads(Path(output_directory, "report.json").read_text())


def export_table(run_directory, *arguments):
    text = subprocess.check_output([PROGRAM, "export", run_directory, *arguments], text=True)
    return list(csv.DictReader(text.splitlines()))


@pytest.mark.exclusive
def test_mission_keeps_every_promise_with_the_same_digest_in_both_runtimes():
    exit_status, report = run_mission("lockstep")
    metrics = report["metrics"]
    assert exit_status == 0
    assert report["process_count"] == 724
    assert [promise["verdict"] for promise in report["promises"].values()] == ["pass"] * 8
    assert metrics["missed_cycle_count"] == 0
    assert metrics["max_control_latency_us"] <= 100
    assert metrics["max_control_latency_us"] <= metrics["latency_bound_us"] <= 200
    assert metrics["bound_violation_count"] == 0
    assert metrics["max_twin_deviation_pct"] <= 0.05
    assert metrics["false_death_count"] == 0
    assert metrics["peak_shared_record_mbit_s"] >= 500
    assert metrics["discovery_delivery_count"] >= 500_000
    assert metrics["records_complete"] == 239

    records = export_table("lockstep", "records")
    assert [(row["node"], row["state"]) for row in records if row["state"] != "complete"] == [("u33.s4", "lost")]
    machines = export_table("lockstep", "machines", "--from-ms", "1700")
    assert max(abs(float(row["voltage_pu"]) / float(row["reference_pu"]) - 1) for row in machines) <= 0.03
    shutil.rmtree("lockstep")

    _, inprocess_report = run_mission("inprocess", "--runtime", "inprocess", core_count=2)
    assert inprocess_report["digest"] == report["digest"]


def test_mission_misses_the_deadline_without_priority_and_shaping():
    exit_status, report = run_mission(
        "run", "--runtime", "inprocess", "--jobs", "1", "--set", "duration_ms=2000",
        "--set", "network.priority_queues=false", "--set", "network.shaping=false")
    assert exit_status == 1
    assert report["promises"]["deadline"]["verdict"] == "fail"
