#pragma once

#include <array>
#include <cstdint>

#include "core/setpoint.h"

namespace peerex {

/// The bit indices of a limiter mask.
enum class Limiter : std::uint8_t {
  kOverExcitation,
  kUnderExcitation,
  kVoltsPerHertz,
  kStatorCurrent,
  kFieldFlashing,
  kSoftStart,
  kDeExcitation,
  kFieldCurrentFallback,
};
constexpr auto get_enum_names(Limiter) {
  return make_names("over_excitation", "under_excitation", "volts_per_hertz", "stator_current", "field_flashing",
                    "soft_start", "de_excitation", "field_current_fallback");
}

/// The bit indices of a trip mask.
enum class Trip : std::uint8_t { kOvervoltage, kLossOfField };
constexpr auto get_enum_names(Trip) { return make_names("overvoltage", "loss_of_field"); }

[[nodiscard]] constexpr std::uint8_t get_mask(Limiter limiter) { return 1U << static_cast<unsigned>(limiter); }
[[nodiscard]] constexpr std::uint8_t get_mask(Trip trip) { return 1U << static_cast<unsigned>(trip); }

/// The true state of one machine and of its twin at the unit's sampling instant. Stored as bytes.
struct MachineObservation {
  double voltage_pu = 0;
  /// The terminal voltage that the setpoint asks for, after droop compensation and without a ramp. In
  /// reactive-power and power-factor mode the twin's outer loop supplies it. In field-current mode and during
  /// de-excitation, which ask for no voltage, it is the twin's voltage.
  double reference_pu = 0;
  double twin_voltage_pu = 0;
  /// The same for the twin, but on the ramp that its regulator follows.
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
  std::uint8_t trip_mask : 7 = 0;
  /// This cycle's exchange showed that other stations of the cascade have left their twins, and so move this one's
  /// grid. Always 0 before history format version 4.
  std::uint8_t remote_displaced : 1 = 0;
  std::uint8_t breaker_closed : 1 = 0;
  /// The twin has tripped, or slipped a pole in this cycle. Always 0 before history format version 3.
  std::uint8_t twin_failed : 1 = 0;
  /// The station's twin has been given up because of a plug-in, so the twin's members mean nothing.
  std::uint8_t twin_stopped : 1 = 0;
  /// The latest PluginFailure in this unit's twin.
  std::uint8_t twin_plugin_failure : 4 = 0;
  /// This cycle's exchange reported a new trip or pole slip in another station of the cascade.
  std::uint8_t remote_failed : 1 = 0;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive.transfer_bytes(this, sizeof *this);
  }
};

}  // namespace peerex
