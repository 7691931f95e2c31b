#pragma once

#include <boost/container/small_vector.hpp>
#include <nlohmann/json_fwd.hpp>

#include "network/hop_event.h"

namespace peerex {

/// The way of one copy of a control message to one subscriber.
class FramePath {
 public:
  /// `events` are all those of the message on `lan`. They and `plant` outlive the path.
  FramePath(const PlantConfig& plant, LanId lan, NodeId source, NodeId receiver, std::span<const HopEvent> events);

  /// Returns kNever if the copy was lost, and 0 if it met the deadline.
  [[nodiscard]] TimeNs get_late_latency_ns() const;
  [[nodiscard]] bool is_cut() const { return last_event_ != nullptr && last_event_->kind == HopEventKind::kCut; }
  /// Returns a member of `lans` in a trace (docs/network.md). Requires get_late_latency_ns() > 0.
  [[nodiscard]] nlohmann::json describe_hops() const;

 private:
  [[nodiscard]] nlohmann::json describe_hop(PortId port) const;

  const PlantConfig& plant_;
  const LanTopology& topology_;
  std::span<const HopEvent> events_;
  /// From the source up to the port of last_event_.
  boost::container::small_vector<PortId, 8> ports_;
  /// The loss or the late delivery, if there was one.
  const HopEvent* last_event_ = nullptr;
};

}  // namespace peerex
