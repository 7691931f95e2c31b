#pragma once

#include <array>
#include <cstdint>
#include <tuple>

#include "core/identifiers.h"

namespace peerex {

/// kOff de-excites the machine. Leaving it starts field flashing and soft start.
/// The last three belong to joint control: in two of them the unit shares the station's target, and kHold keeps the
/// voltage that it had then.
enum class ControlMode : std::uint8_t {
  kVoltage,
  kFieldCurrent,
  kReactivePower,
  kPowerFactor,
  kOff,
  kBusVoltage,
  kStationReactivePower,
  kHold,
};
constexpr auto get_enum_names(ControlMode) {
  return make_names("voltage", "field_current", "reactive_power", "power_factor", "off", "bus_voltage",
                    "station_reactive_power", "hold");
}

[[nodiscard]] constexpr bool is_joint(ControlMode mode) {
  return mode == ControlMode::kBusVoltage || mode == ControlMode::kStationReactivePower;
}
/// Returns whether a request for the whole station gives its units `mode`.
[[nodiscard]] constexpr bool is_station_mode(ControlMode mode) { return mode > ControlMode::kOff; }

/// What a client can ask of a whole station.
enum class StationMode : std::uint8_t { kBusVoltage, kReactivePower, kOff };
constexpr auto get_enum_names(StationMode) { return make_names("bus_voltage", "reactive_power", "off"); }

[[nodiscard]] constexpr ControlMode get_unit_mode(StationMode mode) {
  return std::array{ControlMode::kBusVoltage, ControlMode::kStationReactivePower,
                    ControlMode::kHold}[static_cast<std::size_t>(mode)];
}
/// Requires is_station_mode().
[[nodiscard]] constexpr StationMode get_station_mode(ControlMode mode) {
  if (mode == ControlMode::kHold) return StationMode::kOff;
  return mode == ControlMode::kBusVoltage ? StationMode::kBusVoltage : StationMode::kReactivePower;
}

/// The value of a unit's replicated register. Version 0 is the plant file's setpoint. Versions stay below 2^53.
struct Setpoint {
  std::uint64_t version = 0;
  /// In the quantity that `mode` regulates.
  double value_pu = 0;
  ControlMode mode = ControlMode::kVoltage;
  std::array<std::uint8_t, 7> padding{};

  bool operator==(const Setpoint&) const = default;
};

/// The station's target is the newest setpoint in a joint mode that any unit has had, or has version 0. Replaces
/// `target` if `setpoint` is a newer one, and returns whether it is. Different units can have equal versions.
constexpr bool raise_station_target(Setpoint& target, const Setpoint& setpoint) {
  const auto get_rank = [](const Setpoint& other) { return std::tuple(other.version, other.mode, other.value_pu); };
  if (!is_joint(setpoint.mode) || get_rank(setpoint) <= get_rank(target)) return false;
  target = setpoint;
  return true;
}

[[nodiscard]] constexpr bool have_equal_content(const Setpoint& first, const Setpoint& second) {
  return first.mode == second.mode && first.value_pu == second.value_pu;
}

/// What a client guarantees about the other attempts of its request, which is a request id with a mode and a value.
enum class AttemptKind : std::uint8_t {
  kRetriable,      ///< Nothing. Histories of format versions 1 and 2 also have the value 1 for this.
  kOnly = 2,       ///< No other attempt with this request id is sent before this one's reply, or after its refusal.
  kAnonymous = 3,  ///< The client knows no request id, so there is no other attempt.
  kRead = 4,       ///< The attempt changes nothing: it asks for the setpoint in force.
  kFirst = 5,      ///< No earlier attempt with this request id has written anything. Retries may follow.
  kRetry = 6,      ///< An earlier attempt has ended, and this one must not replace a setpoint that is newer than that.
  kAbandoned = 7,  ///< The attempt changes nothing: it reports that another one has been answered `unknown`.
  kConditional = 8,  ///< The only attempt. It must not replace a setpoint that is newer than the version in its id.
  kExpired = 9,      ///< As kAbandoned, and the unit has had a newer setpoint since that other attempt.
  /// The next two get no reply. They concern the gateway's attempts with this request id that have no version yet.
  kOvertaken = 10,  ///< Such an attempt must get a lower version than any request from now on, or end.
  kShed = 11,       ///< The same, and one that is still queued ends.
};

/// Returns whether it only tells the gateway about another attempt, and never writes.
[[nodiscard]] constexpr bool is_notice(AttemptKind kind) {
  return kind == AttemptKind::kAbandoned || kind >= AttemptKind::kExpired;
}
[[nodiscard]] constexpr bool is_order_notice(AttemptKind kind) { return kind >= AttemptKind::kOvertaken; }
[[nodiscard]] constexpr bool has_request_id(AttemptKind kind) {
  return kind != AttemptKind::kAnonymous && kind != AttemptKind::kRead;
}
/// Returns whether the attempt is applied only on a condition on the version that its request id names.
[[nodiscard]] constexpr bool compares_version(AttemptKind kind) {
  return kind == AttemptKind::kRetry || kind == AttemptKind::kConditional;
}
[[nodiscard]] constexpr bool may_be_retry(AttemptKind kind) {
  return kind < AttemptKind::kOnly || kind == AttemptKind::kRetry;
}

/// One attempt of a client to change a setpoint.
struct ClientRequest {
  /// Unique in a run; the reply repeats it.
  std::uint64_t attempt_id = 0;
  /// Hash of the client's request id; a retry has the same key.
  std::uint64_t request_key = 0;
  double value_pu = 0;
  UnitId unit = 0;
  ControlMode mode = ControlMode::kVoltage;
  AttemptKind kind = AttemptKind::kRetriable;
  /// parse_version_tag() of the request id; if compares_version(kind), parse_version_hash().
  std::uint32_t version_tag = 0;
};

enum class SetpointResult : std::uint8_t { kAcknowledged, kRefused, kUnknown };
constexpr auto get_enum_names(SetpointResult) { return make_names("acknowledged", "refused", "unknown"); }

enum class ReplyReason : std::uint8_t {
  kNone,
  kInvalidValue,
  kNoQuorum,
  kOverloaded,
  kTimeout,
  kRequestIdConflict,
  kRequestIdExpired,
  kNotParticipating,
};
constexpr auto get_enum_names(ReplyReason) {
  return make_names("", "invalid_value", "no_quorum", "overloaded", "timeout", "request_id_conflict",
                    "request_id_expired", "not_participating");
}

struct ClientReply {
  std::uint64_t attempt_id = 0;
  /// 0 if the gateway assigned none.
  std::uint64_t version = 0;
  UnitId unit = 0;
  SetpointResult result = SetpointResult::kUnknown;
  ReplyReason reason = ReplyReason::kNone;
  std::array<std::uint8_t, 4> padding{};
};

}  // namespace peerex
