#pragma once

#include <array>
#include <span>
#include <vector>

#include "pubsub/participant_config.h"
#include "pubsub/sequence_window.h"

namespace peerex {

enum class NeighbourState : std::uint8_t { kAlive, kSuspected, kDead };

/// What a participant knows of a node that can share a topic with it.
struct Neighbour {
  /// Meaningful if is_discovered.
  std::uint64_t incarnation = 0;
  /// The step of the last frame that was no duplicate.
  StepIndex assertion_step = 0;
  /// For each LAN, the step of the last valid copy.
  std::array<StepIndex, kLanCount> reception_steps{};
  /// Topics on which the flow table forwards the neighbour's frames to this node.
  TopicMask provisioned_topics = 0;
  /// The provisioned topics that this incarnation announced with compatible QoS.
  TopicMask matched_topics = 0;
  /// The shortest lease of the provisioned topics.
  std::uint16_t lease_cycles = kInfiniteCycles;
  NeighbourState state = NeighbourState::kAlive;
  bool is_discovered : 1 = false;
  LanMask down_paths : kLanCount = 0;
  std::uint8_t probe_count : 4 = 0;

  [[nodiscard]] bool is_supervised() const { return lease_cycles != kInfiniteCycles; }
};

/// The neighbours of a unit's node are the nodes of its unit, the gateways and the archives. The neighbours of a
/// gateway or archive are all nodes. The table has an entry for the node itself, which is never discovered.
///
/// It renumbers the station so that the neighbours have the lowest indices and their state is contiguous.
class NeighbourTable {
 public:
  explicit NeighbourTable(const ParticipantConfig& config);

  /// A bijection on the station's nodes. A NodeId outside the station gives an index outside it.
  [[nodiscard]] std::size_t get_index(NodeId node) const {
    const auto local_index = static_cast<std::size_t>(node - first_local_node_);
    if (local_index < local_count_) [[likely]] {
      return local_index;
    }
    if (node >= node_count_) return node;
    if (node >= first_service_node_) return local_count_ + node - first_service_node_;
    return neighbours_.size() + (node < first_local_node_ ? node : node - local_count_);
  }

  /// The inverse of get_index().
  [[nodiscard]] NodeId get_node(std::size_t index) const;

  [[nodiscard]] std::span<Neighbour> get_neighbours() { return neighbours_; }
  [[nodiscard]] std::span<const Neighbour> get_neighbours() const { return neighbours_; }

  /// Starts to load the state of the periodic control writers, which other nodes' steps have evicted from the cache.
  /// Unless it is inlined, GCC may remove the call as having no effect.
  [[gnu::always_inline]] void prefetch_control_state() const {
    for (const ByteView bytes : {std::as_bytes(std::span(neighbours_.data(), control_writer_count_)),
                                 std::as_bytes(std::span(windows_.data(), control_writer_count_))}) {
      for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes)
        __builtin_prefetch(&bytes[offset], 1);
      if (!bytes.empty()) __builtin_prefetch(&bytes.back(), 1);
    }
  }

  /// Requires that `topic` is provisioned for the neighbour.
  [[nodiscard]] SequenceWindow& get_window(std::size_t index, Topic topic) {
    return windows_[index + window_offsets_[static_cast<std::size_t>(topic)]];
  }

  /// Starts the streams of a new incarnation on those `compatible_topics` that are provisioned.
  void match_incarnation(std::size_t index, std::uint64_t incarnation, TopicMask compatible_topics);

 private:
  static constexpr std::size_t kCacheLineBytes = 64;

  /// The neighbours other than gateways and archives are local_count_ consecutive nodes.
  NodeId first_local_node_ = 0;
  NodeId local_count_;
  NodeId first_service_node_;
  NodeId node_count_;
  /// The neighbours that send to this node in every cycle have indices below it, as do their windows.
  std::size_t control_writer_count_ = 0;
  std::vector<Neighbour> neighbours_;
  /// Grouped by topic.
  std::vector<SequenceWindow> windows_;
  std::array<std::int16_t, kTopicCount> window_offsets_{};
};

}  // namespace peerex
