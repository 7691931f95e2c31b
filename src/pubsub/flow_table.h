#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "config/plant.h"
#include "pubsub/frame.h"
#include "pubsub/topics.h"

namespace peerex {

/// A control bucket fills this much faster than its flow sends; otherwise one late frame would delay all later ones.
inline constexpr double kControlRateFactor = 1.25;

/// The burst of a flow outside the control class includes this many cycles at its rate, which its source shaper leaves
/// unused. They absorb queueing at the source's port and a step of its clock.
inline constexpr int kJitterReserveCycles = 1;

/// Ethernet's smallest frame, 64 bytes, with its preamble and inter-frame gap.
inline constexpr int kMinWireBytes = 84;

/// Returns the size on the wire of a frame, which is padded to kMinWireBytes.
[[nodiscard]] constexpr int get_wire_bytes(int payload_bytes, int frame_overhead_bytes) {
  return std::max(payload_bytes + frame_overhead_bytes, kMinWireBytes);
}

/// One writer's provisioned multicast stream. Control flows never leave their unit.
struct Flow {
  Topic topic = Topic::kSample;
  TrafficClass traffic_class = TrafficClass::kControl;
  NodeId source = kNoNode;
  /// The unit that keys the flow, or kNoUnit.
  UnitId unit = kNoUnit;
  /// Ascending; never contains the source. Empty if the source's only peer would be a second gateway or archive.
  std::vector<NodeId> subscribers;
  /// Sizes and rates are on the wire: they include network.frame_overhead_bytes and padding.
  int max_frame_bytes = 0;
  /// The token bucket of the source shaper, and the contract that switches police on each LAN.
  int burst_bytes = 0;
  double rate_mbit_s = 0;
  /// A control flow sends at most one frame, at its source's release instant, in the steps whose
  /// floor_mod(cycle, period_cycles) equals phase_cycles. Other flows have period_cycles = 0.
  int period_cycles = 0;
  int phase_cycles = 0;
};

/// Every flow of a station, indexed by FlowId and sorted by source.
using FlowTable = std::vector<Flow>;

/// Expands the topic table. Shapers, forwarding tables and delay bounds all derive from the result.
[[nodiscard]] FlowTable build_flow_table(const PlantConfig& plant);

}  // namespace peerex
