#include "cluster/replication/station_assigner.h"

#include <algorithm>

#include "cluster/replication/membership.h"

namespace peerex {

void StationAssigner::set_state(SharedState state) {
  if (!state_ || state.executors != state_->executors) due_since_ns_.reset();
  std::erase_if(handovers_,
                [&](const auto& entry) { return state.executors[entry.first] != state_->executors[entry.first]; });
  options_.quorum = state.quorum;
  state_ = std::move(state);
}

void StationAssigner::expire_report(HostId host) {
  const auto report = reports_.find(host);
  if (report == reports_.end()) return;
  report->second.is_ready = false;
  report->second.replica = {.is_ready = false};
}

const HostReport& StationAssigner::update_report(HostReport report, const HostSet& live_hosts, TimeNs now_ns) {
  live_hosts_ = live_hosts;
  now_ns_ = now_ns;
  if (!state_ || !state_->slow_hosts[options_.self] || !report.replica.is_ready) slow_mark_start_ns_ = now_ns;
  report.incarnation = options_.incarnation;
  report.identifier = state_ ? state_->identifier : 0;
  for (const auto& [host, other] : reports_) {
    if (!live_hosts[host] || (state_ && other.identifier != report.identifier)) expire_report(host);
  }
  report.checkpoints.resize(options_.station_hosts.size());
  // A host that has just booted has not had the time to hear the others.
  for (std::size_t host = 0; host < options_.quorum.host_count; ++host) {
    if (!live_hosts[host] && !options_.quorum.removed_hosts[host] && now_ns - boot_ns_ >= options_.failure_timeout_ns)
      report.failed_hosts.push_back(host);
  }
  return reports_[options_.self] = std::move(report);
}

std::optional<SharedState> StationAssigner::plan_state(TimeNs now_ns) {
  if (state_ && (state_->has_ended || !options_.quorum.get_members()[options_.self])) return std::nullopt;
  if (state_) {
    if (SharedState state = plan_own_changes(); state != state_) return state;
    if (SharedState state = plan_transition(); state != state_) return state;
  }
  std::optional<SharedChange> change = state_ ? plan_adoption() : plan_start();
  due_since_ns_ = change ? std::optional(due_since_ns_.value_or(now_ns)) : std::nullopt;
  if (!change || now_ns - *due_since_ns_ < change->delay_ns) return std::nullopt;
  return std::move(change->state);
}

void StationAssigner::request_handover(int station, HostId host) {
  if (!state_) return;
  const auto report = reports_.find(host);
  handovers_[station] = {host, report == reports_.end() ? 0 : report->second.incarnation,
                         now_ns_ + kHandoverTimeoutCount * options_.failure_timeout_ns};
}

bool StationAssigner::yield_station(int station) {
  if (!state_ || state_->executors[station].host != options_.self) return false;
  const std::vector<HostId> hosts = rank_successors(station, true);
  if (hosts.empty()) return false;
  const ReplicaReadiness& replica = reports_.at(hosts.front()).replica;
  if (replica.start_index == 0 && replica.finished_run_number == 0) return false;
  request_handover(station, hosts.front());
  return true;
}

bool StationAssigner::replace_executor(int station, bool is_slow) {
  const HostId self = options_.self;
  if (!state_ || state_->executors[station].host == self || !can_execute(self)) return false;
  if (is_slow && (is_avoided(self) || !reports_.at(self).replica.is_ready)) return false;
  request_handover(station, self);
  // Without the mark, a drained host would return the station at once.
  handovers_[station].marks_executor_slow = is_slow || state_->drained_hosts.contains(self);
  return true;
}

void StationAssigner::leave_slow_host(int station) {
  if (!state_ || state_->executors[station].host != options_.self) return;
  const std::vector<HostId> hosts = rank_successors(station, true);
  if (hosts.empty() || count_stations(hosts.front()) != 0 || is_avoided(hosts.front())) return;
  request_handover(station, hosts.front());
  handovers_[station].drains_executor = count_stations(options_.self) == 1;
}

SharedState StationAssigner::plan_own_changes() {
  const HostId self = options_.self;
  SharedState state = *state_;
  if (change_) change_(state);
  // It must not accompany a new epoch, which it has not seen.
  if (state != state_) return state;
  change_ = nullptr;
  state.incarnations[self] = options_.incarnation;
  if (now_ns_ - slow_mark_start_ns_ >= kSlowMarkTimeoutNs) state.slow_hosts.reset(self);
  std::erase_if(handovers_, [&](const auto& entry) {
    const Handover& handover = entry.second;
    if (handover.incarnation != 0 && handover.incarnation != reports_.at(handover.host).incarnation) return true;
    return !can_execute(handover.host) && now_ns_ >= handover.deadline_ns;
  });
  for (int station = 0; station < std::ssize(state.executors); ++station) {
    const StationExecutor& executor = state_->executors[station];
    std::optional<HostId> host;
    if (executor.host == self && executor.incarnation != options_.incarnation && can_execute(self)) host = self;
    if (const std::optional<HostId> successor = find_better_executor(station)) host = successor;
    if (const auto handover = handovers_.find(station);
        handover != handovers_.end() && can_execute(handover->second.host)) {
      host = handover->second.host;
      if (handover->second.drains_executor) state.drained_hosts.insert(executor.host);
      if (handover->second.marks_executor_slow) state.slow_hosts.set(executor.host);
    }
    if (host) assign_station(state, station, *host);
    // The rank of the other hosts has changed.
    if (host && host != self) break;
  }
  return state;
}

std::optional<HostId> StationAssigner::find_better_executor(int station) const {
  const HostId self = options_.self;
  if (state_->executors[station].host != self) return std::nullopt;
  const std::vector<HostId> hosts = rank_successors(station, true);
  if (hosts.empty()) return std::nullopt;
  const HostReport& own = reports_.at(self);
  const ReplicaReadiness& other = reports_.at(hosts.front()).replica;
  const bool lacks_run = own.checkpoints[station].value_or(CheckpointInfo()).log_index < other.start_index;
  // A replica that has yet to compute its first cycle can be close.
  const bool lags = !own.replica.is_ready && own.replica.start_index == other.start_index && other.start_index != 0 &&
                    own.replica.cycle != 0 && own.replica.cycle + ReplicaReadiness::kMaxLagCycleCount < other.cycle;
  const bool is_drained =
      state_->leaving_hosts[self] || (state_->drained_hosts.contains(self) && !is_avoided(hosts.front()));
  return lacks_run || lags || (is_drained && other.is_ready) ? std::optional(hosts.front()) : std::nullopt;
}

HostSet StationAssigner::find_run_holders() const {
  std::uint64_t start_index = 0;
  for (const auto& [host, report] : reports_) {
    if (live_hosts_[host]) start_index = std::max(start_index, report.replica.start_index);
  }
  HostSet hosts;
  for (const auto& [host, report] : reports_) {
    hosts[host] = live_hosts_[host] && report.is_ready && report.replica.start_index == start_index &&
                  std::ranges::count(report.checkpoints, std::optional<CheckpointInfo>()) == 0;
  }
  return hosts;
}

SharedState StationAssigner::plan_transition() {
  SharedState state = *state_;
  if (find_hosts_in_transition(state).none() || state.leaving_hosts[options_.self]) return state;
  for (int station = 0; station < std::ssize(state.executors); ++station) {
    if (leading_epochs_[station] != state.executors[station].epoch) return state;
  }
  // Only then is the newest replica that of the present run.
  if (!reports_.at(options_.self).replica.is_ready) return state;
  advance_transition(state, find_run_holders());
  if (state.quorum.change_count == state_->quorum.change_count) return state;
  for (int station = 0; station < std::ssize(state.executors); ++station) assign_station(state, station, options_.self);
  return state;
}

std::optional<StationAssigner::SharedChange> StationAssigner::plan_start() const {
  if (live_hosts_ != options_.quorum.get_all_hosts()) return std::nullopt;
  SharedChange change{
      {.identifier = options_.incarnation, .quorum = options_.quorum, .added_hosts = options_.added_hosts},
      options_.self * kRankDelayNs};
  change.state.incarnations.resize(options_.quorum.host_count);
  // A host with an empty disk also gets the reports of added hosts, which options_.quorum may lack.
  for (std::size_t host = 0; host < options_.quorum.host_count; ++host) {
    if (!live_hosts_[host]) continue;
    if (!reports_.contains(host)) return std::nullopt;
    change.state.incarnations[host] = reports_.at(host).incarnation;
  }
  for (const HostId host : options_.station_hosts)
    change.state.executors.push_back({1, host, reports_.at(host).incarnation});
  return change;
}

std::optional<StationAssigner::SharedChange> StationAssigner::plan_adoption() const {
  for (int station = 0; station < std::ssize(state_->executors); ++station) {
    const StationExecutor& executor = state_->executors[station];
    const auto report = reports_.find(executor.host);
    TimeNs delay_ns = 0;
    if (!has_quorum_lost(executor.host, true)) {
      if (report == reports_.end() || report->second.incarnation == executor.incarnation) continue;
      // A host that has restarted continues its own stations, unless it cannot catch up.
      delay_ns = 2 * options_.failure_timeout_ns;
    } else if (!has_quorum_lost(executor.host, false)) {
      // Its report is out of date if the other hosts have just resumed.
      delay_ns = kRankDelayNs;
    }
    const std::vector<HostId> hosts = rank_successors(station, true);
    const auto own_entry = std::ranges::find(hosts, options_.self);
    if (own_entry == hosts.end()) continue;
    SharedChange change{*state_, delay_ns + (own_entry - hosts.begin()) * kRankDelayNs};
    assign_station(change.state, station, options_.self);
    return change;
  }
  return std::nullopt;
}

bool StationAssigner::has_quorum_lost(HostId host, bool counts_input) const {
  HostSet hosts;
  for (const auto& [reporter, report] : reports_) {
    if (!live_hosts_[reporter]) continue;
    for (const HostId failed_host : report.failed_hosts) {
      if (failed_host == host) hosts.set(reporter);
      if (reporter == host && counts_input && live_hosts_[failed_host]) hosts.set(failed_host);
    }
  }
  return options_.quorum.is_quorum(hosts);
}

bool StationAssigner::is_better_connected(int station) const {
  const HostId self = options_.self;
  if (!state_ || !can_execute(self) || is_avoided(self) || !reports_.at(self).replica.is_ready) return false;
  const HostId executor = state_->executors[station].host;
  const HostSet own_hosts = list_connected_hosts(self);
  if (!own_hosts[executor]) return false;
  const HostSet executor_hosts = list_connected_hosts(executor);
  return own_hosts != executor_hosts && (executor_hosts & ~own_hosts).none();
}

HostSet StationAssigner::list_connected_hosts(HostId host) const {
  HostSet hosts;
  for (const auto& [other, report] : reports_)
    hosts[other] = live_hosts_[other] && std::ranges::count(report.failed_hosts, host) == 0;
  // This host need not hear all that `host` does.
  for (std::size_t other = 0; other < options_.quorum.host_count; ++other)
    hosts[other] =
        hosts[other] || (!live_hosts_[other] && host != options_.self && options_.quorum.get_members()[other]);
  for (const HostId failed_host : reports_.at(host).failed_hosts) hosts.reset(failed_host);
  return hosts;
}

bool StationAssigner::can_execute(HostId host) const {
  const auto report = reports_.find(host);
  return report != reports_.end() && report->second.is_ready && (live_hosts_ & options_.quorum.get_all_hosts())[host];
}

bool StationAssigner::is_avoided(HostId host) const {
  return state_->drained_hosts.contains(host) || state_->slow_hosts[host];
}

std::ptrdiff_t StationAssigner::count_stations(HostId host) const {
  return std::ranges::count(state_->executors, host, &StationExecutor::host);
}

std::vector<HostId> StationAssigner::rank_successors(int station, bool uses_cost) const {
  const HostId executor = state_->executors[station].host;
  std::vector<HostId> hosts;
  for (const auto& [host, report] : reports_) {
    if (host != executor && can_execute(host) && !has_quorum_lost(host, true)) hosts.push_back(host);
  }
  std::ranges::sort(hosts, {}, [&](HostId host) {
    const HostReport& report = reports_.at(host);
    return std::tuple(state_->leaving_hosts[host], is_avoided(host), count_stations(host), !report.checkpoints[station],
                      uses_cost ? report.cost : 0, host < executor, host);
  });
  // Ready replicas are equal. Of the others, the one that has come furthest needs the least time.
  std::ranges::stable_sort(hosts, std::greater(), [&](HostId host) {
    const ReplicaReadiness& replica = reports_.at(host).replica;
    return std::pair(replica.is_ready, (replica.is_ready ? ReplicaReadiness() : replica).get_position());
  });
  return hosts;
}

HostSet StationAssigner::find_missing_hosts() const {
  HostSet hosts;
  for (const auto& [host, report] : reports_) {
    const HostSet& missing = report.missing_hosts;
    if (live_hosts_[host] && missing.any() && (hosts.none() || missing.count() < hosts.count())) hosts = missing;
  }
  return hosts;
}

std::vector<HostId> StationAssigner::list_checkpoint_sources(int station,
                                                             const std::optional<CheckpointInfo>& info) const {
  std::vector<HostId> hosts;
  for (const auto& [host, report] : reports_) {
    if (host != options_.self && live_hosts_[host] && report.checkpoints[station] > info) hosts.push_back(host);
  }
  std::ranges::sort(hosts, std::greater(), [&](HostId host) { return *reports_.at(host).checkpoints[station]; });
  return hosts;
}

void StationAssigner::assign_station(SharedState& state, int station, HostId host) const {
  const auto promise = promised_epochs_.find(station);
  const Epoch epoch = std::max(state.executors[station].epoch, promise == promised_epochs_.end() ? 0 : promise->second);
  state.executors[station] = {epoch + 1, host, reports_.at(host).incarnation};
}

}  // namespace peerex
