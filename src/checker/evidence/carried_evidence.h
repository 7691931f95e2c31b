#pragma once

#include <vector>

#include "checker/setpoint/request_log.h"
#include "checker/voltage/oscillation_detector.h"
#include "checker/voltage/setpoint_envelope.h"
#include "checker/voltage/trace_state.h"

namespace peerex {

class UnitEvidence;

/// An archive's report of a trigger or of a record's outcome.
struct ArchiveReport {
  NodeId archive = kNoNode;
  TimeNs time_ns = 0;
  RecordObservation row;
};

/// What the judgement of a unit's voltage remembers of its rows. A ramp, a grid fault or a slow oscillation can outlast
/// any lead-in, so the next check of a running plant continues from this state.
struct VoltageState {
  /// What is left of the largest excess that a limit caused, and the index of the last limit that acted.
  struct LimitedExcess {
    double excess_pu = 0;
    std::size_t limit_index = 0;
  };

  SetpointEnvelope::State envelope;
  /// See DisturbanceAllowance.
  double fault_gain_pu = 0;
  LimitedExcess below_setpoint;
  LimitedExcess above_setpoint;
  OscillationDetector voltage_oscillation;
  OscillationDetector speed_oscillation;
  OscillationDetector field_voltage_oscillation;
};

/// The rows up to the end of one check that can make a later row a breach, however much later it comes. The next check
/// of a running plant reads those that precede its window as if they were in it. The elements are stored as bytes.
struct CarriedEvidence {
  struct ActiveAlarm {
    TimeNs start_ns = 0;
    NodeId observer = kNoNode;
    AlarmChange change;
  };
  /// A RequestAttempt without the text of its id.
  struct Attempt {
    ClientRequest request;
    ClientReply reply;
    TimeNs sent_ns = 0;
    TimeNs replied_ns = kNever;
    NodeId gateway = kNoNode;
  };
  struct LastFiring {
    TimeNs time_ns = 0;
    NodeId bridge = kNoNode;
    Firing firing;
  };
  /// The cycles that a bridge had missed in a row before `end_cycle`.
  struct MissCount {
    Cycle end_cycle = kNoCycle;
    std::int64_t cycle_count = 0;
    NodeId bridge = kNoNode;
    std::uint16_t padding = 0;
    /// Including those that the premise excuses.
    std::uint32_t raw_cycle_count = 0;
  };
  /// A range of the samples of one record.
  struct RecordChecksum {
    Cycle trigger_cycle = 0;
    NodeId sensor = kNoNode;
    std::array<std::uint8_t, 6> padding{};
    WaveformChecksum block;

    [[nodiscard]] std::pair<NodeId, Cycle> get_key() const { return {sensor, trigger_cycle}; }
  };
  struct RecordLocation {
    Cycle trigger_cycle = 0;
    NodeId sensor = kNoNode;
    std::uint16_t padding = 0;
    /// Bit n: archive n has reported the record complete, and has not lost its disk since.
    std::uint32_t archive_mask = 0;
  };
  /// The CRC32C of a record's .cfg and .dat files, when a check verified them against the sensor's samples.
  struct FileChecksum {
    Cycle trigger_cycle = 0;
    NodeId sensor = kNoNode;
    std::uint16_t padding = 0;
    std::uint32_t crc32c = 0;
  };

  /// One node's knowledge of a trigger.
  struct TriggerReport {
    TimeInterval interval;
    RecordObservation row;
    NodeId node = kNoNode;
    UnitId unit = 0;
    std::uint32_t padding = 0;
  };
  /// A record of which no archive has synced an outcome.
  struct AwaitedRecord {
    Cycle trigger_cycle = 0;
    TimeNs time_limit_ns = 0;
    NodeId sensor = kNoNode;
    std::array<std::uint8_t, 6> padding{};
  };
  /// The time for which `node` had owed a record's outcome or copy without interruption when the check ended.
  struct RecordDelay {
    enum class Kind : std::uint32_t { kStalled, kNoOutcome, kNotReplicated };

    Cycle trigger_cycle = 0;
    NodeId sensor = kNoNode;
    NodeId node = kNoNode;
    Kind kind = Kind::kStalled;
    TimeInterval interval;
    /// Without the time for the backlog.
    TimeNs time_limit_ns = 0;
    /// The fields of the RecordBacklog that `node` stored in `interval`.
    std::int64_t backlog_sensor_count = 0;
    std::int64_t backlog_station_count = 0;
    TimeNs backlog_duration_ns = 0;
  };

  /// node_dead, bridge_holding and the archives' capacity_exceeded.
  std::vector<ActiveAlarm> alarms;
  /// Of each unit, in the order in which they were sent: its highest acknowledgement, the unanswered and unknown
  /// requests after that, and each different result of the request ids that its controllers must still know.
  std::vector<Attempt> attempts;
  std::vector<LastFiring> firings;
  /// The complete copies of each unit's newest records, on disks that have not been lost since.
  std::vector<ArchiveReport> record_copies;
  /// Indexed by UnitId. Empty in the findings of a release that did not store them.
  std::vector<VoltageState> voltage_states;
  /// Of the records that can still complete, sorted by key. Empty in the findings of a release that did not store them.
  std::vector<RecordChecksum> record_checksums;
  /// Of the run's newest complete records. Empty in the findings of a release that did not store them.
  std::vector<RecordLocation> record_locations;
  /// Of those records, in the same order. This and the following lists are empty in the findings of release 0.4.0.
  std::vector<FileChecksum> file_checksums;
  /// Indexed by UnitId.
  std::vector<TraceState> trace_states;
  std::vector<TraceInterval> trace_intervals;
  std::vector<MissCount> miss_counts;
  /// One element.
  std::vector<JointEnvelopeState> joint_states;
  /// Of each unit's oldest triggers that a node still knows and that have such records.
  std::vector<AwaitedRecord> awaited_records;
  /// Of those triggers.
  std::vector<TriggerReport> trigger_reports;
  std::vector<RecordDelay> record_delays;
};

/// Returns the record's entries of CarriedEvidence::record_checksums, in the order of its samples.
[[nodiscard]] std::vector<WaveformChecksum> find_carried_checksums(const UnitEvidence& evidence, NodeId sensor,
                                                                   Cycle trigger_cycle);

/// Returns the state at the end of the previous check, or nullptr if that judged no row of the unit.
[[nodiscard]] const VoltageState* find_carried_voltage_state(const UnitEvidence& evidence);

/// Appends the unit's attempts and record copies to `carried`. O(n log n) in the unit's attempts.
void carry_unit_evidence(const UnitEvidence& evidence, CarriedEvidence& carried);

}  // namespace peerex
