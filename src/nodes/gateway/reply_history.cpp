#include "nodes/gateway/reply_history.h"

#include <algorithm>

namespace peerex {

void ReplyHistory::add_reply(std::size_t controller_index, Cycle cycle, const SetpointReply& reply) {
  std::vector<Vote>& votes = votes_[controller_index];
  if (!votes.empty() && reply.poll_number <= votes.back().reply.poll_number) return;
  if (votes.size() == kSetpointLifespanCycles) votes.erase(votes.begin());
  votes.push_back({cycle, reply});
}

void ReplyHistory::clear_replies() {
  for (std::vector<Vote>& votes : votes_) votes.clear();
}

std::optional<ReplyHistory::Reading> ReplyHistory::find_reading(std::int64_t first_poll_number) const {
  const Votes quorum = find_quorum(select_votes(first_poll_number), kQuorumSize);
  if (quorum.empty()) return std::nullopt;
  Reading reading{.cycle = quorum[kQuorumSize / 2]->cycle, .oldest_poll_number = kNever, .are_all_driving = true};
  for (const Vote* vote : quorum) {
    const SetpointReply& reply = vote->reply;
    reading.highest_version = std::max({reading.highest_version, reply.setpoint.version, reply.bound_version});
    reading.oldest_poll_number = std::min(reading.oldest_poll_number, reply.poll_number);
    reading.are_all_driving &= reply.is_driving != 0;
  }
  std::array setpoints{quorum[0]->reply.setpoint, quorum[1]->reply.setpoint, quorum[2]->reply.setpoint};
  std::ranges::sort(setpoints, {}, &Setpoint::version);
  reading.setpoint = setpoints[kQuorumSize / 2];
  return reading;
}

bool ReplyHistory::is_committed(std::uint64_t version, std::int64_t first_poll_number) const {
  Votes synced_votes;
  Votes witnessed_votes;
  for (const Vote* vote : select_votes(first_poll_number)) {
    if (vote->reply.synced_version < version) continue;
    synced_votes.push_back(vote);
    if (vote->reply.witnessed_version >= version) witnessed_votes.push_back(vote);
  }
  // Without the fourth vote, only the witnesses show that the fourth controller does not drive with an older setpoint.
  return !find_quorum(synced_votes, kControllersPerUnit).empty() || !find_quorum(witnessed_votes, kQuorumSize).empty();
}

ReplyHistory::Votes ReplyHistory::find_quorum(const Votes& votes, std::size_t size) {
  for (std::size_t end = votes.size(); end >= size; --end) {
    if (votes[end - 1]->cycle - votes[end - size]->cycle <= kVoteWindowCycles) {
      return {votes.nth(end - size), votes.nth(end)};
    }
  }
  return {};
}

ReplyHistory::Votes ReplyHistory::collect_votes(std::int64_t first_poll_number, Cycle max_cycle) const {
  Votes votes;
  for (const std::vector<Vote>& replies : votes_) {
    const auto vote =
        std::find_if(replies.rbegin(), replies.rend(), [&](const Vote& other) { return other.cycle <= max_cycle; });
    if (vote == replies.rend() || vote->reply.poll_number < first_poll_number) continue;
    votes.insert(std::ranges::upper_bound(votes, vote->cycle, {}, &Vote::cycle), &*vote);
  }
  return votes;
}

ReplyHistory::Votes ReplyHistory::select_votes(std::int64_t first_poll_number) const {
  Votes votes = collect_votes(first_poll_number, kNever);
  if (votes.size() < kQuorumSize || !find_quorum(votes, kQuorumSize).empty()) return votes;
  // The votes over a slow path form a quorum only with the earlier votes over the faster ones.
  return collect_votes(first_poll_number, votes[votes.size() - kQuorumSize]->cycle + kVoteWindowCycles);
}

}  // namespace peerex
