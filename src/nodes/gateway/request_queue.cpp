#include "nodes/gateway/request_queue.h"

#include <algorithm>

namespace peerex {
namespace {

static_assert(kVersionTicksPerCycle > kMaxRequestsPerPoll);
/// Leaves half of the range below 2^53 for counting, whatever the clocks say.
constexpr std::uint64_t kMaxTimeVersion = std::uint64_t{1} << 52;
/// For this long after a first attempt was sent, any quorum reports a retry that has overtaken it. Later, restarts or
/// the other gateway's next polls can have erased that knowledge.
constexpr std::int64_t kPollMemoryCycles = 5;

ClientReply make_reply(const ClientRequest& request, std::uint64_t version, SetpointResult result, ReplyReason reason) {
  return {request.attempt_id, version, request.unit, result, reason};
}

}  // namespace

ClientReply make_unwritten_reply(const ClientRequest& request, ReplyReason reason) {
  return make_reply(request, 0,
                    request.kind == AttemptKind::kOnly ? SetpointResult::kRefused : SetpointResult::kUnknown, reason);
}

const SetpointReply::Item* RequestQueue::Vote::find_item(std::uint64_t request_key) const {
  const auto item = std::ranges::find(items, request_key, [](const auto& other) { return other.entry.request_key; });
  return item == items.end() ? nullptr : &*item;
}

RequestQueue::RequestQueue(const PlantConfig& plant, int gateway_index)
    : cycle_ns_(from_us(plant.timing.cycle_us)),
      gateway_count_(plant.layout.gateway_count),
      gateway_index_(gateway_index) {}

bool RequestQueue::add_request(const ClientRequest& request, std::int64_t arrival_time, std::int64_t now) {
  if (attempts_.size() == kCapacity) return false;
  attempts_.push_back({.request = request, .arrival_time = arrival_time, .deadline = now + kReadTimeoutCycles});
  return true;
}

void RequestQueue::add_reply(std::size_t controller_index, Cycle cycle, const SetpointReply& reply,
                             const SetpointReply::Items& items) {
  std::vector<Vote>& votes = votes_[controller_index];
  if (attempts_.empty() || (!votes.empty() && reply.poll_number <= votes.back().reply.poll_number)) return;
  if (votes.size() == kSetpointLifespanCycles) votes.erase(votes.begin());
  votes.push_back({cycle, reply, items});
}

RequestQueue::Poll RequestQueue::advance_requests(std::int64_t now, std::vector<ClientReply>& results) {
  SetpointPoll header{.poll_number = now};
  SetpointPoll::Items items;
  bool has_quorum = false;
  for (auto attempt = attempts_.begin(); attempt != attempts_.end();) {
    const ClientRequest& request = attempt->request;
    const bool is_reading = attempt->version == 0;
    // Waiting behind requests that make progress is no reason for a timeout.
    if (is_reading && has_quorum) attempt->deadline = now + kReadTimeoutCycles;

    std::optional<ClientReply> result;
    if (now <= attempt->deadline) {
      result = advance_attempt(*attempt, now);
      has_quorum |= result && result->result == SetpointResult::kAcknowledged;
    } else if (is_reading) {
      result = make_unwritten_reply(request, ReplyReason::kNoQuorum);
      if (attempt->is_contended) result->result = SetpointResult::kUnknown;
    } else {
      result = make_reply(request, attempt->version, SetpointResult::kUnknown, ReplyReason::kTimeout);
    }
    if (result) {
      results.push_back(*result);
      attempt = attempts_.erase(attempt);
      continue;
    }
    if (items.size() < kMaxRequestsPerPoll) {
      if (!attempt->first_poll_number) attempt->first_poll_number = now;
      if (attempt->is_contended && attempt->reserved_version != attempt->version)
        header.contended_mask |= 1U << items.size();
      items.push_back({{{attempt->version, request.value_pu, request.mode}, request.request_key}, attempt->read_cycle});
    }
    ++attempt;
  }
  if (attempts_.empty()) {
    for (std::vector<Vote>& votes : votes_) votes.clear();
  }
  return {header, items};
}

RequestQueue::Votes RequestQueue::find_quorum(const Votes& votes, std::size_t size) {
  for (std::size_t end = votes.size(); end >= size; --end) {
    if (votes[end - 1]->cycle - votes[end - size]->cycle <= kVoteWindowCycles) {
      return {votes.nth(end - size), votes.nth(end)};
    }
  }
  return {};
}

RequestEntry RequestQueue::select_entry(std::uint64_t request_key, const Votes& votes) {
  RequestEntries entries;
  for (const Vote* vote : votes) {
    const SetpointReply::Item* item = vote->find_item(request_key);
    if (item != nullptr && item->entry.version != 0) entries.push_back(item->entry);
  }
  // A controller that hears no peer keeps an entry which the other three have replaced and will never vote for.
  return entries.empty() ? RequestEntry{} : select_plurality(entries);
}

bool RequestQueue::is_excluded_by_entry(const Attempt& attempt, const Votes& votes, const RequestEntry& entry,
                                        std::int64_t now) const {
  const auto synced_count = std::ranges::count_if(votes, [&](const Vote* vote) {
    const SetpointReply::Item* item = vote->find_item(entry.request_key);
    return item != nullptr && item->entry == entry && item->is_synced != 0;
  });
  // An attempt that was read before `entry` can have been applied by the fourth controller.
  return attempt.request.kind != AttemptKind::kRetry && synced_count >= kQuorumSize &&
         entry.version < get_first_version(votes[1]->cycle - (now - attempt.arrival_time));
}

bool RequestQueue::is_reserved(const RequestEntry& entry, const Votes& votes) {
  Votes synced_votes;
  for (const Vote* vote : votes) {
    const SetpointReply::Item* item = vote->find_item(entry.request_key);
    if (item != nullptr && item->entry == entry && item->is_entry_synced != 0) synced_votes.push_back(vote);
  }
  return !find_quorum(synced_votes, kQuorumSize).empty();
}

bool RequestQueue::is_committed(const Attempt& attempt, const Votes& votes) {
  Votes synced_votes;
  Votes fenced_votes;
  for (const Vote* vote : votes) {
    const SetpointReply::Item* item = vote->find_item(attempt.request.request_key);
    if (item == nullptr || item->entry.version != attempt.version || item->is_synced == 0) continue;
    synced_votes.push_back(vote);
    if (vote->reply.fenced_version >= attempt.version) fenced_votes.push_back(vote);
  }
  // Without the fourth vote, only the fence shows that the fourth controller does not drive with an older setpoint.
  return !find_quorum(synced_votes, kControllersPerUnit).empty() || !find_quorum(fenced_votes, kQuorumSize).empty();
}

RequestQueue::Votes RequestQueue::collect_votes(const Attempt& attempt, Cycle max_cycle) const {
  Votes votes;
  if (!attempt.first_poll_number) return votes;
  for (const std::vector<Vote>& replies : votes_) {
    const auto vote =
        std::find_if(replies.rbegin(), replies.rend(), [&](const Vote& other) { return other.cycle <= max_cycle; });
    if (vote == replies.rend() || vote->reply.poll_number < *attempt.first_poll_number) continue;
    votes.insert(std::ranges::upper_bound(votes, vote->cycle, {}, &Vote::cycle), &*vote);
  }
  return votes;
}

std::optional<ClientReply> RequestQueue::advance_attempt(Attempt& attempt, std::int64_t now) {
  const ClientRequest& request = attempt.request;
  Votes votes = collect_votes(attempt, kNever);
  // The votes over a slow path form a quorum only with the earlier votes over the faster ones.
  if (votes.size() >= kQuorumSize && find_quorum(votes, kQuorumSize).empty())
    votes = collect_votes(attempt, votes[votes.size() - kQuorumSize]->cycle + kVoteWindowCycles);
  for (const Vote* vote : votes) {
    const SetpointReply::Item* item = vote->find_item(request.request_key);
    attempt.is_contended |= item != nullptr && (attempt.version == 0 || item->entry.version != attempt.version);
  }
  const RequestEntry known_entry = select_entry(request.request_key, votes);
  const bool has_conflict =
      known_entry.version != 0 && known_entry.content_hash != hash_content(request.mode, request.value_pu);
  if (attempt.is_contended && is_reserved(known_entry, votes)) attempt.reserved_version = known_entry.version;

  if (attempt.version == 0) {
    const Votes quorum = find_quorum(votes, kQuorumSize);
    if (quorum.empty()) return std::nullopt;
    if (!has_conflict) return finish_read(attempt, quorum, known_entry.version, now);
    if (is_excluded_by_entry(attempt, votes, known_entry, now))
      return make_reply(request, 0, SetpointResult::kRefused, ReplyReason::kRequestIdConflict);
  }
  if (has_conflict)
    return make_reply(request, attempt.version, SetpointResult::kUnknown, ReplyReason::kRequestIdConflict);
  // A concurrent attempt of the same request may have reached the controllers first.
  if (known_entry.version != 0) attempt.version = known_entry.version;
  if (is_committed(attempt, votes)) {
    return make_reply(request, attempt.version, SetpointResult::kAcknowledged, ReplyReason::kNone);
  }
  // A controller that lags can report a retry's version which the others have evicted and will never vote for.
  const auto has_evicted_request = [&](const Vote* vote) { return attempt.version < vote->reply.eviction_version; };
  if (std::ranges::none_of(votes, has_evicted_request)) return std::nullopt;
  return make_reply(request, attempt.version, SetpointResult::kUnknown, ReplyReason::kRequestIdExpired);
}

std::optional<ClientReply> RequestQueue::finish_read(Attempt& attempt, const Votes& quorum, std::uint64_t known_version,
                                                     std::int64_t now) {
  attempt.read_cycle = quorum[kQuorumSize / 2]->cycle;
  attempt.deadline = kNever;
  std::uint64_t eviction_version = 0;
  for (const Vote* vote : quorum) {
    attempt.deadline = std::min(attempt.deadline, vote->reply.poll_number + kSetpointLifespanCycles);
    last_version_ = std::max(last_version_, vote->reply.version);
    eviction_version = std::max(eviction_version, vote->reply.eviction_version);
  }
  attempt.version = known_version;
  if (known_version != 0) return std::nullopt;

  if (attempt.request.retry_age_ms > 0) {
    // The age was measured before the request waited in this queue.
    const Cycle age_cycles =
        ceil_div(attempt.request.retry_age_ms * kMillisecond, cycle_ns_) + now - attempt.arrival_time;
    if (get_first_version(attempt.read_cycle - age_cycles) < eviction_version) {
      return make_reply(attempt.request, 0, SetpointResult::kUnknown, ReplyReason::kRequestIdExpired);
    }
  }
  // An entry that only the fourth controller has can still spread and be acknowledged.
  const AttemptKind kind = attempt.request.kind;
  attempt.is_contended |=
      kind == AttemptKind::kRetry || (kind == AttemptKind::kFirst && now - attempt.arrival_time > kPollMemoryCycles);
  const std::uint64_t next_version = (last_version_ / gateway_count_ + 1) * gateway_count_;
  // The latest vote follows the read of an uncontended attempt, whose version is applied at once and must be the lower.
  const Cycle cycle = attempt.is_contended ? quorum.back()->cycle : attempt.read_cycle;
  last_version_ = std::max(next_version, get_first_version(cycle)) + gateway_index_;
  attempt.version = last_version_;
  return std::nullopt;
}

std::uint64_t RequestQueue::get_first_version(Cycle cycle) const {
  const std::uint64_t versions_per_cycle = std::uint64_t{kVersionTicksPerCycle} * gateway_count_;
  const auto max_cycle = static_cast<Cycle>(kMaxTimeVersion / versions_per_cycle);
  return std::clamp(cycle, Cycle{0}, max_cycle) * versions_per_cycle;
}

}  // namespace peerex
