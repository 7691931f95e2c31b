#include "pubsub/participant.h"

namespace peerex {

Participant::Participant(const ParticipantConfig& config)
    : accepted_frames_(std::make_unique_for_overwrite<AcceptedFrame[]>(kMaxFramesPerStep)),
      publisher_(config),
      topics_(config.topics),
      neighbours_(config),
      alarms_(config.alarms),
      node_(config.node),
      discovery_(config, neighbours_, publisher_),
      liveliness_(config, neighbours_, discovery_) {}

inline void Participant::record_reception(std::size_t index, LanId lan, bool is_first_copy) {
  Neighbour& neighbour = neighbours_.get_neighbours()[index];
  neighbour.reception_steps[lan] = get_step();
  // Only a supervised neighbour restores a LAN. If any frame did, the nodes behind a failed trunk would restore it for
  // each other, and announce for ever.
  if (((down_lans_ >> lan) & 1) != 0 && neighbour.is_supervised()) [[unlikely]] {
    set_down_lans(down_lans_ & ~(1U << lan));
  }
  // The network can repeat the frames of a dead node.
  if (!is_first_copy) return;
  neighbour.assertion_step = get_step();
  if (neighbour.state != NeighbourState::kAlive) [[unlikely]] {
    restore_neighbour(index);
  }
}

inline void Participant::receive_message(const ReceivedFrame& frame, const FrameHeader& header) {
  const std::size_t index = neighbours_.get_index(header.source);
  if (index >= neighbours_.get_neighbours().size()) return;
  const Neighbour& neighbour = neighbours_.get_neighbours()[index];
  const TopicMask topic_bit = get_topic_bit(header.topic);
  if (neighbour.incarnation != header.incarnation) [[unlikely]] {
    if ((neighbour.provisioned_topics & topic_bit) != 0) discovery_.request_announcement(index);
    return;
  }
  if ((neighbour.matched_topics & topic_bit) == 0) return;

  const bool is_first_copy = neighbours_.get_window(index, header.topic).accept_sequence(header.sequence);
  record_reception(index, frame.lan, is_first_copy);
  if (is_first_copy && !is_expired(topics_[static_cast<std::size_t>(header.topic)].qos, header.cycle, get_cycle())) {
    accepted_frames_[accepted_count_++] = {frame.data, frame.size, header.topic};
    accepted_topics_ |= topic_bit;
  }
}

void Participant::receive_frames(std::span<const ReceivedFrame> frames) {
  if (frames.size() > kMaxFramesPerStep) [[unlikely]] {
    alarms_.set_condition({.subject = node_, .alarm = Alarm::kCapacityExceeded, .active = 1});
    frames = frames.first(kMaxFramesPerStep);
  }
  neighbours_.prefetch_control_state();
  __builtin_prefetch(accepted_frames_.get(), 1);
  accepted_count_ = 0;
  for (const ReceivedFrame& frame : frames) {
    if (!validate_frame(frame.get_payload())) continue;
    const auto header = load_value<FrameHeader>(frame.data);
    if (header.topic == Topic::kAnnouncement) [[unlikely]] {
      receive_announcement(frame);
    } else {
      receive_message(frame, header);
    }
  }
}

void Participant::receive_announcement(const ReceivedFrame& received) {
  const DecodedFrame frame = split_frame(received.get_payload());
  const Discovery::Reception reception = discovery_.process_announcement(frame, received.lan);
  if (reception == Discovery::Reception::kDiscarded) return;
  ++announcement_count_;
  timer_step_ = discovery_step_ = get_step();
  const std::size_t index = neighbours_.get_index(frame.header.source);
  if (index >= neighbours_.get_neighbours().size()) return;
  if (reception == Discovery::Reception::kNewIncarnation) restore_neighbour(index);
  record_reception(index, received.lan, reception != Discovery::Reception::kSecondCopy);
}

void Participant::restore_neighbour(std::size_t index) {
  liveliness_.restore_neighbour(index, get_step());
  timer_step_ = liveliness_step_ = get_step();
}

void Participant::set_down_lans(LanMask down_lans) {
  down_lans_ = down_lans;
  discovery_.set_down_lans(down_lans);
  timer_step_ = discovery_step_ = get_step();
}

void Participant::run_timers() {
  if (get_step() >= liveliness_step_) {
    liveliness_step_ = liveliness_.check_leases(get_step());
    const LanMask down_lans = down_lans_ | liveliness_.get_silent_lans();
    if (down_lans != down_lans_) set_down_lans(down_lans);
  }
  if (get_step() >= discovery_step_) discovery_step_ = discovery_.run_timers();
  timer_step_ = std::min(liveliness_step_, discovery_step_);
}

const Neighbour* Participant::find_discovered_neighbour(NodeId node) const {
  const std::span<const Neighbour> neighbours = neighbours_.get_neighbours();
  const std::size_t index = neighbours_.get_index(node);
  return index < neighbours.size() && neighbours[index].is_discovered ? &neighbours[index] : nullptr;
}

bool Participant::is_alive(NodeId node) const {
  const Neighbour* neighbour = find_discovered_neighbour(node);
  return neighbour != nullptr && neighbour->state != NeighbourState::kDead && !liveliness_.is_isolated();
}

std::optional<std::uint64_t> Participant::find_incarnation(NodeId node) const {
  const Neighbour* neighbour = find_discovered_neighbour(node);
  return neighbour != nullptr ? std::optional(neighbour->incarnation) : std::nullopt;
}

}  // namespace peerex
