"""Judges a run against all eight promises, and compares the result with the program's own report."""

import functools
import json
import multiprocessing
import os
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

from . import control_promises
from .evidence import Run, UnitHistory
from .premise import Premise, Violation
from .record_promise import check_records
from .setpoint_promise import Attempt, check_setpoints

PROMISES = ["deadline", "freshness", "voltage", "order", "setpoint", "rejoin", "records", "liveness"]
# About one period of the rotor swing.
COUPLING_TIME_US = 1.5e6
CHECKS = [control_promises.check_deadline, control_promises.check_freshness, control_promises.check_voltage,
          control_promises.check_order, control_promises.check_rejoin_safety, control_promises.check_rejoin_progress,
          control_promises.check_liveness, check_records]


def check_unit(unit: UnitHistory, attempts: list[Attempt]) -> list[Violation]:
    premise = Premise(unit)
    return [*(violation for check in CHECKS for violation in check(unit, premise)),
            *check_setpoints(unit, premise, attempts)]


def load_and_check_unit(run: Run, attempts: list[Attempt], name: str) -> list[Violation]:
    return check_unit(UnitHistory(run, name), attempts)


def attribute_excursions(violations: list[Violation]) -> list[Violation]:
    """Units share a bus, so one that loses control beyond its premise also moves the others away from their twins."""
    causes = [item for item in violations if item.promise == "voltage" and not item.must_hold]
    return [replace(item, clause="moved_by_other_unit", must_hold=False)
            if item.promise == "voltage" and item.must_hold and any(
                cause.node != item.node
                and -COUPLING_TIME_US <= item.time_us - cause.time_us <= cause.duration_us + COUPLING_TIME_US
                and item.max_twin_deviation_pu <= cause.max_twin_deviation_pu for cause in causes)
            else item for item in violations]


def check_run(directory: Path, attempts: list[Attempt]) -> list[Violation]:
    run = Run(directory)
    worker_count = min(len(run.units), len(os.sched_getaffinity(0)))
    with ProcessPoolExecutor(worker_count, multiprocessing.get_context("spawn")) as executor:
        results = executor.map(functools.partial(load_and_check_unit, run, attempts), run.units)
        violations = {violation for result in results for violation in result}
    return attribute_excursions(sorted(violations, key=lambda violation: violation.time_us))


def get_verdict(violations: list[Violation], promise: str) -> str:
    severities = {violation.must_hold for violation in violations if violation.promise == promise}
    return "fail" if True in severities else "outside" if severities else "pass"


def audit_run(directory: Path, attempts: list[Attempt]) -> dict[str, tuple[str, str]]:
    """Prints and returns, for each promise, this checker's verdict and the program's."""
    violations = check_run(directory, attempts)
    report = json.loads((directory / "report.json").read_text())
    print(f"{directory}: {report['plant_ms']} ms, {report['process_count']} processes")
    verdicts = {}
    for promise in PROMISES:
        program_verdict = report["promises"][promise]["verdict"].replace("not_exercised", "pass")
        verdicts[promise] = (get_verdict(violations, promise), program_verdict)
        print(f"  {promise:10} audit: {verdicts[promise][0]:8} peerex: {program_verdict}")
    counts = Counter((item.promise, item.clause, item.must_hold) for item in violations)
    for violation in violations:
        if count := counts.pop((violation.promise, violation.clause, violation.must_hold), 0):
            print(f"  first of {count}: {violation}")
    return verdicts


def list_failures(verdicts: dict[str, tuple[str, str]]) -> list[str]:
    """Returns a message for each promise that either checker failed, or that has no verdict."""
    return [f"{promise}: the audit's verdict is {own}, the program's is {reported}"
            for promise, (own, reported) in verdicts.items() if not {own, reported} <= {"pass", "outside"}]
