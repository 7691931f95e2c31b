"""Compares every sample of a record's eight channels with what the machine did at that instant."""

import bisect
import cmath
import itertools
import math

from .comtrade import CHANNELS, Record
from .evidence import UnitHistory

COLUMNS = ["voltage_pu", "active_power_pu", "reactive_power_pu", "field_voltage_pu", "field_current_pu"]
# Ten times the reference sensor's noise.
TOLERANCE_PU = 0.005
ROTATION = cmath.exp(2j * math.pi / 3)
PHASOR_SCALE = math.sqrt(2) / 3


class WaveformReference:
    """One unit's rows of the `machines` table, and the intervals between them that have a switching."""

    def __init__(self, unit: UnitHistory) -> None:
        self.times_us = [float(row["time_us"]) for row in unit.machines]
        self.values = [[float(row[column]) for column in COLUMNS] for row in unit.machines]
        self.settings = unit.run.get_unit_settings(unit.name)
        self.frequencies_hz = [unit.run.settings["plant"]["frequency_hz"] * (1 + float(row["speed_deviation_pu"]))
                               for row in unit.machines]
        # Maps a row's index to the instants of the switchings before the next row. An empty list means unknown ones.
        self.switchings_us: dict[int, list[float]] = {}
        for event in unit.run.select_events("", "grid_fault", "line_trip", "grid_voltage"):
            for time_us in (event.start_us, event.end_us):
                for index in {bisect.bisect_left(self.times_us, time_us), bisect.bisect_right(self.times_us, time_us)}:
                    self.switchings_us.setdefault(index - 1, []).append(time_us)
        for row in unit.run.alarms:
            if row["alarm"] in ("breaker_open", "unit_tripped"):
                index = bisect.bisect_right(self.times_us, float(row["time_us"]))
                self.switchings_us |= dict.fromkeys(range(index - 3, index + 1), [])
        for index, (row, next_row) in enumerate(itertools.pairwise(unit.machines)):
            if row["breaker_closed"] != next_row["breaker_closed"]:
                self.switchings_us[index] = []

    def get_base(self, unit_name: str) -> float:
        """Returns the value of 1 pu in a channel's unit. Voltages are phase to neutral."""
        if unit_name == "pu":
            return 1
        phase_voltage_kv: float = self.settings["rated_voltage_kv"] / math.sqrt(3)
        return {"kV": phase_voltage_kv, "kA": float(self.settings["rating_mva"]) / 3 / phase_voltage_kv}[unit_name]

    def get_bounds(self, index: int, time_us: float) -> list[tuple[float, float]]:
        """Returns each column's range in an interval that has a switching: near the row on the sample's side."""
        pairs = list(zip(self.values[index], self.values[index + 1]))
        sides = {time_us > switching_us for switching_us in self.switchings_us[index]
                 if abs(time_us - switching_us) > 2}
        bounds = [(min(pair) - 0.05, max(pair) + 0.05) for pair in pairs]
        # The bridges fire between the first row and the switching, so neither row bounds the field voltage.
        bounds[COLUMNS.index("field_voltage_pu")] = (-math.inf, math.inf)
        if len(sides) == 1 and len(self.switchings_us[index]) == 1:
            voltage_pu = pairs[0][sides.pop()]
            bounds[0] = (voltage_pu - TOLERANCE_PU, voltage_pu + TOLERANCE_PU)
        return bounds

    def find_error(self, record: Record, start_us: float) -> str:
        """Describes the first sample that differs, or returns an empty string. start_us is in plant time."""
        scales = [record.channels[name].multiplier / self.get_base(record.channels[name].unit) for name in CHANNELS]
        previous_voltage, previous_index = 0j, -1
        for number, row in enumerate(record.rows):
            time_us = start_us + number * 1e6 / record.sample_rate_hz
            index = bisect.bisect_right(self.times_us, time_us) - 1
            if not 0 <= index < len(self.times_us) - 1:
                continue
            va, vb, vc, ia, ib, ic, field_voltage, field_current = map(float.__mul__, scales, row[2:])
            voltage = PHASOR_SCALE * (va + ROTATION * vb + vc / ROTATION)
            current = PHASOR_SCALE * (ia + ROTATION * ib + ic / ROTATION)
            power = voltage * current.conjugate()
            measured = (abs(voltage), power.real, power.imag, field_voltage, field_current)
            tolerance = TOLERANCE_PU * max(1, abs(current))
            if index in self.switchings_us:
                is_correct = all(low <= value <= high
                                 for value, (low, high) in zip(measured, self.get_bounds(index, time_us)))
            else:
                ratio = (time_us - self.times_us[index]) / (self.times_us[index + 1] - self.times_us[index])
                is_correct = all(abs(before + ratio * (after - before) - value) <= tolerance for value, before, after
                                 in zip(measured, self.values[index], self.values[index + 1]))
                if previous_voltage and previous_index not in self.switchings_us:
                    turn = cmath.exp(1j * math.tau * self.frequencies_hz[index] / record.sample_rate_hz)
                    is_correct &= abs(voltage - previous_voltage * turn) <= TOLERANCE_PU
            if not is_correct or max(abs(va + vb + vc), abs(ia + ib + ic)) > 2 * TOLERANCE_PU:
                return (f"sample {number} at {time_us:.0f} us has {dict(zip(COLUMNS, measured))}; "
                        f"the machine had {self.values[index]}, then {self.values[index + 1]}")
            previous_voltage, previous_index = voltage, index
        return ""
