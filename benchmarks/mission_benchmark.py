#!/usr/bin/env python3
"""Times whole peerex commands on the mission scenario. docs/performance.md gives the results."""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
MISSION = SOURCE_DIRECTORY / "scenarios/mission.toml"
RUNTIMES = ["--transport udp", "--transport shm", "--runtime inprocess", "--runtime inprocess --jobs 1"]
# One run in 199 has 40 units, so any other count gives different workloads to different numbers of jobs.
CAMPAIGN_RUNS_PER_JOB = 199
SCALE_SCENARIO = """
duration_ms = 6000
operators.rate_per_s = 20
event = [{ at_ms = 1500, type = "grid_fault", duration_ms = 100, reactance_pu = 0.1 }]
"""


def format_times(times_s: list[float]) -> str:
    return f"{statistics.median(times_s):.2f} s ({min(times_s):.2f} to {max(times_s):.2f})"


def read_pss_mib(process_id: int) -> float:
    """Returns the summed PSS of a process and its descendants."""
    directory = Path(f"/proc/{process_id}")
    try:
        words = (directory / "smaps_rollup").read_text().split()
        children = [child for path in directory.glob("task/*/children") for child in path.read_text().split()]
        return int(words[words.index("Pss:") + 1]) / 1024 + sum(read_pss_mib(int(child)) for child in children)
    except (OSError, ValueError):  # The process has ended.
        return 0


@dataclass
class Benchmark:
    program: Path
    directory: Path
    repeat_count: int

    def time_command(self, *arguments: object) -> float:
        """Fails unless every promise holds, because only then does a time count."""
        start_s = time.monotonic()
        subprocess.run([self.program, *map(str, arguments)], stdout=subprocess.DEVNULL, check=True)
        return time.monotonic() - start_s

    def time_run(self, options: str, scenario: Path = MISSION) -> tuple[float, dict[str, Any]]:
        with tempfile.TemporaryDirectory(dir=self.directory) as output_directory:
            wall_s = self.time_command("run", scenario, "--output", output_directory, *options.split())
            return wall_s, json.loads(Path(output_directory, "report.json").read_text())

    def measure_runtimes(self) -> None:
        rounds = [[self.time_run(options) for options in RUNTIMES] for _ in range(self.repeat_count)]
        for options, runs in zip(RUNTIMES, zip(*rounds)):
            step_times_us = [report["step_cpu"][0]["p999_us"] for _, report in runs]
            print(f"{options}: {format_times([wall_s for wall_s, _ in runs])}; controller p99.9 {step_times_us} us")
        print("digests:", *{report["digest"] for runs in rounds for _, report in runs})

    def measure_pacing(self) -> None:
        for options in RUNTIMES[:3] * self.repeat_count:
            pacing = self.time_run(f"{options} --speed 1")[1]["pacing"]
            lags = (f"{name} {pacing[f'lag_{name}_us'] / 1000:.2f}" for name in ["p50", "p99", "max"])
            print(f"{options}: lag", *lags, "ms")

    def measure_contention(self) -> None:
        cpus = sorted(os.sched_getaffinity(0))
        for busy_cpus in [cpus[:0], cpus[::8], cpus]:
            loops = [subprocess.Popen(["taskset", "-c", str(cpu), "sha256sum", "/dev/zero"]) for cpu in busy_cpus]
            try:
                times_s = [self.time_run("--set duration_ms=500")[0] for _ in range(self.repeat_count)]
            finally:
                for loop in loops:
                    loop.kill()
                    loop.wait()
            print(f"500 ms, with another program on {len(busy_cpus)} cores: {format_times(times_s)}")

    def measure_scale(self) -> None:
        scenario = self.directory / "scale.toml"
        scenario.write_text(SCALE_SCENARIO)
        for unit_count in range(10, 51, 10):
            options = f"{RUNTIMES[3]} --set plant.unit_count={unit_count}"
            times_s = [self.time_run(f"{options} --seed {seed + 2}", scenario)[0] for seed in range(self.repeat_count)]
            unit_time_s = statistics.median(times_s) / unit_count
            print(f"{unit_count} units: {format_times(times_s)}; {unit_time_s:.3f} s a unit")

    def measure_memory(self) -> None:
        times_s = [self.time_run("--set duration_ms=1")[0] for _ in range(self.repeat_count)]
        print("start-up, warm-up, check and teardown:", format_times(times_s))
        command = [str(self.program), "run", str(MISSION), "--output", str(self.directory / "memory")]
        peak_mib = 0.0
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            while process.poll() is None:
                peak_mib = max(peak_mib, read_pss_mib(process.pid))
        print(f"peak summed PSS: {peak_mib:.0f} MiB")

    def measure_tools(self) -> None:
        for options in ["--set duration_ms=100", "", "--set duration_ms=60000 --set plant.unit_count=50 --seed 7"]:
            run = self.directory / "tools"
            self.time_command("run", MISSION, "--output", run, "--force", "--runtime", "inprocess", *options.split())
            print(f"mission {options}: check {self.time_command('check', run):.2f} s,",
                  f"export bridges {self.time_command('export', run, 'bridges'):.2f} s,",
                  f"one unit's {self.time_command('export', run, 'bridges', '--unit', 'u07'):.2f} s")

    def run_campaigns(self, cpu_sets: list[list[int]]) -> float:
        """Runs one campaign on each set of CPUs at once, and returns their summed unit-seconds per second."""
        directories = [self.directory / f"campaign{index}" for index in range(len(cpu_sets))]
        processes = [
            subprocess.Popen(["taskset", "--cpu-list", ",".join(map(str, cpus)), self.program, "campaign", "--force",
                              "--runs", str(CAMPAIGN_RUNS_PER_JOB * len(cpus)), "--output", directory],
                             stdout=subprocess.DEVNULL)
            for cpus, directory in zip(cpu_sets, directories)]
        for process in processes:
            if process.wait() != 0:
                print(f"a campaign ended with exit status {process.returncode}")
        reports = [json.loads((directory / "campaign.json").read_text()) for directory in directories]
        return sum(float(report["coverage"]["totals"]["unit_ms"] / report["throughput"]["wall_s"]) / 1000
                   for report in reports)

    def measure_campaign(self) -> None:
        cpus = sorted(os.sched_getaffinity(0))
        one_job_rate = self.run_campaigns([cpus[-1:]])
        print(f"campaign on 1 core: {one_job_rate:.1f} unit-seconds/s")
        # Copies of the one-job campaign share no work, so they show the machine's own limit.
        for name, cpu_sets in [("campaign", [cpus]), ("independent copies", [[cpu] for cpu in cpus])]:
            rate = self.run_campaigns(cpu_sets)
            print(f"{name} on {len(cpus)} cores: {rate:.0f}, {rate / one_job_rate / len(cpus):.0%} of linear")


PARTS: dict[str, Callable[[Benchmark], None]] = {
    name.removeprefix("measure_"): method for name, method in vars(Benchmark).items() if name.startswith("measure_")
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="+", choices=PARTS)
    parser.add_argument("--program", type=Path, default=SOURCE_DIRECTORY / "build/release/peerex")
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    for part in arguments.parts:
        with tempfile.TemporaryDirectory() as directory:
            PARTS[part](Benchmark(arguments.program, Path(directory), arguments.repeat_count))


if __name__ == "__main__":
    main()
