#pragma once

#include <boost/circular_buffer.hpp>

#include "runtime/realtime/plant_socket.h"

namespace peerex {

/// Frames that the emulator has delivered and that wait for a thread to send them. Receivers of control and setpoint
/// frames are served first, so that a status frame to every node of the plant does not delay them.
class TransmitQueue {
 public:
  explicit TransmitQueue(std::size_t node_count) : receivers_(node_count) {
    for (auto& queue : queues_) queue.set_capacity(node_count);
  }

  /// Returns the queued copy of the payload, which is empty if the receiver's buffer is full.
  std::span<std::byte> add_frame(NodeId node, const FrameItem& item, ByteView payload) {
    Receiver& receiver = receivers_[node];
    if (receiver.items.size() > kMaxBytesPerReceiver) return {};
    const std::size_t priority = item.traffic_class <= TrafficClass::kSetpoint ? 0 : 1;
    if (!std::exchange(receiver.is_queued[priority], true)) queues_[priority].push_back(node);
    for (const ByteView part : {get_bytes(item), payload})
      receiver.items.insert(receiver.items.end(), part.begin(), part.end());
    return std::span(receiver.items).last(payload.size());
  }

  [[nodiscard]] bool is_empty() const { return queues_[0].empty() && queues_[1].empty(); }

  /// Moves all frames of the next receiver to the pending datagrams of `socket`. Requires !is_empty().
  void move_frames(PlantSocket& socket, ProcessIndex source) {
    const std::size_t priority = queues_[0].empty() ? 1 : 0;
    const NodeId node = queues_[priority].front();
    queues_[priority].pop_front();
    Receiver& receiver = receivers_[node];
    receiver.is_queued[priority] = false;
    visit_frame_items(receiver.items, [&](const FrameItem& item, const std::byte* payload) {
      add_frame_item(socket, {source, node}, item, payload);
    });
    receiver.items.clear();
  }

 private:
  static constexpr std::size_t kMaxBytesPerReceiver = 1 << 20;

  struct Receiver {
    std::vector<std::byte> items;
    std::array<bool, 2> is_queued{};
  };

  std::vector<Receiver> receivers_;
  std::array<boost::circular_buffer<NodeId>, 2> queues_;
};

}  // namespace peerex
