#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "config/event.h"
#include "config/plant.h"
#include "pubsub/flow_table.h"

namespace peerex {

/// A frame in transit. The caller owns it, and envelope.size payload bytes follow it in memory.
struct Packet {
  /// The publish call. The frame reaches the source's port after the shaper delay and the stack delay.
  TimeNs publish_time_ns = 0;
  FrameEnvelope envelope;
  /// Opaque to the network.
  std::uint32_t tag = 0;

  [[nodiscard]] ByteView get_payload() const { return {reinterpret_cast<const std::byte*>(this + 1), envelope.size}; }
};

/// The arrival of one copy of a packet.
struct Delivery {
  const Packet* packet = nullptr;
  /// Includes the receiver's stack delay.
  TimeNs arrival_time_ns = 0;
  NodeId receiver = kNoNode;
  TrafficClass traffic_class = TrafficClass::kControl;
  bool is_corrupt = false;
  /// If is_corrupt, the payload bit that the receiver sees inverted.
  std::uint16_t corrupt_bit_index = 0;
};

/// Emulates the links and switches of one LAN. The two LANs share no state, so they can run on different threads.
///
/// The deliveries to each node, and their order, depend neither on how time is divided into advance() calls nor on
/// the interleaving of different sources' send() calls.
class Lan {
 public:
  /// `plant` and `flows` outlive the LAN.
  Lan(const PlantConfig& plant, const FlowTable& flows, LanId lan, std::uint64_t seed);
  ~Lan();

  /// Requires publish_time_ns >= the last advance() limit. Publish times need not ascend from call to call.
  void send(const Packet& packet);

  /// Appends at least every delivery with arrival_time_ns <= limit_ns, in arrival order for each receiver and class.
  /// Requires that every packet published before limit_ns has been sent.
  void advance(TimeNs limit_ns, std::vector<Delivery>& deliveries);

  /// Replaces the set of active events at the last advance() limit. `events` are in start order and stay valid until
  /// the next call. The LAN acts on isolate, babble, link_down, link_noise and switch_reboot, and on crash, which
  /// discards what the node has not yet transmitted.
  void set_active_events(std::span<const Event* const> events);

  /// The LAN holds no reference to a packet of `traffic_class` published before the result. O(queued packets).
  [[nodiscard]] TimeNs find_oldest_publish_time(TrafficClass traffic_class) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace peerex
