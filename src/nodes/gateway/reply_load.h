#pragma once

#include <vector>

#include "config/plant.h"

namespace peerex {

/// The transmission time that the replies to one poll of each polled unit take on the links to a gateway.
class ReplyLoad {
 public:
  ReplyLoad(const PlantConfig& plant, NodeId gateway);

  /// Replaces the unit's previous poll with one that has `item_count` proposals.
  void set_poll(UnitId unit, std::size_t item_count);
  void remove_poll(UnitId unit) { set_reply_bytes(unit, 0); }

  /// Returns the shortest polling period whose replies fit every link from `unit`, on either LAN.
  [[nodiscard]] std::int64_t get_min_period_cycles(UnitId unit) const;

  template <typename Archive>
  void serialize(Archive& archive) {
    for (Link& link : links_) archive(link.reply_bytes);
    for (Unit& unit : units_) archive(unit.reply_bytes);
  }

 private:
  struct Link {
    double capacity_bytes_per_cycle = 0;
    int reply_bytes = 0;
  };

  struct Unit {
    /// Into links_, once for each controller whose replies cross the link.
    std::vector<std::size_t> link_indices;
    int reply_bytes = 0;
  };

  void set_reply_bytes(UnitId unit, int reply_bytes);

  int frame_overhead_bytes_;
  std::vector<Link> links_;
  std::vector<Unit> units_;
};

}  // namespace peerex
