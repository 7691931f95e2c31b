#!/usr/bin/env python3
"""Runs generated one-unit scenarios with wrong sensors, and compares the results of two builds.

    sensor_fault_sweep.py run OLD_PROGRAM old.json --runs 3000
    sensor_fault_sweep.py run NEW_PROGRAM new.json --runs 3000
    sensor_fault_sweep.py compare old.json new.json
    sensor_fault_sweep.py show SEED

From seed 1000000, all controllers also restart near a disturbance, and "majority" means all sensors.
From seed 2000000, each run also has a loaded round rotor and a short circuit, and wrong sensors read 4 to 10% high.
"""

import argparse
import csv
import json
import random
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

FAMILIES = ["healthy", "single", "half", "half", "second_fault", "majority"]
DURATION_MS = 5000
FIRST_RESTART_SEED = 1_000_000
FIRST_HIGH_READING_SEED = 2_000_000
Result = dict[str, Any]


def make_settings(rng: random.Random, sensor_count: int, bridge_count: int, has_loaded_round_rotor: bool) -> list[str]:
    settings = [f"plant = {{unit_count = 1, sensors_per_unit = {sensor_count}, bridges_per_unit = {bridge_count}}}",
                f"sensor.noise_rms_pu = {rng.choice([0.0005] * 5 + [0, 0.002, 0.005, 0.02])}",
                f"generator.parameter_spread = {rng.choice([0.05, 0.05, 0.2, 0.5])}",
                f"generator.active_power_pu = {rng.uniform(0.55 if has_loaded_round_rotor else 0.1, 0.8):.2f}",
                f"generator.setpoint_pu = {rng.choice([1, 1, 0.96, 1.05])}",
                rng.choice(["", 'regulator.model = "ESST1A"', 'regulator.model = "SEXS"',
                            'regulator = {model = "SCRX", cswitch = 1}'])]
    machine = {"tdo_p": rng.uniform(4, 9), "tdo_pp": rng.uniform(0.02, 0.08), "tqo_pp": rng.uniform(0.03, 0.1),
               "xd_p": rng.uniform(0.27, 0.38), "xd_pp": rng.uniform(0.17, 0.25)}
    if rng.random() < 0.5 or has_loaded_round_rotor:
        settings.append('generator.model = "GENROU"')
        xd = rng.uniform(1.5, 2.2)
        machine |= {"xd": xd, "xq": xd * rng.uniform(0.9, 0.97), "xq_p": rng.uniform(0.45, 0.65),
                    "tqo_p": rng.uniform(0.4, 1.2)}
    settings += [f"generator.{key} = {value:.4f}" for key, value in machine.items()]
    unloaded = "generator.breaker_closed = false"
    if has_loaded_round_rotor:
        return settings
    return [*settings, rng.choice([""] * 4 + [unloaded, f'{unloaded}\nstart = "cold"'])]


def make_disturbance(rng: random.Random, bridge_count: int) -> str:
    gap_ms = rng.choice([2, 12, 30, 100])
    return rng.choice([
        f'type = "grid_fault", reactance_pu = {rng.choice([1e-6, 0.01, 0.1])}, duration_ms = {rng.randint(30, 200)}',
        f'type = "grid_voltage", value_pu = {rng.choice([0.9, 1.1])}, duration_ms = {rng.randint(200, 2000)}',
        'type = "load_rejection", target = "u01"' + rng.choice(["", ", duration_ms = 1000"]),
        f'type = "setpoint", target = "u01", value_pu = {rng.choice([0.95, 1.05])}',
        f'type = "{rng.choice(["pause", "crash"])}", target = "u01.b[1-{bridge_count // 2}]"',
        f'type = "crash", target = "u01.c{rng.choice(["?", "[234]", "1"])}", duration_ms = {gap_ms}',
        f'type = "isolate", target = "u01.c?", from = "u01.s?", duration_ms = {gap_ms}'])


def make_sensor_fault(rng: random.Random, sensors: list[int], reads_high: bool) -> str:
    gains = [1.04, 1.06, 1.08, 1.1] if reads_high else [0, 0.2, 0.5, 0.7, 0.8, 0.9, 0.96, 1.04, 1.1, 1.3, 1.5, 2]
    gain = f'mode = "gain", gain = {rng.choice(gains)}'
    fault = rng.choice([gain] * 3 + [f"{gain}, ramp_ms = {rng.choice([300, 1000, 4000])}"] * 4 + [
        f"{gain}, duration_ms = {rng.randint(100, 2000)}", 'mode = "frozen"',
        f"{gain}, duration_ms = {rng.randint(1, 15)}, repeat_count = 50, repeat_interval_ms = 30"])
    return f'type = "sensor_fault", target = "u01.s[{"".join(map(str, sensors))}]", {fault}'


def make_scenario(seed: int) -> tuple[str, set[str]]:
    """Returns the scenario, and the sensors that have at most a calibration error in it."""
    rng = random.Random(seed)
    family = FAMILIES[seed % len(FAMILIES)]
    reads_high = seed >= FIRST_HIGH_READING_SEED
    sensor_count = rng.choice([6, 6, 6, 4, 8])
    bridge_count = rng.choice([8, 8, 4, 2])
    sensors = rng.sample(range(1, sensor_count + 1), sensor_count)
    half_count = sensor_count // 2
    wrong_count = {"healthy": 0, "single": 1, "majority": rng.randint(half_count + 1, sensor_count)}.get(
        family, half_count)
    fault_ms = rng.randint(1, 1500)
    events = [(max(fault_ms + rng.randint(-400, 900), 1), make_disturbance(rng, bridge_count))
              for _ in range(rng.randint(0, 1 if reads_high else 3))]
    if seed >= FIRST_RESTART_SEED:
        restart_ms = max(rng.choice([fault_ms, *(at_ms for at_ms, _ in events)]) + rng.randint(-100, 500), 1)
        events.append((restart_ms, f'type = "crash", target = "u01.c?", duration_ms = {rng.choice([2, 12, 100])}'))
        wrong_count = sensor_count if family == "majority" else wrong_count
        if reads_high:
            events.append((max(restart_ms + rng.randint(-200, 600), 1),
                           f'type = "grid_fault", reactance_pu = 1e-6, duration_ms = {rng.randint(120, 200)}'))
    if wrong_count > 0:
        events.append((fault_ms, make_sensor_fault(rng, sensors[:wrong_count], reads_high)))
    if family == "second_fault":
        wrong_count += rng.randint(1, half_count)
        events.append((fault_ms + rng.randint(200, 1500),
                       make_sensor_fault(rng, sensors[half_count:wrong_count], reads_high)))
    if family == "half" and rng.random() < 0.3:
        events += [(0, f'type = "sensor_fault", target = "u01.s{sensor}", mode = "gain", '
                       f"gain = {rng.uniform(0.996, 1.004):.4f}") for sensor in sensors[wrong_count:]]
    event_list = ",\n  ".join(f"{{at_ms = {at_ms}, {event}}}" for at_ms, event in events)
    lines = [f"duration_ms = {DURATION_MS}", f"seed = {seed}",
             *make_settings(rng, sensor_count, bridge_count, reads_high), f"event = [{event_list}]", ""]
    return "\n".join(lines), {f"u01.s{sensor}" for sensor in sensors[wrong_count:]}


def run_scenario(program: Path, seed: int) -> Result | None:
    """Returns None if the program refuses the scenario."""
    scenario, right_sensors = make_scenario(seed)
    with tempfile.TemporaryDirectory() as directory:
        def run_program(*arguments: str) -> str:
            return subprocess.run([program, *arguments], cwd=directory, capture_output=True, text=True).stdout

        Path(directory, "scenario.toml").write_text(scenario)
        run_program("run", "scenario.toml", "--output", "run", "--runtime", "inprocess", "--jobs", "1")
        report_path = Path(directory, "run/report.json")
        if not report_path.exists():
            return None
        report = json.loads(report_path.read_text())
        alarms = {(row["alarm"], row["subject"])
                  for row in csv.DictReader(run_program("export", "run", "alarms").splitlines())}
    names = {name for name, _ in alarms}
    return {"seed": seed, "deviation_pct": report["metrics"]["max_twin_deviation_pct"],
            "tripped": "unit_tripped" in names, "pole_slip": "lost_synchronism" in names,
            "right_rejected": any(("sensor_rejected", sensor) in alarms for sensor in right_sensors),
            "held": "voltage_measurement_lost" in names, "failed": report["verdict"] == "fail"}


def compare_results(old_results: list[Result], new_results: list[Result]) -> None:
    old_by_seed = {result["seed"]: result for result in old_results}
    for family in dict.fromkeys(FAMILIES):
        pairs = [(old_by_seed[new["seed"]], new) for new in new_results
                 if FAMILIES[new["seed"] % len(FAMILIES)] == family and new["seed"] in old_by_seed]
        if not pairs:
            continue
        print(f"{family}: {len(pairs)} runs")
        for key in ("tripped", "pole_slip", "right_rejected", "held", "failed"):
            seeds = [new["seed"] for old, new in pairs if new[key] and not old[key]]
            print(f"  {key}: {sum(old[key] for old, _ in pairs)} -> {sum(new[key] for _, new in pairs)}; "
                  f"{len(seeds)} new {seeds[:10]}")
        for name, results in zip(("old", "new"), zip(*pairs)):
            percentiles = statistics.quantiles([result["deviation_pct"] for result in results], n=100)
            print(f"  {name} distance from the twin: " +
                  ", ".join(f"p{rank} {percentiles[rank - 1]:.2f}%" for rank in (50, 90, 99)))
        better_count = sum(old["deviation_pct"] > 1.1 * new["deviation_pct"] + 0.2 for old, new in pairs)
        worse = sorted(((round(new["deviation_pct"], 1), round(old["deviation_pct"], 1), new["seed"])
                        for old, new in pairs if new["deviation_pct"] > 1.1 * old["deviation_pct"] + 0.2), reverse=True)
        print(f"  by 10% plus 0.2 points: {better_count} better, {len(worse)} worse (new, old, seed) {worse[:8]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run")
    run.add_argument("program", type=Path)
    run.add_argument("output", type=Path)
    run.add_argument("--first-seed", type=int, default=0)
    run.add_argument("--runs", type=int, default=600)
    run.add_argument("--family", choices=sorted(set(FAMILIES)), help="skip the seeds of other families")
    run.add_argument("--jobs", type=int, default=6)
    commands.add_parser("compare").add_argument("results", type=Path, nargs=2)
    commands.add_parser("show").add_argument("seed", type=int)
    arguments = parser.parse_args()
    if arguments.command == "show":
        print(make_scenario(arguments.seed)[0], end="")
    elif arguments.command == "compare":
        compare_results(*(json.loads(path.read_text()) for path in arguments.results))
    else:
        seeds = [seed for seed in range(arguments.first_seed, arguments.first_seed + arguments.runs)
                 if arguments.family in (None, FAMILIES[seed % len(FAMILIES)])]
        with ThreadPoolExecutor(arguments.jobs) as pool:
            results = pool.map(lambda seed: run_scenario(arguments.program.resolve(), seed), seeds)
            arguments.output.write_text(json.dumps([result for result in results if result]))


if __name__ == "__main__":
    main()
