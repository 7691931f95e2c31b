"""The voltage promise. It judges all machines together, because they share a bus."""

import itertools
import math
from collections import defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass

from .evidence import CYCLE_US, Event, Run, is_active
from .machine_trace import CYCLE_S, TIME_CONSTANT_S, VOLTAGE_BAND, MachineSample, MachineTrace
from .premise import Violation, group_consecutive

SECOND_US = 1e6
CAUSE_WINDOW_US = 5 * SECOND_US
NEIGHBOUR_WINDOW_US = 0.1 * SECOND_US
DECAY = math.exp(-CYCLE_S / TIME_CONSTANT_S)
SPEED_BAND_PU = 0.001
OVERSPEED_PU = 0.05
TWIN_BAND_PU = 0.002
SWING_COUNT = 11
OVERSHOOT_RATIO = 0.1


@dataclass(frozen=True)
class MachineFailure:
    unit: str
    clause: str
    time_us: float


def list_machine_failures(trace: MachineTrace) -> list[MachineFailure]:
    """Returns the first pole slip, overspeed and trip, in order of time."""
    times_us: dict[str, float] = {}
    for previous, sample in itertools.pairwise(trace.samples):
        turn_counts = {round(item.rotor_angle_rad / math.tau) for item in (previous, sample)}
        has_wrapped = abs(sample.rotor_angle_rad - previous.rotor_angle_rad) > math.pi
        if sample.is_tripped:
            times_us["tripped"] = sample.time_us
            break
        if previous.is_breaker_closed and sample.is_breaker_closed and (len(turn_counts) > 1 or has_wrapped):
            times_us.setdefault("lost_synchronism", sample.time_us)
        if sample.is_breaker_closed and abs(sample.speed_deviation_pu) > OVERSPEED_PU:
            times_us.setdefault("overspeed", sample.time_us)
    return [MachineFailure(trace.name, clause, time_us) for clause, time_us in times_us.items()]


def compute_range_pu(samples: list[MachineSample]) -> float:
    voltages, powers = [item.voltage_pu for item in samples], [item.active_power_pu for item in samples]
    return max(voltages) - min(voltages) + 0.2 * (max(powers) - min(powers)) if samples else 0


def get_twin_deviation_pu(sample: MachineSample) -> float:
    return abs(sample.voltage_pu - sample.twin_voltage_pu)


def list_displacements(trace: MachineTrace) -> list[Event]:
    """Returns the intervals in which faults beyond the premise excuse the unit. `has_moved` is a parameter."""
    samples, displacements = trace.samples, []
    for group in group_consecutive(index for index, sample in enumerate(samples) if not sample.is_within_premise):
        start_us, end_us = samples[group.start].time_us - CYCLE_US, samples[group[-1]].time_us + CYCLE_US
        has_moved = any(get_twin_deviation_pu(sample) > 0.0005
                        for sample in trace.select_samples(start_us, end_us + SECOND_US))
        settled_us = end_us + CAUSE_WINDOW_US * has_moved
        for sample in trace.select_samples(end_us, end_us + 15 * SECOND_US):
            if sample.time_us < settled_us and get_twin_deviation_pu(sample) > TWIN_BAND_PU:
                settled_us = min(sample.time_us + CAUSE_WINDOW_US, end_us + 15 * SECOND_US)
        has_moved |= not all(samples[index].is_driven for index in group)
        displacements.append(Event("displaced", trace.name, start_us, settled_us, {"has_moved": has_moved}))
    return displacements


class Station:
    """What the units' judgements share."""

    def __init__(self, run: Run, traces: list[MachineTrace]) -> None:
        self.run = run
        self.traces = {trace.name: trace for trace in traces}
        self.faults = run.select_events("", "grid_fault")
        self.grid_switchings_us = [time_us for event in run.select_events("", "grid_fault", "line_trip")
                                   for time_us in (event.start_us, event.end_us)]
        self.breaker_changes = [sample for trace in traces for previous, sample in itertools.pairwise(trace.samples)
                                if previous.is_breaker_closed != sample.is_breaker_closed]
        self.failures = sorted((failure for trace in traces for failure in list_machine_failures(trace)),
                               key=lambda failure: failure.time_us)
        self.twin_failures_us = {trace.name: next((item.time_us for item in trace.samples if item.has_twin_failed),
                                                  math.inf) for trace in traces}
        self.displacements = {trace.name: list_displacements(trace) for trace in traces}
        self.max_widths: dict[int, dict[str, float]] = defaultdict(dict)
        for trace in traces:
            for sample in trace.samples:
                widths = self.max_widths[int(sample.time_us // NEIGHBOUR_WINDOW_US)]
                widths[trace.name] = max(widths.get(trace.name, 0), sample.width * sample.is_breaker_closed)

    def list_source_changes(self) -> Iterator[tuple[float, float, float]]:
        """Returns the start, duration and size of each change of the source voltage."""
        events = sorted(self.run.select_events("", "grid_voltage"), key=lambda event: event.start_us)
        voltage_pu = self.run.settings["grid"]["voltage_pu"]
        for time_us, event in sorted(((time_us, event) for event in events for time_us in (event.start_us, event.end_us)
                                      if time_us < self.run.duration_us), key=lambda item: item[0]):
            values = [other.parameters["value_pu"] for other in events if is_active([other], time_us, time_us)]
            previous_pu, voltage_pu = voltage_pu, (values or [self.run.settings["grid"]["voltage_pu"]])[-1]
            yield time_us, 1000 * event.parameters.get("ramp_ms", 0), abs(voltage_pu - previous_pu)

    def compute_grid_excuses(self, trace: MachineTrace) -> list[float]:
        samples = trace.samples
        switchings = {trace.find_index(time_us + offset_us) for time_us in self.grid_switchings_us
                      for offset_us in (0, 1)}
        switchings |= {trace.find_index(change.time_us + offset_us) for change in self.breaker_changes
                       for offset_us in (-CYCLE_US, 0)}
        gains: dict[int, float] = defaultdict(float)
        for start_us, ramp_us, size_pu in self.list_source_changes():
            indices = range(trace.find_index(start_us), trace.find_index(start_us + ramp_us) + 1)
            for index in indices:
                gains[index] += size_pu / len(indices)
        grid = self.run.settings["grid"]
        floors = len(samples) * [2 * grid["fluctuation_pu"] if grid["fluctuation_period_ms"] < 10000 else 0]
        for failure in self.failures:
            start_us = failure.time_us - CAUSE_WINDOW_US
            end_us = failure.time_us + (CYCLE_US if failure.clause == "tripped" else CAUSE_WINDOW_US)
            range_pu = compute_range_pu(self.traces[failure.unit].select_samples(start_us, end_us))
            for index in range(trace.find_index(start_us), trace.find_index(end_us)):
                floors[index] = max(floors[index], range_pu)
        excuses, excuse, fault_gain = [], 0.0, 0.0
        for index, sample in enumerate(samples):
            gain = 0 if index not in switchings else compute_range_pu(samples[index - 1:index + 1]) if index else 1
            fault_gain = fault_gain + gain if is_active(self.faults, sample.time_us, sample.time_us) else 0
            excuse = max(DECAY * excuse + gain + gains.get(index, 0), fault_gain, floors[index])
            excuses.append(excuse)
        return excuses

    def get_neighbour_width(self, name: str, time_us: float) -> float:
        widths = self.max_widths[int(time_us // NEIGHBOUR_WINDOW_US)]
        return (sum(widths.values()) - widths[name]) / len(self.traces)

    def is_displaced(self, name: str, time_us: float, deviation_pu: float) -> bool:
        """Returns whether the unit is displaced, or another has just moved the bus by at least deviation_pu."""
        return is_active(self.displacements[name], time_us, time_us) or any(
            get_twin_deviation_pu(sample) > max(TWIN_BAND_PU, deviation_pu)
            for other, displacements in self.displacements.items()
            if is_active(displacements, time_us - SECOND_US, time_us)
            for sample in self.traces[other].select_samples(time_us - SECOND_US, time_us + CYCLE_US))

    def is_large_switching(self, event: Event) -> bool:
        return event.start_us < CYCLE_US or any(
            compute_range_pu(trace.select_samples(event.start_us - CYCLE_US, event.start_us + CYCLE_US)) >= 0.01
            for trace in self.traces.values())

    def has_cause(self, time_us: float) -> bool:
        start_us = time_us - CAUSE_WINDOW_US
        events = list(filter(self.is_large_switching, self.run.select_events("", "grid_fault", "line_trip")))
        causes_us = [*(cause_us for event in events for cause_us in (event.start_us, event.end_us)),
                     *(item.time_us for item in self.breaker_changes if not item.is_tripped)]
        return (any(start_us <= cause_us <= time_us for cause_us in causes_us)
                or is_active([event for event in events if event in self.faults], start_us, time_us)
                or any(size_pu >= 0.01 and start_us - ramp_us <= change_us <= time_us
                       for change_us, ramp_us, size_pu in self.list_source_changes())
                or any(sample.width >= 0.01 and sample.width >= previous.width * DECAY ** 0.5
                       for trace in self.traces.values()
                       for previous, sample in itertools.pairwise(trace.select_samples(start_us, time_us))))

    def check_failures(self) -> Iterator[Violation]:
        excused_us = -math.inf
        for failure in self.failures:
            twin_us = self.twin_failures_us[failure.unit]
            if (self.is_displaced(failure.unit, failure.time_us, 0) or failure.time_us - excused_us <= CAUSE_WINDOW_US
                    or (abs(twin_us - failure.time_us) <= CAUSE_WINDOW_US and self.has_cause(twin_us))):
                excused_us = failure.time_us
            yield Violation("voltage", failure.clause, failure.unit, failure.time_us, "", excused_us != failure.time_us)

    def is_twin_comparable(self, time_us: float) -> bool:
        failures_us = [*self.twin_failures_us.values(), *(failure.time_us for failure in self.failures)]
        return time_us < min(failures_us) - CAUSE_WINDOW_US and not any(
            item.start_us <= time_us <= item.end_us + 60 * SECOND_US * item.parameters["has_moved"]
            for displacements in self.displacements.values() for item in displacements)


class SwingDetector:
    """Finds consecutive swings of the voltage that do not decay."""

    def __init__(self, sample: MachineSample) -> None:
        self.turning_point = self.extreme = sample
        self.sizes_pu: deque[float] = deque(maxlen=SWING_COUNT)

    def detect_oscillation(self, sample: MachineSample, min_size_pu: float) -> bool:
        size_pu = self.extreme.voltage_pu - self.turning_point.voltage_pu
        change_pu = sample.voltage_pu - self.extreme.voltage_pu
        if change_pu * size_pu >= 0:
            self.extreme = sample
        elif abs(change_pu) > min_size_pu:
            if abs(size_pu) <= min_size_pu or self.extreme.time_us - self.turning_point.time_us > 2 * SECOND_US:
                self.sizes_pu.clear()
            else:
                self.sizes_pu.append(abs(size_pu))
            self.turning_point, self.extreme = self.extreme, sample
            return len(self.sizes_pu) == SWING_COUNT and self.sizes_pu[-1] >= 0.9 * self.sizes_pu[0]
        return False


def list_breaches(station: Station, trace: MachineTrace) -> Iterator[tuple[str, int]]:
    """Returns the clause and the index of each breach by a sample."""
    excuses = station.compute_grid_excuses(trace)
    swings = SwingDetector(trace.samples[0])
    limited_excesses = {True: 0.0, False: 0.0}
    # A machine's failure is its finding, and never `pass`.
    end_us = min((failure.time_us for failure in station.failures if failure.unit == trace.name), default=math.inf)
    for index, sample in enumerate(trace.samples):
        if sample.time_us >= end_us:
            return
        if index < trace.first_index:
            continue
        grid_excuse, neighbour_width = excuses[index], station.get_neighbour_width(trace.name, sample.time_us)
        allowance = (5 * (grid_excuse + neighbour_width) if sample.mode == "field_current" else
                     grid_excuse + OVERSHOOT_RATIO * (sample.width + min(neighbour_width, 2 * sample.width)))
        excess = max(sample.low - sample.quantity, sample.quantity - sample.high) - sample.band - allowance
        is_below = sample.quantity < sample.setpoint
        limited_excesses = {side: max(DECAY * value, excess if sample.limit and side == is_below else 0)
                            for side, value in limited_excesses.items()}
        if not excess <= 0:
            yield "limited" if excess <= limited_excesses[is_below] else "out_of_band", index
        disturbance = grid_excuse + sample.width + neighbour_width
        if (swings.detect_oscillation(sample, 0.002 + 2 * disturbance)
                or (sample.is_breaker_closed and abs(sample.speed_deviation_pu) > SPEED_BAND_PU + 0.1 * disturbance)):
            yield "undamped_oscillation", index
        if get_twin_deviation_pu(sample) > TWIN_BAND_PU and station.is_twin_comparable(sample.time_us):
            yield "twin_deviation", index
        band = VOLTAGE_BAND * sample.setpoint if sample.mode == "voltage" else sample.band
        if sample.time_us >= station.run.duration_us - SECOND_US and (
                abs(sample.quantity - sample.setpoint) > band
                or (sample.is_breaker_closed and abs(sample.speed_deviation_pu) > SPEED_BAND_PU)):
            yield "unsettled", index


def check_voltage(run: Run, traces: list[MachineTrace]) -> Iterator[Violation]:
    station = Station(run, traces)
    yield from station.check_failures()
    for trace in traces:
        yield from (Violation("voltage", "missing_row", trace.name, time_us, "") for time_us in trace.missing_times_us)
        breaches = defaultdict(list)
        for clause, index in list_breaches(station, trace):
            breaches[clause].append(index)
        for clause, indices in breaches.items():
            for group in group_consecutive(indices):
                sample = trace.samples[group.start]
                must_hold = clause == "twin_deviation" or (
                    clause in ("out_of_band", "undamped_oscillation")
                    and not station.is_displaced(trace.name, sample.time_us, get_twin_deviation_pu(sample)))
                yield Violation("voltage", clause, trace.name, sample.time_us, f"{len(group)} cycles from {sample}",
                                must_hold, is_undecided=clause == "unsettled")
