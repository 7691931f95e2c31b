#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/observations.h"
#include "history/time_interval.h"

namespace peerex {

enum class Promise : std::uint8_t { kDeadline, kFreshness, kVoltage, kOrder, kSetpoint, kRejoin, kRecords, kLiveness };
constexpr auto get_enum_names(Promise) {
  return make_names("deadline", "freshness", "voltage", "order", "setpoint", "rejoin", "records", "liveness");
}
inline constexpr std::array kPromises{Promise::kDeadline, Promise::kFreshness, Promise::kVoltage, Promise::kOrder,
                                      Promise::kSetpoint, Promise::kRejoin,    Promise::kRecords, Promise::kLiveness};

/// In ascending precedence: the verdict of a whole is the maximum over its parts.
enum class Verdict : std::uint8_t { kNotExercised, kPass, kUndecided, kOutside, kFail, kNoVerdict };
constexpr auto get_enum_names(Verdict) {
  return make_names("not_exercised", "pass", "undecided", "outside", "fail", "no_verdict");
}

/// The clauses of `voltage` that describe the state of a machine, which a summary names first.
inline constexpr std::string_view kTrippedClause = "tripped";
inline constexpr std::string_view kLostSynchronismClause = "lost_synchronism";
inline constexpr std::string_view kOverspeedClause = "overspeed";
inline constexpr std::string_view kUndampedOscillationClause = "undamped_oscillation";
inline constexpr std::string_view kLimitedClause = "limited";

/// Consecutive breaches of one clause at one node.
struct Violation {
  TimeNs start_ns = 0;
  TimeNs end_ns = 0;
  /// A node's name or, for a breach of the whole unit, the unit's.
  std::string node;
  /// kNoUnit for a breach that concerns only gateways and archives.
  UnitId unit = kNoUnit;
  /// A stable identifier from docs/guarantees.md, such as "refused_applied".
  std::string clause;
  /// Describes the first breach of the interval.
  std::string message;
  std::int64_t breach_count = 0;
  bool is_within_premise = true;
  /// The clause must hold beyond the premise too.
  bool is_safety_clause = false;

  [[nodiscard]] Verdict get_verdict() const { return is_within_premise ? Verdict::kFail : Verdict::kOutside; }
};

/// Each begins the message of an OpenQuestion that a longer run would not answer.
inline constexpr std::string_view kTwinStoppedText = "a plug-in stopped the twin";
inline constexpr std::string_view kUnstableText = "the final operating point is not stable";
inline constexpr std::string_view kNoEquilibriumText = "the final setpoints and grid have no equilibrium";
inline constexpr std::string_view kOpenLoopText = "faults beyond the premise can leave the voltage unregulated";
inline constexpr std::string_view kEventNotStartedText = "an event never started";
inline constexpr std::string_view kUnmeasuredSwitchingText = "the size of the switching at 0 ms is unknown";
inline constexpr std::string_view kProbePluginFailedText = "a plug-in failed in the stability test";

/// Something that the end of the run, or of its twin, left to be judged.
struct OpenQuestion {
  /// A unit's name.
  std::string node;
  std::string message;
};

/// A measured value that a clause requires to be at most `limit`, which is positive.
struct LimitedValue {
  /// A static identifier that ends with the unit.
  std::string_view quantity;
  double value = 0;
  double limit = 1;
};

struct PromiseResult {
  Verdict verdict = Verdict::kNotExercised;
  std::int64_t check_count = 0;
  /// Failed checks, including those of intervals that the cap removed from `violations`.
  std::int64_t violation_count = 0;
  /// Failed checks of safety clauses, within the premise or beyond it.
  std::int64_t safety_violation_count = 0;
  /// The end of the last breach that the plant could repair; -1 if there is none.
  TimeNs last_violation_ns = -1;
  /// In time order. Capped for each node, clause and side of the premise.
  std::vector<Violation> violations;
  /// At most one for each unit. Each makes the verdict at least kUndecided.
  std::vector<OpenQuestion> open_questions;
  /// The judged value that used the largest share of its limit. Its quantity is empty if none was above 0.
  LimitedValue worst_value;

  void add_value(const LimitedValue& judged) {
    if (judged.value * worst_value.limit > worst_value.value * judged.limit) worst_value = judged;
  }
};

/// The largest value of a metric and its first occurrence. `node` is empty if nothing was measured.
struct Maximum {
  double value = 0;
  std::string node;
  TimeNs time_ns = 0;
};

/// A synchronised rotor has settled within this speed deviation.
inline constexpr double kSpeedBandPu = 0.001;

/// docs/formats.md defines each metric.
struct CheckMetrics {
  Maximum max_control_latency_us;
  Maximum max_control_latency_a_us;
  Maximum max_control_latency_b_us;
  Maximum max_miss_run;
  Maximum max_voltage_error_pct;
  Maximum max_twin_deviation_pct;
  /// With the breaker closed.
  Maximum max_speed_deviation_pct;
  Maximum max_sample_age_cycles;
  Maximum max_setpoint_apply_cycles;
  Maximum max_setpoint_reply_us;
  Maximum max_rejoin_cycles;
  Maximum max_death_detection_cycles;
  /// These two include what the premise excuses.
  Maximum max_raw_control_latency_us;
  Maximum max_raw_miss_run;
  /// The largest of the excursions.
  Maximum max_excused_voltage_error_pct;
  std::int64_t missed_cycle_count = 0;
  std::int64_t excused_miss_count = 0;
  std::int64_t excused_late_count = 0;
  std::int64_t excused_loss_count = 0;
  std::int64_t waived_match_count = 0;
  std::int64_t extended_rejoin_count = 0;
  std::int64_t earlier_match_count = 0;
  std::int64_t partial_match_count = 0;
  std::int64_t raised_base_count = 0;
  std::int64_t excused_death_count = 0;
  std::int64_t unobserved_death_count = 0;
  std::int64_t false_death_count = 0;
  std::int64_t discovery_delivery_count = 0;
  std::int64_t setpoints_acknowledged = 0;
  std::int64_t setpoints_refused = 0;
  std::int64_t setpoints_unknown = 0;
  std::int64_t records_complete = 0;
  std::int64_t records_lost = 0;
  std::int64_t records_pending = 0;
};

/// The verdicts and metrics of one unit or of the whole plant.
struct Assessment {
  Verdict verdict = Verdict::kNotExercised;
  std::array<PromiseResult, kPromises.size()> promises;
  CheckMetrics metrics;

  [[nodiscard]] PromiseResult& get_promise(Promise promise) { return promises[static_cast<std::size_t>(promise)]; }
  [[nodiscard]] const PromiseResult& get_promise(Promise promise) const {
    return promises[static_cast<std::size_t>(promise)];
  }
  /// Returns whether a clause that must hold beyond the premise was breached, on either side of the premise.
  [[nodiscard]] bool has_safety_violation() const;
};

/// The state of the plant at the end of the run, in ascending precedence.
enum class Recovery : std::uint8_t {
  kRecovered,
  /// A fault was active less than kRecoveryCycleCount cycles before the end.
  kNotJudged,
  kNotRecovered,
};
constexpr auto get_enum_names(Recovery) { return make_names("recovered", "not_judged", "not_recovered"); }
inline constexpr Cycle kRecoveryCycleCount = 200;

/// Consecutive missed cycles of one bridge that have the same reason and the same explanation.
struct MissRun {
  NodeId bridge = kNoNode;
  /// The first missed firing instant.
  TimeNs time_ns = 0;
  std::int64_t cycle_count = 0;
  std::string_view reason;
  /// The measured stall of the host that explains them.
  std::optional<TimeInterval> stall;
};

/// Empty unless the run is judged by the host's clock.
struct HostMisses {
  /// Capped for each bridge, separately for explained and unexplained misses. The counts are complete.
  std::vector<MissRun> runs;
  std::int64_t unexplained_count = 0;
  std::int64_t max_unexplained_run = 0;
};

/// The terminal voltages between which `out_of_band` holds, from `time_ns` until the next element. NaN where the
/// voltage itself is not judged.
struct VoltageLimits {
  TimeNs time_ns = 0;
  double low_pu = 0;
  double high_pu = 0;
};

struct UnitAssessment : Assessment {
  /// 0 in a steady start; kNever if the unit never entered service.
  TimeNs in_service_ns = 0;
  /// When the unit's faults exceeded the premise.
  std::vector<TimeInterval> beyond_premise;
  /// When protection first tripped the machine, or kNever, and the MachineObservation::trip_mask of that time.
  TimeNs trip_ns = kNever;
  std::uint8_t trip_mask = 0;
  /// How and when a plug-in last failed in the unit's twin; empty if it never did.
  std::string twin_plugin_failure;
  TimeNs twin_plugin_failure_ns = kNever;
  HostMisses misses;
  /// For charts, in time order. A change below their resolution has no element.
  std::vector<VoltageLimits> voltage_limits;
  Recovery recovery = Recovery::kNotJudged;
  /// The reason for kNotRecovered.
  std::string recovery_message;
};

/// An interval in which a unit's voltage was more than 1% from its setpoint and was excused.
struct Excursion {
  UnitId unit = 0;
  TimeNs start_ns = 0;
  TimeNs end_ns = 0;
  double max_error_pct = 0;
  double max_twin_deviation_pct = 0;
  /// "grid_event" or "reference_step".
  std::string cause;
};

/// A controller's return to driving.
struct RejoinInterval {
  NodeId controller = kNoNode;
  /// When it was running and could reach driving peers.
  TimeNs start_ns = 0;
  /// Its first command.
  TimeNs end_ns = 0;
  bool is_restart = false;
};

/// The outcome of one sensor's record of one trigger.
struct RecordOutcome {
  NodeId sensor = kNoNode;
  Cycle trigger_cycle = 0;
  TimeNs trigger_ns = 0;
  /// When a node first reported `stage`; kNever while pending.
  TimeNs end_ns = kNever;
  RecordStage stage = RecordStage::kTriggered;
  /// For kLost: the reported RecordLossReason, or "archives_wiped" if faults erased every complete copy.
  std::string reason;
  std::uint64_t sample_count = 0;
  /// The .cfg of a verified copy, relative to the run directory; empty if there is none.
  std::string path;
  /// Archives that hold a verified copy at the end of the run.
  int copy_count = 0;
  /// For each other copy that was reported complete, its path and defect.
  std::vector<std::string> copy_defects;
};

/// The response of a model of the station to a small disturbance of the operating point at `time_ns`.
struct StabilityResult {
  TimeNs time_ns = 0;
  /// The units that swing most, if the response grows or is hardly damped.
  std::vector<UnitId> unstable_units;
  bool has_grown = false;
  /// Why the response is unknown, the message for `unstable_units` if they need a limiter for that or their equilibrium
  /// is not healthy, or empty.
  std::string error;
};

/// A station in joint control, by the true values of its connected units.
struct JointControlState {
  StationMode mode = StationMode::kBusVoltage;
  double target_pu = 0;
  double value_pu = 0;
  /// The range of the reactive loadings of the units that no limit holds.
  double spread_pu = 0;
  int unit_count = 0;
  int free_unit_count = 0;
};

struct CarriedEvidence;

struct CheckResult : Assessment {
  /// Why the verdict is kNoVerdict. The other members are then empty.
  std::string evidence_error;
  std::string digest;
  TimeNs duration_ns = 0;
  /// Start of the judged window: 0 unless retention deleted older rows.
  TimeNs judged_from_ns = 0;
  Recovery recovery = Recovery::kNotJudged;
  std::string recovery_message;
  /// Indexed by UnitId.
  std::vector<UnitAssessment> units;
  std::vector<Excursion> excursions;
  std::vector<RejoinInterval> rejoins;
  std::vector<RecordOutcome> records;
  /// At the end of the run.
  std::optional<JointControlState> joint_control;
  /// Empty unless the plant has a plug-in.
  std::vector<StabilityResult> plugin_stability_results;
  /// The final operating point needs a test, but its plug-in is not loaded and the run stored no result.
  bool is_stability_untested = false;
  /// nullptr unless the plant ran beyond the judged window.
  std::shared_ptr<const CarriedEvidence> carried;
};

}  // namespace peerex
