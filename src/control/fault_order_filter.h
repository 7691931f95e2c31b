#pragma once

#include <limits>

#include "control/joint_control.h"

namespace peerex {

/// Keeps the loading from before a grid fault until the first swing after it. The reactive powers of a fault say
/// nothing about the target, and an order from them would move the references after the fault, for a time that depends
/// on the phases of the statuses.
class FaultOrderFilter {
 public:
  explicit FaultOrderFilter(const PlantConfig& plant);

  /// `order` was computed from `units`. `now` counts cycles and never decreases.
  [[nodiscard]] JointOrder filter_order(JointOrder order, std::span<const JointUnit> units, std::int64_t now);

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(recent_order_, held_order_, sample_time_, release_time_);
  }

 private:
  /// Indexed by UnitId.
  std::vector<double> min_voltages_pu_;
  /// Two successive samples of the orders from undisturbed voltages. The newer one can have a fault's first statuses.
  JointOrder recent_order_;
  JointOrder held_order_;
  std::int64_t sample_time_ = std::numeric_limits<std::int32_t>::min();
  std::int64_t release_time_ = 0;
};

}  // namespace peerex
