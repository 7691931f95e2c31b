#include "nodes/gateway/request_id_exchange.h"

#include "nodes/messages/setpoint_messages.h"

namespace peerex {
namespace {

using Kind = AlarmMessageKind;
using Records = AlarmItems<RequestIdRecord>;

/// Covers the discovery of a running peer, and is shorter than the timeout of a request's binding.
constexpr std::int64_t kPresenceTimeoutCycles = 24;
/// A longer gap between two steps is a pause, in which frames can have been lost.
constexpr std::int64_t kMaxStepGapCycles = 4;
/// Outlasts every attempt that began before the lookup.
constexpr std::int64_t kLookupLifespanCycles = 2 * kSetpointLifespanCycles;
/// About a second of copying, and the ids of three minutes at 20 requests a second.
constexpr std::uint64_t kRecentRecordCount = 4096;
constexpr int kMaxFramesPerReply = get_topic_spec(Topic::kAlarm).burst_frames;

}  // namespace

RequestIdExchange::RequestIdExchange(const BootContext& context, Participant& participant, RequestIdLog& log)
    : participant_(participant),
      log_(log),
      peer_(get_peer_gateway(context.plant.layout, context.node)),
      has_peer_(peer_ != context.node),
      timeout_cycles_(std::int64_t{3} * get_round_trip_cycles(context.plant.timing) + 4),
      state_{.presence_end_time = kPresenceTimeoutCycles, .pushed_end = log.get_end()} {}

void RequestIdExchange::receive_frames(std::int64_t now) {
  const bool was_paused = now - std::exchange(state_.now, now) > kMaxStepGapCycles;
  requested_position_.reset();
  requested_lookups_.clear();
  Reader<AlarmMessage>(participant_).for_each([this](const AlarmMessage& message, const MessageInfo& info) {
    if (info.source == peer_) receive_message(message, info);
  });
  if (was_paused) {
    state_.is_peer_end_known = false;
    state_.presence_end_time = now + kPresenceTimeoutCycles;
  }
  std::erase_if(state_.lookups,
                [&](const auto& entry) { return entry.second.start_time < now - kLookupLifespanCycles; });
}

void RequestIdExchange::receive_message(const AlarmMessage& message, const MessageInfo& info) {
  switch (message.kind) {
    case Kind::kWriteNotices:
      return receive_log_end(message.first_index, info.incarnation);
    case Kind::kIdLogRequest:
      requested_position_ = message.first_index;
      return;
    case Kind::kIdLookup:
      return requested_lookups_.push_back({message.first_index, decode_alarm_items<RequestIdRecord>(info.tail)});
    case Kind::kIdLogRecords:
    case Kind::kIdLookupReply:
      return receive_records(message, info);
    default:
      return;
  }
}

void RequestIdExchange::receive_log_end(std::uint64_t end, std::uint64_t incarnation) {
  if (std::exchange(state_.peer_incarnation, incarnation) != incarnation) {
    state_.old_range = {0, end - std::min(end, kRecentRecordCount)};
    state_.recent_range = {state_.old_range.end, end};
  }
  state_.recent_range.end = std::max(state_.recent_range.end, end);
  state_.is_peer_end_known = true;
  state_.presence_end_time = state_.now + kPresenceTimeoutCycles;
}

void RequestIdExchange::receive_records(const AlarmMessage& message, const MessageInfo& info) {
  const Records records = decode_alarm_items<RequestIdRecord>(info.tail);
  for (std::size_t index = 0; index < records.size(); ++index) {
    const std::uint64_t log_end = log_.get_end();
    if (records[index].is_valid()) log_.merge_record(records[index]);
    const auto lookup = state_.lookups.find(records[index].key);
    if (lookup == state_.lookups.end()) continue;
    if (message.kind == Kind::kIdLookupReply &&
        std::cmp_greater_equal(message.first_index, lookup->second.start_time)) {
      lookup->second.is_answered = true;
      lookup->second.is_in_flight |= (message.end_index >> index & 1U) != 0;
    } else if (log_.get_end() != log_end && lookup->second.is_answered) {
      // That answer preceded the attempt which the peer has now recorded.
      state_.lookups.erase(lookup);
    }
  }
  if (message.kind != Kind::kIdLogRecords || info.incarnation != state_.peer_incarnation) return;
  state_.recent_range.end = std::max(state_.recent_range.end, message.end_index);
  for (PositionRange* range : {&state_.recent_range, &state_.old_range}) {
    if (range->is_empty() || range->begin < message.first_index || range->begin >= message.end_index) continue;
    range->begin = message.end_index;
    state_.next_request_time = state_.now;
  }
}

bool RequestIdExchange::poll_lookup(std::uint64_t key) {
  return !has_copied_log() && !poll_first_attempt(key).has_value();
}

std::optional<bool> RequestIdExchange::poll_first_attempt(std::uint64_t key) {
  if (!has_peer_ || state_.now > state_.presence_end_time) return false;
  if (!state_.is_peer_end_known) return std::nullopt;
  const Lookup& lookup = state_.lookups.try_emplace(key, Lookup{state_.now}).first->second;
  if (!lookup.is_answered && state_.now <= lookup.start_time + timeout_cycles_) return std::nullopt;
  return lookup.is_in_flight;
}

void RequestIdExchange::discard_confirmation(std::uint64_t key) {
  const auto lookup = state_.lookups.find(key);
  if (lookup != state_.lookups.end() && lookup->second.is_in_flight) state_.lookups.erase(lookup);
}

void RequestIdExchange::send_frames(const KeyPredicate& is_in_flight) {
  if (!has_peer_) return;
  if (state_.pushed_end < log_.get_end()) {
    // The peer requests the records that one frame does not hold.
    send_records(std::max(state_.pushed_end, log_.get_end() - std::min(log_.get_end(), Records::capacity())));
    state_.pushed_end = log_.get_end();
  }
  for (const LookupRequest& request : requested_lookups_) send_lookup_reply(request, is_in_flight);
  send_lookups();
  const PositionRange& range = state_.recent_range.is_empty() ? state_.old_range : state_.recent_range;
  if (!range.is_empty() && state_.now >= state_.next_request_time && state_.now <= state_.presence_end_time &&
      write_alarm_items<RequestIdRecord>(participant_, {.first_index = range.begin, .kind = Kind::kIdLogRequest}, {},
                                         peer_))
    state_.next_request_time = state_.now + timeout_cycles_;
  for (int count = 0; requested_position_ && count < kMaxFramesPerReply; ++count)
    requested_position_ = send_records(*requested_position_);
}

void RequestIdExchange::send_lookups() {
  Records keys;
  const auto send_keys = [&] {
    const AlarmMessage message{.first_index = static_cast<std::uint64_t>(state_.now), .kind = Kind::kIdLookup};
    if (!keys.empty()) write_alarm_items<RequestIdRecord>(participant_, message, keys, peer_);
    keys.clear();
  };
  for (const auto& [key, lookup] : state_.lookups) {
    const std::int64_t age_cycles = state_.now - lookup.start_time;
    // Each lookup is repeated once.
    if (!lookup.is_answered && (age_cycles == 0 || age_cycles == timeout_cycles_ / 2)) keys.push_back({.key = key});
    if (keys.size() == keys.capacity()) send_keys();
  }
  send_keys();
}

void RequestIdExchange::send_lookup_reply(const LookupRequest& request, const KeyPredicate& is_in_flight) {
  AlarmMessage message{.first_index = request.send_time, .kind = Kind::kIdLookupReply};
  Records records;
  for (const RequestIdRecord& query : request.keys) {
    if (is_in_flight(query.key)) message.end_index |= std::uint64_t{1} << records.size();
    const RequestIdRecord* const record = log_.find_record(query.key);
    records.push_back(record != nullptr ? *record : RequestIdRecord{.key = query.key});
  }
  write_alarm_items<RequestIdRecord>(participant_, message, records, peer_);
}

std::uint64_t RequestIdExchange::send_records(std::uint64_t first) {
  Records records;
  std::uint64_t end = std::max(first, log_.get_begin());
  for (; end < log_.get_end() && records.size() < records.capacity(); ++end) records.push_back(log_.get_slot(end));
  const bool is_sent = !records.empty() && write_alarm_items<RequestIdRecord>(
                                               participant_, {first, end, Kind::kIdLogRecords}, records, peer_);
  return is_sent ? end : first;
}

}  // namespace peerex
