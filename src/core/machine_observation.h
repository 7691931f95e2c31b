#pragma once

#include <array>
#include <cstdint>

#include "core/setpoint.h"

namespace peerex {

/// The true state of one machine and of its twin at the unit's sampling instant. Stored as bytes.
struct MachineObservation {
  double voltage_pu = 0;
  /// The terminal voltage that the setpoint asks for, after droop compensation.
  double reference_pu = 0;
  double twin_voltage_pu = 0;
  double twin_reference_pu = 0;
  float field_voltage_pu = 0;
  float field_current_pu = 0;
  float active_power_pu = 0;
  float reactive_power_pu = 0;
  float speed_deviation_pu = 0;
  float rotor_angle_rad = 0;
  /// Mean over maximum current of the conducting bridges.
  float current_sharing_ratio = 0;
  ControlMode mode = ControlMode::kVoltage;
  /// RegulatorOutput::limiter_mask of the twin's regulator.
  std::uint8_t twin_limiter_mask = 0;
  /// One bit for each protection function that has tripped the machine.
  std::uint8_t trip_mask = 0;
  std::uint8_t breaker_closed = 0;
};

}  // namespace peerex
