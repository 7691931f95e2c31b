#include "checker/setpoint/request_log.h"

#include <algorithm>
#include <map>
#include <unordered_map>
#include <utility>

namespace peerex {
namespace {

constexpr std::size_t kQueueCapacity = 128;

/// By gateway and unit: from the sending of each request to its reply, in the order of sending.
using RequestQueues = std::map<std::pair<NodeId, UnitId>, std::vector<TimeInterval>>;

bool was_queued(const ClientReply& reply) { return reply.reason != ReplyReason::kOverloaded; }

/// Replaces the notices by RequestAttempt::is_overtaken.
void apply_order_notices(std::vector<RequestAttempt>& attempts) {
  const auto is_notice_row = [](const RequestAttempt& attempt) { return is_order_notice(attempt.request.kind); };
  if (std::ranges::none_of(attempts, is_notice_row)) return;
  std::map<std::tuple<NodeId, UnitId, std::uint64_t>, std::vector<RequestAttempt*>> unmarked_attempts;
  for (RequestAttempt& attempt : attempts) {
    auto& earlier_attempts = unmarked_attempts[{attempt.gateway, attempt.request.unit, attempt.request.request_key}];
    if (!is_notice_row(attempt)) {
      earlier_attempts.push_back(&attempt);
      continue;
    }
    for (RequestAttempt* earlier : std::exchange(earlier_attempts, {}))
      earlier->is_overtaken |= earlier->replied_ns >= attempt.sent_ns;
  }
  std::erase_if(attempts, is_notice_row);
}

/// `attempts` includes the reads, and `queues` has the requests that precede them.
void set_queue_starts(std::span<RequestAttempt> attempts, RequestQueues& queues) {
  for (RequestAttempt& attempt : attempts) {
    std::vector<TimeInterval>& queue = queues[{attempt.gateway, attempt.request.unit}];
    if (was_queued(attempt.reply)) {
      queue.push_back({attempt.sent_ns, attempt.replied_ns});
      continue;
    }
    // An unknown result is decided on arrival, but is sent only once the gateway has synced its id.
    const TimeNs decision_ns = attempt.is_refused() ? attempt.replied_ns : attempt.sent_ns;
    std::erase_if(queue, [&](const TimeInterval& request) { return request.end_ns < decision_ns; });
    if (queue.size() >= kQueueCapacity) attempt.queue_start_ns = queue[queue.size() - kQueueCapacity].start_ns;
  }
}

}  // namespace

std::vector<RequestAttempt> read_request_attempts(const StoredRun& run, std::vector<RequestAttempt> attempts) {
  const Layout& layout = run.get_layout();
  const TimeInterval window = run.get_window();
  std::unordered_map<std::uint64_t, std::size_t> attempt_indices;
  for (std::size_t index = 0; index < attempts.size(); ++index) {
    if (!attempts[index].has_reply()) attempt_indices.emplace(attempts[index].request.attempt_id, index);
  }
  visit_rows<RequestRow>(run.get_history(), 0, window, [&](TimeNs time_ns, const RequestRow& row) {
    if (row.request.unit >= layout.unit_count || row.gateway >= layout.get_node_count() ||
        !attempt_indices.emplace(row.request.attempt_id, attempts.size()).second) {
      throw EvidenceError(
          "the request at {} ns has an invalid unit {}, an invalid gateway {} or a repeated attempt_id {}", time_ns,
          row.request.unit, row.gateway, row.request.attempt_id);
    }
    attempts.push_back({.request = row.request,
                        .request_id = {row.request_id.begin(), std::ranges::find(row.request_id, '\0')},
                        .gateway = row.gateway,
                        .sent_ns = time_ns});
  });
  RequestQueues queues;
  for (int index = 0; index < layout.gateway_count; ++index) {
    const NodeId gateway = layout.get_node(NodeRole::kGateway, kNoUnit, index);
    visit_rows<ClientReply>(run.get_history(), gateway, window, [&](TimeNs time_ns, const ClientReply& reply) {
      const auto found = attempt_indices.find(reply.attempt_id);
      const bool precedes_window = found == attempt_indices.end() && window.start_ns > 0;
      if (precedes_window) {
        if (was_queued(reply)) queues[{gateway, reply.unit}].push_back({window.start_ns, time_ns});
        return;
      }
      if (found == attempt_indices.end() && !run.get_damage().empty()) return;
      if (found == attempt_indices.end() || attempts[found->second].has_reply()) {
        throw EvidenceError("the reply of {} at {} ns has attempt_id {}, which no unanswered request has",
                            layout.get_node_name(gateway), time_ns, reply.attempt_id);
      }
      attempts[found->second].replied_ns = time_ns;
      attempts[found->second].reply = reply;
    });
  }
  apply_order_notices(attempts);
  set_queue_starts(attempts, queues);
  std::erase_if(attempts, [](const RequestAttempt& attempt) { return attempt.request.kind == AttemptKind::kRead; });
  return attempts;
}

}  // namespace peerex
