#include "cluster/recovery/run_coordinator.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace peerex {

RunCoordinator::RunCoordinator(CoordinatorOptions options, RunActions& actions, TimeNs now_ns)
    : options_(std::move(options)),
      actions_(actions),
      boot_ns_(now_ns),
      now_ns_(now_ns),
      logs_(options_.station_hosts.size()),
      started_executions_(options_.station_hosts.size(), -1),
      live_hosts_(options_.quorum.get_all_hosts()),
      data_source_(options_.self) {}

void RunCoordinator::set_state(RunState state) {
  state_ = std::move(state);
  due_since_ns_.reset();
  for (int station = 0; station < std::ssize(state_->assignments); ++station) {
    const StationAssignment& assignment = state_->assignments[station];
    const auto running = executions_.find(station);
    if (running != executions_.end() && running->second.number != assignment.execution) {
      if (!running->second.has_result) actions_.stop_execution(station);
      executions_.erase(running);
    }
    if (assignment.incarnation != options_.incarnation || assignment.execution == started_executions_[station])
      continue;
    started_executions_[station] = assignment.execution;
    executions_[station] = {.number = assignment.execution,
                            .used_counts = std::vector<std::int64_t>(state_->assignments.size())};
    actions_.start_execution(station, assignment);
  }
  update_executions();
}

void RunCoordinator::receive_message(HostId sender, const RunMessage& message) {
  if (message.status.incarnation != 0) statuses_[sender] = message.status;
  if (!state_ || message.run_id != state_->run_id) return;
  for (const ExchangeBatch& batch : message.batches) logs_.add_batch(batch);
  for (const auto& [station, result] : message.results) logs_.add_result(station, result);
  update_executions();
  if (!message.requests_data) return;
  RunMessage reply = make_message();
  logs_.add_missing_data(message.status, reply);
  if (!reply.batches.empty() || !reply.results.empty()) actions_.send_message(HostSet().set(sender), reply);
}

void RunCoordinator::publish_exchange(int station, std::string exchange) {
  const std::int64_t index = executions_.at(station).published_count++;
  executions_.at(station).publish_ns = now_ns_;
  const std::vector<std::string>& log = logs_.get_exchanges(station);
  if (index == std::ssize(log)) {
    logs_.add_batch({station, index, {std::move(exchange)}});
    // The preceding exchange is repeated, because a peer that has lost it needs it only now.
    const std::int64_t first_index = std::max<std::int64_t>(index - 1, 0);
    RunMessage message = make_message();
    message.batches.push_back({station, first_index, {log.begin() + first_index, log.end()}});
    actions_.send_message(get_live_peers(), message);
  } else if (log[index] != exchange) {
    actions_.stop_execution(station);
    return finish_execution(station, fmt::format("two executions differ in grid exchange {}", index), {});
  }
  update_executions();
}

void RunCoordinator::log_events(int station, std::string events) {
  Execution& execution = executions_.at(station);
  // The other stations have used exchanges of an earlier execution, which never met these events.
  const bool repeats_exchanges = execution.published_count < std::ssize(logs_.get_exchanges(station));
  if (repeats_exchanges && events != state_->assignments[station].events &&
      discard_counts_[station]++ < kMaxDiscardCount) {
    actions_.stop_execution(station);
    return abandon_execution(station);
  }
  execution.unconfirmed_events = std::move(events);
  update_executions();
}

void RunCoordinator::finish_execution(int station, std::string failure, std::string summary) {
  Execution& execution = executions_.at(station);
  execution.has_result = true;
  execution.used_counts[station] = execution.published_count;
  // The other stations may have used exchanges of an earlier execution that this one has not reached.
  const std::int64_t exchange_count = std::ssize(logs_.get_exchanges(station));
  RunMessage message = make_message();
  StationResult& result = message.results[station] = {execution.number, std::move(failure), std::move(summary),
                                                      exchange_count, execution.round_count};
  for (int source = 0; source < std::ssize(execution.used_counts); ++source)
    result.used_exchanges.push_back(logs_.compute_prefix(source, execution.used_counts[source]));
  logs_.add_result(station, result);
  actions_.send_message(get_live_peers(), message);
  update_executions();
}

void RunCoordinator::update_executions() {
  for (auto& [station, execution] : executions_) {
    if (execution.has_result) continue;
    if (execution.unconfirmed_events == state_->assignments[station].events) {
      execution.unconfirmed_events.reset();
      actions_.confirm_events(station);
    }
    for (; execution.round_count < execution.published_count; ++execution.round_count) {
      const std::optional<ExchangeRound> round = logs_.find_round(execution.round_count, *state_);
      if (!round) break;
      if (execution.is_waiting_for_round()) idle_ns_ += now_ns_ - execution.publish_ns;
      for (std::size_t source = 0; source < round->size(); ++source)
        execution.used_counts[source] += (*round)[source].empty() ? 0 : 1;
      actions_.deliver_round(station, *round);
    }
  }
}

std::optional<RunState> RunCoordinator::plan_state(const HostSet& live_hosts, TimeNs now_ns) {
  live_hosts_ = live_hosts;
  now_ns_ = now_ns;
  send_status(now_ns);
  if (state_ && state_->has_ended()) return std::nullopt;
  if (std::optional<RunState> state = plan_own_change()) return state;
  std::optional<SharedChange> change = state_ ? plan_adoption() : plan_start();
  if (!change && state_) change = plan_end();
  due_since_ns_ = change ? std::optional(due_since_ns_.value_or(now_ns)) : std::nullopt;
  if (!change || now_ns - *due_since_ns_ < change->delay_ns) return std::nullopt;
  return std::move(change->state);
}

void RunCoordinator::send_status(TimeNs now_ns) {
  RunMessage message = make_message();
  PeerStatus& status = message.status = {.incarnation = options_.incarnation, .idle_ns = idle_ns_};
  logs_.describe_content(status);
  status.settled_stations = list_settled_stations(status.result_executions);
  // A host that has just booted has not had the time to hear the others.
  for (std::size_t host = 0; host < options_.quorum.host_count; ++host) {
    if (!live_hosts_[host] && now_ns - boot_ns_ >= options_.failure_timeout_ns) status.failed_hosts.push_back(host);
  }
  const PeerStatus previous = std::exchange(statuses_[options_.self], status);
  const bool is_due = now_ns >= next_status_ns_;
  if (!is_due && previous.failed_hosts == status.failed_hosts && previous.result_executions == status.result_executions)
    return;
  HostSet receivers = get_live_peers();
  if (receivers.none()) return;
  if (is_due) {
    next_status_ns_ = now_ns + kStatusIntervalNs;
    do {
      data_source_ = (data_source_ + 1) % options_.quorum.host_count;
    } while (!receivers[data_source_]);
    message.requests_data = true;
    actions_.send_message(HostSet().set(data_source_), message);
    message.requests_data = false;
    receivers.reset(data_source_);
  }
  actions_.send_message(receivers, message);
}

std::optional<RunState> RunCoordinator::plan_own_change() const {
  std::optional<RunState> state;
  for (int station = 0; state_ && station < std::ssize(state_->assignments); ++station) {
    if (state_->assignments[station].host != options_.self) continue;
    const auto running = executions_.find(station);
    if (running != executions_.end() && !running->second.unconfirmed_events) continue;
    if (!state) state = state_;
    if (running == executions_.end()) {
      assign_to_self(state->assignments[station]);
    } else {
      state->assignments[station].events = *running->second.unconfirmed_events;
    }
  }
  return state;
}

std::optional<RunCoordinator::SharedChange> RunCoordinator::plan_start() const {
  if (live_hosts_ != options_.quorum.get_all_hosts() || statuses_.size() < live_hosts_.count()) return std::nullopt;
  SharedChange change{{.run_id = options_.incarnation}, get_rank_delay_ns()};
  for (const HostId host : options_.station_hosts)
    change.state.assignments.push_back({0, host, statuses_.at(host).incarnation});
  return change;
}

std::optional<RunCoordinator::SharedChange> RunCoordinator::plan_adoption() const {
  for (int station = 0; station < std::ssize(state_->assignments); ++station) {
    const StationAssignment& assignment = state_->assignments[station];
    const auto status = statuses_.find(assignment.host);
    const bool has_restarted = status != statuses_.end() && status->second.incarnation != assignment.incarnation;
    const bool is_lost = has_quorum_lost(assignment.host);
    if (!is_lost && !has_restarted) continue;
    // A host that has restarted recomputes its own stations, unless it cannot reach a quorum.
    SharedChange change{*state_, get_rank_delay_ns() + (is_lost ? 0 : 2 * options_.failure_timeout_ns)};
    assign_to_self(change.state.assignments[station]);
    return change;
  }
  return std::nullopt;
}

std::optional<RunCoordinator::SharedChange> RunCoordinator::plan_end() const {
  // Each station's records are on its host, so that host must have outlived the last station.
  const std::vector<int>& result_executions = statuses_.at(options_.self).result_executions;
  for (int station = 0; station < std::ssize(state_->assignments); ++station) {
    // Unless a quorum has lost that host, each quorum has a member that hears it.
    const auto confirms_station = [&](const auto& entry) {
      return live_hosts_[entry.first] && entry.second.result_executions == result_executions &&
             std::ranges::count(entry.second.settled_stations, station) > 0;
    };
    if (!logs_.has_ended(station, *state_) || std::ranges::none_of(statuses_, confirms_station)) return std::nullopt;
  }
  return SharedChange{{state_->run_id, state_->assignments, logs_.verify_results()}, get_rank_delay_ns()};
}

std::vector<int> RunCoordinator::list_settled_stations(const std::vector<int>& result_executions) const {
  std::vector<int> stations;
  for (int station = 0; state_ && station < std::ssize(state_->assignments); ++station) {
    const StationAssignment& assignment = state_->assignments[station];
    const auto status = statuses_.find(assignment.host);
    if (logs_.has_ended(station, *state_) && live_hosts_[assignment.host] && status != statuses_.end() &&
        status->second.incarnation == assignment.incarnation &&
        (assignment.host == options_.self || status->second.result_executions == result_executions))
      stations.push_back(station);
  }
  return stations;
}

bool RunCoordinator::has_quorum_lost(HostId host) const {
  HostSet reporters;
  for (const auto& [reporter, status] : statuses_)
    reporters[reporter] = live_hosts_[reporter] && std::ranges::count(status.failed_hosts, host) > 0;
  return options_.quorum.is_quorum(reporters);
}

TimeNs RunCoordinator::get_rank_delay_ns() const {
  const auto get_key = [&](HostId host) {
    const auto status = statuses_.find(host);
    return std::tuple(state_ ? std::ranges::count(state_->assignments, host, &StationAssignment::host) : 0,
                      status == statuses_.end() ? 0 : -status->second.idle_ns, host);
  };
  TimeNs delay_ns = 0;
  for (std::size_t host = 0; host < options_.quorum.host_count; ++host) {
    if (live_hosts_[host] && get_key(host) < get_key(options_.self)) delay_ns += kRankDelayNs;
  }
  return delay_ns;
}

void RunCoordinator::assign_to_self(StationAssignment& assignment) const {
  ++assignment.execution;
  assignment.host = options_.self;
  assignment.incarnation = options_.incarnation;
}

}  // namespace peerex
