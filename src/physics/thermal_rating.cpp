#include "physics/thermal_rating.h"

#include <algorithm>
#include <cmath>

#include "control/limiters.h"

namespace peerex {

ThermalRating::ThermalRating(const UnitConfig& unit)
    : field_current_pu_(get_continuous_field_current_pu(unit)),
      stator_current_pu_(unit.regulator.limiters.scl_limit_pu) {}

double ThermalRating::compute_overload_pu(Limiter limiter, const MachineObservation& row) const {
  if (limiter == Limiter::kOverExcitation) return row.field_current_pu - field_current_pu_;
  constexpr double kMinVoltagePu = 0.1;
  const double voltage_pu = std::max(row.voltage_pu, kMinVoltagePu);
  const double active_pu = row.active_power_pu / voltage_pu;
  return std::abs(row.reactive_power_pu) / voltage_pu -
         std::sqrt(std::max(stator_current_pu_ * stator_current_pu_ - active_pu * active_pu,
                            kReactiveDeadbandPu * kReactiveDeadbandPu));
}

}  // namespace peerex
