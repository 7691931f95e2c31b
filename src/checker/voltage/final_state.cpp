#include "checker/voltage/final_state.h"

#include <fmt/format.h>

#include <bit>

#include "checker/result.h"
#include "checker/voltage/setpoint_envelope.h"
#include "physics/protection.h"
#include "physics/thermal_rating.h"

namespace peerex {
namespace {

/// Ten times the swing that sensor noise causes.
constexpr double kMaxVoltageRisePu = 0.002;

MachineObservation make_row(const Measurement& measurement) {
  return {.voltage_pu = measurement.voltage_pu,
          .field_current_pu = static_cast<float>(measurement.field_current_pu),
          .active_power_pu = static_cast<float>(measurement.active_power_pu),
          .reactive_power_pu = static_cast<float>(measurement.reactive_power_pu)};
}

/// Returns the name of a protection whose timer runs in `row`, or an empty string.
std::string_view find_pickup(const UnitConfig& unit, const MachineObservation& row) {
  if (!(row.voltage_pu > 0)) return {};
  const std::uint8_t mask =
      Protection(unit.generator)
          .compute_pickup_mask({.voltage_pu = row.voltage_pu,
                                .current_pu = Phasor(row.active_power_pu, -row.reactive_power_pu) / row.voltage_pu});
  return mask == 0 ? std::string_view() : get_name(static_cast<Trip>(std::countr_zero(mask)));
}

}  // namespace

bool has_overloaded_unit(const PlantConfig& plant, std::span<const Measurement> equilibrium) {
  for (std::size_t unit = 0; unit < equilibrium.size(); ++unit) {
    if (!plant.units[unit].regulator.limiters.enabled) continue;
    const ThermalRating rating(plant.units[unit]);
    for (const Limiter limiter : kThermalLimiters) {
      if (rating.compute_overload_pu(limiter, make_row(equilibrium[unit])) > 0) return true;
    }
  }
  return false;
}

std::string describe_steady_pickup(const UnitConfig& unit, const Measurement& equilibrium) {
  const std::string_view name = find_pickup(unit, make_row(equilibrium));
  if (name.empty()) return {};
  return fmt::format("the unit approaches {:.4f} pu at an active power of {:.3f} pu, where the {} protection picks up",
                     equilibrium.voltage_pu, equilibrium.active_power_pu, name);
}

std::string describe_steady_error(const UnitConfig& unit, const Measurement& equilibrium, const Setpoint& setpoint) {
  RegulatedQuantity quantity{"reactive power", equilibrium.reactive_power_pu, setpoint.value_pu, kReactivePowerBandPu};
  if (setpoint.mode == ControlMode::kVoltage) {
    quantity = {"voltage", compensate_voltage(make_row(equilibrium), unit.regulator.droop_pu), setpoint.value_pu,
                kVoltageBandPu * setpoint.value_pu};
  } else if (setpoint.mode == ControlMode::kFieldCurrent) {
    quantity = {"field current", equilibrium.field_current_pu, setpoint.value_pu, kFieldCurrentBandPu};
  } else if (setpoint.mode == ControlMode::kPowerFactor && equilibrium.is_breaker_closed()) {
    quantity.setpoint_pu = std::abs(equilibrium.active_power_pu) *
                           std::sqrt(1 - setpoint.value_pu * setpoint.value_pu) / setpoint.value_pu;
  } else if (setpoint.mode != ControlMode::kReactivePower || !equilibrium.is_breaker_closed()) {
    return {};
  }
  if (std::abs(quantity.value_pu - quantity.setpoint_pu) <= quantity.band_pu) return {};
  return fmt::format("the unit approaches an active power of {:.3f} pu, where the {} is {:.4f} pu instead of {:.4f} pu",
                     equilibrium.active_power_pu, quantity.name, quantity.value_pu, quantity.setpoint_pu);
}

std::string describe_pending_trip(const UnitConfig& unit, const MachineObservation& earlier_row,
                                  const MachineObservation& last_row) {
  if (const std::string_view name = find_pickup(unit, last_row); !name.empty())
    return fmt::format("at the end the {} protection has picked up, at a voltage of {:.4f} pu", name,
                       last_row.voltage_pu);
  // With the breaker open the voltage is flux times speed, and this mode holds the flux.
  if (last_row.breaker_closed != 0 || last_row.mode != ControlMode::kFieldCurrent ||
      (last_row.voltage_pu - earlier_row.voltage_pu <= kMaxVoltageRisePu &&
       last_row.speed_deviation_pu - earlier_row.speed_deviation_pu <= kSpeedBandPu))
    return {};
  return fmt::format(
      "at the end the breaker is open, and the voltage of {:.4f} pu or the speed of {:.4f} pu still rises",
      last_row.voltage_pu, 1 + last_row.speed_deviation_pu);
}

}  // namespace peerex
