"""What the clients of a reference plant on several hosts sent and received. It is judged without any history."""

import hashlib
import math
import tempfile
import threading
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .comtrade import MISSING_VALUE, read_record
from .setpoint_promise import Attempt, RunningMaximum, check_register_replies, encode_value, group_requests

SENSOR_COUNT = 6
# An event this close to a trigger belongs to it. A cycle is 1 ms.
HOLD_OFF_MS = 105
# Four write-back intervals of 40 units, within which an archive reports a transfer's outcome (docs/records.md).
ARCHIVING_MS = 680
# With two gateways (docs/control-protocol.md).
VERSIONS_PER_CYCLE = 32


@dataclass(frozen=True)
class Read:
    """A quorum read. Its times are on the clients' monotonic clock."""

    unit: str
    sent_time: float
    replied_time: float
    version: int
    value_pu: float


@dataclass(frozen=True)
class Trigger:
    """A trigger that the plant confirmed, with the plant time in its run."""

    unit: str
    start_ms: float


def is_valid_voltage(attempt: Attempt) -> bool:
    return 0.9 <= attempt.value_pu <= 1.1


def check_reads(attempts: list[Attempt], reads: list[Read]) -> Iterator[str]:
    """Checks one unit's reads by version, and by value, which also covers Modbus."""
    required = RunningMaximum([(item.replied_time, item.version) for item in attempts if item.version is not None]
                              + [(read.replied_time, read.version) for read in reads])
    requests = {encode_value(request[0].value_pu): request for request in group_requests(attempts)
                if is_valid_voltage(request[0]) and all(attempt.result != "refused" for attempt in request)}
    acknowledged_times = {value: min((item.replied_time for item in request if item.result == "acknowledged"),
                                     default=math.inf) for value, request in requests.items()}
    values = {item.version: encode_value(item.value_pu) for item in attempts if item.version is not None}
    for read in reads:
        value = encode_value(read.value_pu)
        if read.version < required.get_version_before(read.sent_time):
            yield f"reverted: {read}"
        if values.setdefault(read.version, value) != value or (read.version != 0 and value not in requests):
            yield f"refused or unrequested value: {read}"
        replaced_time = acknowledged_times.get(value, -math.inf)
        if any(replaced_time < requests[other][0].sent_time and other_time < read.sent_time
               for other, other_time in acknowledged_times.items()):
            yield f"lost acknowledgement: {read}"


@dataclass
class ClientRecord:
    attempts: list[Attempt] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    triggers: list[Trigger] = field(default_factory=list)
    # Maps each run's first cycle to the latest plant time that a client saw in it.
    run_durations_ms: dict[int, float] = field(default_factory=dict)
    post_trigger_ms: float = 2000
    # The records that a gateway ever listed as complete, and the checksums of those that were downloaded.
    complete_names: set[str] = field(default_factory=set)
    checksums: dict[str, str] = field(default_factory=dict)
    final_records: dict[str, dict[str, Any]] = field(default_factory=dict)
    failures: list[str] = field(default_factory=list)
    lock: threading.Lock = field(default_factory=threading.Lock)

    def add_download(self, name: str, configuration: bytes, data: bytes) -> None:
        checksum = hashlib.sha256(configuration + data).hexdigest()
        if name not in self.checksums:
            with tempfile.TemporaryDirectory() as directory:
                Path(directory, "record.cfg").write_bytes(configuration)
                Path(directory, "record.dat").write_bytes(data)
                if any(row[2] == MISSING_VALUE for row in read_record(Path(directory, "record.cfg")).rows):
                    self.failures.append(f"the complete record {name} lacks samples")
        if self.checksums.setdefault(name, checksum) != checksum:
            self.failures.append(f"the record {name} has changed")

    def find_missing_records(self) -> list[str]:
        """A record that was complete must stay so, and each sensor needs an outcome of each trigger."""
        missing = [f"the record {name} is no longer complete" for name in self.complete_names
                   if self.final_records.get(name, {}).get("state") != "complete"]
        outcomes = [record for record in self.final_records.values() if record["state"] in ("complete", "lost")]
        with self.lock:
            first_cycles = list(self.run_durations_ms)
        for trigger in self.triggers:
            sensors = {record["node"] for record in outcomes if record["node"].startswith(trigger.unit) and any(
                abs(record["trigger_unix_ms"] - cycle - trigger.start_ms) <= HOLD_OFF_MS for cycle in first_cycles)}
            if len(sensors) != SENSOR_COUNT:
                missing.append(f"{trigger} has outcomes only for {sorted(sensors)}")
        return missing

    def find_run(self, cycle: float) -> int:
        """Returns the first cycle of the run that has `cycle`."""
        return max(first_cycle for first_cycle in self.run_durations_ms if first_cycle <= cycle)

    def group_acknowledgements(self) -> list[list[Attempt]]:
        """Returns each run's acknowledged first attempts, oldest run first. A retry can have an older version."""
        runs = defaultdict(list)
        for first, *_ in group_requests(self.attempts):
            if first.version is not None:
                runs[self.find_run(first.version // VERSIONS_PER_CYCLE)].append(first)
        return [runs[first_cycle] for first_cycle in sorted(runs)]

    def compute_takeover_times_s(self) -> list[float]:
        """Returns the time from the sending of each run's last acknowledged request to the first acknowledgement of any
        later run. It is negative if two runs have served at once."""
        runs = self.group_acknowledgements()
        return [min(item.replied_time for run in runs[index + 1:] for item in run)
                - max(item.sent_time for item in runs[index]) for index in range(len(runs) - 1)]

    def list_lost_records(self) -> dict[str, float]:
        """Maps each lost record to the plant time for which its run continued after the trigger."""
        durations_ms = {}
        for name, record in self.final_records.items():
            if record["state"] == "lost":
                first_cycle = self.find_run(record["trigger_unix_ms"])
                durations_ms[name] = first_cycle + self.run_durations_ms[first_cycle] - record["trigger_unix_ms"]
        return durations_ms

    def find_violations(self) -> list[str]:
        violations = self.failures + self.find_missing_records()
        violations += [f"the record {name} is lost, although its run continued for {duration_ms:.0f} ms"
                       for name, duration_ms in self.list_lost_records().items()
                       if duration_ms > self.post_trigger_ms + ARCHIVING_MS]
        violations += [f"a run acknowledged a request that was sent {-time_s:.3f} s after a later run had acknowledged"
                       for time_s in self.compute_takeover_times_s() if time_s < 0]
        for unit in {attempt.unit for attempt in self.attempts}:
            attempts = [attempt for attempt in self.attempts if attempt.unit == unit]
            violations += map(str, check_register_replies(attempts, is_valid_voltage))
            violations += check_reads(attempts, [read for read in self.reads if read.unit == unit])
        return violations
