#include "cluster/takeover/takeover.h"

#include <algorithm>
#include <utility>

namespace peerex {

void Takeover::set_agreed_state(ClusterState state) {
  const ClusterState earlier_state = std::exchange(state_, std::move(state));
  std::erase_if(discarded_states_, [&](const ClusterState& other) { return has_merged_state(state_, other); });
  record_rollback(earlier_state);
}

void Takeover::add_replaced_state(const ClusterState& earlier_state) {
  const RunEntry& run = earlier_state.runs.back();
  const auto report = reports_.find(run.owner);
  // The state may be a proposal that lost its ballot, and that the owner repeats.
  const bool is_run_active =
      run.number == state_.get_run_number() && report != reports_.end() && report->second.boot_id == run.owner_boot_id;
  if (!is_run_active) record_rollback(earlier_state);
}

void Takeover::record_rollback(const ClusterState& earlier_state) {
  if (std::ranges::find_first_of(earlier_state.runs, state_.runs, has_later_triggers) != earlier_state.runs.end())
    add_discarded_state(earlier_state);
  update_forgotten_checks(earlier_state);
}

void Takeover::add_diverged_state(const ClusterState& state) {
  add_discarded_state(state);
  update_forgotten_checks(state);
}

void Takeover::add_discarded_state(const ClusterState& state) {
  if (discarded_states_.size() < ClusterState::kMaxMergedStateCount && !has_merged_state(state_, state) &&
      std::ranges::count(discarded_states_, state) == 0)
    discarded_states_.push_back(state);
}

void Takeover::update_forgotten_checks(const ClusterState& earlier_state) {
  forgotten_checks_.insert(forgotten_checks_.end(), earlier_state.runs.begin(), earlier_state.runs.end());
  std::erase_if(forgotten_checks_, [&](const RunEntry& entry) {
    return std::ranges::none_of(state_.runs, [&](const RunEntry& run) { return has_later_check(entry, run); });
  });
}

void Takeover::add_report(HostId sender, const HostReport& report) {
  reports_[sender] = report;
  is_stopped_by_peer_ |= report.stop_request_age_ns > 0 && report.stop_request_age_ns <= now_ns_ - boot_ns_;
}

void Takeover::request_stop() {
  if (!has_stopped() && !stop_request_ns_) stop_request_ns_ = now_ns_;
}

void Takeover::advance(TimeNs now_ns, HostSet live_hosts, HostSet unstable_hosts) {
  now_ns_ = now_ns;
  live_hosts_ = live_hosts;
  unstable_hosts_ = unstable_hosts;
  check_stalled_hosts(unstable_hosts);
  std::erase_if(reports_, [&](const auto& entry) { return !live_hosts_.test(entry.first); });
  // The majority takes over, and clients of the minority must not read from a second plant.
  if (owns_newest_run() && !options_.quorum.is_quorum(live_hosts_)) abandoned_run_ = state_.get_run_number();

  if (is_registered() && !needs_new_run() && !state_.runs.empty())
    has_seen_run_ |= owns_newest_run() || reports_.contains(state_.runs.back().owner);
  // A booted host also serves a run whose owner has ended, until it finds that out.
  if (first_run_ == 0 && served_run_ != 0 && served_run_ == state_.get_run_number()) {
    const auto report = reports_.find(state_.runs.back().owner);
    if (report != reports_.end() && report->second.boot_id == state_.runs.back().owner_boot_id)
      first_run_ = served_run_;
  }
  const std::uint64_t majority_run =
      needs_new_run() && options_.quorum.is_quorum(find_requesters()) ? state_.get_run_number() + 1 : 0;
  if (std::exchange(majority_run_, majority_run) != majority_run) majority_since_ns_ = now_ns;
}

void Takeover::check_stalled_hosts(const HostSet& stalled_hosts) {
  if (!owns_newest_run() || stalled_hosts.none() || options_.quorum.is_quorum(live_hosts_ & ~stalled_hosts)) return;
  if (!has_newest_run_stalled()) stall_ns_ = now_ns_;
  stalled_run_ = abandoned_run_ = state_.get_run_number();
}

bool Takeover::can_report_check() const {
  return !has_newest_run_stalled() ||
         (options_.quorum.is_quorum(live_hosts_ & ~unstable_hosts_) && now_ns_ < stall_ns_ + kStalledCheckTimeoutNs);
}

HostReport Takeover::make_report() const {
  return {.boot_id = options_.boot_id,
          .requested_run = needs_new_run() ? state_.get_run_number() + 1 : 0,
          .abandoned_run = abandoned_run_,
          .served_run = served_run_,
          .first_run = first_run_,
          .stop_request_age_ns = has_stopped() ? now_ns_ - stop_request_ns_.value_or(now_ns_) : 0,
          .marked_cycle_limit = options_.marked_cycle_limit,
          .identifier = state_.identifier,
          .can_simulate = can_simulate() && !has_newest_run_stalled(),
          .has_stopped = has_stopped()};
}

std::optional<ClusterState> Takeover::make_proposal(Cycle clock_cycle) const {
  ClusterState next = state_;
  restore_forgotten_checks(next);
  for (const ClusterState& state : discarded_states_) merge_discarded_state(next, state);
  if (!is_registered()) {
    if (next.hosts.empty()) next.identifier = options_.identifier;
    next.hosts.resize(options_.quorum.host_count);
    next.hosts[options_.self] = {options_.boot_id, next.stop_count};
    // A request from before a power loss must not stop the new processes. A requester that lives repeats it.
    next.is_stop_requested = false;
    return next;
  }
  merge_progress(next);
  if (!has_stopped()) {
    next.hosts[options_.self].has_initial_files = has_initial_files_;
    next.is_stop_requested |= stop_request_ns_.has_value();
    const bool has_run_ended =
        next.runs.empty() || next.runs.back().has_finished || majority_run_ == next.get_run_number() + 1;
    if (next.is_stop_requested && has_run_ended) {
      next.is_stop_requested = false;
      ++next.stop_count;
    } else if (should_start_run()) {
      append_run(next, clock_cycle);
    }
  }
  return next == state_ ? std::nullopt : std::optional(std::move(next));
}

HostTask Takeover::get_task() const {
  if (has_stopped()) return HostTask::kExit;
  if (!is_registered()) return HostTask::kWait;
  // The first run waits for this process's confirmation, so no later disk can look like that of a new plant.
  if (state_.runs.empty()) return has_initial_files_ ? HostTask::kWait : HostTask::kCreateFiles;
  if (needs_new_run() && !is_waiting_for_owner()) return HostTask::kWait;
  if (!owns_newest_run()) return HostTask::kServe;
  return state_.is_stop_requested ? HostTask::kWait : HostTask::kSimulate;
}

bool Takeover::has_cycle_lease() const {
  return owns_newest_run() && progress_.cycle + kCycleMargin < state_.runs.back().cycle_limit;
}

std::uint64_t Takeover::get_served_run(HostId host) const {
  if (host == options_.self) return served_run_;
  const auto report = reports_.find(host);
  return report == reports_.end() ? 0 : report->second.served_run;
}

std::uint64_t Takeover::get_active_run() const {
  const std::uint64_t number = state_.get_run_number();
  return (served_run_ == number || progress_.number == number) && !needs_new_run() ? number : 0;
}

bool Takeover::is_takeover() const {
  if (state_.runs.size() < 2 || state_.runs.end()[-2].stop_count != state_.runs.back().stop_count) return false;
  const auto is_earlier = [&](std::uint64_t number) { return number != 0 && number < state_.get_run_number(); };
  return is_earlier(first_run_) ||
         std::ranges::any_of(reports_, [&](const auto& entry) { return is_earlier(entry.second.first_run); });
}

bool Takeover::have_peers_stopped() const {
  const bool has_all_reports = reports_.size() + 1 == options_.quorum.host_count;
  if (!has_all_reports && stop_request_ns_ && now_ns_ < *stop_request_ns_ + kConnectTimeoutNs) return false;
  return std::ranges::all_of(reports_, [](const auto& entry) { return entry.second.has_stopped != 0; });
}

RunProgress& Takeover::begin_run() {
  const RunEntry& run = state_.runs.back();
  if (first_run_ == 0) first_run_ = run.number;
  return progress_ = {.number = run.number, .cycle = run.first_cycle, .triggers = state_.triggers};
}

std::vector<std::pair<UnitId, Cycle>> Takeover::adopt_restored_triggers() {
  std::vector<std::pair<UnitId, Cycle>> triggers;
  for (const auto& trigger : state_.restored_triggers) {
    if (progress_.adopted_triggers.insert(trigger).second) triggers.push_back(trigger);
  }
  progress_.triggers.insert(progress_.triggers.end(), triggers.begin(), triggers.end());
  return triggers;
}

bool Takeover::is_registered() const {
  return !state_.hosts.empty() && state_.hosts[options_.self].boot_id == options_.boot_id;
}

bool Takeover::has_stopped() const {
  return is_stopped_by_peer_ || (is_registered() && state_.stop_count > state_.hosts[options_.self].stop_count);
}

bool Takeover::owns_newest_run() const {
  return !state_.runs.empty() && state_.runs.back().owner_boot_id == options_.boot_id;
}

bool Takeover::needs_new_run() const {
  if (!is_registered() || has_stopped()) return false;
  if (state_.runs.empty()) return std::ranges::all_of(state_.hosts, &HostEntry::has_initial_files);
  const RunEntry& run = state_.runs.back();
  if (run.has_finished || run.stop_count != state_.stop_count) return true;
  // A stop waits for the check of an owner that is still there and can report its result.
  const auto is_ended = [&](std::uint64_t boot_id, std::uint64_t abandoned_run, bool is_checking) {
    return boot_id != run.owner_boot_id || (state_.is_stop_requested ? !is_checking : abandoned_run >= run.number);
  };
  if (run.owner == options_.self)
    return is_ended(options_.boot_id, abandoned_run_, progress_.number == run.number && can_report_check());
  if (!live_hosts_.test(run.owner)) return true;
  const auto report = reports_.find(run.owner);
  if (report == reports_.end()) return false;
  // The owner's proposal has arrived, but the decision cannot reach it.
  if (unstable_hosts_.test(run.owner) && report->second.requested_run == run.number) return true;
  return is_ended(report->second.boot_id, report->second.abandoned_run, report->second.requested_run <= run.number);
}

bool Takeover::has_lost_owner() const {
  if (!is_registered() || has_stopped() || state_.runs.empty()) return false;
  const RunEntry& run = state_.runs.back();
  return served_run_ == run.number && !run.has_finished && !live_hosts_.test(run.owner);
}

bool Takeover::is_waiting_for_owner() const {
  return has_lost_owner() &&
         (!options_.has_gateway || options_.candidates.size() == 1 || options_.quorum.is_quorum(live_hosts_));
}

bool Takeover::can_simulate() const {
  const bool is_idle = progress_.number == 0 || progress_.has_finished;
  return is_idle && !is_withdrawn_ && std::ranges::count(options_.candidates, options_.self) > 0;
}

HostSet Takeover::find_requesters() const {
  HostSet hosts = HostSet().set(options_.self);
  for (const auto& [peer, report] : reports_) {
    // A stop starts no run, so it needs no datagrams from this host.
    hosts[peer] = report.requested_run == state_.get_run_number() + 1 &&
                  (report.is_recipient_blocked == 0 || state_.is_stop_requested);
  }
  return hosts;
}

bool Takeover::should_start_run() const {
  if (majority_run_ != state_.get_run_number() + 1 || !needs_new_run() || !can_simulate()) return false;
  if (!has_seen_run_ && find_requesters().count() < options_.quorum.host_count && now_ns_ < boot_ns_ + kStartTimeoutNs)
    return false;
  // Each preferred candidate gets its turn first.
  const std::vector<HostId>& candidates = options_.candidates;
  const auto rank = std::count_if(
      candidates.begin(), has_newest_run_stalled() ? candidates.end() : std::ranges::find(candidates, options_.self),
      [&](HostId peer) { return reports_.contains(peer) && reports_.at(peer).can_simulate; });
  return now_ns_ >= majority_since_ns_ + rank * options_.failure_timeout_ns / 2;
}

void Takeover::merge_progress(ClusterState& state) const {
  const auto run = std::ranges::find(state.runs, progress_.number, &RunEntry::number);
  if (run == state.runs.end()) return;
  run->checked_cycle_count = progress_.checked_cycle_count;
  run->verdict = progress_.verdict;
  run->has_finished = progress_.has_finished;
  run->has_unchecked_end = progress_.has_unchecked_end;
  if (progress_.has_finished) run->cycle_limit = progress_.cycle;
  if (run->number != state.get_run_number()) return;
  if (std::exchange(state.triggers, progress_.triggers) != progress_.triggers) ++run->trigger_change_count;
  std::erase_if(state.restored_triggers,
                [&](const auto& trigger) { return progress_.adopted_triggers.contains(trigger); });
  if (!progress_.has_finished && progress_.cycle + kCycleLease / 2 >= run->cycle_limit)
    run->cycle_limit = progress_.cycle + kCycleLease;
}

void Takeover::restore_forgotten_checks(ClusterState& state) const {
  for (const RunEntry& entry : forgotten_checks_) {
    // An owner that has not rebooted repeats its own progress.
    if (state.hosts[entry.owner].boot_id == entry.owner_boot_id && live_hosts_.test(entry.owner)) continue;
    for (RunEntry& run : state.runs) {
      if (!has_later_check(entry, run)) continue;
      // The `down` that reported this run did not know of its breach.
      if (run.stop_count != state.stop_count && is_breach(entry.verdict) && entry.verdict != run.verdict)
        add_restored_verdict(state, entry.verdict);
      const Verdict earlier_verdict = combine_verdicts(run.earlier_verdict, entry.earlier_verdict);
      run = entry;
      run.earlier_verdict = earlier_verdict;
    }
  }
}

void Takeover::append_run(ClusterState& state, Cycle clock_cycle) const {
  Cycle cycle_limit = std::max(options_.marked_cycle_limit, state.runs.empty() ? 0 : state.runs.back().cycle_limit);
  for (const auto& [host, report] : reports_) {
    if (report.identifier == state.identifier || report.identifier == 0)
      cycle_limit = std::max(cycle_limit, report.marked_cycle_limit);
  }
  const Cycle first_cycle = std::max(clock_cycle, cycle_limit + kCycleMargin);
  state.runs.push_back({.number = state.get_run_number() + 1,
                        .owner = options_.self,
                        .owner_boot_id = options_.boot_id,
                        .stop_count = state.stop_count,
                        .first_cycle = first_cycle,
                        .cycle_limit = first_cycle + kCycleLease,
                        .earlier_verdict = std::exchange(state.restored_verdict, Verdict::kNotExercised)});
  if (state.runs.size() <= ClusterState::kMaxRunCount) return;
  if (state.runs[0].stop_count == state.runs[1].stop_count)
    state.runs[1].earlier_verdict = state.runs[0].get_total_verdict();
  state.runs.erase(state.runs.begin());
}

}  // namespace peerex
