#include "simulator/timeline/setpoint_clients.h"

#include <fmt/core.h>

#include "core/random.h"

namespace peerex {

SetpointClients::SetpointClients(const Scenario& scenario, HistoryWriter& history)
    : scenario_(scenario), history_(history) {
  for (const Event& event : scenario.events) {
    awaited_request_ids_.insert(event.after_acknowledgement);
    if (!event.request_id.empty() && event.retry_policy == RetryPolicy::kListed)
      ++listed_attempt_counts_[{event.request_id, event.target}];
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

  RequestRow row{.request = {attempt_id, derive_seed(0, request_id), event.value_pu, event.target, event.control_mode},
                 .gateway = event.gateway};
  describe_attempt(event, row.request);
  request_id.copy(row.request_id.data(), row.request_id.size());
  for (int offset = 0; event.gateway == kNoNode && offset < layout.gateway_count; ++offset) {
    row.gateway = layout.get_node(NodeRole::kGateway, kNoUnit, (client_index + offset) % layout.gateway_count);
    if (is_running(row.gateway)) break;
  }
  history_.append(0, event.start_ns, row);
  return row;
}

void SetpointClients::describe_attempt(const Event& event, ClientRequest& request) {
  const Setpoint content{.value_pu = request.value_pu, .mode = request.mode};
  auto found = first_attempts_.find({request.request_key, request.unit});
  if (found == first_attempts_.end()) found = first_attempts_.find({request.request_key, kNoUnit});
  if (found == first_attempts_.end()) {
    request.kind = may_retry(event) ? AttemptKind::kFirst : AttemptKind::kOnly;
    remember_request({request.request_key, request.unit}, {event.start_ns, content});
    return;
  }
  FirstAttempt& first = found->second;
  request.retry_age_ms = std::min<TimeNs>(ceil_div(event.start_ns - first.time_ns, kMillisecond), UINT32_MAX);
  if (first.content && first.content != content) {
    request.kind = AttemptKind::kFirst;
    first.content.reset();
  }
}

bool SetpointClients::may_retry(const Event& event) const {
  if (event.retry_policy != RetryPolicy::kListed) return event.retry_policy == RetryPolicy::kPossible;
  const auto found = listed_attempt_counts_.find({event.request_id, event.target});
  return found != listed_attempt_counts_.end() && found->second > 1;
}

void SetpointClients::remember_request(UnitKey key, const FirstAttempt& attempt) {
  constexpr std::size_t kMaxRequestKeyCount = 250'000;
  if (first_attempts_.emplace(key, attempt).second) request_keys_.push_back(key);
  if (request_keys_.size() > kMaxRequestKeyCount) {
    first_attempts_.erase(request_keys_.front());
    request_keys_.pop_front();
  }
}

std::optional<std::string> SetpointClients::handle_reply(const ClientReply& reply) {
  const auto attempt = awaited_attempts_.extract(reply.attempt_id);
  if (attempt.empty() || reply.result != SetpointResult::kAcknowledged) return std::nullopt;
  return attempt.mapped();
}

}  // namespace peerex
