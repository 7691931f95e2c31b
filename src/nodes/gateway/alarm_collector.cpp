#include "nodes/gateway/alarm_collector.h"

#include "config/alarm_names.h"
#include "core/state_archive.h"

namespace peerex {
namespace {

/// Bounds the rate of the replies. With the log's frames, it leaves a quarter of the flow's tokens for the publisher.
constexpr int kMaxRequestsPerStep = 6;
constexpr int kMaxLogFramesPerReply = get_topic_spec(Topic::kAlarm).burst_frames;
/// Allows one lost request. With the wait for a status, a missed alarm makes a view stale sooner than silence does.
constexpr StepIndex kMaxEventWaitCycles = StepIndex{2} * kStatusPeriodCycles;

std::uint32_t hash_incarnation(std::uint64_t incarnation) { return static_cast<std::uint32_t>(incarnation); }

bool continues_at(const AlarmMessage& message, std::uint64_t index) {
  return message.first_index <= index && index <= message.end_index;
}

}  // namespace

AlarmCollector::AlarmCollector(const BootContext& context, NodeCore& core)
    : plant_(context.plant),
      node_(context.node),
      core_(core),
      store_(context),
      streams_(plant_.layout.get_node_count()) {
  for (const AlarmLogEntry& entry : get_log().list_entries()) {
    Stream& stream = streams_[entry.observer];
    if (std::exchange(stream.incarnation_hash, entry.incarnation_hash) != entry.incarnation_hash)
      stream.log_sequence = 0;
    // After a gap the node is asked again, because the other gateway may lack the same events.
    if (entry.sequence == stream.log_sequence) ++stream.log_sequence;
  }
  select_stream(node_, context.incarnation).alarms.is_complete = true;
}

void AlarmCollector::step(std::span<const StorageCompletion> completions, bool has_other_disk_error) {
  const Participant& participant = core_.get_participant();
  Reader<AlarmMessage>(participant).for_each(std::bind_front(&AlarmCollector::receive_message, this));
  Reader<StatusMessage>(participant).for_each(std::bind_front(&AlarmCollector::receive_status, this));
  read_own_events();
  send_requests();
  store_.write_changes(completions, core_, has_other_disk_error);
  if (core_.is_status_due()) core_.set_status_detail(get_bytes(get_log().get_arrival_count()));
}

void AlarmCollector::begin_catch_up() {
  for (Stream& stream : streams_) stream.required_event_count = stream.required_arrival_count = kUnknownCount;
}

bool AlarmCollector::has_caught_up_state(NodeId observer) const {
  const Stream& stream = streams_[observer];
  const bool is_overdue = stream.state_sequence < stream.awaited_event_count &&
                          core_.get_participant().get_step() - stream.awaited_since_step > kMaxEventWaitCycles;
  return stream.alarms.is_complete && stream.state_sequence >= stream.required_event_count && !is_overdue;
}

bool AlarmCollector::has_caught_up_log(NodeId observer) const {
  const Stream& stream = streams_[observer];
  return stream.log_sequence >= stream.required_event_count && peer_log_index_ >= stream.required_arrival_count;
}

AlarmCollector::Stream& AlarmCollector::select_stream(NodeId observer, std::uint64_t incarnation) {
  Stream& stream = streams_[observer];
  if (std::exchange(stream.incarnation_hash, hash_incarnation(incarnation)) != hash_incarnation(incarnation)) {
    stream.log_sequence = 0;
    reset_state(stream);
    if (plant_.layout.get_role(observer) == NodeRole::kGateway) peer_log_index_ = 0;
  }
  return stream;
}

void AlarmCollector::reset_state(Stream& stream) {
  stream.state_sequence = stream.awaited_event_count = 0;
  stream.alarms = {};
  ++revision_;
}

void AlarmCollector::receive_status(const StatusMessage& status, const MessageInfo& info) {
  Stream& stream = select_stream(info.source, info.incarnation);
  if (status.alarm_event_count == stream.state_sequence) {
    // A node that has discarded events still sends each one that raised an active alarm, so only clearings are lost.
    if (status.active_alarm_count != stream.alarms.active_events.size()) {
      reset_state(stream);
    } else if (!std::exchange(stream.alarms.is_complete, true)) {
      ++revision_;
    }
  }
  if (stream.state_sequence >= stream.awaited_event_count) {
    stream.awaited_event_count = status.alarm_event_count;
    stream.awaited_since_step = core_.get_participant().get_step();
  }
  if (status.alarm_event_count > std::min(stream.state_sequence, stream.log_sequence)) queue_request(info.source);
  const bool has_log =
      info.tail.size() == sizeof peer_log_index_ && plant_.layout.get_role(info.source) == NodeRole::kGateway;
  const std::uint64_t arrival_count = has_log ? load_value<std::uint64_t>(info.tail.data()) : 0;
  if (arrival_count > peer_log_index_) log_request_peer_ = info.source;
  // The counts decrease only if the node restarts.
  stream.required_event_count = std::min(stream.required_event_count, status.alarm_event_count);
  stream.required_arrival_count = std::min(stream.required_arrival_count, arrival_count);
}

void AlarmCollector::receive_message(const AlarmMessage& message, const MessageInfo& info) {
  select_stream(info.source, info.incarnation);
  switch (message.kind) {
    case AlarmMessageKind::kNewEvents:
    case AlarmMessageKind::kEventReply:
    case AlarmMessageKind::kActiveAlarmReply:
      return receive_events(info.source, message, decode_alarm_items<AlarmEvent>(info.tail));
    case AlarmMessageKind::kLogRequest:
      return send_log_entries(message.first_index, info.source);
    case AlarmMessageKind::kLogReply:
      if (!continues_at(message, peer_log_index_) || message.end_index == peer_log_index_) return;
      for (const AlarmLogEntry& entry : decode_alarm_items<AlarmLogEntry>(info.tail)) store_.add_entry(entry);
      peer_log_index_ = message.end_index;
      log_request_peer_ = message.is_last != 0 ? std::nullopt : std::optional(info.source);
      return;
    default:  // The publisher and the VersionTracker read the other kinds.
      return;
  }
}

void AlarmCollector::receive_events(NodeId observer, const AlarmMessage& message,
                                    const AlarmItems<AlarmEvent>& events) {
  Stream& stream = streams_[observer];
  const auto previous_sequences = std::pair(stream.state_sequence, stream.log_sequence);
  const bool is_active_list = message.kind == AlarmMessageKind::kActiveAlarmReply;
  if (!is_active_list) {
    for (const AlarmEvent& event : events) {
      store_.add_entry({.first_cycle = plant_.timing.first_cycle,
                        .time_ns = event.time_ns,
                        .incarnation_hash = stream.incarnation_hash,
                        .observer = observer,
                        .sequence = event.sequence,
                        .change = event.change});
    }
    if (continues_at(message, stream.log_sequence)) stream.log_sequence = message.end_index;
  }
  // A list of active alarms skips clearings, and old events would show alarms that have long been cleared.
  const bool suits_state = message.kind == AlarmMessageKind::kNewEvents || is_active_list != stream.alarms.is_complete;
  if (suits_state && continues_at(message, stream.state_sequence)) {
    std::vector<AlarmEvent>& active_events = stream.alarms.active_events;
    for (const AlarmEvent& event : events) {
      if (event.sequence < stream.state_sequence || !is_valid_alarm(plant_, event.change)) continue;
      std::erase_if(active_events,
                    [&](const AlarmEvent& other) { return is_same_condition(other.change, event.change); });
      if (event.change.active != 0) active_events.push_back(event);
    }
    stream.state_sequence = message.end_index;
    stream.alarms.is_complete |= message.is_last != 0;
    ++revision_;
  }
  const bool has_advanced = previous_sequences != std::pair(stream.state_sequence, stream.log_sequence);
  if (message.kind != AlarmMessageKind::kNewEvents && has_advanced &&
      (message.is_last == 0 || stream.log_sequence < message.end_index)) {
    queue_request(observer);
  }
}

void AlarmCollector::read_own_events() {
  const AlarmPublisher& publisher = core_.get_alarm_publisher();
  while (streams_[node_].state_sequence < publisher.get_event_count()) {
    AlarmItems<AlarmEvent> events;
    const AlarmMessage message =
        publisher.list_events(AlarmMessageKind::kNewEvents, streams_[node_].state_sequence, events);
    receive_events(node_, message, events);
  }
}

void AlarmCollector::queue_request(NodeId observer) {
  if (!std::exchange(streams_[observer].is_request_queued, true)) request_queue_.push_back(observer);
}

void AlarmCollector::send_requests() {
  Writer<AlarmMessage> writer(core_.get_participant());
  if (log_request_peer_ && writer.write({.first_index = peer_log_index_, .kind = AlarmMessageKind::kLogRequest},
                                        {.destination = *log_request_peer_})) {
    log_request_peer_.reset();
  }
  for (int count = 0; count < kMaxRequestsPerStep && !request_queue_.empty(); ++count) {
    Stream& stream = streams_[request_queue_.front()];
    const AlarmMessage request =
        stream.alarms.is_complete
            ? AlarmMessage{.first_index = std::min(stream.state_sequence, stream.log_sequence),
                           .kind = AlarmMessageKind::kEventRequest}
            : AlarmMessage{.first_index = stream.state_sequence, .kind = AlarmMessageKind::kActiveAlarmRequest};
    if (!writer.write(request, {.destination = request_queue_.front()})) return;
    stream.is_request_queued = false;
    request_queue_.pop_front();
  }
}

void AlarmCollector::send_log_entries(std::uint64_t first_index, NodeId peer) {
  for (int count = 0; count < kMaxLogFramesPerReply && first_index < get_log().get_arrival_count(); ++count) {
    AlarmItems<AlarmLogEntry> entries;
    const std::uint64_t end_index = get_log().read_arrivals(first_index, entries.capacity(), entries);
    const AlarmMessage reply{first_index, end_index, AlarmMessageKind::kLogReply,
                             end_index == get_log().get_arrival_count()};
    if (!write_alarm_items<AlarmLogEntry>(core_.get_participant(), reply, entries, peer)) return;
    first_index = end_index;
  }
}

template <typename Archive>
void AlarmCollector::serialize(Archive& archive) {
  archive(store_, request_queue_, peer_log_index_, log_request_peer_, revision_);
  archive.transfer_fixed(streams_);
  const auto is_node = [&](NodeId node) { return node < streams_.size(); };
  archive.require(std::ranges::all_of(request_queue_, is_node) && is_node(log_request_peer_.value_or(0)),
                  "an alarm request is for no node");
  for (const Stream& stream : streams_) {
    for (const AlarmEvent& event : stream.alarms.active_events)
      archive.require(is_valid_alarm(plant_, event.change), "an active alarm is invalid");
  }
}
PEEREX_INSTANTIATE_SERIALIZE(AlarmCollector);

}  // namespace peerex
