#pragma once

#include "checker/promise_log.h"
#include "checker/voltage/held_voltage.h"

namespace peerex {

/// The clauses of `voltage` about the station's target, the sharing of reactive power, and the mode `hold`.
/// docs/joint-control.md defines them.
class JointControlFindings {
 public:
  /// `units` is indexed by UnitId, and has no empty element. Reads no row unless a unit has had a station's mode, or
  /// kOff.
  JointControlFindings(std::span<const std::optional<UnitEvidence>> units, const StationDisturbances& disturbances,
                       int job_count);

  /// Logs the findings of the intervals in which `unit` took part. Call it after the unit's other clauses.
  void log_unit(UnitId unit, PromiseResult& voltage) const;
  /// Returns nullopt unless a connected unit is in a joint mode at the end.
  [[nodiscard]] std::optional<JointControlState> get_final_state() const;
  /// Returns the error of a connected unit in `mode`, which is kOff or a station's mode, in %: that of the bus from its
  /// target, or else that of the terminal voltage from its reference. Returns nullopt if the latter is unknown.
  [[nodiscard]] std::optional<double> compute_error_pct(TimeNs time_ns, const MachineObservation& row, UnitId unit,
                                                        ControlMode mode) const;
  /// Returns whether the unit is off the station's target or its held voltage at `time_ns`, without an excuse.
  [[nodiscard]] bool is_breached(UnitId unit, TimeNs time_ns) const;
  /// Returns whether the unit gets no orders at `time_ns`, while the own faults of all units are within the premise.
  [[nodiscard]] bool is_holding_without_order(UnitId unit, TimeNs time_ns) const;

  /// These two are for the next check.
  [[nodiscard]] const JointEnvelopeState& get_envelope_state() const { return envelope_state_; }
  [[nodiscard]] const HeldVoltageState& get_held_state(UnitId unit) const { return held_states_[unit]; }

 private:
  void judge_held_voltages(UnitId unit);
  /// Each logs the breaches of one interval, and returns what is unsettled in it, or an empty string.
  std::string log_station(UnitId unit, std::size_t index, PromiseLog& log) const;
  std::string log_held_voltage(UnitId unit, std::size_t index, PromiseLog& log) const;

  const StationEvidence& station_;
  /// The target that the units in joint control follow, in time order.
  std::vector<SetpointChange> targets_;
  /// By UnitId and interval.
  std::vector<std::vector<JointSample>> samples_;
  std::vector<std::vector<HeldVoltage>> held_voltages_;
  std::vector<JointInterval> intervals_;
  JointEnvelopeState envelope_state_;
  /// Indexed by UnitId.
  std::vector<HeldVoltageState> held_states_;
};

}  // namespace peerex
