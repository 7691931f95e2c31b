#pragma once

#include "control/joint_control.h"

namespace peerex {

/// Gives the regulators of a model the orders that gateways without faults would, with the same mean delay.
class IdealCoordinator {
 public:
  explicit IdealCoordinator(const PlantConfig& plant) : coordinator_(plant), units_(plant.units.size()) {}

  /// `unit.is_limited` is that of this cycle alone. Call it for each unit, and then advance_cycle().
  void update_unit(std::size_t index, const JointUnit& unit);
  void advance_cycle();
  /// Returns nullptr if no unit is in a joint mode.
  [[nodiscard]] const JointOrder* get_order() const { return order_ ? &*order_ : nullptr; }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(cycle_count_, target_, order_);
    archive.transfer_fixed(units_);
  }

 private:
  struct Unit {
    JointUnit present;
    /// At the end of the last period, and of the one before it.
    JointUnit sampled;
    JointUnit delivered;
    LimitFilter limit_filter;

    template <typename Archive>
    void serialize(Archive& archive) {
      archive(present, sampled, delivered, limit_filter);
    }
  };

  JointCoordinator coordinator_;
  std::vector<Unit> units_;
  std::int64_t cycle_count_ = 0;
  Setpoint target_;
  std::optional<JointOrder> order_;
};

}  // namespace peerex
