"""What the clients of a station in joint control sent and read. It is judged without any history or version.

Each unit's setpoint is a register, and so is the station's target. A request has a value of its own, which identifies
it in a read.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

STATION = "station"
JOINT_MODE = "bus_voltage"
INITIAL_VALUE_PU = 1.0


@dataclass(frozen=True)
class StationAttempt:
    """Its times are on the clients' monotonic clock."""

    sent_time: float
    replied_time: float
    result: str
    # By unit: `acknowledged`, `skipped` or another result.
    unit_results: dict[str, str]


@dataclass
class StationRequest:
    # STATION or a unit.
    subject: str
    # `voltage`, JOINT_MODE or `off`.
    mode: str
    value_pu: float
    request_id: str | None = None
    attempts: list[StationAttempt] = field(default_factory=list)

    def can_write(self, register: str) -> bool:
        is_refused = any(attempt.result == "refused" for attempt in self.attempts[:1])
        return not is_refused and (self.mode == JOINT_MODE if register == STATION
                                   else self.subject in (STATION, register))

    def find_acknowledgement_time(self, register: str, replaced_mode: str) -> float:
        """Returns from when no older setpoint in `replaced_mode` may be in `register`, or infinity."""
        def is_confirmation(attempt: StationAttempt) -> bool:
            if register == STATION:
                return self.mode == JOINT_MODE and attempt.result == "acknowledged"
            result = attempt.unit_results.get(register)
            # A unit that `off` skips is outside joint control, and no older request may bring it in.
            return result == "acknowledged" or (result == "skipped" and self.mode == "off"
                                                and replaced_mode == JOINT_MODE)

        return min((attempt.replied_time for attempt in self.attempts if is_confirmation(attempt)), default=math.inf)


@dataclass(frozen=True)
class StationRead:
    # A unit, or STATION for the target.
    register: str
    sent_time: float
    value_pu: float


def check_read(requests: list[StationRequest], read: StationRead) -> Iterator[str]:
    """A request is replaced by one that began after its first attempt had ended, and overlapped no other attempt."""
    initial = StationRequest(read.register, "voltage", INITIAL_VALUE_PU,
                             attempts=[StationAttempt(-math.inf, -math.inf, "acknowledged", {})])
    writer = next((request for request in [*requests, initial]
                   if request.value_pu == read.value_pu and request.can_write(read.register)), None)
    if writer is None:
        yield f"refused or unrequested value: {read}"
        return
    for newer in requests:
        start_time = newer.attempts[0].sent_time
        end_time = newer.find_acknowledgement_time(read.register, writer.mode)
        if writer.attempts[0].replied_time < start_time and end_time < read.sent_time and not any(
                attempt.sent_time < end_time and attempt.replied_time > start_time for attempt in writer.attempts):
            yield f"lost acknowledgement: {read} is of {writer}, although {newer} is newer"


def find_station_violations(requests: list[StationRequest], reads: list[StationRead]) -> list[str]:
    violations = [violation for read in reads for violation in check_read(requests, read)]
    return violations + [f"both refused and acknowledged: {request}" for request in requests
                         if {"refused", "acknowledged"} <= {attempt.result for attempt in request.attempts}]
