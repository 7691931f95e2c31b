#include "pubsub/neighbour_table.h"

#include <algorithm>
#include <bit>
#include <tuple>
#include "core/state_archive.h"

namespace peerex {

NeighbourTable::NeighbourTable(const ParticipantConfig& config)
    : local_count_(config.plant.layout.get_node(NodeRole::kGateway, kNoUnit, 0)),
      first_service_node_(local_count_),
      node_count_(config.plant.layout.get_node_count()) {
  const Layout& layout = config.plant.layout;
  const UnitId unit = layout.get_unit(config.node);
  if (unit != kNoUnit) {
    first_local_node_ = layout.get_node(NodeRole::kController, unit, 0);
    local_count_ = layout.get_nodes_per_unit();
  }
  neighbours_.resize(local_count_ + node_count_ - first_service_node_);
  activities_.resize(neighbours_.size());
  unmatched_frames_.resize(neighbours_.size());

  for (std::size_t index = 0; index < neighbours_.size(); ++index) {
    for (const Flow& flow : std::ranges::equal_range(config.flows, get_node(index), {}, &Flow::source)) {
      if (flow.topic == Topic::kAnnouncement || !std::ranges::binary_search(flow.subscribers, config.node)) continue;
      if (flow.traffic_class == TrafficClass::kControl) control_writer_count_ = index + 1;
      const Qos& qos = config.topics[static_cast<std::size_t>(flow.topic)].qos;
      neighbours_[index].provisioned_topics |= get_topic_bit(flow.topic);
      neighbours_[index].lease_cycles = std::min(neighbours_[index].lease_cycles, qos.liveliness_lease_cycles);
    }
  }

  int window_count = 0;
  for (std::size_t topic_index = 0; topic_index < kTopicCount; ++topic_index) {
    bool is_first_writer = true;
    for (int index = 0; index < std::ssize(neighbours_); ++index) {
      if ((neighbours_[index].provisioned_topics & get_topic_bit(static_cast<Topic>(topic_index))) == 0) continue;
      if (is_first_writer) window_offsets_[topic_index] = static_cast<std::int16_t>(window_count - index);
      is_first_writer = false;
      window_count = window_offsets_[topic_index] + index + 1;
    }
  }
  windows_.resize(window_count);
}

std::size_t NeighbourTable::get_hot_size() const {
  if (control_writer_count_ == 0 || !is_inline()) return 0;
  return get_byte_offset(this, activities_.data() + control_writer_count_);
}

NodeId NeighbourTable::get_node(std::size_t index) const {
  if (index < local_count_) return first_local_node_ + index;
  if (index < neighbours_.size()) return first_service_node_ + index - local_count_;
  const std::size_t remote_index = index - neighbours_.size();
  return remote_index < first_local_node_ ? remote_index : remote_index + local_count_;
}

SequenceWindow* NeighbourTable::find_secondary_window(std::size_t index, Topic topic) {
  if ((neighbours_[index].matched_topics & get_topic_bit(topic)) == 0) return nullptr;
  return &windows_[index + window_offsets_[static_cast<std::size_t>(topic)]];
}

void NeighbourTable::record_unmatched_frame(std::size_t index, std::uint64_t incarnation, Topic topic,
                                            std::uint64_t sequence) {
  if (topic != static_cast<Topic>(std::countr_zero(neighbours_[index].provisioned_topics))) return;
  UnmatchedFrame& newest = unmatched_frames_[index];
  if (newest.incarnation != incarnation || newest.sequence < sequence) newest = {incarnation, sequence};
}

void NeighbourTable::match_incarnation(std::size_t index, std::uint64_t incarnation, TopicMask compatible_topics) {
  Neighbour& neighbour = neighbours_[index];
  neighbour.is_discovered = true;
  neighbour.matched_topics = neighbour.provisioned_topics & compatible_topics;
  NeighbourActivity& activity = activities_[index];
  activity.incarnation = incarnation;
  activity.primary_window = {};
  activity.primary_topic = neighbour.get_primary_topic();
  const UnmatchedFrame& delivered = unmatched_frames_[index];
  if (delivered.incarnation == incarnation && neighbour.matched_topics == neighbour.provisioned_topics)
    std::ignore = activity.primary_window.accept_sequence(delivered.sequence);
  for (std::size_t topic_index = 0; topic_index < kTopicCount; ++topic_index) {
    if (SequenceWindow* window = find_secondary_window(index, static_cast<Topic>(topic_index))) *window = {};
  }
}

template <typename Archive>
void NeighbourTable::serialize(Archive& archive) {
  for (std::size_t index = 0; index < neighbours_.size(); ++index) {
    Neighbour& neighbour = neighbours_[index];
    NeighbourActivity& activity = activities_[index];
    bool is_discovered = neighbour.is_discovered;
    LanMask down_paths = neighbour.down_paths;
    archive(neighbour.matched_topics, is_discovered, down_paths, neighbour.liveliness_age_cycles, activity.incarnation,
            activity.primary_window, activity.assertion, activity.receptions, activity.state);
    archive.require((neighbour.matched_topics & ~neighbour.provisioned_topics) == 0,
                    "a matched topic is not provisioned");
    if constexpr (Archive::kIsLoading) {
      neighbour.is_discovered = is_discovered;
      neighbour.down_paths = down_paths;
      activity.primary_topic = neighbour.get_primary_topic();
    }
  }
  archive.transfer_fixed(windows_, unmatched_frames_);
}
PEEREX_INSTANTIATE_SERIALIZE(NeighbourTable);

}  // namespace peerex
