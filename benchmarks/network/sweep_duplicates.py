#!/usr/bin/python3
"""Duplicates frames on links of LAN B during the record dump, with LAN A down, and prints a Markdown table."""

import argparse
import itertools
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCENARIO = """
duration_ms = 8000
operators = {{ client_count = 20, rate_per_s = 200, step_pu = 0.0001 }}
[[event]]
at_ms = 10
type = "switch_reboot"
target = "a.*"
[[event]]
at_ms = 300
type = "trigger_record"
target = "u*"
[[event]]
at_ms = 200
type = "link_noise"
target = {links}
duplicate_ratio = {ratio}
duplicate_delay_us = {delay_us}
"""
LINK_SETS = ["u*.s*/b", "u*.b*/b", "u*.c*/b", "gateway*/b", "archive*/b", "b.u*/up", "b.hall/up", "b.rack1/up"]


def measure_case(arguments: argparse.Namespace, links: str, ratio: float, delay_us: float) -> str:
    """Returns one row of the table."""
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "noise.toml").write_text(
            SCENARIO.format(links=json.dumps(links.split(",")), ratio=ratio, delay_us=delay_us))
        command = [str(arguments.program.resolve()), "run", "noise.toml", "--output=run", "--runtime=inprocess",
                   "--jobs=1", *(f"--set={override}" for override in arguments.set)]
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
        if result.returncode not in (0, 1):
            raise RuntimeError(f"{links}: exit status {result.returncode}: {result.stderr}")
        report = json.loads(Path(directory, "run/report.json").read_text())
    metrics, classes = report["metrics"], report["network"]["b"]["classes"]
    breaches = [name for name, promise in report["promises"].items() if promise["violation_count"]]
    drops = [f"{name} {counts['drop_count']}" for name, counts in classes.items() if counts["drop_count"]]
    cells = [links, ratio, delay_us, f"{metrics['max_control_latency_us']:.1f}",
             f"{classes['status']['max_latency_us'] / 1000:.1f}", metrics["records_complete"],
             ", ".join(drops) or "none", ", ".join(breaches) or "none"]
    return "| " + " | ".join(map(str, cells)) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/release/peerex"))
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--links", nargs="+", default=LINK_SETS, help="each is a comma-separated list of globs")
    parser.add_argument("--ratios", nargs="+", type=float, default=[0.5, 0.8, 1])
    parser.add_argument("--delays-us", nargs="+", type=float, default=[6, 4485])
    parser.add_argument("--set", action="append", default=[], metavar="SECTION.KEY=VALUE")
    arguments = parser.parse_args()
    print("| Links | Ratio | Delay µs | Worst control µs | Worst status ms | Records | Drops | Breaches |\n"
          + "|---" * 8 + "|")
    cases = itertools.product(arguments.links, arguments.ratios, arguments.delays_us)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for row in executor.map(lambda case: measure_case(arguments, *case), cases):
            print(row, flush=True)


if __name__ == "__main__":
    main()
