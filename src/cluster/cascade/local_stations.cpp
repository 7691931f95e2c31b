#include "cluster/cascade/local_stations.h"

#include <poll.h>
#include <sys/socket.h>

#include "cluster/cascade/station_racks.h"
#include "core/cpus.h"
#include "core/error.h"
#include "simulator/runner/cpu_share.h"

namespace peerex {
namespace {

constexpr int kPollTimeoutMs = 10;
constexpr int kMinCpuCountForIdleCpu = 8;

void discard_packets(const FileDescriptor& socket) {
  for (char byte = 0; recv(socket.get(), &byte, 1, MSG_DONTWAIT) > 0;) continue;
}

}  // namespace

void validate_stations(const Scenario& scenario, const RunOptions& options, const Placement& placement) {
  validate_run(get_station_scenario(scenario, 0), options);
  for (int station = 0; station < scenario.plant.station_count; ++station) {
    if (placement.has_remote_nodes(station) && options.runtime != Runtime::kLockstep)
      throw InputError("--runtime {} cannot run nodes on other hosts", get_name(options.runtime));
  }
}

LocalStations::SocketPair::SocketPair() {
  std::array<int, 2> sockets{};
  check_system_call(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()), "socketpair");
  host_end = FileDescriptor(sockets[0]);
  simulator_end = FileDescriptor(sockets[1]);
}

LocalStations::LocalStations(const Scenario& scenario, const RunOptions& options, const Placement& placement,
                             HostId self, HostNetwork* network, bool use_color)
    : scenario_(scenario),
      options_(options),
      placement_(placement),
      self_(self),
      network_(network),
      use_color_(use_color),
      stations_(scenario.plant.station_count) {
  // The directory's own table lists nodes, if it has any.
  const bool has_node_table = stations_.size() == 1 || std::ranges::count(placement.station_hosts, self) == 0;
  SupervisorOptions supervision{
      .process_table_path = options.output_directory / (has_node_table ? kRecoveryDirectory : "") / "processes.json",
      .run_child = [this](std::size_t index,
                          std::uint64_t argument) { run_child(static_cast<int>(index), argument != 0); },
      .children_have_threads = true};
  for (int station = 0; station < std::ssize(stations_); ++station)
    supervision.children.push_back({get_station_name(station)});
  supervisor_.emplace(supervision);
}

LocalStations::~LocalStations() { shutdown(thread_sockets_.host_end.get(), SHUT_RDWR); }

void LocalStations::run_child(int station, bool is_recomputation) const {
  // Traffic between hosts that finds no idle core preempts a worker, and so stalls the station
  // (journal/cascade-speed.md).
  const auto cpu_count = static_cast<int>(get_allowed_cpus().size());
  const int idle_cpu_count = placement_.hosts.size() > 1 && cpu_count >= kMinCpuCountForIdleCpu ? 1 : 0;
  RunOptions options = options_;
  options.job_count = std::min(options.job_count, cpu_count - idle_cpu_count);
  if (!is_recomputation) {
    StationSet local_stations;
    for (int other = 0; other < scenario_.plant.station_count; ++other)
      local_stations[other] = placement_.station_hosts[other] == self_;
    options.job_count = take_cpu_share(scenario_.plant, local_stations, station, options.job_count);
  }
  execute_station(make_context(station, stations_[station].process_sockets), std::move(options));
  // The supervisor counts an exit as a failure.
  while (true) pause();
}

StationContext LocalStations::make_context(int station, const SocketPair& sockets) const {
  return {scenario_, station, sockets.simulator_end.get(), placement_.hosts[self_].name, use_color_};
}

void LocalStations::start_station(int station, const ExecutionStart& start, const std::string& logged_events) {
  const bool is_recomputation = start.execution > 0;
  const bool needs_network = placement_.has_remote_nodes(station) && !thread_.joinable() &&
                             std::ranges::any_of(list_node_hosts(*network_, station, start.execution + 1,
                                                                 scenario_.plant.get_station(station).layout),
                                                 [this](HostId host) { return host != self_; });
  if (needs_network) thread_sockets_ = {};
  if (is_recomputation) replace_file(get_logged_events_path(options_.output_directory, station), logged_events);
  Station& state = stations_[station];
  const SocketPair& sockets = needs_network ? thread_sockets_ : state.process_sockets;
  discard_packets(sockets.host_end);
  discard_packets(sockets.simulator_end);
  state.sockets = &sockets;
  state.running_time = Clock::now();
  check_system_call(send(sockets.host_end.get(), &start, sizeof start, MSG_NOSIGNAL), "send");
  if (!needs_network) return supervisor_->start_child(station, is_recomputation ? 1 : 0);
  thread_ = std::jthread([this, station](const std::stop_token& stop) {
    StationContext context = make_context(station, thread_sockets_);
    context.network = network_;
    RunOptions options = options_;
    options.stop = stop;
    execute_station(context, std::move(options));
  });
}

void LocalStations::stop_station(int station) {
  const SocketPair* const sockets = stations_[station].sockets.exchange(nullptr);
  if (sockets == &thread_sockets_) {
    shutdown(sockets->host_end.get(), SHUT_RDWR);
    thread_ = {};
  } else if (sockets != nullptr) {
    supervisor_->kill_child(station);
  }
}

std::vector<StationOutput> LocalStations::poll_outputs() {
  std::vector<pollfd> events;
  for (const Station& station : stations_) {
    const SocketPair* const sockets = station.sockets;
    if (sockets != nullptr) events.push_back({sockets->host_end.get(), POLLIN});
    // The first table follows the start of all of this host's stations.
    if (sockets == &station.process_sockets) supervisor_->publish_process_table();
  }
  poll(events.data(), events.size(), kPollTimeoutMs);

  std::vector<StationOutput> outputs;
  for (int station = 0; station < std::ssize(stations_); ++station) {
    std::optional<StationOutput> output = receive_output(station);
    if (!output) continue;
    if (output->type >= OutputType::kFinished) stop_station(station);
    outputs.push_back(std::move(*output));
  }
  return outputs;
}

std::optional<StationOutput> LocalStations::receive_output(int station) {
  const SocketPair* const sockets = stations_[station].sockets;
  if (sockets == nullptr) return std::nullopt;
  // The state is read first, so that whatever a process sent before it failed is received.
  std::string failure = sockets == &thread_sockets_ ? "" : find_process_failure(station);
  std::array<char, kMaxOutputSize> packet;
  if (const ssize_t size = recv(sockets->host_end.get(), packet.data(), packet.size(), MSG_DONTWAIT); size > 0)
    return StationOutput{station, static_cast<OutputType>(packet[0]), std::string(packet.data() + 1, size - 1)};
  if (sockets != &thread_sockets_ && supervisor_->get_state(station) == ChildState::kForkFailed)
    return StationOutput{station, OutputType::kHostError, "the system refused a process for its simulator"};
  if (failure.empty()) return std::nullopt;
  return StationOutput{station, OutputType::kInterrupted, std::move(failure)};
}

std::string LocalStations::find_process_failure(int station) {
  supervisor_->check_server(station);
  const ChildState state = supervisor_->get_state(station);
  if (state == ChildState::kKilled) return "its simulator was killed";
  if (state == ChildState::kFailed) return "its simulator failed";
  if (stations_[station].hang_detector.is_hung(supervisor_->get_process_id(station))) return "its simulator hung";
  Clock::time_point& running_time = stations_[station].running_time;
  const Clock::time_point now = Clock::now();
  if (state == ChildState::kRunning) running_time = now;
  if (now - running_time <= std::chrono::nanoseconds(placement_.failure_timeout_ns)) return "";
  return "its simulator was stopped for longer than the failure timeout";
}

void LocalStations::send_round(int station, std::span<const std::string> exchanges) const {
  SimulatorInput input;
  for (std::size_t source = 0; source < exchanges.size(); ++source) {
    if (!exchanges[source].empty()) input.injections.at(source) = decode_exchange(exchanges[source]);
  }
  send_input(station, input);
}

void LocalStations::send_input(int station, const SimulatorInput& input) const {
  // A station has at most two unread rounds and a confirmation.
  if (const SocketPair* const sockets = stations_[station].sockets)
    send(sockets->host_end.get(), &input, sizeof input, MSG_NOSIGNAL);
}

std::string LocalStations::read_added_events(int station) const {
  Scenario replay =
      parse_scenario(read_file(get_execution_directory(scenario_, options_.output_directory, station) / "replay.toml"));
  std::string text;
  for (std::size_t index = get_station_scenario(scenario_, station).events.size(); index < replay.events.size();
       ++index) {
    if (stations_.size() > 1) replay.events[index].stations = StationSet().set(station);
    text += format_event(replay.events[index], replay.plant);
  }
  return text;
}

}  // namespace peerex
