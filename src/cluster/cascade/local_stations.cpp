#include "cluster/cascade/local_stations.h"

#include <poll.h>
#include <sys/socket.h>

#include "cluster/remote/remote_nodes.h"
#include "core/cpus.h"
#include "history/run_info.h"
#include "report/cascade_report.h"
#include "report/report.h"

namespace peerex {
namespace {

constexpr int kPollTimeoutMs = 10;
constexpr int kMinCpuCountForIdleCpu = 8;
/// A packet from a simulator is StationOutput::is_final in one byte, and the payload. A longer one is truncated.
constexpr std::size_t kMaxOutputSize = 2048;

/// A packet to a simulator, indexed by station.
using Round = std::array<std::optional<StationInjection>, kMaxStationCount>;

double get_elapsed_s(std::chrono::steady_clock::time_point start_time) {
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

/// The simulator's side of a station's socket.
class StationRun {
 public:
  StationRun(const Scenario& cascade, int station, int socket)
      : scenario_(select_station(cascade, station)),
        station_(station),
        socket_(socket),
        loss_ns_(cascade.station_losses_ns.contains(station) ? cascade.station_losses_ns.at(station) : kNever) {}

  /// `network` is null unless the station has nodes on other hosts.
  void run_station(RunOptions options, HostNetwork* network) try {
    const auto start_time = std::chrono::steady_clock::now();
    add_hooks(options);
    std::optional<RemoteNodes> remote_nodes;
    if (network != nullptr) remote_nodes.emplace(*network, station_, options);
    const CheckResult result = run_scenario(scenario_, options);
    write_reports(options.output_directory, result, get_elapsed_s(start_time), options.job_count);
    send_output(true, "");
  } catch (const std::exception& error) {
    send_output(true, error.what());
  }

 private:
  void add_hooks(RunOptions& options) {
    options.output_directory = get_station_directory(options.output_directory, station_);
    options.on_warning = [this, warn = options.on_warning](const std::string& text) {
      warn(get_station_name(station_) + ": " + text);
    };
    options.simulation.on_start = [this](SimulationControl& control) {
      control.get_physics().set_exchange(std::bind_front(&StationRun::exchange_injections, this));
    };
    options.simulation.on_finish = [this](SimulationControl&) { check_scripted_loss(scenario_.duration_ns); };
    options.edit_run_info = [this](RunInfo& info) {
      info.details["exchange"] = {{"interval_ms", to_ms(get_exchange_interval_ns(scenario_.plant))},
                                  {"wait_s", wait_s_},
                                  {"max_wait_s", max_wait_s_}};
    };
  }

  void exchange_injections(const StationInjection& own, std::span<StationInjection> injections) {
    check_scripted_loss(own.time_ns);
    send_output(false, {reinterpret_cast<const char*>(&own), sizeof own});
    if (own.time_ns == 0) return;

    const auto start_time = std::chrono::steady_clock::now();
    Round round;
    if (TEMP_FAILURE_RETRY(recv(socket_, &round, sizeof round, 0)) != sizeof round) {
      throw std::runtime_error("the exchange between the stations has ended");
    }
    const double elapsed_s = get_elapsed_s(start_time);
    wait_s_ += elapsed_s;
    max_wait_s_ = std::max(max_wait_s_, elapsed_s);
    for (std::size_t station = 0; station < injections.size(); ++station) {
      injections[station] = round[station].value_or(injections[station]);
    }
  }

  void check_scripted_loss(TimeNs time_ns) const {
    if (time_ns >= loss_ns_) throw std::runtime_error("[station_loss_ms] ended its simulator");
  }

  /// A failure shows in the next recv().
  void send_output(bool is_final, const std::string& payload) const {
    const std::string packet = static_cast<char>(is_final) + payload;
    TEMP_FAILURE_RETRY(send(socket_, packet.data(), packet.size(), MSG_NOSIGNAL));
  }

  Scenario scenario_;
  int station_;
  int socket_;
  TimeNs loss_ns_;
  double wait_s_ = 0;
  double max_wait_s_ = 0;
};

}  // namespace

LocalStations::LocalStations(const Scenario& cascade, const std::vector<int>& stations, const RunOptions& options,
                             HostNetwork* network)
    : failure_timeout_((network != nullptr ? network->get_placement() : Placement()).failure_timeout_ns) {
  SupervisorOptions supervision{.process_table_path = options.output_directory / "processes.json"};
  for (const int station : stations) {
    std::array<int, 2> sockets{};
    check_system_call(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()), "socketpair");
    stations_.push_back({station, FileDescriptor(sockets[0]), FileDescriptor(sockets[1])});
    supervision.children.push_back({get_station_name(station)});
  }
  const auto create_run = [this, &cascade](std::size_t index) {
    return StationRun(cascade, stations_[index].index, stations_[index].simulator_socket.get());
  };
  if (network != nullptr && network->get_placement().has_remote_nodes(stations.front())) {
    thread_ = std::jthread([create_run, &options, network] { create_run(0).run_station(options, network); });
    return;
  }

  // Traffic between hosts that finds no idle core preempts a worker, and so stalls the station
  // (journal/cascade-speed.md).
  const auto cpu_count = static_cast<int>(get_allowed_cpus().size());
  const int idle_cpu_count = network != nullptr && cpu_count >= kMinCpuCountForIdleCpu ? 1 : 0;
  const int job_count = std::min(options.job_count, cpu_count - idle_cpu_count);
  supervision.run_child = [&](std::size_t index, std::uint64_t /*argument*/) {
    restrict_cpus(index, stations.size());
    RunOptions share = options;
    share.job_count = std::max(job_count / static_cast<int>(stations.size()), 1);
    create_run(index).run_station(share, nullptr);
    // The supervisor counts an exit as a failure.
    while (true) pause();
  };
  supervisor_.emplace(supervision);
  for (std::size_t index = 0; index < stations.size(); ++index) supervisor_->start_child(index, 0);
  supervisor_->publish_process_table();
}

LocalStations::~LocalStations() {
  for (const Station& station : stations_) shutdown(station.socket.get(), SHUT_RDWR);
}

std::vector<StationOutput> LocalStations::poll_outputs() {
  std::vector<pollfd> events;
  events.reserve(stations_.size());
  for (const Station& station : stations_) events.push_back({station.has_ended ? -1 : station.socket.get(), POLLIN});
  poll(events.data(), events.size(), kPollTimeoutMs);

  std::vector<StationOutput> outputs;
  for (std::size_t index = 0; index < stations_.size(); ++index) {
    Station& station = stations_[index];
    if (station.has_ended) continue;
    // The state is read first, so that whatever a process sent before it failed is received.
    const std::string failure = supervisor_ ? find_process_failure(index) : "";
    std::array<char, kMaxOutputSize> packet;
    if (const ssize_t size = recv(station.socket.get(), packet.data(), packet.size(), MSG_DONTWAIT); size > 0) {
      outputs.push_back({station.index, packet[0] != 0, std::string(packet.data() + 1, size - 1)});
    } else if (!failure.empty()) {
      outputs.push_back({station.index, true, failure});
    } else {
      continue;
    }
    station.has_ended = outputs.back().is_final;
    if (station.has_ended && supervisor_) supervisor_->kill_child(index);
  }
  return outputs;
}

std::string LocalStations::find_process_failure(std::size_t child_index) {
  supervisor_->check_server(child_index);
  const ChildState state = supervisor_->get_state(child_index);
  if (state == ChildState::kKilled) return "its simulator was killed";
  if (state == ChildState::kFailed) return "its simulator failed";
  Clock::time_point& running_time = stations_[child_index].running_time;
  const Clock::time_point now = Clock::now();
  if (state == ChildState::kRunning) running_time = now;
  return now - running_time > failure_timeout_ ? "its simulator was stopped for longer than the failure timeout" : "";
}

void LocalStations::send_round(const std::vector<LogEntry>& entries) const {
  Round round;
  for (const LogEntry& entry : entries) {
    round[entry.station] = load_value<StationInjection>(std::as_bytes(std::span(entry.payload)).data());
  }
  for (const Station& station : stations_) {
    // A station that contributed to the round has at most three unread ones.
    if (round[station.index]) send(station.socket.get(), &round, sizeof round, MSG_NOSIGNAL);
  }
}

}  // namespace peerex
