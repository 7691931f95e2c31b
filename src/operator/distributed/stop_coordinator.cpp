#include "operator/distributed/stop_coordinator.h"

#include <ranges>

#include "cluster/link/host_sockets.h"
#include "operator/distributed/peer_watcher.h"
#include "operator/plant/exit_report.h"
#include "report/report.h"

namespace peerex {
namespace {

constexpr std::chrono::milliseconds kPollInterval{10};

}  // namespace

std::string format_plant_verdict(Verdict verdict) { return fmt::format("Verdict since `up`: {}\n", get_name(verdict)); }

bool StopCoordinator::wait_for_peers(const FinishedRun& run, TimeNs wait_timeout_ns) {
  const TimeNs deadline_ns = read_monotonic_clock_ns() + wait_timeout_ns;
  HostSet hosts;
  while ((hosts = announce_awaited_hosts(run)).any() && read_monotonic_clock_ns() < deadline_ns)
    std::this_thread::sleep_for(kPollInterval);
  if (hosts.any()) {
    log_host_message(fmt::format("host {} has not caught up and stops too; it may lack this run's records and reports",
                                 format_host_names(*network_.get_current_placement(), hosts)));
  }
  // The client can have been interrupted during that wait. It must have the verdict before any host discards that.
  const bool is_reported =
      run.has_stop_client && send_exit_report({get_exit_status(run.verdict), format_plant_verdict(run.verdict)});
  monitor_.update_report(
      [&](ReplicaReport& report) { report.has_stop_client = report.is_verdict_reported = is_reported; });
  if (is_reported) return true;
  // A host that dies before it answers its client leaves the verdict to the next `down`.
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const auto has_client = [&](const ReplicaReport& report) {
      return report.finished_run_number == run.number && report.has_stop_client;
    };
    const bool is_pending = std::ranges::any_of(std::views::values(monitor_.list_live_reports()), has_client);
    for (const auto& [host, report] : monitor_.list_reports()) {
      if (report.finished_run_number == run.number && report.is_verdict_reported) return true;
    }
    if (!is_pending || read_monotonic_clock_ns() > deadline_ns + timeout_ns_) return false;
  }
}

HostSet StopCoordinator::announce_awaited_hosts(const FinishedRun& run) {
  const HostSet members = replication_.get_quorum().get_members();
  HostSet hosts;
  std::vector<BootId> boots;
  for (const auto& [host, report] : monitor_.list_live_reports()) {
    const bool is_stopped = run.stopped_boots.contains(report.boot_id);
    hosts[host] = host != network_.get_own_id() && members[host] && report.finished_run_number < run.number &&
                  (is_stopped || report.progress_start_index == run.start_index);
    if (hosts[host] && is_stopped) boots.push_back(report.boot_id);
  }
  monitor_.update_report([&](ReplicaReport& report) {
    report.finished_run_number = run.number;
    report.has_stop_client = run.has_stop_client;
    report.verdict = run.verdict;
    report.awaited_boots = std::move(boots);
  });
  return hosts;
}

bool StopCoordinator::is_abandoned() {
  const auto awaits_this_host = [this](const ReplicaReport& report) {
    return std::ranges::count(report.awaited_boots, monitor_.get_boot_id()) > 0;
  };
  const std::map<HostId, ReplicaReport> reports = monitor_.list_reports();
  for (const auto& [host, report] : reports) {
    if (!awaits_this_host(report)) continue;
    peer_verdict_ = report.verdict;
    start_index_ = report.progress_start_index;
  }
  if (!peer_verdict_) return false;
  const ReplicaReport& own = reports.at(network_.get_own_id());
  const TimeNs now_ns = read_monotonic_clock_ns();
  if (std::exchange(cycle_, own.progress.cycle) != own.progress.cycle) cycle_start_ns_ = now_ns;
  // A replica that knows all inputs needs no other host.
  const bool advances = own.replica_start_index == start_index_ && now_ns < cycle_start_ns_ + timeout_ns_;
  return !advances && std::ranges::none_of(std::views::values(monitor_.list_live_reports()), awaits_this_host);
}

}  // namespace peerex
