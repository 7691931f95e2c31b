#!/usr/bin/python3
"""Runs the 40-unit record dump under each combination of network mechanisms, and prints a Markdown table."""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCENARIO = """
duration_ms = 5400
event = [{ at_ms = 1000, type = "trigger_record", target = "u*" }]
"""
SWITCHES = ["priority_queues", "shaping", "policing", "asynchronous_shaping", "preemption"]
CONFIGURATIONS: dict[str, list[str]] = {
    "None": [],
    "Priority": ["priority_queues"],
    "Source shaping": ["shaping"],
    "Priority, source shaping": ["priority_queues", "shaping"],
    "The same and policing": ["priority_queues", "shaping", "policing"],
    "The same and asynchronous shaping": ["priority_queues", "shaping", "asynchronous_shaping"],
    "Default: all four": SWITCHES[:4],
    "Default and preemption": SWITCHES,
}


def measure_configuration(program: Path, field_rate_mbit_s: int, name: str) -> str:
    """Returns one row of the table."""
    overrides = [f"--set=network.{key}={str(key in CONFIGURATIONS[name]).lower()}" for key in SWITCHES]
    overrides.append(f"--set=network.field_link_rate_mbit_s={field_rate_mbit_s}")
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "dump.toml").write_text(SCENARIO)
        command = [str(program), "run", "dump.toml", "--output=run", "--runtime=inprocess", "--jobs=1", *overrides]
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
        if result.returncode not in (0, 1):
            raise RuntimeError(f"{name}: exit status {result.returncode}: {result.stderr}")
        report = json.loads(Path(directory, "run/report.json").read_text())
    lan, metrics = report["network"]["a"], report["metrics"]
    [trunk] = [port["mbit_s"]["record"] for port in lan["load"]["ports"] if port["port"] == "a.hall>a.room"]
    dump_ms = sum(rate > 1 for rate in trunk) * lan["load"]["interval_ms"]
    bound_us = metrics["latency_bound_us"]
    cells = [field_rate_mbit_s, name, f"{lan['max_control_latency_us']:.1f}", f"{bound_us:.1f}" if bound_us else "none",
             lan["classes"]["control"]["drop_count"], lan["classes"]["record"]["drop_count"],
             f"{metrics['peak_shared_record_mbit_s']:.0f}", f"{dump_ms:.0f}", metrics["records_complete"]]
    return "| " + " | ".join(map(str, cells)) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/release/peerex"))
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    print("| Field Mbit/s | Mechanisms | Worst µs | Bound µs | Control drops | Record drops | Peak Mbit/s | Dump ms "
          "| Records |\n" + "|---" * 9 + "|")
    cases = [(arguments.program.resolve(), rate, name) for rate in (1000, 100) for name in CONFIGURATIONS]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for row in executor.map(lambda case: measure_configuration(*case), cases):
            print(row, flush=True)


if __name__ == "__main__":
    main()
