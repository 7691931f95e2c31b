#pragma once

#include <map>
#include <vector>

#include "checker/evidence/unit_evidence.h"
#include "checker/voltage/setpoint_envelope.h"
#include "core/plugin_failure.h"

namespace peerex {

/// The distance from the twin that the plant keeps within the premise.
inline constexpr double kMaxTwinDeviationPct = 0.2;
inline constexpr double kOverspeedPu = 0.05;
/// MachineTrace::widths_pu has one element for each interval of this length.
inline constexpr TimeNs kWidthIntervalNs = 100 * kMillisecond;

/// An interval, and the largest value of some quantity in it.
struct Episode {
  TimeInterval interval;
  double max_value = 0;
};

/// A machine's rows, reduced to what the checkers of all units need to know of it.
struct MachineTrace {
  /// In time order, and not empty.
  std::vector<SetpointChange> setpoints;
  /// The first row after each change of the generator breaker.
  std::vector<TimeNs> breaker_changes_ns;
  /// The first row with a trip, and its MachineObservation::trip_mask.
  TimeNs trip_ns = kNever;
  std::uint8_t trip_mask = 0;
  /// From a pole slip to the last that follows it within kFailureWindowNs each; the value is their count.
  std::vector<Episode> pole_slips;
  /// The value is the speed's distance from the grid's frequency.
  std::vector<Episode> overspeeds;
  /// Within kFailureWindowNs of the three above. The value is the range of the voltage plus kPowerWeight times that of
  /// the active power, and a trip ends the episode.
  std::vector<Episode> failures;
  /// In a cascade, the rows in which an exchange has stepped the voltage or the power by kMinCausePu, and by far more
  /// than the exchange before it.
  std::vector<TimeNs> exchange_steps_ns;
  /// In a cascade, the last row of each kWidthIntervalNs of the window.
  std::vector<MachineObservation> interval_rows;
  /// The rows with MachineObservation::remote_failed, and this unit's episodes around them, as in `failures`.
  IntervalSet remote_failure_times;
  std::vector<Episode> remote_failures;
  /// From each row with MachineObservation::remote_displaced, until kSettlingNs later.
  IntervalSet remote_displacements;
  /// When the twin tripped or slipped a pole.
  std::vector<TimeNs> twin_failures_ns;
  /// The first row with MachineObservation::twin_stopped.
  TimeNs twin_stop_ns = kNever;
  /// The first row with the latest failure of a plug-in in the unit's twin.
  TimeNs plugin_failure_ns = kNever;
  PluginFailure plugin_failure = PluginFailure::kNone;
  /// When faults beyond the premise explain the unit's distance from its twin.
  IntervalSet displaced;
  /// The parts of `displaced` in which the unit moves the common bus. The value is its distance from the twin, in %.
  std::vector<Episode> bus_displacements;
  /// When faults kept the unit beyond the premise or without orders, or had erased the setpoint in force.
  IntervalSet control_losses;
  /// From a control loss that moved the voltage, while its effects can last.
  IntervalSet moved;
  /// The same, and from a control loss that lost the regulator state.
  IntervalSet diverged;
  /// From this time on, a machine's failure in the plant or its twin has made the two incomparable.
  TimeNs twin_lost_ns = kNever;
  DisplacementState final_displacement;
  /// When no controller drove during a breach of the premise.
  IntervalSet stateless;
  /// When most bridges held an old command, so that no controller's command reached the field.
  IntervalSet bridge_holds;
  /// A healthy bridge applied no new command in some cycle of the window.
  bool has_missed_cycles = false;
  /// From this time on, faults can have given the thermal limiters another heat than the twin's.
  TimeNs unequal_heat_ns = kNever;
  /// The largest distance from the twin that unequal heat would explain, in each kWidthIntervalNs of the window.
  std::vector<double> thermal_deviations_pct;
  /// When a setpoint change of at least kMinCausePu was in progress.
  IntervalSet large_setpoint_changes;
  /// The largest EnvelopeSample::width_pu in each kWidthIntervalNs of the window.
  std::vector<float> widths_pu;
  /// The same without the rows in a joint mode.
  std::vector<float> own_widths_pu;
  /// The last row at which the twin's reference was on a ramp.
  TimeNs last_ramp_ns = -kNever;
};

/// Collects the setpoints in force from the firings of a unit's bridges, in any order of the bridges.
class SetpointCollector {
 public:
  void add_firing(TimeNs time_ns, const Firing& firing) {
    if (firing.setpoint.version != last_version_ && firing.has_command()) add_setpoint(time_ns, firing.setpoint);
  }
  /// Adds the setpoint that was in force before the window, if the previous check knows it.
  void add_earlier_setpoint(const UnitEvidence& evidence);
  /// Returns the plant file's setpoint if no bridge has fired.
  [[nodiscard]] std::vector<SetpointChange> list_changes(const UnitConfig& config) const;

 private:
  void add_setpoint(TimeNs time_ns, const Setpoint& setpoint);

  std::uint64_t last_version_ = ~std::uint64_t{0};
  std::map<std::uint64_t, SetpointChange> first_firings_;
};

/// Throws EvidenceError if a row is missing.
[[nodiscard]] MachineTrace read_machine_trace(const UnitEvidence& evidence, std::vector<SetpointChange> setpoints,
                                              TimeNs in_service_ns);
[[nodiscard]] SetpointEnvelope make_setpoint_envelope(const UnitEvidence& evidence, const MachineTrace& trace);
/// Returns the size of a sudden change, in pu of voltage.
[[nodiscard]] double compute_switching_size_pu(double voltage_change_pu, double power_change_pu);
/// Returns the distance of the voltage from the twin's, in %. NaN counts as infinite.
[[nodiscard]] double compute_twin_deviation_pct(const MachineObservation& row, const PlantConfig& plant);

}  // namespace peerex
