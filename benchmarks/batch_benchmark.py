"""Times campaigns and sweeps in the checkout that is the working directory, and prints one line for each.

In a checkout without `peerex sweep`, shell loops of `peerex run --runtime inprocess` do the same work. The loop of
timings is then cut to --loop-rounds runs on each core and scaled to 256, so that the benchmark stays short.
"""

import argparse
import hashlib
import json
import os
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

CORE_COUNT = len(os.sched_getaffinity(0))
CAMPAIGN_RUNS_PER_CORE = 100
TRUNK_KEY = 'link."?.hall/up".rate_mbit_s'
TRUNK_RANGE_MBIT_S = (100, 1000)
BISECTION_STEP_COUNT = 7
TIMING_COUNT = 256
TIMING_STEP_US = 4
COMPARED_DIGEST_COUNT = 8


def read_json(path: Path) -> Any:
    return json.loads(path.read_text())


def format_timing_ms(index: int) -> str:
    return f"{7000 + index * TIMING_STEP_US / 1000:.3f}"


def summarize_digests(digests: list[str]) -> str:
    return hashlib.sha256("".join(digests[:COMPARED_DIGEST_COUNT]).encode()).hexdigest()[:12]


class Benchmark:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments = arguments
        self.directory = directory
        self.has_sweeps = self.run_program("sweep", "--help").stdout.find("--bisect") >= 0

    def run_program(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.arguments.program, *map(str, arguments)], capture_output=True, text=True)

    def run_batch(self, command: str, *arguments: object) -> tuple[float, Any]:
        """Returns the wall time of the whole command, and its JSON report."""
        start_s = time.monotonic()
        self.run_program(command, *arguments, "--output", self.directory / command, "--force")
        return time.monotonic() - start_s, read_json(self.directory / command / f"{command}.json")

    def run_once(self, scenario: Path, *arguments: object) -> Any:
        directory = Path(tempfile.mkdtemp(dir=self.directory))
        self.run_program("run", scenario, "--runtime", "inprocess", "--output", directory, *arguments)
        report = read_json(directory / "report.json")
        shutil.rmtree(directory)
        return report

    def run_trunk_rate(self, rate_mbit_s: float) -> str:
        return str(self.run_once(self.arguments.mission, "--set", f"{TRUNK_KEY}={rate_mbit_s}")["verdict"])

    def run_timing(self, index: int) -> str:
        scenario = self.directory / f"timing{index}.toml"
        text = self.arguments.mission.read_text()
        scenario.write_text(text.replace("at_ms = 7000\n", f"at_ms = {format_timing_ms(index)}\n"))
        return str(self.run_once(scenario, "--jobs", 1)["digest"])

    def measure_campaign(self) -> str:
        wall_s, report = self.run_batch("campaign", "--runs", CAMPAIGN_RUNS_PER_CORE * CORE_COUNT)
        unit_s = report["coverage"]["totals"]["unit_ms"] / 1000
        return (f"{unit_s / wall_s:.0f} unit-s/s; {report['run_count']} runs, {unit_s:.0f} unit-s, {wall_s:.1f} s, "
                f"{report['verdict']}")

    def measure_bisection(self) -> str:
        low, high = map(float, TRUNK_RANGE_MBIT_S)
        if self.has_sweeps:
            wall_s, report = self.run_batch("sweep", self.arguments.mission, "--bisect", f"{TRUNK_KEY}={low}:{high}")
            sides = [report["limit"]["passing"], report["limit"]["failing"]]
            verdicts = [self.run_trunk_rate(rate_mbit_s) for rate_mbit_s in sides]
            return f"{wall_s:.1f} s; {len(report['points'])} points; single runs at {sides} Mbit/s: {verdicts}"
        start_s = time.monotonic()
        for _ in range(BISECTION_STEP_COUNT):
            middle = (low + high) / 2
            low, high = (low, middle) if self.run_trunk_rate(middle) == "pass" else (middle, high)
        return f"{time.monotonic() - start_s:.1f} s for a loop of {BISECTION_STEP_COUNT} runs; passes at {high:.0f}"

    def measure_timings(self) -> str:
        values = ",".join(map(format_timing_ms, range(TIMING_COUNT)))
        wall_s, report = self.run_batch("sweep", self.arguments.mission, "--vary", f"event.10.at_ms={values}")
        digests = [point["digest"] for point in report["points"]]
        return f"{wall_s:.1f} s; {report['verdict_counts']}; first digests {summarize_digests(digests)}"

    def measure_loop(self) -> str:
        run_count = min(max(self.arguments.loop_rounds * CORE_COUNT, COMPARED_DIGEST_COUNT), TIMING_COUNT)
        start_s = time.monotonic()
        with ThreadPoolExecutor(CORE_COUNT) as pool:
            digests = list(pool.map(self.run_timing, range(run_count)))
        wall_s = time.monotonic() - start_s
        return (f"{wall_s * TIMING_COUNT / run_count:.1f} s, scaled from {run_count} runs in {wall_s:.1f} s; "
                f"first digests {summarize_digests(digests)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="*", default=["campaign", "bisection", "timings"],
                        help="campaign, bisection, timings (a sweep if the program has one) or loop")
    parser.add_argument("--program", default="build/release/peerex")
    parser.add_argument("--mission", type=Path, default=Path("scenarios/mission.toml"))
    parser.add_argument("--loop-rounds", type=int, default=1)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        benchmark = Benchmark(arguments, Path(directory))
        for part in arguments.parts:
            name = "loop" if part == "timings" and not benchmark.has_sweeps else part
            print(f"{part} on {CORE_COUNT} cores: {getattr(benchmark, f'measure_{name}')()}", flush=True)


if __name__ == "__main__":
    main()
