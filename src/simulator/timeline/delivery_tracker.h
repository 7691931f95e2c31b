#pragma once

#include <algorithm>
#include <bitset>
#include <boost/container/small_vector.hpp>
#include <vector>

#include "history/writer.h"
#include "network/lan.h"
#include "simulator/timeline/delivery_totals.h"

namespace peerex {

/// Measures each sample, command and peer state of one unit from its publish call to each subscriber, and writes the
/// unit's DeliverySummary and DeliveryFailure rows.
class alignas(64) DeliveryTracker {
 public:
  /// `history` outlives the tracker.
  DeliveryTracker(const PlantConfig& plant, const FlowTable& flows, UnitId unit, HistoryWriter& history);

  [[nodiscard]] static bool is_tracked(Topic topic) { return topic <= Topic::kPeerState; }

  /// write_rows() calls `observer` for each cycle.
  void set_observer(DeliveryObserver observer) { observer_ = std::move(observer); }

  /// Starts tracking a packet and sets its tag, which is never 0. Ignores packets from before the unit's first cycle.
  void add_message(Packet& packet);

  /// The maxima omit the messages that a node of the unit publishes while it babbles.
  void set_babbling(NodeId node, bool is_babbling) { babbling_nodes_[node - first_node_] = is_babbling; }

  /// Requires a good copy of a packet that add_message() has tagged.
  void add_arrival(const Delivery& delivery, LanId lan) {
    Message& message = get_message(*delivery.packet);
    const std::size_t first_slot = delivery.receiver - first_node_ - message.route.first_subscriber;
    for (std::size_t index = 0; index < delivery.receiver_count; ++index) {
      const TimeNs latency_ns =
          std::min<TimeNs>(delivery.get_arrival_time_ns(index) - message.publish_time_ns, kLost - 1);
      std::uint32_t& first_ns = message.latencies_ns[lan][first_slot + index];
      first_ns = std::min(first_ns, static_cast<std::uint32_t>(latency_ns));
    }
  }

  /// Requires a tagged packet.
  void prefetch_message(const Packet& packet) { prefetch_bytes(get_bytes(get_message(packet))); }
  /// Prefetches the memory for the messages that the nodes of one role publish at time_ns.
  void prefetch_free_messages(TimeNs time_ns) {
    prefetch_bytes(std::as_bytes(std::span(routes_)));
    const Bucket& bucket = get_bucket(first_cycle_index_ + (time_ns - first_start_ns_ >= cycle_ns_));
    prefetch_bytes(std::as_bytes(
        std::span(bucket.data() + bucket.size(), std::min(bucket.capacity() - bucket.size(), kSlotCount))));
  }

  /// Writes the rows of each cycle that ends by resolved_ns. All copies of earlier packets must have been added.
  void write_rows(TimeNs resolved_ns) {
    while (first_start_ns_ + cycle_ns_ <= resolved_ns) write_first_bucket();
  }

 private:
  static constexpr std::uint32_t kLost = DeliveryFailure::kLost;
  /// A tag is the low bits of the cycle, followed by the message's one-based index in that cycle.
  static constexpr int kIndexBits = 14;
  static constexpr std::uint32_t kIndexMask = (1U << kIndexBits) - 1;
  /// The subscribers of a control flow lie within this many consecutive NodeIds.
  static constexpr std::size_t kSlotCount = kMaxBridgesPerUnit;

  /// A flow's nodes, as offsets from the unit's first node.
  struct Route {
    std::uint8_t source = 0;
    std::uint8_t first_subscriber = 0;
    /// Bit n: first_subscriber + n subscribes.
    std::uint8_t subscriber_mask = 0;
    std::uint8_t subscriber_count = 0;
  };

  struct Message {
    TimeNs publish_time_ns;
    Route route;
    bool is_sender_babbling;
    std::array<std::array<std::uint32_t, kSlotCount>, kLanCount> latencies_ns;
  };
  using Bucket = std::vector<Message>;

  [[nodiscard]] Bucket& get_bucket(std::size_t cycle_index) { return buckets_[cycle_index & bucket_mask_]; }
  [[nodiscard]] Message& get_message(const Packet& packet) {
    return get_bucket(packet.tag >> kIndexBits)[(packet.tag & kIndexMask) - 1];
  }
  void grow_buckets();
  void summarize_message(const Message& message, DeliverySummary& summary);
  void add_failures(const Message& message, DeliverySummary& summary);
  [[nodiscard]] DeliveryTotals count_deliveries(const Bucket& bucket) const;
  void write_first_bucket();

  HistoryWriter& history_;
  UnitId unit_;
  NodeId first_node_;
  FlowId first_flow_;
  std::bitset<kControllersPerUnit + kMaxSensorsPerUnit + kMaxBridgesPerUnit> babbling_nodes_;
  TimeNs cycle_ns_;
  TimeNs deadline_ns_;
  /// The oldest cycle without rows.
  std::size_t first_cycle_index_ = 0;
  TimeNs first_start_ns_;
  /// A ring with one bucket for each unresolved cycle.
  boost::container::small_vector<Bucket, 2> buckets_{2};
  std::size_t bucket_mask_ = 1;
  std::vector<Route> routes_;
  DeliveryObserver observer_;
  std::vector<std::pair<TimeNs, DeliveryFailure>> failures_;
};

}  // namespace peerex
