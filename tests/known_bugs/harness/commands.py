"""Runs the program's commands, and reads their results."""

import csv
import json
import subprocess
from pathlib import Path
from typing import Any

from harness.check import PROGRAM, TIMEOUT_S, HarnessError

VERDICT_STATUSES = (0, 1, 3)


def run_program(*arguments: object, expected: int | tuple[int, ...] | None = 0, program: str = PROGRAM,
                timeout_s: float = TIMEOUT_S) -> subprocess.CompletedProcess[str]:
    """Raises HarnessError unless the exit status is `expected`, or one of them. None accepts any."""
    result = subprocess.run([program, *map(str, arguments)], capture_output=True, text=True, timeout=timeout_s)
    if expected is not None and result.returncode not in ((expected,) if isinstance(expected, int) else expected):
        raise HarnessError(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result


def run_command(directory: Path, name: str, scenario_text: str, command: str, report_name: str,
                *options: object) -> tuple[Path, subprocess.CompletedProcess[str], Any]:
    """Runs `peerex COMMAND` on `scenario_text`. Returns the output directory, the process and the parsed report."""
    scenario_path, output_directory = directory / f"{name}.toml", directory / name
    scenario_path.write_text(scenario_text)
    process = run_program(command, scenario_path, "--output", output_directory, "--jobs", 2, *options,
                          expected=VERDICT_STATUSES)
    print(process.stdout + process.stderr)
    return output_directory, process, json.loads((output_directory / report_name).read_text())


def run_scenario(directory: Path, name: str, scenario_text: str,
                 *options: object) -> tuple[Path, subprocess.CompletedProcess[str], Any]:
    return run_command(directory, name, scenario_text, "run", "report.json", "--runtime", "inprocess", *options)


def export_rows(run_directory: Path, table: str, *options: object) -> list[dict[str, str]]:
    return list(csv.DictReader(run_program("export", run_directory, table, *options).stdout.splitlines()))


def list_clauses(report: Any) -> list[str]:
    return sorted({violation["clause"] for result in report["promises"].values() for violation in result["violations"]})
