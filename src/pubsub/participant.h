#pragma once

#include <vector>

#include "pubsub/flow_table.h"
#include "pubsub/wire.h"

namespace peerex {

struct WriteOptions {
  /// The key. Required where a gateway or archive has one flow for each unit; ignored elsewhere.
  UnitId unit = kNoUnit;
  /// One subscriber of the flow, or kNoNode for all.
  NodeId destination = kNoNode;
  LanMask lans = kBothLans;
  bool is_retransmission = false;
};

/// A frame that passed the checksum, matching, duplicate elimination and lifespan. Valid during one step.
struct AcceptedFrame {
  const std::byte* data = nullptr;
  std::uint16_t size = 0;
  Topic topic = Topic::kSample;
};

/// One node's publish-subscribe endpoint set. Nodes use it through Writer and Reader.
class Participant {
 public:
  [[nodiscard]] Cycle get_cycle() const { return cycle_; }
  [[nodiscard]] bool is_alive(NodeId node) const;
  [[nodiscard]] std::optional<std::uint64_t> find_incarnation(NodeId node) const;
  bool write(Topic topic, ByteView message, ByteView tail, const WriteOptions& options);
  [[nodiscard]] std::span<const AcceptedFrame> get_accepted_frames(Topic topic) const;

 private:
  Cycle cycle_ = 0;
};

}  // namespace peerex
