#include "operator/distributed/host_monitor.h"

#include <random>

#include "cluster/link/host_sockets.h"
#include "cluster/membership/failure_detector.h"
#include "core/state_archive.h"

namespace peerex {
namespace {

constexpr HostStreamId kStream = make_stream_id(HostProtocol::kRunningPlant);
constexpr TimeNs kReportIntervalNs = 20 * kMillisecond;
/// For each host: twice the requests that it can have pending.
constexpr std::size_t kMaxQueuedRequestCount = 8192;
/// The taken requests form one entry of the log, which must fit a message.
constexpr std::size_t kMaxTakenSize = 1 << 20;

struct NumberedReport {
  std::uint64_t number = 0;
  TimeNs send_time_ns = 0;
  ReplicaReport report;
};

struct Probe {
  std::uint64_t number = 0;
  bool is_reply = false;
};

using PlantMessage = std::variant<NumberedReport, ForwardedRequest, Probe>;

BootId draw_boot_id() {
  std::random_device device;
  return std::uniform_int_distribution<BootId>(1)(device);
}

}  // namespace

HostMonitor::HostMonitor(HostNetwork& network, ReplicaReport report) : network_(network), boot_id_(draw_boot_id()) {
  report.boot_id = boot_id_;
  reports_[network.get_own_id()] = std::move(report);
  clock_offsets_ns_[network.get_own_id()] = 0;
  thread_ = std::jthread(std::bind_front(&HostMonitor::run_thread, this));
}

void HostMonitor::update_report(const std::function<void(ReplicaReport&)>& change) {
  std::unique_lock lock(mutex_);
  change(reports_[network_.get_own_id()]);
  lock.unlock();
  send_report(false);
}

void HostMonitor::set_progress(ReplicaProgress progress, bool is_urgent) {
  std::unique_lock lock(mutex_);
  reports_[network_.get_own_id()].progress = progress;
  lock.unlock();
  if (is_urgent) send_report(false);
}

std::map<HostId, ReplicaReport> HostMonitor::list_reports() const {
  const std::scoped_lock lock(mutex_);
  std::map<HostId, ReplicaReport> reports = reports_;
  std::erase_if(reports, [this](const auto& entry) { return is_foreign(entry.second); });
  return reports;
}

std::map<HostId, ReplicaReport> HostMonitor::list_live_reports() const {
  std::map<HostId, ReplicaReport> reports = list_reports();
  std::erase_if(reports, [this](const auto& entry) {
    return entry.first != network_.get_own_id() && !FailureDetector(network_).is_heard(entry.first);
  });
  return reports;
}

std::map<HostId, ReplicaReport> HostMonitor::list_agreeing_reports() const {
  std::map<HostId, ReplicaReport> reports = list_live_reports();
  const std::scoped_lock lock(mutex_);
  std::erase_if(reports, [this](const auto& entry) {
    return entry.first != network_.get_own_id() && !has_agreeing_log(entry.second);
  });
  return reports;
}

bool HostMonitor::is_foreign(const ReplicaReport& report) const {
  const std::uint64_t identifier = reports_.at(network_.get_own_id()).plant_identifier;
  return identifier != 0 && report.plant_identifier != 0 && report.plant_identifier != identifier;
}

bool HostMonitor::has_agreeing_log(const ReplicaReport& report) const {
  // An executor's incarnation is random, so it also identifies the plant.
  return report.log_executor && report.log_executor == reports_.at(network_.get_own_id()).log_executor;
}

ReplicaProgress HostMonitor::wait_for_progress(std::uint64_t start_index, Cycle cycle, TimeNs timeout_ns) const {
  ReplicaProgress progress;
  std::unique_lock lock(mutex_);
  change_.wait_for(lock, std::chrono::nanoseconds(timeout_ns), [&] {
    for (const auto& [host, report] : reports_) {
      const bool is_peer = host != network_.get_own_id() && report.progress_start_index == start_index;
      if (is_peer && has_agreeing_log(report) && report.progress.cycle > progress.cycle) progress = report.progress;
    }
    return progress.cycle > cycle;
  });
  return progress;
}

std::optional<TimeNs> HostMonitor::convert_time_ns(HostId host, TimeNs time_ns) const {
  const std::scoped_lock lock(mutex_);
  const auto offset = clock_offsets_ns_.find(host);
  return offset == clock_offsets_ns_.end() ? std::nullopt : std::optional(time_ns + offset->second);
}

bool HostMonitor::forward_request(HostId executor, HostSessionId session, const ForwardedRequest& request) {
  if (executor != network_.get_own_id())
    return network_.send_message(executor, session, kStream, save_state_bytes(PlantMessage(request)));
  queue_request(request);
  return true;
}

std::uint64_t HostMonitor::send_probe() {
  const std::uint64_t number = ++probe_count_;
  for (std::size_t host = 0, count = network_.get_current_placement()->hosts.size(); host < count; ++host) {
    if (host != network_.get_own_id())
      send_to_live_host(network_, host, kStream, save_state_bytes(PlantMessage(Probe{number})));
  }
  return number;
}

HostSet HostMonitor::list_probed_hosts(std::uint64_t number) const {
  HostSet hosts;
  const std::scoped_lock lock(mutex_);
  for (const auto& [host, answered_number] : answered_probes_) hosts[host] = answered_number >= number;
  return hosts.set(network_.get_own_id());
}

std::vector<LoggedRequest> HostMonitor::take_requests(Epoch epoch, const std::stop_token& stop) {
  std::vector<LoggedRequest> requests;
  std::unique_lock lock(mutex_);
  request_arrival_.wait(lock, stop, [&] { return std::ranges::count(requests_, epoch, &ForwardedRequest::epoch) > 0; });
  std::size_t size = 0;
  std::erase_if(requests_, [&](const ForwardedRequest& forwarded) {
    if (forwarded.epoch != epoch || size >= kMaxTakenSize) return forwarded.epoch < epoch;
    size += requests.emplace_back(forwarded.request).packet.size();
    return true;
  });
  return requests;
}

void HostMonitor::queue_request(ForwardedRequest request) {
  std::unique_lock lock(mutex_);
  if (requests_.size() >= kMaxQueuedRequestCount * reports_.size()) requests_.pop_front();
  requests_.push_back(std::move(request));
  lock.unlock();
  request_arrival_.notify_one();
}

void HostMonitor::send_report(bool uses_session) {
  const HostId self = network_.get_own_id();
  std::unique_lock lock(mutex_);
  const StateBytes bytes = save_state_bytes(
      PlantMessage(NumberedReport{++report_numbers_[self], read_monotonic_clock_ns(), reports_[self]}));
  lock.unlock();
  for (std::size_t host = 0, count = network_.get_current_placement()->hosts.size(); host < count; ++host) {
    if (host == self) continue;
    uses_session ? send_to_live_host(network_, host, kStream, bytes) : network_.send_datagram(host, kStream, bytes);
  }
}

void HostMonitor::run_thread(const std::stop_token& stop) {
  for (TimeNs next_report_ns = 0; !stop.stop_requested();) {
    if (const TimeNs now_ns = read_monotonic_clock_ns(); now_ns >= next_report_ns) {
      send_report(true);
      next_report_ns = now_ns + kReportIntervalNs;
    }
    const std::optional<HostMessage> received = network_.receive_message(kStream, kReportIntervalNs);
    if (!received) continue;
    PlantMessage message;
    load_state_bytes(received->content, message);
    if (auto* const probe = std::get_if<Probe>(&message)) {
      if (std::exchange(probe->is_reply, true)) {
        const std::scoped_lock lock(mutex_);
        answered_probes_[received->sender] = probe->number;
      } else {
        network_.send_message(received->sender, received->session, kStream, save_state_bytes(message));
      }
      continue;
    }
    if (auto* const request = std::get_if<ForwardedRequest>(&message)) {
      std::unique_lock lock(mutex_);
      // A sender has reported its plant on the same session.
      const auto report = reports_.find(received->sender);
      if (report != reports_.end() && is_foreign(report->second)) continue;
      lock.unlock();
      queue_request(std::move(*request));
      continue;
    }
    auto& [number, send_time_ns, report] = std::get<NumberedReport>(message);
    const std::scoped_lock lock(mutex_);
    ReplicaReport& stored = reports_[received->sender];
    if (stored.boot_id == report.boot_id && number < report_numbers_[received->sender]) continue;
    stored = std::move(report);
    report_numbers_[received->sender] = number;
    clock_offsets_ns_[received->sender] = send_time_ns - read_monotonic_clock_ns();
    change_.notify_all();
  }
}

}  // namespace peerex
