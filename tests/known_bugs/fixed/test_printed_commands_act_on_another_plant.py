"""Executes the commands that restore and up print for a plant outside runs/plant."""

import re
import shlex

from harness.check import IS_CONTROL, run_check
from harness.commands import VERDICT_STATUSES, run_program


def get_printed_arguments(text, subcommand):
    match = re.search(rf"`peerex ({subcommand}[^`]*)`", text)
    return shlex.split(match[1]) if match else None


def is_running(directory, plant_directory):
    result = run_program("status", "--directory", plant_directory, expected=None)
    return result.returncode == 0


def check_bug(directory):
    other_directory = "runs/other" if IS_CONTROL else "runs/plant"
    restored_directory = "runs/plant" if IS_CONTROL else "runs/new"
    problems = []
    run_program("up", "--set", "plant.unit_count=1", "--directory", other_directory, expected=VERDICT_STATUSES)
    run_program("backup", "plant.tar.zst", "--directory", other_directory, expected=VERDICT_STATUSES)
    run_program("down", "--directory", other_directory, expected=VERDICT_STATUSES)
    output = run_program(
        "restore", "plant.tar.zst", "--directory", restored_directory, expected=VERDICT_STATUSES
    ).stdout
    if arguments := get_printed_arguments(output, "up"):
        run_program(*arguments, expected=VERDICT_STATUSES)
        if not is_running(directory, restored_directory):
            problems.append(f"the command that restore prints does not start {restored_directory}")
    run_program("down", "--directory", restored_directory, expected=None)
    if not is_running(directory, other_directory):
        run_program("up", "--directory", other_directory, expected=VERDICT_STATUSES)
    output = run_program("up", "--directory", restored_directory, expected=VERDICT_STATUSES).stdout
    if arguments := get_printed_arguments(output, "down"):
        run_program(*arguments, expected=VERDICT_STATUSES)
        if not is_running(directory, other_directory):
            problems.append(f"the command that up prints for {restored_directory} stops {other_directory}")
    return bool(problems), "; ".join(problems) or "each printed command acts on the plant that its message names"


if __name__ == "__main__":
    run_check(check_bug)
