#include "simulator/timeline/setpoint_clients.h"

#include <fmt/core.h>

#include "core/random.h"
#include "core/request_id.h"

namespace peerex {

SetpointClients::SetpointClients(const Scenario& scenario, HistoryWriter& history)
    : scenario_(scenario), history_(history) {
  for (const Event& event : scenario.events) {
    awaited_request_ids_.insert(event.after_acknowledgement);
    if (!event.request_id.empty()) ++listed_attempt_counts_[{event.request_id, event.target}];
  }
}

RequestRow SetpointClients::send_request(const Event& event, int client_index,
                                         const std::function<bool(NodeId)>& is_running) {
  const Layout& layout = scenario_.plant.layout;
  const std::uint64_t attempt_id = ++attempt_count_;
  // The cycle keeps generated ids distinct from those of an earlier run on the same stores.
  const TimingConfig& timing = scenario_.plant.timing;
  const Cycle cycle = timing.first_cycle + event.start_ns / from_us(timing.cycle_us);
  const std::string request_id =
      event.request_id.empty() ? fmt::format("auto-{}-{}", cycle, attempt_id) : event.request_id;
  if (awaited_request_ids_.contains(request_id)) awaited_attempts_.emplace(attempt_id, request_id);

  const AttemptKind kind = get_attempt_kind(event);
  RequestRow row{
      .request = {attempt_id, derive_seed(0, request_id), event.value_pu, event.target, event.control_mode, kind,
                  compares_version(kind) ? parse_version_hash(request_id) : parse_version_tag(request_id)},
      .gateway = event.gateway};
  request_id.copy(row.request_id.data(), row.request_id.size());
  for (int offset = 0; event.gateway == kNoNode && offset < layout.gateway_count; ++offset) {
    row.gateway = layout.get_node(NodeRole::kGateway, kNoUnit, (client_index + offset) % layout.gateway_count);
    if (is_running(row.gateway)) break;
  }
  history_.append(0, event.start_ns, row);
  return row;
}

AttemptKind SetpointClients::get_attempt_kind(const Event& event) const {
  if (event.is_read) return AttemptKind::kRead;
  if (event.retry_policy == RetryPolicy::kPossible) return AttemptKind::kRetriable;
  if (event.request_id.empty() || event.retry_policy == RetryPolicy::kImpossible) return AttemptKind::kAnonymous;
  if (event.retry_policy == RetryPolicy::kFirst) return AttemptKind::kFirst;
  if (event.retry_policy == RetryPolicy::kRetry) return AttemptKind::kRetry;
  if (event.retry_policy == RetryPolicy::kAbandoned) return AttemptKind::kAbandoned;
  if (event.retry_policy == RetryPolicy::kConditional) return AttemptKind::kConditional;
  if (event.retry_policy == RetryPolicy::kExpired) return AttemptKind::kExpired;
  if (event.retry_policy == RetryPolicy::kOvertaken) return AttemptKind::kOvertaken;
  if (event.retry_policy == RetryPolicy::kShed) return AttemptKind::kShed;
  if (event.retry_policy == RetryPolicy::kNone) return AttemptKind::kOnly;
  const auto found = listed_attempt_counts_.find({event.request_id, event.target});
  return found != listed_attempt_counts_.end() && found->second > 1 ? AttemptKind::kRetriable : AttemptKind::kOnly;
}

std::optional<std::string> SetpointClients::handle_reply(const ClientReply& reply) {
  const auto attempt = awaited_attempts_.extract(reply.attempt_id);
  if (attempt.empty() || reply.result != SetpointResult::kAcknowledged) return std::nullopt;
  return attempt.mapped();
}

}  // namespace peerex
