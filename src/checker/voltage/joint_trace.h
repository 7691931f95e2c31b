#pragma once

#include "checker/voltage/station_disturbances.h"

namespace peerex {

/// One unit's means over a kWidthIntervalNs, from its true values.
struct JointSample {
  /// The one in force at the interval's end.
  Setpoint setpoint;
  /// With droop compensation.
  double voltage_pu = 0;
  /// MachineObservation::reference_pu, likewise.
  double reference_pu = 0;
  double reactive_power_pu = 0;
  /// These two are on the far side of the transformer.
  double bus_voltage_pu = 0;
  double bus_reactive_power_pu = 0;
  double active_power_pu = 0;
  /// The largest result of DisturbanceAllowance, or what is left of the end of a reload if that is larger.
  double allowance_pu = 0;
  /// What is left of the setpoint changes outside joint control: MachineTrace::own_widths_pu, with kDecayTimeS.
  double own_width_pu = 0;
  /// StationDisturbances::get_remote_change_pu().
  double remote_change_pu = 0;
  /// 1 if the reference is at the upper end of the range of setpoints, -1 at the lower, and otherwise 0.
  int range_end = 0;
  /// The twin shows what the plant should do throughout the interval.
  bool has_twin = false;
  /// These hold if they do in any row.
  bool is_disconnected = false;
  /// See MachineTrace::displaced.
  bool is_displaced = false;
  /// A limiter or the field ceiling acts.
  bool has_active_limit = false;
  /// The unit's own faults have been beyond the premise within kControlLossSettlingNs.
  bool has_own_faults = false;
  /// Without such faults, every gateway has been stopped or cut off from the unit for longer than an order lasts.
  bool has_no_order = false;

  [[nodiscard]] bool is_limited() const { return has_active_limit || range_end != 0; }
  /// The end `ignored_range_end` of the range of setpoints does not count as a limit.
  [[nodiscard]] bool is_free(int ignored_range_end = 0) const {
    return is_joint(setpoint.mode) && !is_disconnected && !has_active_limit &&
           (range_end == 0 || range_end == ignored_range_end);
  }
};

/// The end of the window can shorten the last interval.
[[nodiscard]] inline TimeInterval get_sample_interval(const StationEvidence& station, std::size_t index) {
  const TimeNs start_ns = station.window.start_ns + static_cast<TimeNs>(index) * kWidthIntervalNs;
  return {start_ns, std::min(start_ns + kWidthIntervalNs, station.window.end_ns)};
}

/// Returns whether the previous check has judged the interval. It leaves a shortened one to the next.
[[nodiscard]] bool is_earlier_sample(const StationEvidence& station, std::size_t index);

/// Returns one sample for each interval of the window. That of a shortened interval includes earlier rows, so that
/// each is a mean over the same time.
[[nodiscard]] std::vector<JointSample> read_joint_samples(const UnitEvidence& evidence,
                                                          const StationDisturbances& disturbances);

/// Returns when a unit with `setpoints` is in a joint mode.
[[nodiscard]] IntervalSet find_joint_times(std::span<const SetpointChange> setpoints);

/// Returns when the unit is in a joint mode, and faults leave no gateway that works and reaches every unit.
[[nodiscard]] IntervalSet find_order_outages(const StationEvidence& station, std::span<const SetpointChange> setpoints);

}  // namespace peerex
