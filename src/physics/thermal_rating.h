#pragma once

#include "config/machine.h"
#include "core/machine_observation.h"

namespace peerex {

inline constexpr std::array kThermalLimiters{Limiter::kOverExcitation, Limiter::kStatorCurrent};

/// The currents that a machine's windings may carry continuously.
class ThermalRating {
 public:
  explicit ThermalRating(const UnitConfig& unit);

  /// Returns the field current or reactive current that `limiter`, one of kThermalLimiters, removes once the winding is
  /// hot. It is negative below the rating.
  [[nodiscard]] double compute_overload_pu(Limiter limiter, const MachineObservation& row) const;

 private:
  double field_current_pu_;
  double stator_current_pu_;
};

}  // namespace peerex
