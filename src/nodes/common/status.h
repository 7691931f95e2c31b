#pragma once

#include <vector>

#include "pubsub/endpoints.h"

namespace peerex {

inline constexpr std::size_t kMaxStatusDetailBytes = 96;

/// Followed by the role-specific detail.
struct StatusMessage {
  static constexpr Topic kTopic = Topic::kStatus;

  /// The steps that the node has run since it booted.
  std::int64_t uptime_cycles = 0;
  std::uint16_t active_alarm_count = 0;
  std::array<std::uint8_t, 2> padding{};
  /// How far the frame's cycle is ahead of the other nodes' clocks. Only sensors measure it.
  std::int32_t clock_lead_cycles = 0;
  /// The changes of the node's alarms since it booted.
  std::uint64_t alarm_event_count = 0;
};
static_assert(int{sizeof(StatusMessage) + kMaxStatusDetailBytes} <= get_topic_spec(Topic::kStatus).max_message_bytes);

/// A node's newest status.
struct NodeStatus {
  std::uint64_t incarnation = 0;
  /// When the node published it, by its own clock.
  Cycle cycle = kNoCycle;
  std::int64_t uptime_cycles = 0;
  StaticVector<std::byte, kMaxStatusDetailBytes> detail;
};

/// A gateway's cache of the status of every other node. A dead node's last status remains.
class StatusTable {
 public:
  StatusTable(const Participant& participant, const Layout& layout)
      : reader_(participant), statuses_(layout.get_node_count()) {}

  /// Adds this step's messages. Call it once in every step.
  void update_cache();

  /// Returns nullptr if no status of `node` has arrived.
  [[nodiscard]] const NodeStatus* find_status(NodeId node) const {
    return node < statuses_.size() && statuses_[node].cycle != kNoCycle ? &statuses_[node] : nullptr;
  }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive.transfer_fixed(statuses_);
  }

 private:
  Reader<StatusMessage> reader_;
  std::vector<NodeStatus> statuses_;
};

}  // namespace peerex
