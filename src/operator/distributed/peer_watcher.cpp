#include "operator/distributed/peer_watcher.h"

#include <fmt/chrono.h>

#include <ranges>

#include "cluster/link/host_sockets.h"
#include "core/diagnostic.h"

namespace peerex {
namespace {

constexpr TimeNs kWaitReportDelayNs = 4 * kSecond;
/// Keeps the followers from asking for the plant at the same time.
constexpr TimeNs kStallRankDelayNs = 100 * kMillisecond;
/// The hosts notice a failure or a return at different times, which differ by less than this many failure timeouts.
constexpr int kLinkTimeoutCount = 2;
/// Replication::set_host_cost() of a host with a rack, whose loss costs its nodes too.
constexpr double kRackCost = 1;

}  // namespace

void log_host_message(std::string_view text) {
  print_diagnostic("peerex: {:%F %T} UTC: {}\n", fmt::gmtime(std::time(nullptr)), text);
}

PeerWatcher::PeerWatcher(const Parts& parts)
    : parts_(parts),
      placement_(parts.host.get_placement()),
      self_(parts.host.get_own_id()),
      has_racks_(std::ranges::any_of(parts.host.list_rack_hosts(),
                                     [this](HostId host) { return host != placement_.station_hosts[0]; })),
      poll_time_ns_(read_monotonic_clock_ns()),
      service_time_ns_(poll_time_ns_) {
  parts_.replication.set_host_cost(parts_.host.has_rack() ? kRackCost : 0);
}

void PeerWatcher::poll_peers() {
  const TimeNs now_ns = read_monotonic_clock_ns();
  report_readiness();
  update_addresses();
  replace_stalled_executor(now_ns);
  replace_slow_executor(now_ns);
  replace_disconnected_executor(now_ns);
  update_executor_link();
  report_blocked_datagrams();
  if (parts_.router.is_serving()) service_time_ns_ = now_ns;
  if (now_ns > service_time_ns_ + kWaitReportDelayNs) report_wait(now_ns);
}

bool PeerWatcher::update_addresses() {
  std::map<HostId, ReplicaReport> reports = parts_.monitor.list_reports();
  const HostSet members = parts_.replication.get_quorum().get_members().set(self_);
  std::erase_if(reports, [&](const auto& entry) { return !members[entry.first]; });
  try_write(parts_.options, [&] {
    if (const auto addresses = parts_.host.update_addresses(reports, members, parts_.network))
      log_host_message(fmt::format("the gateways are now at {}", fmt::join(*addresses, ", ")));
  });
  return std::ranges::all_of(parts_.host.list_gateway_hosts(), [&](HostId host) { return reports.contains(host); });
}

void PeerWatcher::report_readiness() {
  if (const auto executor = parts_.replication.find_log_executor(0); executor && executor != log_executor_) {
    log_executor_ = executor;
    parts_.monitor.update_report([&](ReplicaReport& report) { report.log_executor = executor; });
  }
  const std::map<HostId, ReplicaReport> reports = parts_.monitor.list_agreeing_reports();
  const ReplicaReport& own = reports.at(self_);
  const auto ready_limit =
      std::pair(own.replica_start_index, own.progress.cycle + ReplicaReadiness::kMaxReadyLagCycleCount);
  const bool lags = std::ranges::any_of(std::views::values(reports), [&](const ReplicaReport& report) {
    return std::pair(report.progress_start_index, report.progress.cycle) > ready_limit;
  });
  parts_.replication.set_replica_readiness({parts_.router.is_replica_current() && !lags, own.replica_start_index,
                                            own.finished_run_number, own.progress.cycle});
}

void PeerWatcher::replace_stalled_executor(TimeNs now_ns) {
  const std::optional<StationExecutor> executor = parts_.replication.find_executor(0);
  Cycle cycle = 0;
  std::uint64_t rack_wait_count = 0;
  for (const auto& [host, report] : parts_.monitor.list_live_reports()) {
    cycle = std::max(cycle, report.progress.cycle);
    if (executor && host == executor->host) rack_wait_count = report.rack_wait_count;
  }
  // The rack is then at fault, and may be this host.
  const bool waits_for_rack = std::exchange(rack_wait_count_, rack_wait_count) != rack_wait_count;
  const bool has_advanced = std::exchange(cycle_, cycle) != cycle;
  if (has_advanced) {
    stall_timeout_ns_ = get_stall_timeout_ns(placement_);
    service_time_ns_ = now_ns;
  }
  const bool has_changed = std::exchange(executor_, executor) != executor || has_advanced || waits_for_rack;
  // A stall of this process is no evidence.
  const bool has_slept = now_ns - std::exchange(poll_time_ns_, now_ns) > placement_.failure_timeout_ns;
  if (has_slept) equal_links_time_ns_ = now_ns;
  if (has_changed || has_slept || !executor || executor->host == self_ || !parts_.router.is_replica_current()) {
    stall_start_ns_ = now_ns;
  } else if (now_ns - stall_start_ns_ > stall_timeout_ns_) {
    const std::vector<HostId> successors = parts_.replication.list_successors(0);
    const std::ptrdiff_t rank = std::ranges::find(successors, self_) - successors.begin();
    if (now_ns - stall_start_ns_ <= stall_timeout_ns_ + rank * kStallRankDelayNs) return;
    log_host_message(fmt::format("the plant has stalled on host {}", parts_.network.get_host_name(executor->host)));
    parts_.replication.replace_executor(0, false);
    // Every host may need this long.
    stall_timeout_ns_ *= 2;
    stall_start_ns_ = now_ns;
  }
}

void PeerWatcher::replace_slow_executor(TimeNs now_ns) {
  // Racks set the speed by their number and their links, which another executor would not change.
  if (has_racks_) return;
  const std::optional<StationExecutor> executor = parts_.replication.find_executor(0);
  const std::map<HostId, ReplicaReport> reports = parts_.monitor.list_agreeing_reports();
  const ReplicaReport& own = reports.at(self_);
  const ReplicaReport previous = std::exchange(monitored_report_, own);
  const HostSet slow_hosts = parts_.replication.get_slow_hosts();
  // If the successor of a slow host is no faster, the best speed is that of a lighter load.
  if ((slow_hosts & ~std::exchange(slow_hosts_, slow_hosts)).any() ||
      own.progress_start_index != previous.progress_start_index)
    speed_monitor_ = {};
  const auto report = executor ? reports.find(executor->host) : reports.end();
  if (std::exchange(monitored_executor_, executor) != executor || report == reports.end() || report->first == self_ ||
      report->second.executed_epoch != executor->epoch || !parts_.router.is_replica_current() ||
      own.progress.compute_time_ns < previous.progress.compute_time_ns)
    return speed_monitor_.restart_windows();

  const Cycle cycle = report->second.progress.cycle;
  const bool is_limited = std::ranges::any_of(std::views::values(reports), [&](const ReplicaReport& follower) {
    return follower.replica_start_index == own.replica_start_index && limits_speed(cycle - follower.progress.cycle);
  });
  const double speed = parts_.options.simulation.speed;
  const double cycle_time_s = to_seconds(from_us(parts_.host.get_scenario().plant.timing.cycle_us));
  if (speed_monitor_.add_sample({now_ns, cycle, own.progress.cycle, own.progress.compute_time_ns,
                                 (is_limited ? std::min(speed, 1.0) : speed) / cycle_time_s}) &&
      parts_.replication.replace_executor(0, true)) {
    log_host_message(fmt::format("the plant is lastingly slow on host {}, and its load does not explain that",
                                 parts_.network.get_host_name(executor->host)));
  }
}

void PeerWatcher::replace_disconnected_executor(TimeNs now_ns) {
  if (!parts_.replication.is_better_connected(0)) equal_links_time_ns_ = now_ns;
  const TimeNs excess_ns =
      now_ns - equal_links_time_ns_ - kLinkTimeoutCount * std::max(placement_.failure_timeout_ns, kSecond);
  if (excess_ns <= 0) return;
  const std::vector<HostId> successors = parts_.replication.list_successors(0);
  if (excess_ns <= (std::ranges::find(successors, self_) - successors.begin()) * kStallRankDelayNs) return;
  equal_links_time_ns_ = now_ns;
  if (parts_.replication.replace_executor(0, false))
    log_host_message("the executor lacks a link to a host that this one reaches, so this host takes the plant over");
}

void PeerWatcher::update_executor_link() {
  ExecutorLink& link = parts_.host.get_executor_link();
  const std::optional<StationExecutor> executor = parts_.replication.find_executor(0);
  std::map<HostId, ReplicaReport> reports = parts_.monitor.list_reports();
  const HostId host = executor ? executor->host : self_;
  const ReplicaReport& report = reports[host];
  const Cycle previous_cycle = std::exchange(executor_cycle_, report.progress.cycle);
  const bool lags = reports[self_].progress.cycle < previous_cycle;
  const std::uint32_t host_address = parts_.network.get_status(host).address;
  const std::uint32_t address = report.listen_address != INADDR_ANY ? report.listen_address : host_address;
  // The loopback address of another machine would send the token to whatever listens on this one.
  const bool is_reachable = !is_loopback_address(address) || is_loopback_address(host_address);
  link.address = 0;
  link.epoch = executor ? executor->epoch : 0;
  if (host == self_ || !lags || !is_reachable || !parts_.router.is_serving()) return;
  link.gateway_mask = report.gateway_mask;
  link.clock_offset_ns = parts_.monitor.convert_time_ns(host, 0).value();
  link.address = address;
}

void PeerWatcher::report_blocked_datagrams() {
  for (std::size_t host = 0; host < parts_.replication.get_quorum().host_count; ++host) {
    const bool is_blocked = parts_.network.get_status(host).are_datagrams_blocked;
    if (is_blocked && !blocked_hosts_[host]) {
      log_host_message(fmt::format("no datagram of host {} reaches UDP port {}, so replies can be slower",
                                   parts_.network.get_host_name(host), placement_.hosts[self_].port));
    }
    blocked_hosts_[host] = is_blocked;
  }
}

void PeerWatcher::report_wait(TimeNs now_ns) {
  const std::map<HostId, ReplicaReport> reports = parts_.monitor.list_live_reports();
  const HostSet missing_hosts = parts_.replication.find_missing_hosts();
  std::vector<std::string> descriptions;
  const QuorumRule quorum = parts_.replication.get_quorum();
  const HostSet voters = quorum.get_all_hosts();
  for (std::size_t host = 0; host < voters.size(); ++host) {
    if (!voters[host] || (reports.contains(host) && !missing_hosts[host])) continue;
    std::string& description = descriptions.emplace_back(parts_.network.get_host_name(host));
    if (reports.contains(host)) description += " (its directory is empty, damaged, hung or of another plant)";
    if (parts_.network.get_status(host).has_mismatch)
      description += " (it has another scenario, placement, gateway port or executable)";
  }
  std::string message = fmt::format("the plant stands still; waiting for host {}", fmt::join(descriptions, ", "));
  if (missing_hosts.any()) {
    message +=
        fmt::format(". The other disks may lack confirmed inputs; to give those up, run `peerex declare-lost {}`",
                    format_host_names(*parts_.network.get_current_placement(), missing_hosts));
  }
  if (!quorum.get_members()[self_]) {
    message = fmt::format("this host is no member of the plant; stop it, or run `peerex add-host {}` on one that is",
                          placement_.hosts[self_].name);
  }
  // A host that has just started needs a moment to show its disk.
  if (std::exchange(wait_message_, message) != message) wait_message_time_ns_ = now_ns + kSecond;
  if (descriptions.empty() || now_ns < wait_message_time_ns_) return;
  wait_message_time_ns_ = kNever;
  log_host_message(message);
}

}  // namespace peerex
