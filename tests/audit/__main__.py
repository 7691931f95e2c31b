"""The command line of the independent check: python3 -m tests.audit --help."""

import argparse
import contextlib
import functools
import io
import os
import shutil
import sys
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .batch_promises import check_batches
from .checker import audit_run, list_failures
from .plant_health import check_random_plant
from .scenarios import run_random_scenario
from .workload import Workload

# Takes a directory and a seed, and returns the outcomes to count and the failures.
SeedCheck = Callable[[Path, int], tuple[list[str], list[str]]]


def check_stored_run(directory: Path) -> list[str]:
    return [f"{directory}: {failure}" for failure in list_failures(audit_run(directory, []))]


def check_random_scenario(directory: Path, seed: int, settings: list[str]) -> tuple[list[str], list[str]]:
    run_random_scenario(directory, seed, settings)
    with contextlib.redirect_stdout(io.StringIO()):
        verdicts = audit_run(directory, [])
    if not (failures := list_failures(verdicts)):
        shutil.rmtree(directory)
    return ([f"{promise:10} audit: {own:10} peerex: {reported}" + (f" in seed {seed}" if own != reported else "")
             for promise, (own, reported) in verdicts.items()],
            [f"{directory}: {failure}" for failure in failures])


def check_seeds(check: SeedCheck, arguments: argparse.Namespace) -> list[str]:
    arguments.directory.mkdir(parents=True)
    seeds = range(arguments.seed, arguments.seed + arguments.runs)
    with ProcessPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(check, (arguments.directory / str(seed) for seed in seeds), seeds))
    for outcome, count in sorted(Counter(outcome for outcomes, _ in results for outcome in outcomes).items()):
        print(f"{count:6} {outcome}")
    return [failure for _, failures in results for failure in failures]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.audit")
    commands = parser.add_subparsers(dest="command", required=True)
    check = commands.add_parser("check", help="judge stored runs and compare the verdicts with their reports")
    check.add_argument("directories", type=Path, nargs="+")
    live = commands.add_parser("live", help="run a plant with real clients and faults, and judge it")
    live.add_argument("--units", type=int, default=40)
    live.add_argument("--rounds", type=int, default=6, help="groups of faults in each judged run")
    generated = commands.add_parser("random", help="run and judge seeded scenarios, and keep the runs that fail")
    plants = commands.add_parser("plants", help="run seeded plants of all models, and find unhealthy ones that pass")
    batches = commands.add_parser("batches", help="check sweeps, shards, kills and merges against full runs")
    batches.add_argument("--size", type=int, default=8, help="a third of the sweep's points")
    for command in (live, generated, plants, batches):
        command.add_argument("directory", type=Path, help="a new directory for the evidence")
        command.add_argument("--seed", type=int, default=1, help="of the first run")
    for command in (live, generated, plants):
        command.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="cores to use")
    for command in (live, generated):
        command.add_argument("--set", action="append", default=[], help="a scenario key, as KEY=VALUE")
    for command in (generated, plants):
        command.add_argument("--runs", type=int, default=20)
    arguments = parser.parse_args()
    if arguments.command != "check" and arguments.directory.exists():
        parser.error(f"directory {arguments.directory} already exists")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "check":
        failures = [failure for path in arguments.directories for failure in check_stored_run(path)]
    elif arguments.command == "random":
        failures = check_seeds(functools.partial(check_random_scenario, settings=arguments.set), arguments)
    elif arguments.command == "plants":
        failures = check_seeds(check_random_plant, arguments)
    elif arguments.command == "batches":
        failures = list(check_batches(arguments.directory.resolve(), arguments.seed, arguments.size))
    else:
        options = [f"--jobs={arguments.jobs}", *(f"--set={setting}" for setting in arguments.set)]
        workload = Workload(arguments.directory, arguments.units, arguments.rounds, arguments.seed, options)
        failures = workload.run_phases()
    print("\n".join(failures) or "The independent check passed.")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
