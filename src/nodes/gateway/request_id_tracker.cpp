#include "nodes/gateway/request_id_tracker.h"

#include <boost/align/align_down.hpp>
#include <boost/align/align_up.hpp>

#include "core/request_id.h"

namespace peerex {
namespace {

/// Writes cover whole blocks of 4 KiB, so that successive ones have the same range and can be merged.
constexpr std::uint64_t kSlotsPerBlock = 128;
constexpr std::uint64_t kMaxSlotsPerWrite = 16 * kSlotsPerBlock;

std::uint64_t get_record_key(const ClientRequest& request) {
  return make_record_key(request.unit, request.request_key);
}

}  // namespace

RequestIdTracker::RequestIdTracker(const BootContext& context, Participant& participant)
    : log_(context.disk.read_file(kRequestIdLogPath).value_or(std::vector<std::byte>())),
      exchange_(context, participant, log_),
      state_{.synced_end = log_.get_end()} {}

void RequestIdTracker::begin_step(std::int64_t now, Cycle cycle) {
  state_.cycle = cycle;
  exchange_.receive_frames(now);
  std::erase_if(state_.unrecorded_arrivals, [this](const Arrival& arrival) { return record_arrival(arrival); });
}

void RequestIdTracker::add_request(const ClientRequest& request, std::uint64_t version_limit) {
  if (!has_request_id(request.kind)) return;
  state_.pending_attempts[request.attempt_id] = {request.attempt_id, get_record_key(request), version_limit};
}

void RequestIdTracker::add_arrival(const ClientRequest& request) {
  if (!has_request_id(request.kind)) return;
  const Arrival arrival = state_.pending_attempts.at(request.attempt_id);
  // The first attempt can have ended since the peer last answered.
  exchange_.discard_confirmation(arrival.key);
  if (!record_arrival(arrival)) state_.unrecorded_arrivals.push_back(arrival);
}

bool RequestIdTracker::record_arrival(const Arrival& arrival) {
  if (log_.find_record(arrival.key) == nullptr) {
    if (exchange_.poll_lookup(arrival.key)) return false;
    if (state_.pending_attempts.contains(arrival.attempt_id)) state_.first_attempts[arrival.key] = arrival;
    add_record(arrival.key, arrival.version_limit, RequestIdRecord::kQueued);
  }
  return true;
}

bool RequestIdTracker::is_first_attempt_in_flight(std::uint64_t key) const {
  const auto first = state_.first_attempts.find(key);
  const RequestIdRecord* const record = log_.find_record(key);
  // The record of an earlier attempt can arrive late, and lowers the version.
  return first != state_.first_attempts.end() && record != nullptr && record->version == first->second.version_limit;
}

RequestIdTracker::IdState RequestIdTracker::classify_id(const ClientRequest& request, std::uint64_t unit_version,
                                                        std::optional<std::uint64_t> eviction_limit) {
  const bool is_undeclared = request.kind == AttemptKind::kRetriable;
  const std::uint64_t key = get_record_key(request);
  if ((!is_undeclared && !eviction_limit) || is_first_attempt_in_flight(key)) return IdState::kNew;
  if (const RequestIdRecord* record = log_.find_record(key)) {
    const bool may_be_evicted = (record->flags & RequestIdRecord::kQueued) != 0 && eviction_limit &&
                                round_down_to_tag(record->version) <= *eviction_limit;
    if (may_be_evicted || (is_undeclared && unit_version > record->version)) {
      if ((record->flags & RequestIdRecord::kUnknown) != 0) return IdState::kExpired;
      const std::optional<bool> is_in_flight = exchange_.poll_first_attempt(key);
      if (!is_in_flight) return IdState::kPending;
      return *is_in_flight ? IdState::kNew : IdState::kExpired;
    }
  }
  return exchange_.poll_lookup(key) ? IdState::kPending : IdState::kNew;
}

void RequestIdTracker::send_frames() {
  exchange_.send_frames(std::bind_front(&RequestIdTracker::is_first_attempt_in_flight, this));
}

void RequestIdTracker::add_record(std::uint64_t key, std::uint64_t version, std::uint8_t flags) {
  log_.add_record(key, version, flags, std::max<Cycle>(state_.cycle, 0));
}

void RequestIdTracker::add_binding(const ClientRequest& request, std::uint64_t version) {
  add_record(get_record_key(request), version, RequestIdRecord::kQueued);
}

bool RequestIdTracker::add_reply(const ClientReply& reply) {
  const auto pending = state_.pending_attempts.extract(reply.attempt_id);
  if (pending.empty()) return true;
  const auto first = state_.first_attempts.find(pending.mapped().key);
  if (first != state_.first_attempts.end() && first->second.attempt_id == reply.attempt_id)
    state_.first_attempts.erase(first);
  if (reply.result != SetpointResult::kUnknown) return true;
  // An expired id has had an earlier attempt at an unknown time, so any setpoint can be newer.
  add_record(pending.mapped().key, reply.reason == ReplyReason::kRequestIdExpired ? 0 : pending.mapped().version_limit,
             RequestIdRecord::kUnknown);
  state_.delayed_replies.push_back({reply, log_.get_end()});
  return false;
}

void RequestIdTracker::release_replies(const BestEffortWriter& writer, std::vector<ClientReply>& replies) {
  for (std::deque<DelayedReply>& delayed = state_.delayed_replies;
       !delayed.empty() && (delayed.front().log_end <= state_.synced_end || writer.has_disk_error());
       delayed.pop_front())
    replies.push_back(delayed.front().reply);
}

void RequestIdTracker::update_sync_state(const BestEffortWriter& writer) {
  if (writer.may_have_lost_writes()) {
    state_.synced_end = 0;
    state_.submitted_end.reset();
  }
  if (!state_.submitted_end || writer.is_pending()) return;
  if (!writer.has_failed()) state_.synced_end = *state_.submitted_end;
  state_.submitted_end.reset();
}

void RequestIdTracker::write_changes(BestEffortWriter& writer) {
  if (state_.synced_end == log_.get_end()) return;
  const std::uint64_t first =
      boost::alignment::align_down(std::max(state_.synced_end, log_.get_begin()), kSlotsPerBlock);
  const std::uint64_t first_slot = first % log_.get_capacity();
  const std::uint64_t end = std::min({boost::alignment::align_up(log_.get_end(), kSlotsPerBlock),
                                      first + kMaxSlotsPerWrite, first + log_.get_capacity() - first_slot});
  if (writer.submit_write(kRequestIdLogPath, first_slot * sizeof(RequestIdRecord), log_.encode_slots(first, end)))
    state_.submitted_end = std::min(end, log_.get_end());
}

}  // namespace peerex
