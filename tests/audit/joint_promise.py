"""The station's target and the sharing in joint control, with the manual's bands and excuses."""

import math
import statistics
from collections.abc import Iterator
from dataclasses import dataclass

from .evidence import CYCLE_US, GATEWAYS, Run, is_active
from .machine_trace import CYCLE_S, TIME_CONSTANT_S, MachineSample, MachineTrace
from .premise import Violation
from .voltage_promise import OVERSHOOT_RATIO, SECOND_US, Station

WINDOW_CYCLES = 100
BANDS_PU = {"bus_voltage": 0.002, "station_reactive_power": 0.02}
SHARING_BAND_PU = 0.02
DISTURBANCE_FACTOR = 3
# The manual's default of regulator.bus_voltage_gain_per_s.
BUS_VOLTAGE_GAIN_PER_S = 2


@dataclass(frozen=True)
class Loop:
    """A loop with a gain in pu of voltage reference per second and pu of error. Its quantity changes by
    `sensitivity` for 1 pu of the free units' references, and by source_sensitivity for 1 pu of the grid's source."""

    gain_per_s: float
    sensitivity: float
    source_sensitivity: float

    def compute_band_pu(self, usual_band_pu: float, source_rate_pu_s: float) -> float:
        lag_pu = source_rate_pu_s * self.source_sensitivity / (self.gain_per_s * self.sensitivity)
        return max(usual_band_pu, usual_band_pu / 2 + lag_pu)

    def shrink_excuse(self, excuse_pu: float, ramp_pu_s: float) -> float:
        time_constant_s = TIME_CONSTANT_S + 1 / (self.gain_per_s * self.sensitivity)
        return excuse_pu - WINDOW_CYCLES * CYCLE_S * min(self.sensitivity * ramp_pu_s / 2, excuse_pu / time_constant_s)


def build_loop(run: Run, mode: str, free_ratio: float, connected_ratio: float) -> Loop:
    """The ratios are the shares of the station's units. Each connected unit holds its terminal voltage."""
    settings = run.get_unit_settings(run.units[0])
    transformer_susceptance = 1 / settings["transformer_x_pu"]
    line_susceptance = sum(1 / line["x_pu"] for line in run.settings["grid"]["lines"])
    total = connected_ratio * transformer_susceptance + line_susceptance
    sensitivity = free_ratio * transformer_susceptance / total
    if mode == "bus_voltage":
        return Loop(settings.get("bus_voltage_gain_per_s", BUS_VOLTAGE_GAIN_PER_S), sensitivity,
                    line_susceptance / total)
    return Loop(settings["reactive_power_gain_per_s"] / free_ratio, sensitivity * line_susceptance,
                line_susceptance * (1 - line_susceptance / total))


def compute_bus_reactive_power_pu(samples: list[MachineSample], transformer_x_pu: float) -> float:
    return statistics.fmean(sample.is_breaker_closed and sample.reactive_power_pu - transformer_x_pu * (
        sample.active_power_pu ** 2 + sample.reactive_power_pu ** 2) / sample.voltage_pu ** 2 for sample in samples)


def check_joint_control(run: Run, traces: list[MachineTrace]) -> Iterator[Violation]:
    """Requires units of equal rating, transformer and gains. It judges means over WINDOW_CYCLES."""
    if not any(sample.joint_setpoint for trace in traces for sample in trace.samples):
        return
    settings, grid, station = run.get_unit_settings(run.units[0]), run.settings["grid"], Station(run, traces)
    ramp_pu_s, transformer_x_pu = settings["transfer_ramp_pu_s"], settings["transformer_x_pu"]
    source_rate_pu_s = grid["fluctuation_pu"] * math.tau * 1000 / grid["fluctuation_period_ms"]
    sharing_loop = Loop(settings["reactive_power_gain_per_s"], 1 / transformer_x_pu, 0)
    grid_excuses_pu = [max(excuses_pu) for excuses_pu in zip(*map(station.compute_grid_excuses, traces))]
    gateway_faults = [run.select_events(gateway) for gateway in GATEWAYS]
    ends_in_joint_control = any(trace.samples[-1].joint_setpoint for trace in traces)
    last_second_us = run.duration_us - SECOND_US + WINDOW_CYCLES * CYCLE_US
    excuse_pu = sharing_excuse_pu = 0.0
    previous_conditions: list[object] = []
    own_widths_pu = [0.0] * len(traces)
    targets: list[tuple[int, str, float]] = []
    for start in range(0, len(grid_excuses_pu) - WINDOW_CYCLES + 1, WINDOW_CYCLES):
        windows = [trace.samples[start:start + WINDOW_CYCLES] for trace in traces]
        samples = [window[-1] for window in windows]
        conditions: list[object] = [{(item.joint_setpoint and item.joint_setpoint[1:], item.is_breaker_closed,
                                      bool(item.limit)) for item in window} for window in windows]
        has_changed, previous_conditions = conditions != previous_conditions, conditions
        own_widths_pu = [max([width_pu * math.exp(-WINDOW_CYCLES * CYCLE_S / TIME_CONSTANT_S),
                              *(item.width for item in window if item.is_breaker_closed and not item.joint_setpoint)])
                         for width_pu, window in zip(own_widths_pu, windows)]
        # The target outlasts the setpoint of the unit that has brought it.
        targets = sorted({*targets, *(item.joint_setpoint for window in windows for item in window
                                      if item.joint_setpoint)})[-1:]
        if not any(sample.joint_setpoint for sample in samples):
            continue
        _, mode, target_pu = targets[0]
        time_us = samples[0].time_us
        value_pu = statistics.fmean(item.bus_voltage_pu for item in windows[0]) if mode == "bus_voltage" else (
            statistics.fmean(compute_bus_reactive_power_pu(window, transformer_x_pu) for window in windows))
        loadings_pu = [statistics.fmean(item.reactive_power_pu for item in window) for window in windows
                       if window[-1].joint_setpoint and not window[-1].limit]
        error_pu = abs(value_pu - target_pu)
        spread_pu = max(loadings_pu, default=0) - min(loadings_pu, default=0)
        loop = build_loop(run, mode, max(len(loadings_pu), 1) / len(samples),
                          statistics.fmean(sample.is_breaker_closed for sample in samples))
        excuse_pu = loop.shrink_excuse(excuse_pu, ramp_pu_s)
        sharing_excuse_pu = sharing_loop.shrink_excuse(sharing_excuse_pu, ramp_pu_s)
        if (has_changed or not all(item.is_within_premise for window in windows for item in window)
                or all(is_active(faults, time_us - WINDOW_CYCLES * CYCLE_US, time_us) for faults in gateway_faults)):
            excuse_pu, sharing_excuse_pu = (1 + OVERSHOOT_RATIO) * error_pu, spread_pu
        if loop.gain_per_s * error_pu > ramp_pu_s / 2:
            sharing_excuse_pu = max(sharing_excuse_pu, spread_pu)
        # The free units' setpoints before they entered. The error that these cause then shrinks like any other.
        free_widths_pu = [width_pu for width_pu, sample in zip(own_widths_pu, samples)
                          if sample.joint_setpoint and not sample.limit] or [0]
        pending_pu = loop.sensitivity * statistics.fmean(free_widths_pu)
        pending_spread_pu = sharing_loop.sensitivity * max(free_widths_pu)
        excuse_pu = max(excuse_pu, min(error_pu, pending_pu))
        sharing_excuse_pu = max(sharing_excuse_pu, min(spread_pu, pending_spread_pu))
        disturbance_pu = DISTURBANCE_FACTOR * max(grid_excuses_pu[start:start + WINDOW_CYCLES])
        # What the units that are not free do to the bus, and the error that unequal loadings give the control law.
        others_pu = DISTURBANCE_FACTOR * loop.sensitivity / max(len(loadings_pu), 1) * sum(
            sample.width for sample in samples if not sample.joint_setpoint)
        imbalance_pu = spread_pu * sharing_loop.gain_per_s / loop.gain_per_s
        band_pu = loop.compute_band_pu(BANDS_PU[mode], source_rate_pu_s)
        detail = f"{mode} is {value_pu}, its target {target_pu}, and the loadings differ by {spread_pu}"
        for clause, excess_pu, allowance_pu in (
                ("station_off_target", error_pu - band_pu,
                 excuse_pu + disturbance_pu + others_pu + imbalance_pu + pending_pu),
                ("unequal_sharing", spread_pu - SHARING_BAND_PU,
                 sharing_excuse_pu + disturbance_pu + pending_spread_pu)):
            if excess_pu > allowance_pu:
                yield Violation("voltage", clause, "station", time_us, detail, bool(loadings_pu))
            elif excess_pu > 0 and ends_in_joint_control and time_us >= last_second_us:
                yield Violation("voltage", "unsettled", "station", time_us, detail, False, is_undecided=True)
