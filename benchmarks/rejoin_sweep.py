#!/usr/bin/python3
"""Runs random one-unit scenarios with noisy rejoins on several programs, and compares their verdicts.

Each case has sensor noise that the regulator amplifies, a controller that misses sensors and rejoins repeatedly, and up
to three further faults. The first program is the baseline. --print-case writes one case's scenario.
"""

import argparse
import json
import random
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DURATION_MS = 2000
STABILISER = ('regulator = {{pss_model = "IEEEST", ieeest_input = "speed", ieeest_ks = {}, ieeest_t1 = 0.3, '
              "ieeest_t2 = 0.05, ieeest_t4 = 0}}")
NOISE_SETTINGS = [STABILISER.format(1), STABILISER.format(3), "sensor.noise_rms_pu = 0.002",
                  "sensor.noise_rms_pu = 0.004", 'sensor.noise_rms_pu = 0.002\nregulator.model = "SEXS"',
                  'sensor.noise_rms_pu = 0.001\nregulator.model = "ESST1A"', "sensor.noise_rms_pu = 0", ""]


def draw_names(generator: random.Random, role: str, numbers: list[int]) -> str:
    """Returns a pattern for a random subset of the nodes, neither empty nor all of them."""
    subset = sorted(generator.sample(numbers, generator.randint(1, len(numbers) - 1)))
    return f'"u01.{role}[{"".join(map(str, subset))}]"'


def draw_joiner_events(generator: random.Random, number: int, sensors: list[int]) -> list[str]:
    target = f'target = "u01.c{number}"'
    interval_ms = generator.choice([17, 25, 50, 203])
    return [f'at_ms = 100, type = "isolate", {target}, from = {draw_names(generator, "s", sensors)}',
            f'at_ms = {generator.choice([200, 201, 204.3])}, type = "{generator.choice(["pause", "pause", "crash"])}", '
            f"{target}, duration_ms = {generator.choice([1, 3, 3.9, 5])}, repeat_count = {1500 // interval_ms}, "
            f"repeat_interval_ms = {interval_ms}"]


def draw_further_events(generator: random.Random, peers: list[int], sensors: list[int], joiner: int) -> list[str]:
    peer = f'target = "u01.c{generator.choice(peers)}"'
    sensor = f'target = "u01.s{generator.choice(sensors)}"'
    direction = f'direction = "{generator.choice(["both", "both", "in", "out"])}"'
    bursts = f"at_ms = {generator.randint(190, 215)}, duration_ms = 3, repeat_count = 12, repeat_interval_ms = 126"
    gain = generator.choice([0.9, 0.99, 1.002, 1.005, 1.016, 1.05])
    faults = [
        f'at_ms = 100, type = "isolate", target = "u01.c{joiner}", {direction}, '
        f'from = {draw_names(generator, "c", peers)}',
        f'at_ms = 100, type = "isolate", target = "u01.c{joiner}", from = "gateway*"',
        f'at_ms = 100, type = "link_noise", target = "u01.c{joiner}/*", loss_ratio = {generator.choice([0.1, 0.5])}',
        f'at_ms = 100, type = "isolate", {sensor}, from = {draw_names(generator, "c", [1, 2, 3, 4])}',
        f'at_ms = 100, type = "isolate", {peer}, from = {draw_names(generator, "s", sensors)}',
        f'at_ms = 100, type = "isolate", {peer}, {direction}, from = {draw_names(generator, "c", peers)}',
        f'at_ms = 100, type = "isolate", target = "u01.b1", from = {draw_names(generator, "c", [1, 2, 3, 4])}',
        f'at_ms = 50, type = "crash", {generator.choice([sensor, peer])}',
        f'{bursts}, type = "pause", {generator.choice([sensor, peer])}',
        f'at_ms = 100, type = "sensor_fault", {sensor}, mode = "gain", gain = {gain}',
        f'{bursts}, type = "sensor_fault", {sensor}, mode = "{generator.choice(["nan", "frozen"])}"',
        f'at_ms = 200, type = "clock_error", {peer}, offset_us = {generator.choice([-600, 600])}',
        f'at_ms = 100, type = "slow", {peer}, delay_us = {generator.choice([300, 1100])}',
        'at_ms = 400, type = "grid_fault", reactance_pu = 0.1, duration_ms = 50',
    ]
    if generator.random() < 0.15:
        return draw_joiner_events(generator, generator.choice(peers), sensors)
    return [generator.choice(faults)]


def make_scenario(seed: int) -> str:
    generator = random.Random(seed)
    sensors = list(range(1, generator.choice([3, 4, 6, 6, 6]) + 1))
    joiner, *peers = generator.sample([1, 2, 3, 4], 4)
    events = draw_joiner_events(generator, joiner, sensors)
    for _ in range(generator.randint(0, 3)):
        events += draw_further_events(generator, peers, sensors, joiner)
    lines = [f"seed = {seed}", f"duration_ms = {DURATION_MS}", "plant.unit_count = 1",
             f"plant.sensors_per_unit = {len(sensors)}", f"plant.bridges_per_unit = {generator.choice([2, 4, 8, 8])}",
             generator.choice(NOISE_SETTINGS)]
    if generator.random() < 0.3:
        lines.append(f"operators = {{rate_per_s = {generator.choice([30, 300, 2000])}, step_pu = 1e-5}}")
    return "\n".join([*lines, "event = [", *(f"  {{{event}}}," for event in events), "]\n"])


def find_breaches(program: Path, seed: int) -> set[str]:
    """Returns "promise.clause verdict" for each violation of one case."""
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "case.toml").write_text(make_scenario(seed))
        command = [str(program.resolve()), "run", "case.toml", "--output=run", "--runtime=inprocess", "--jobs=1"]
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
        if not Path(directory, "run/report.json").exists():
            raise RuntimeError(f"case {seed}: exit status {result.returncode}: {result.stderr}")
        report = json.loads(Path(directory, "run/report.json").read_text())
    return {f"{name}.{violation['clause']} {violation['verdict']}"
            for name, promise in report["promises"].items() for violation in promise["violations"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, nargs="*")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--print-case", type=int, metavar="SEED")
    arguments = parser.parse_args()
    if arguments.print_case is not None:
        print(make_scenario(arguments.print_case), end="")
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    baseline: list[set[str]] = []
    for program in arguments.programs:
        with ThreadPoolExecutor(arguments.jobs) as executor:
            results = list(executor.map(find_breaches, [program] * len(seeds), seeds))
        baseline = baseline or results
        print(f"{program}: {results.count(set())} of {len(seeds)} cases have no breach")
        for breach, count in sorted(Counter(breach for result in results for breach in result).items()):
            new_seeds = [seed for seed, old, new in zip(seeds, baseline, results) if breach in new - old]
            print(f"  {breach}: {count}, of which {len(new_seeds)} are new {new_seeds[:20]}", flush=True)


if __name__ == "__main__":
    main()
