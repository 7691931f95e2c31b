"""The command line of the independent check: python3 -m tests.audit --help."""

import argparse
import os
import shutil
import sys
from pathlib import Path

from .checker import audit_run, list_failures
from .scenarios import run_random_scenario
from .workload import Workload


def check_stored_run(directory: Path) -> list[str]:
    return [f"{directory}: {failure}" for failure in list_failures(audit_run(directory, []))]


def check_random_scenarios(directory: Path, seeds: range) -> list[str]:
    directory.mkdir(parents=True)
    failures = []
    for seed in seeds:
        run_random_scenario(directory / str(seed), seed)
        if run_failures := check_stored_run(directory / str(seed)):
            failures += run_failures
        else:
            shutil.rmtree(directory / str(seed))
    return failures


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.audit")
    commands = parser.add_subparsers(dest="command", required=True)
    check = commands.add_parser("check", help="judge stored runs and compare the verdicts with their reports")
    check.add_argument("directories", type=Path, nargs="+")
    live = commands.add_parser("live", help="run a plant with real clients and faults, and judge it")
    live.add_argument("directory", type=Path, help="a new directory for the plant and the clients' record")
    live.add_argument("--units", type=int, default=40)
    live.add_argument("--rounds", type=int, default=6, help="groups of faults in each judged run")
    live.add_argument("--seed", type=int, default=1)
    live.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="cores for the plant")
    live.add_argument("--set", action="append", default=[], help="passed to `peerex up`")
    generated = commands.add_parser("random", help="run and judge seeded scenarios, and keep the runs that fail")
    generated.add_argument("directory", type=Path, help="a new directory for the runs")
    generated.add_argument("--runs", type=int, default=20)
    generated.add_argument("--seed", type=int, default=0, help="of the first run")
    arguments = parser.parse_args()
    if arguments.command == "check":
        failures = [failure for path in arguments.directories for failure in check_stored_run(path)]
    elif arguments.directory.exists():
        parser.error(f"directory {arguments.directory} already exists")
    elif arguments.command == "random":
        failures = check_random_scenarios(arguments.directory, range(arguments.seed, arguments.seed + arguments.runs))
    else:
        options = [f"--jobs={arguments.jobs}", *(f"--set={setting}" for setting in arguments.set)]
        workload = Workload(arguments.directory, arguments.units, arguments.rounds, arguments.seed, options)
        failures = workload.run_phases()
    print("\n".join(failures) or "The independent check passed.")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
