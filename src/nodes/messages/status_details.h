#pragma once

#include "core/observations.h"
#include "nodes/messages/sample.h"

// The role-specific part of a status message. A sensor's is its Sample.

namespace peerex {

struct ControllerStatus {
  Setpoint setpoint;
  /// The median of the sensors. NaN where no sensor gives a valid value.
  Sample measurement;
  float command = 0;
  ControllerState state = ControllerState::kJoining;
  /// These three are as in ControllerObservation.
  std::uint8_t limiter_mask = 0;
  std::uint8_t peer_mask = 0;
  std::uint8_t sensor_mask = 0;
  /// In a joint mode: JointUnit::is_limited.
  std::uint8_t is_limited = 0;
  std::array<std::uint8_t, 3> padding{};
};

/// What a controller sends once it knows a target of the station. Until then it sends only the ControllerStatus.
struct ControllerStatusDetail {
  ControllerStatus status;
  Setpoint station_target;
};

struct BridgeStatus {
  float command = 0;
  float trim = 0;
  float current_pu = 0;
  HoldReason hold_reason = HoldReason::kNone;
  /// As in Firing.
  std::uint8_t heard_mask = 0;
  std::array<std::uint8_t, 2> padding{};
};

}  // namespace peerex
