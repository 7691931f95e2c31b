#include "physics/protection.h"

#include "core/machine_observation.h"

namespace peerex {

bool Protection::Timer::step(bool is_picked_up, double cycle_s) {
  elapsed_s = is_picked_up ? elapsed_s + cycle_s : 0;
  return elapsed_s > delay_s;
}

Protection::Protection(const GeneratorConfig& config)
    : overvoltage_trip_pu_(config.overvoltage_trip_pu),
      circle_centre_pu_((config.xd + config.xd_p) / 2),
      circle_radius_pu_(config.xd / 2),
      overvoltage_timer_{config.overvoltage_delay_s},
      loss_of_field_timer_{config.loss_of_field_delay_s},
      is_enabled_(config.protection_enabled) {}

std::uint8_t Protection::compute_pickup_mask(const GeneratorOutput& output) const {
  if (!is_enabled_) return 0;
  const bool is_overvoltage = std::norm(output.voltage_pu) > overvoltage_trip_pu_ * overvoltage_trip_pu_;
  // |V / I + j centre| < radius, multiplied by |I|.
  const bool is_in_circle = std::norm(output.voltage_pu + multiply_phasors(output.current_pu, {0, circle_centre_pu_})) <
                            std::norm(output.current_pu * circle_radius_pu_);
  return (is_overvoltage ? get_mask(Trip::kOvervoltage) : 0) | (is_in_circle ? get_mask(Trip::kLossOfField) : 0);
}

void Protection::step(const GeneratorOutput& output, double cycle_s) {
  const std::uint8_t pickup_mask = compute_pickup_mask(output);
  if (overvoltage_timer_.step((pickup_mask & get_mask(Trip::kOvervoltage)) != 0, cycle_s))
    trip_mask_ |= get_mask(Trip::kOvervoltage);
  if (loss_of_field_timer_.step((pickup_mask & get_mask(Trip::kLossOfField)) != 0, cycle_s))
    trip_mask_ |= get_mask(Trip::kLossOfField);
}

}  // namespace peerex
