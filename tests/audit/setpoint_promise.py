"""The setpoint promise, judged from the history and from what real clients sent and received."""

import bisect
import itertools
import math
import re
import struct
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace

from .evidence import CYCLE_US, Row, UnitHistory, list_nodes
from .machine_trace import JOINT_MODES
from .premise import Premise, Violation

ANY_GATEWAY = ""
APPLY_LIMIT_US = 5 * CYCLE_US
REPLY_TIMEOUT_US = 200 * CYCLE_US


@dataclass(frozen=True)
class Attempt:
    """One transmission of a request. Clients record sent_time and replied_time on the host's monotonic clock."""

    request_id: str
    unit: str
    value_pu: float
    gateway: str
    sent_time: float
    replied_time: float
    result: str
    reason: str = ""
    version: int | None = None
    replied_us: float | None = None
    is_from_earlier_run: bool = False
    mode: str = "voltage"
    protocol: str = "http"
    user: str = "plant-token"


def encode_value(value: float | str) -> bytes:
    """Returns the value in single precision, which is what Modbus carries."""
    return struct.pack(">f", float(value) if abs(float(value)) < 1e38 else math.nan)


def parse_attempt(row: Row) -> Attempt:
    replied_us = float(row["replied_us"] or math.inf)
    return Attempt(row["request_id"], row["unit"], float(row["value_pu"] or math.nan), row["gateway"],
                   float(row["sent_us"]), replied_us, row["result"], row["reason"],
                   int(row["version"]) if row["result"] == "acknowledged" else None, replied_us, mode=row["mode"])


def create_violation(clause: str, attempt: Attempt, detail: object = "") -> Violation:
    return Violation("setpoint", clause, attempt.unit, attempt.replied_us or 0, f"{attempt} {detail}")


def group_requests(attempts: list[Attempt]) -> list[list[Attempt]]:
    """Groups retries with their first attempt. Both levels are in the order of sending."""
    requests = defaultdict(list)
    for attempt in sorted(attempts, key=lambda attempt: attempt.sent_time):
        requests[attempt.request_id, encode_value(attempt.value_pu)].append(attempt)
    return list(requests.values())


class RunningMaximum:
    def __init__(self, versions_by_time: list[tuple[float, int]]) -> None:
        entries = sorted([(-math.inf, -1), *versions_by_time])
        self.times = [time for time, _ in entries]
        self.maxima: list[int] = list(itertools.accumulate((version for _, version in entries), max))

    def get_version_before(self, time: float) -> int:
        return self.maxima[bisect.bisect_left(self.times, time) - 1]


def is_valid_value(unit: UnitHistory, attempt: Attempt) -> bool:
    settings, value_pu = unit.run.get_unit_settings(unit.name), attempt.value_pu
    if attempt.mode not in ("off", "hold") and 0 < abs(value_pu) < 1e-6:
        return False
    mode = {"bus_voltage": "voltage", "station_reactive_power": "reactive_power", "hold": "off"}.get(attempt.mode)
    return bool({"voltage": settings["setpoint_min_pu"] <= value_pu <= settings["setpoint_max_pu"],
                 "field_current": 0 <= value_pu <= settings["field_setpoint_max_pu"],
                 "reactive_power": abs(value_pu) <= settings["reactive_setpoint_max_pu"],
                 "power_factor": settings["power_factor_min"] <= abs(value_pu) <= 1, "off": True}[mode or attempt.mode])


def check_replies(unit: UnitHistory, attempts: list[Attempt]) -> Iterator[Violation]:
    return check_register_replies(attempts, lambda attempt: is_valid_value(unit, attempt))


def check_register_replies(attempts: list[Attempt], is_valid: Callable[[Attempt], bool]) -> Iterator[Violation]:
    """Checks that the replies are those of one register whose versions follow real-time order."""
    acknowledged = RunningMaximum([(item.replied_time, item.version) for item in attempts if item.version is not None])
    for request in group_requests(attempts):
        first = request[0]
        versions = {attempt.version for attempt in request if attempt.version is not None}
        if len(versions) > 1:
            yield create_violation("retry_changed_version", first, versions)
        if versions and min(versions) <= acknowledged.get_version_before(first.sent_time):
            yield create_violation("version_not_newer", first, versions)
        if {"refused", "acknowledged"} <= {attempt.result for attempt in request}:
            yield create_violation("refused_and_acknowledged", first)
        if not is_valid(first):
            if any(attempt.result == "acknowledged" for attempt in request):
                yield create_violation("invalid_acknowledged", first)
        else:
            retries = itertools.dropwhile(lambda attempt: attempt.result in ("refused", "no_reply"), request)
            yield from (create_violation("retry_refused", attempt, first) for attempt in retries
                        if attempt.result == "refused" and (versions or attempt.reason != "request_id_conflict"))


def check_targets(unit: UnitHistory, attempts: list[Attempt]) -> Iterator[Violation]:
    """Checks the target of every driving controller in every cycle against the replies."""
    required = RunningMaximum([(-math.inf if item.is_from_earlier_run else item.replied_us + APPLY_LIMIT_US,
                                item.version) for item in attempts if item.version and item.replied_us is not None])
    allowed_values = {encode_value(request[0].value_pu) for request in group_requests(attempts)
                      if is_valid_value(unit, request[0])
                      and all(attempt.result != "refused" for attempt in request)}
    values = {item.version: encode_value(item.value_pu) for item in attempts if item.version is not None}
    for node in list_nodes(unit.name, "c"):
        previous_cycle, previous_version = -math.inf, 0
        for row in unit.node_rows[node]:
            if row["state"] == "driving":
                time_us, cycle = float(row["time_us"]), int(row["cycle"])
                version, value = int(row["setpoint_version"]), encode_value(row["setpoint_pu"])
                clauses = {"older_than_acknowledged": version < required.get_version_before(time_us),
                           "version_decreased": cycle == previous_cycle + 1 and version < previous_version,
                           "refused_or_unrequested": version != 0 and value not in allowed_values,
                           "wrong_value": values.setdefault(version, value) != value}
                yield from (Violation("setpoint", name, node, time_us, str(row)) for name in clauses if clauses[name])
                previous_cycle, previous_version = cycle, version


def is_superseded_retry(attempt: Attempt, attempts: list[Attempt], premise: Premise) -> bool:
    """Returns whether the id has expired after an attempt that was `unknown`, or whose gateway could not be asked
    about it, and another request was written meanwhile."""
    def is_unread(other: Attempt) -> bool:
        return other.replied_time == math.inf and any(
            event.type == "crash" and event.target == other.gateway and event.start_us <= other.sent_time < event.end_us
            for event in premise.unit.run.events)

    def is_unconfirmed(other: Attempt) -> bool:
        if other.gateway == attempt.gateway or other.replied_time < attempt.sent_time:
            return False
        start_us, end_us = min(other.sent_time, attempt.sent_time), attempt.replied_time
        has_fault = any(event.target == other.gateway and event.type != "disk_fault" and event.start_us < end_us
                        and premise.find_recovery_us(event) > start_us for event in premise.unit.run.events)
        conditions = premise.get_conditions(start_us, end_us)
        return has_fault or not conditions.are_connected(other.gateway, attempt.gateway)

    if attempt.reason != "request_id_expired":
        return False
    earlier = [other for other in attempts if other.sent_time < attempt.replied_time]
    first_time = min((other.sent_time for other in earlier if other.request_id == attempt.request_id
                      and not is_unread(other)
                      and ((other.result == "unknown" and other.reason != attempt.reason) or is_unconfirmed(other))),
                     default=math.inf)
    return any(other.request_id != attempt.request_id and other.version and other.replied_time > first_time
               for other in earlier)


def list_lookups(unit: UnitHistory, recorded: list[Attempt]) -> list[Attempt]:
    """Returns the notices by which a gateway has expired an id that it had stored."""
    return [attempt for attempt in recorded if attempt.reason == "abandoned" and (
        "expired", attempt.request_id, attempt.unit, attempt.gateway, round(attempt.sent_time)) in unit.run.notices]


def is_overtaken(unit: UnitHistory, attempt: Attempt) -> bool:
    """Returns whether it timed out after a notice that a much later write has arrived."""
    return attempt.reason == "timeout" and any(
        kind != "expired" and (request_id, target, gateway) == (attempt.request_id, attempt.unit, attempt.gateway)
        and attempt.sent_time <= time_us <= attempt.replied_time
        for kind, request_id, target, gateway, time_us in unit.run.notices)


def follows_expired_lookup(attempt: Attempt, lookups: list[Attempt], client_attempts: list[Attempt]) -> bool:
    """Returns whether the id has expired after an attempt that its gateway had read late. The history lacks the time of
    that attempt, so the clients' record must show that another request was acknowledged since."""
    if attempt.reason != "request_id_expired" or not any(
            lookup.request_id == attempt.request_id and lookup.replied_time < attempt.replied_time
            for lookup in lookups):
        return False
    own = [other for other in client_attempts if other.request_id == attempt.request_id]
    return bool(own) and any(
        other.request_id != attempt.request_id and other.result == "acknowledged"
        and other.replied_time > min(item.sent_time for item in own)
        and other.sent_time < max(item.replied_time for item in own) for other in client_attempts)


def list_driving_rows(unit: UnitHistory, start_us: float, end_us: float) -> list[Row]:
    """Returns the rows of the driving controllers, from the cycle before start_us until end_us."""
    def find_index(rows: list[Row], time_us: float) -> int:
        return bisect.bisect(rows, time_us, key=lambda row: float(row["time_us"]))

    return [row for rows in map(unit.node_rows.__getitem__, list_nodes(unit.name, "c"))
            for row in rows[find_index(rows, start_us - CYCLE_US):find_index(rows, end_us)]
            if row["state"] == "driving"]


def names_replaced_version(unit: UnitHistory, attempt: Attempt) -> bool:
    """Returns whether the id has expired because it names a version that the unit no longer has."""
    match = re.match(r"px-(\d+)-", attempt.request_id)
    return match is not None and attempt.reason == "request_id_expired" and any(
        int(row["setpoint_version"]) > int(match[1])
        for row in list_driving_rows(unit, attempt.sent_time, attempt.replied_time))


def is_execution_excused(unit: UnitHistory, attempt: Attempt, attempts: list[Attempt], premise: Premise) -> bool:
    """An IEC 104 execution yields to a concurrent request. It first waits for those, so it has twice the time."""
    if attempt.replied_time > attempt.sent_time + REPLY_TIMEOUT_US:
        end_us = min(attempt.replied_time, attempt.sent_time + 2 * REPLY_TIMEOUT_US)
        if end_us >= unit.run.duration_us or not can_reach_quorum(unit, premise, attempt, end_us):
            return True
    return names_replaced_version(unit, attempt) or (attempt.reason == "request_id_expired" and any(
        other.request_id != attempt.request_id and other.reason != "abandoned"
        and other.sent_time < attempt.replied_time and other.replied_time > attempt.sent_time for other in attempts))


def can_reach_quorum(unit: UnitHistory, premise: Premise, attempt: Attempt, end_us: float) -> bool:
    conditions = premise.get_conditions(attempt.sent_time, end_us)
    peer_count = sum(node in conditions.healthy_nodes and conditions.are_connected(node, attempt.gateway)
                     for node in list_nodes(unit.name, "c"))
    return attempt.gateway in conditions.healthy_nodes and peer_count >= 3


def is_excluded(requested_mode: str, unit_mode: str) -> bool:
    """Returns whether a station request skips a unit in unit_mode."""
    if requested_mode == "hold":
        return unit_mode not in (*JOINT_MODES, "hold")
    return requested_mode in JOINT_MODES and unit_mode in ("off", "field_current")


def check_participation(unit: UnitHistory, attempts: list[Attempt]) -> Iterator[Violation]:
    """A unit is skipped only if a driving controller had an excluded mode during the attempt. A first attempt is
    acknowledged only if one had another mode, since the test is not atomic with a concurrent request."""
    for request in group_requests(attempts):
        for attempt in request:
            if attempt.reason == "not_participating" or (
                    attempt.mode in (*JOINT_MODES, "hold") and attempt.result == "acknowledged" and len(request) == 1):
                rows = list_driving_rows(unit, attempt.sent_time, attempt.replied_time)
                exclusions = {is_excluded(attempt.mode, row["mode"]) for row in rows
                              if int(row["setpoint_version"]) != attempt.version}
                if attempt.reason == "not_participating" and True not in exclusions:
                    yield create_violation("wrongly_skipped", attempt)
                if attempt.result == "acknowledged" and exclusions == {True}:
                    yield create_violation("wrongly_included", attempt)


def check_progress(unit: UnitHistory, premise: Premise, attempts: list[Attempt]) -> Iterator[Violation]:
    values_by_id = defaultdict(set)
    for attempt in attempts:
        values_by_id[attempt.request_id].add(encode_value(attempt.value_pu))
    for attempt in attempts:
        end_us = min(attempt.replied_time, attempt.sent_time + REPLY_TIMEOUT_US)
        if (attempt.result == "acknowledged" or not is_valid_value(unit, attempt)
                or len(values_by_id[attempt.request_id]) > 1 or end_us >= unit.run.duration_us
                or attempt.sent_time < unit.get_time_us(unit.list_service_cycles().start)
                or attempt.reason in ("abandoned", "not_participating")
                or is_overtaken(unit, attempt) or is_superseded_retry(attempt, attempts, premise)):
            continue
        if can_reach_quorum(unit, premise, attempt, end_us):
            conditions = premise.get_conditions(attempt.sent_time, end_us)
            yield replace(create_violation("not_acknowledged", attempt), must_hold=conditions.is_within_premise)


def check_restored_value(unit: UnitHistory, attempts: list[Attempt]) -> Iterator[Violation]:
    """Checks by value, which covers Modbus, that a restart restored no request that a later one had replaced."""
    earlier = [attempt for attempt in attempts if attempt.is_from_earlier_run]
    replied_times = {encode_value(unit.run.settings["generator"]["setpoint_pu"]): -math.inf}
    last_sent_time = -math.inf
    for request in group_requests(earlier):
        if times := [attempt.replied_time for attempt in request if attempt.result == "acknowledged"]:
            replied_times[encode_value(request[0].value_pu)] = min(times)
            last_sent_time = request[0].sent_time
    for node, rows in unit.index_commands().items():
        if rows and replied_times.get(encode_value(rows[min(rows)]["setpoint_pu"]), math.inf) < last_sent_time:
            yield Violation("setpoint", "lost_in_restart", node, 0, str(rows[min(rows)]))


def check_recorded_replies(rows: list[Row], client_attempts: list[Attempt]) -> Iterator[Violation]:
    """Checks that each acknowledgement that a client received in this run has its own row in the setpoints table."""
    row_counts = Counter((row["unit"], gateway, encode_value(row["value_pu"]), version)
                         for row in rows if row["result"] == "acknowledged"
                         for version in (int(row["version"]), None) for gateway in (row["gateway"], ANY_GATEWAY))
    for attempt in client_attempts:
        if attempt.result == "acknowledged" and not attempt.is_from_earlier_run:
            key = (attempt.unit, attempt.gateway, encode_value(attempt.value_pu), attempt.version)
            row_counts[key] -= 1
            if row_counts[key] < 0:
                yield create_violation("reply_not_in_history", attempt)


def check_setpoints(unit: UnitHistory, premise: Premise, client_attempts: list[Attempt]) -> Iterator[Violation]:
    """client_attempts is empty, or every attempt on this plant directory. Each client request has a unique value."""
    recorded = [parse_attempt(row) for row in unit.run.setpoints if row["unit"] == unit.name]
    unit_attempts = [attempt for attempt in client_attempts if attempt.unit == unit.name]
    # An IEC 104 execution must fail if the setpoint has changed since its selection.
    execution_values = {encode_value(attempt.value_pu) for attempt in unit_attempts if attempt.protocol == "iec104"}
    lookups = list_lookups(unit, recorded)
    yield from check_progress(unit, premise, [
        attempt for attempt in recorded
        if not follows_expired_lookup(attempt, lookups, unit_attempts)
        and (encode_value(attempt.value_pu) not in execution_values
             or not is_execution_excused(unit, attempt, recorded, premise))])
    recorded = [attempt for attempt in recorded if attempt.reason != "abandoned"]
    yield from check_participation(unit, recorded)
    yield from check_recorded_replies(unit.run.setpoints, unit_attempts)
    acknowledgements = {encode_value(item.value_pu): item for item in sorted(
        recorded, key=lambda item: item.replied_time, reverse=True) if item.version is not None}
    attempts = [] if client_attempts else recorded
    for attempt in unit_attempts:
        match = acknowledgements.get(encode_value(attempt.value_pu))
        if match and attempt.result == "acknowledged" and not attempt.is_from_earlier_run:
            attempt = replace(attempt, version=attempt.version or match.version, replied_us=match.replied_us)
        attempts.append(attempt)
    for check in (check_replies, check_targets, check_restored_value):
        yield from check(unit, attempts)
