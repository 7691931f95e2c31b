#!/usr/bin/env python3
"""Prints a Markdown row for each trial in the logs of fault_trial.py, from all machines."""

import argparse
import json
import re
import statistics
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

FAILURE_TIMEOUT_S = 1


@dataclass
class Trial:
    events: list[dict[str, Any]]

    def select_events(self, name: str) -> list[dict[str, Any]]:
        return [event for event in self.events if event["event"] == name]

    def is_undisturbed(self) -> bool:
        return all(start["fault"] == "none" for start in self.select_events("start"))

    def get_start_time(self) -> float:
        """Returns the time of the last host's first start."""
        return float(max({start["host"]: start["time"] for start in reversed(self.select_events("start"))}.values()))

    def compute_duration_s(self) -> float | None:
        """From get_start_time() to the last exit with status 0, less a time in which no host ran."""
        starts = self.select_events("start")
        exit_times = [event["time"] for event in self.select_events("exit") if event["status"] == 0]
        if not exit_times or not self.select_events("results"):
            return None
        has_outage = len(starts) == 2 * len({start["host"] for start in starts})
        outage_s = starts[-1]["time"] - self.select_events("fault")[0]["time"] if has_outage else 0
        return float(max(exit_times) - self.get_start_time() - outage_s)

    def get_digests(self) -> set[str]:
        return {results["digest"] for results in self.select_events("results")}

    def get_archives(self) -> dict[str, list[Any]]:
        return {path: files for results in self.select_events("results") for path, files in results["archives"].items()}

    def format_row(self, name: str, references: list["Trial"]) -> str:
        # Only the other hosts log an external fault, when they detect it.
        fault_events = self.select_events("fault")[:2] or [
            event for event in self.select_events("message") if re.search("recomputes|failed", event["text"])
        ][:1]
        faults = "; ".join(f"{event['plant_ms']} ms, {event['time'] - self.get_start_time():.1f} s"
                           for event in fault_events)
        if (duration_s := self.compute_duration_s()) is None:
            return f"| {name} | {faults} | no result | | | | |"
        reference_s = statistics.median(trial.compute_duration_s() or 0 for trial in references)
        ratio = "" if self.is_undisturbed() else f"{(duration_s - FAILURE_TIMEOUT_S) / reference_s:.2f}"
        verdicts = ", ".join(sorted({results["verdict"] for results in self.select_events("results")}))
        digest = "same" if self.get_digests() == references[0].get_digests() else "other"
        records = f"{sum(count for count, _ in self.get_archives().values())}, " + (
            "same" if self.get_archives() == references[0].get_archives() else "other")
        return f"| {name} | {faults} | {duration_s:.1f} | {ratio} | {verdicts} | {digest} | {records} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", nargs="+", type=Path)
    groups: dict[str, dict[str, Trial]] = defaultdict(dict)
    events = [json.loads(line) for path in parser.parse_args().logs for line in path.read_text().splitlines()]
    for event in sorted(events, key=lambda event: float(event["time"])):
        groups[event["trial"].split("/")[0]].setdefault(event["trial"], Trial([])).events.append(event)
    print("| Trial | Faults: plant time, wall time | Time, s | Ratio | Verdict | Digest | Record files |")
    print("|---" * 7 + "|")
    for _, trials in sorted(groups.items()):
        references = [trial for trial in trials.values() if trial.is_undisturbed() and trial.compute_duration_s()]
        for name, trial in trials.items() if references else []:
            print(trial.format_row(name, references))


if __name__ == "__main__":
    main()
