#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "config/stations.h"
#include "config/topology.h"
#include "core/setpoint.h"

namespace peerex {

enum class EventType : std::uint8_t {
  kCrash,
  kPause,
  kIsolate,
  kSlow,
  kBabble,
  kClockError,
  kDiskFault,
  kSensorFault,
  kWrongOutput,
  kLinkDown,
  kLinkNoise,
  kSwitchReboot,
  kGridFault,
  kGridVoltage,
  kLineTrip,
  kLoadRejection,
  kSetpoint,
  kTriggerRecord,
  kGrandmasterLoss,
};
constexpr auto get_enum_names(EventType) {
  return make_names("crash", "pause", "isolate", "slow", "babble", "clock_error", "disk_fault", "sensor_fault",
                    "wrong_output", "link_down", "link_noise", "switch_reboot", "grid_fault", "grid_voltage",
                    "line_trip", "load_rejection", "setpoint", "trigger_record", "grandmaster_loss");
}

/// True for the events that act on the primary circuit.
[[nodiscard]] constexpr bool is_grid_event(EventType type) {
  return type >= EventType::kGridFault && type <= EventType::kLoadRejection;
}

/// False for the instantaneous events.
[[nodiscard]] constexpr bool has_duration(EventType type) {
  return type != EventType::kSetpoint && type != EventType::kTriggerRecord;
}

enum class DiskState : std::uint8_t { kKept, kEmpty, kOld };
constexpr auto get_enum_names(DiskState) { return make_names("kept", "empty", "old"); }

/// kIn is towards the target node or switch.
enum class Direction : std::uint8_t { kBoth, kIn, kOut };
constexpr auto get_enum_names(Direction) { return make_names("both", "in", "out"); }

enum class DiskFaultMode : std::uint8_t { kFull, kSlow, kSyncError };
constexpr auto get_enum_names(DiskFaultMode) { return make_names("full", "slow", "sync_error"); }

enum class SensorFaultMode : std::uint8_t { kGain, kFrozen, kNan };
constexpr auto get_enum_names(SensorFaultMode) { return make_names("gain", "frozen", "nan"); }

/// Phase a is the one with a fault to ground, and the one that the last two kinds leave healthy.
enum class FaultKind : std::uint8_t { kThreePhase, kLineToGround, kLineToLine, kDoubleLineToGround };
constexpr auto get_enum_names(FaultKind) {
  return make_names("three_phase", "line_to_ground", "line_to_line", "double_line_to_ground");
}

/// Whether a client may send its request id again. kListed: only if another event of the scenario has it.
/// kImpossible: the client does not learn its request id, as with Modbus.
enum class RetryPolicy : std::uint8_t {
  kListed,
  kNone,
  kPossible,
  kImpossible,
  kFirst,
  kRetry,
  kAbandoned,
  kConditional,
  kExpired,
  kOvertaken,
  kShed
};
constexpr auto get_enum_names(RetryPolicy) {
  return make_names("listed", "none", "possible", "impossible", "first", "retry", "abandoned", "conditional", "expired",
                    "overtaken", "shed");
}

inline constexpr std::size_t kMaxRequestIdBytes = 64;

/// Identifies a storage request of one node.
struct FailedRequest {
  TimeNs completion_ns = 0;
  /// Counts the node's requests since its boot.
  std::uint32_t number = 0;

  auto operator<=>(const FailedRequest&) const = default;
};

/// One occurrence of an [[event]] on one target: the loader expands globs, lists and repetitions.
/// Events may overlap on a target. Its state is always that of the events that are active, the newest one winning.
struct Event {
  EventType type = EventType::kCrash;
  /// Counts from the acknowledgement if after_acknowledgement is set.
  TimeNs start_ns = 0;
  /// kNever: to the end of the run. Unused by kSetpoint and kTriggerRecord, which are instantaneous.
  TimeNs duration_ns = kNever;
  /// By type: a NodeId, a UnitId, the DeviceId of a switch or link on `lan`, or a zero-based line index.
  std::uint16_t target = 0;
  LanId lan = 0;
  /// The stations of a cascade in which the event acts on `target`.
  StationSet stations = kAllStations;
  std::string after_acknowledgement;

  DiskState disk = DiskState::kKept;
  Direction direction = Direction::kBoth;
  TrafficClass traffic_class = TrafficClass::kControl;
  DiskFaultMode disk_fault_mode = DiskFaultMode::kFull;
  SensorFaultMode sensor_fault_mode = SensorFaultMode::kGain;
  FaultKind fault_kind = FaultKind::kThreePhase;
  /// A kLineTrip opens only phase a.
  bool is_single_pole = false;
  /// Empty means all nodes.
  std::vector<NodeId> from;
  double delay_us = 0;
  double rate_mbit_s = 0;
  double offset_us = 0;
  double drift_ppm = 0;
  /// The rate at which the clocks return after a kGrandmasterLoss.
  double slew_ppm = 500;
  double gain = 1;
  double ramp_ms = 0;
  double value_pu = 0;
  double loss_ratio = 0;
  double corrupt_ratio = 0;
  double duplicate_ratio = 0;
  double duplicate_delay_us = 0;
  double reactance_pu = 0;
  ControlMode control_mode = ControlMode::kVoltage;
  RetryPolicy retry_policy = RetryPolicy::kListed;
  /// The request reads the setpoint by a quorum, and changes nothing.
  bool is_read = false;
  /// kNoNode: the client chooses a gateway that is running.
  NodeId gateway = kNoNode;
  /// Empty: the client generates one.
  std::string request_id;
  /// For a kDiskFault that the host caused: its error message, and the earlier requests that really failed.
  /// For a kCrash, the failure of the plug-in that caused it.
  std::string cause;
  std::vector<FailedRequest> failed_requests;
};

}  // namespace peerex
