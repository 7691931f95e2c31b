#include "nodes/common/alarm_publisher.h"

#include "config/schedule.h"
#include "core/state_archive.h"

namespace peerex {
namespace {

constexpr std::size_t kUnitNodeEventCapacity = 1024;
constexpr std::size_t kServiceEventCapacity = 16'384;
/// A failed switch gives every node path alarms in the same cycle. Sent in slots, they leave room in a gateway's
/// receive queue for the status frames that renew its leases.
constexpr StepIndex kSlotCount = 8;
constexpr int kMaxFramesPerStep = get_topic_spec(Topic::kAlarm).burst_frames;

}  // namespace

AlarmPublisher::AlarmPublisher(const BootContext& context, Participant& participant, std::size_t active_capacity)
    : participant_(participant),
      node_(context.node),
      is_service_(context.plant.layout.get_unit(node_) == kNoUnit),
      execution_ns_(get_node_schedule(context.plant, node_).execution_ns),
      recent_events_(is_service_ ? kServiceEventCapacity : kUnitNodeEventCapacity) {
  const Layout& layout = context.plant.layout;
  if (layout.get_role(node_) == NodeRole::kGateway) destination_ = get_peer_gateway(layout, node_);
  active_events_.reserve(active_capacity);
}

void AlarmPublisher::add_change(TimeNs latch_time_ns, const AlarmChange& change) {
  AlarmEvent event{latch_time_ns + execution_ns_, event_count_++, change};
  event.change.is_initial = participant_.get_step() == 0;
  recent_events_.push_back(event);
  if (change.active != 0) {
    active_events_.push_back(event);
  } else {
    std::erase_if(active_events_, [&](const AlarmEvent& other) { return is_same_condition(other.change, change); });
  }
  if (change.alarm != Alarm::kPathDown || is_service_) urgent_count_ = event_count_;
}

bool AlarmPublisher::send_new_events() {
  if (destination_ == node_) return false;
  if (sent_count_ < urgent_count_ || participant_.get_step() % kSlotCount == node_ % kSlotCount)
    sent_count_ = send_events(AlarmMessageKind::kNewEvents, sent_count_, destination_, kMaxFramesPerStep);
  return sent_count_ < event_count_;
}

void AlarmPublisher::answer_requests() {
  Reader<AlarmMessage>(participant_).for_each([this](const AlarmMessage& request, const MessageInfo& info) {
    const int frame_count = is_service_ ? kMaxFramesPerStep : 1;
    if (request.kind == AlarmMessageKind::kEventRequest)
      send_events(AlarmMessageKind::kEventReply, request.first_index, info.source, frame_count);
    if (request.kind == AlarmMessageKind::kActiveAlarmRequest)
      send_events(AlarmMessageKind::kActiveAlarmReply, request.first_index, info.source, frame_count);
  });
}

AlarmMessage AlarmPublisher::list_events(AlarmMessageKind kind, std::uint64_t first_sequence,
                                         AlarmItems<AlarmEvent>& events) const {
  events.clear();
  // The event that raised an active alarm outlasts the ring.
  const std::uint64_t ring_start =
      kind == AlarmMessageKind::kActiveAlarmReply ? event_count_ : event_count_ - recent_events_.size();
  auto active = std::ranges::lower_bound(active_events_, first_sequence, {}, &AlarmEvent::sequence);
  for (; active != active_events_.end() && active->sequence < ring_start; ++active) {
    if (events.size() == events.capacity()) return {first_sequence, active->sequence, kind};
    events.push_back(*active);
  }
  for (std::uint64_t sequence = std::max(first_sequence, ring_start); sequence < event_count_; ++sequence) {
    if (events.size() == events.capacity()) return {first_sequence, sequence, kind};
    events.push_back(recent_events_[sequence - ring_start]);
  }
  return {first_sequence, event_count_, kind, 1};
}

std::uint64_t AlarmPublisher::send_events(AlarmMessageKind kind, std::uint64_t first_sequence, NodeId destination,
                                          int frame_count) {
  AlarmItems<AlarmEvent> events;
  for (int index = 0; index < frame_count; ++index) {
    const AlarmMessage message = list_events(kind, first_sequence, events);
    if (!write_alarm_items<AlarmEvent>(participant_, message, events, destination)) break;
    first_sequence = message.end_index;
    if (message.is_last != 0) break;
  }
  return first_sequence;
}

template <typename Archive>
void AlarmPublisher::serialize(Archive& archive) {
  archive(event_count_, sent_count_, urgent_count_, recent_events_, active_events_);
  archive.require(
      recent_events_.size() <= event_count_ && std::ranges::is_sorted(active_events_, {}, &AlarmEvent::sequence),
      "a node's alarm events are out of sequence");
}
PEEREX_INSTANTIATE_SERIALIZE(AlarmPublisher);

}  // namespace peerex
