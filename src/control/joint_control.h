#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "config/plant.h"
#include "core/setpoint.h"
#include "core/signals.h"

// Joint control of a station's bus voltage or reactive power. See docs/joint-control.md.

namespace peerex {

/// What each unit in a joint mode follows.
struct JointOrder {
  /// See raise_station_target().
  Setpoint target;
  /// The reactive power that each unit should have, in pu of its own rating.
  double loading_pu = 0;
};

/// One unit's part in a JointOrder.
struct JointUnit {
  Setpoint setpoint;
  /// A NaN voltage or power means that the unit's values are unknown.
  Measurement measurement;
  /// A limiter or the range of voltage setpoints keeps the unit from following an order.
  bool is_limited = false;
};

/// Gives JointUnit::is_limited: after 250 cycles at a limit, and for up to 500 after that. The time for which it is set
/// is continuous in the time at the limit, so noise or a grid fault cannot change an order for long.
class LimitFilter {
 public:
  /// Call it in each cycle.
  void update(bool is_limited) { count_ = std::clamp(count_ + (is_limited ? 2 : -1), 0, 2 * kThreshold); }
  [[nodiscard]] bool is_set() const { return count_ > kThreshold; }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(count_);
  }

 private:
  static constexpr int kThreshold = 500;

  int count_ = 0;
};

/// Returns the voltage on the far side of the transformer. Requires a closed breaker.
[[nodiscard]] double estimate_bus_voltage_pu(const Measurement& measurement, double transformer_x_pu);

class JointCoordinator {
 public:
  explicit JointCoordinator(const PlantConfig& plant);

  /// `units` is indexed by UnitId. Returns nullopt if no unit is in a joint mode. O(unit count).
  /// `target` is the station's as known before; a newer setpoint in `units` replaces it.
  [[nodiscard]] std::optional<JointOrder> compute_order(std::span<const JointUnit> units, Setpoint target = {}) const;
  /// Returns the median of the connected units' estimates, or NaN without any.
  [[nodiscard]] double measure_bus_voltage_pu(std::span<const JointUnit> units) const;
  /// Returns the reactive power at the bus, in pu of the station's rating. An unknown unit counts with `default_pu`.
  [[nodiscard]] double measure_reactive_power_pu(std::span<const JointUnit> units, double default_pu) const;

 private:
  struct Machine {
    /// Of the station's rating.
    double rating_share = 0;
    double transformer_x_pu = 0;
  };

  std::vector<Machine> machines_;
};

}  // namespace peerex
