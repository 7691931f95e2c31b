#pragma once

#include <array>
#include <cmath>

#include "core/setpoint.h"
#include "history/time_interval.h"

// The state of the voltage clauses at the end of one check, from which the next one continues. Stored as bytes.

namespace peerex {

/// Whether a breach of the premise still explains a unit's distance from its twin.
struct DisplacementState {
  /// Of the twin's reference: its last value, and the length of its present ramp.
  double reference_pu = 0;
  Cycle ramp_cycle_count = 0;
  double ramp_distance_pu = 0;
  TimeNs settled_ns = -kNever;
  /// When the unit reaches the end of the ramp that its twin was last on.
  TimeNs ramp_end_ns = -kNever;
};

/// See DisturbanceAllowance.
struct AllowanceState {
  double allowance_pu = 0;
  double fluctuation_part_pu = 0;
};

struct HeldVoltageState {
  /// NaN until an interval has shown the voltage that the unit holds.
  double held_pu = NAN;
  /// What is left of the largest error that a limiter caused.
  double limited_error_pu = 0;
  /// The allowance of that interval, until an undisturbed one has replaced held_pu.
  float uncertainty_pu = 0;
};

struct TraceState {
  /// The end of the check.
  TimeNs end_ns = 0;
  /// The setpoint in force, and since when.
  TimeNs setpoint_ns = 0;
  std::uint64_t setpoint_version = 0;
  double setpoint_pu = 0;
  ControlMode setpoint_mode = ControlMode::kVoltage;
  std::array<std::uint8_t, 3> padding{};
  /// This and the last two members are the HeldVoltageState at the end of the last whole kWidthIntervalNs.
  float held_uncertainty_pu = 0;
  /// See MachineTrace.
  TimeNs unequal_heat_ns = kNever;
  TimeNs twin_lost_ns = kNever;
  DisplacementState displacement;
  AllowanceState allowance;
  double held_pu = NAN;
  double limited_error_pu = 0;
};

/// An element of one of the interval sets of a MachineTrace.
struct TraceInterval {
  enum class Kind : std::uint8_t {
    kControlLoss,
    kStateless,
    kMoved,
    kDisplaced,
    kBusDisplacement,
    /// A trip, pole slip or overspeed that is `outside`.
    kExplainedFailure,
    /// The start of one of the station's StationDisturbances::negligible_faults, in unit 0.
    kNegligibleFault,
  };

  TimeInterval interval;
  /// Episode::max_value.
  double max_value = 0;
  std::uint32_t unit = 0;
  Kind kind = Kind::kControlLoss;
  std::array<std::uint8_t, 3> padding{};
};

/// The part of a station's error that its causes still explain.
struct ExcuseState {
  std::int64_t restart_count = 0;
  double value_pu = 0;
  double overshoot_pu = 0;
};

/// At the end of the last whole kWidthIntervalNs.
struct JointEnvelopeState {
  /// What is left of the changes of the bus voltage that the units which follow no order have caused.
  double injection_pu = 0;
  ExcuseState target_excuse;
  ExcuseState sharing_excuse;
  /// The station's target at the end of the check, and since when it has been in force.
  TimeNs target_ns = 0;
  Setpoint target;
};

}  // namespace peerex
