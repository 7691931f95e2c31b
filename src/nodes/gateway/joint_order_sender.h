#pragma once

#include "nodes/gateway/plant_monitor.h"
#include "nodes/messages/joint_order_message.h"

namespace peerex {

/// Computes a JointOrder from the controllers' statuses, and sends it to each unit in a joint mode: periodically, and
/// at once after a new setpoint. It sends nothing while no unit is in such a mode.
class JointOrderSender {
 public:
  /// `participant` and `monitor` outlive this object.
  JointOrderSender(const BootContext& context, Participant& participant, const PlantMonitor& monitor);

  /// Call it once in each step, after the monitor's. `now` counts cycles and never decreases.
  void step(std::int64_t now);

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(next_send_time_, view_revision_, target_);
    archive.transfer_fixed(ordered_versions_);
  }

 private:
  /// Returns the medians of the unit's driving controllers. Sets `status_cycle` unless all of those are silent.
  [[nodiscard]] JointUnit summarize_unit(UnitId unit, std::optional<Cycle>& status_cycle) const;

  const Layout& layout_;
  Participant& participant_;
  const PlantMonitor& monitor_;
  JointCoordinator coordinator_;
  std::int64_t next_send_time_;
  std::uint64_t view_revision_ = 0;
  /// Of the last order. Its version is 0.
  Setpoint target_;
  /// By UnitId, the version that the unit had when it was last sent an order.
  std::vector<std::uint64_t> ordered_versions_;
};

}  // namespace peerex
