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
from .cascade_trial import check_cascade
from .checker import audit_run, list_failures
from .host_trial import STEP_WEIGHTS, HostTrial
from .namespace import enter_network_namespace
from .operated_workload import OperatedWorkload
from .plant_health import check_random_plant
from .resume_trial import ResumeTrial
from .scenarios import draw_joint_scenario, draw_random_scenario, run_scenario
from .station_trial import StationTrial
from .whole_check import run_whole_check
from .worker_trial import WorkerTrial

# Takes a directory and a seed, and returns the outcomes to count and the failures.
SeedCheck = Callable[[Path, int], tuple[list[str], list[str]]]
# These use fixed ports, or cut links.
NETWORK_COMMANDS = ("live", "station", "hosts", "cascade", "workers")


def check_stored_run(directory: Path) -> list[str]:
    return [f"{directory}: {failure}" for failure in list_failures(audit_run(directory, []))]


def check_random_scenario(directory: Path, seed: int, settings: list[str], is_joint: bool
                          ) -> tuple[list[str], list[str]]:
    run_scenario(directory, *(draw_joint_scenario if is_joint else draw_random_scenario)(seed), "--runtime=inprocess",
                 *(f"--set={setting}" for setting in settings))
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
    parser = argparse.ArgumentParser(prog="python3 -m tests.audit", epilog="PEEREX_PROGRAM names the program.")
    commands = parser.add_subparsers(dest="command", required=True)
    check = commands.add_parser("check", help="judge stored runs and compare the verdicts with their reports")
    check.add_argument("directories", type=Path, nargs="+")
    whole = commands.add_parser("all", help="run all of the following, and keep the evidence of those that fail")
    live = commands.add_parser("live", help="run a plant with real clients and faults, and judge it")
    live.add_argument("--units", type=int, default=40)
    live.add_argument("--rounds", type=int, default=6, help="groups of faults in each judged run")
    live.add_argument("--skip-alarm-logs", action="store_true", help="do not wait until the gateways have copied them")
    station = commands.add_parser("station", help="set the target of joint control while nodes fail")
    station.add_argument("--requests", type=int, default=60)
    hosts = commands.add_parser("hosts", help="change the hosts of a running plant while they fail, under load")
    hosts.add_argument("--units", type=int, default=3)
    hosts.add_argument("--steps", type=int, default=20)
    hosts.add_argument("--kinds", nargs="+", choices=STEP_WEIGHTS, default=list(STEP_WEIGHTS), help="of steps")
    hosts.add_argument("--speed", type=float, default=1, help="a slower plant lets a host catch up sooner")
    hosts.add_argument("--jobs", type=int, default=1, help="cores of each host")
    cascade = commands.add_parser("cascade", help="run a cascade on hosts that fail, and compare it with one machine")
    workers = commands.add_parser("workers", help="run batches while workers, their server and the submitters fail")
    workers.add_argument("--units", type=int, default=3)
    resume = commands.add_parser("resume", help="interrupt and resume runs, and compare them with whole ones")
    generated = commands.add_parser("random", help="run and judge seeded scenarios, and keep the runs that fail")
    generated.add_argument("--joint", action="store_true", help="scenarios of joint control")
    plants = commands.add_parser("plants", help="run seeded plants of all models, and find unhealthy ones that pass")
    batches = commands.add_parser("batches", help="check sweeps, shards, kills and merges against full runs")
    batches.add_argument("--size", type=int, default=8, help="a third of the sweep's points")
    for command in (whole, live, station, hosts, cascade, workers, resume, generated, plants, batches):
        command.add_argument("directory", type=lambda text: Path(text).resolve(), help="a new one for the evidence")
        command.add_argument("--seed", type=int, default=1, help="of the first run")
    for command in (live, workers, resume, generated, plants):
        command.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="cores to use")
    for command in (live, generated):
        command.add_argument("--set", action="append", default=[], help="a scenario key, as KEY=VALUE")
    for command in (resume, generated, plants):
        command.add_argument("--runs", type=int, default=20)
    arguments = parser.parse_args()
    if arguments.command != "check" and arguments.directory.exists():
        parser.error(f"directory {arguments.directory} already exists")
    return arguments


def run_command(arguments: argparse.Namespace) -> list[str]:
    """Returns a message for each failure."""
    if arguments.command == "check":
        return [failure for path in arguments.directories for failure in check_stored_run(path)]
    directory, seed = arguments.directory, arguments.seed
    match arguments.command:
        case "all":
            return run_whole_check(directory, seed)
        case "live":
            options = [f"--jobs={arguments.jobs}", *(f"--set={setting}" for setting in arguments.set)]
            return OperatedWorkload(directory, arguments.units, arguments.rounds, seed, options,
                                    not arguments.skip_alarm_logs).run_phases()
        case "station":
            return StationTrial(directory, seed).run_requests(arguments.requests)
        case "hosts":
            trial = HostTrial(directory, seed, arguments.units, arguments.jobs, arguments.speed)
            return trial.run_steps(arguments.steps, arguments.kinds)
        case "cascade":
            return check_cascade(directory, seed)
        case "workers":
            return WorkerTrial(directory, seed, arguments.units, arguments.jobs).check_batches()
        case "resume":
            return ResumeTrial(directory, seed, arguments.jobs).check_scenarios(seed, arguments.runs)
        case "random":
            check = functools.partial(check_random_scenario, settings=arguments.set, is_joint=arguments.joint)
            return check_seeds(check, arguments)
        case "plants":
            return check_seeds(check_random_plant, arguments)
        case _:
            return list(check_batches(directory, seed, arguments.size))


def main() -> int:
    arguments = parse_arguments()
    if arguments.command in NETWORK_COMMANDS:
        enter_network_namespace()
    failures = run_command(arguments)
    print("\n".join(failures) or "The independent check passed.")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
