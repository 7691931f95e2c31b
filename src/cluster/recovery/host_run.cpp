#include "cluster/recovery/host_run.h"

#include <nlohmann/json.hpp>

#include "cluster/link/host_sockets.h"
#include "cluster/membership/failure_detector.h"
#include "cluster/recovery/run_outcome.h"
#include "cluster/recovery/station_driver.h"
#include "cluster/remote/rack_server.h"
#include "core/diagnostic.h"
#include "core/disk_watchdog.h"
#include "core/error.h"
#include "core/shared_value.h"
#include "history/checksum.h"

namespace peerex {
namespace {

constexpr TimeNs kPollTimeoutNs = 10 * kMillisecond;
/// No station is this many exchanges ahead of one that has not been published yet.
constexpr int kMaxLeadExchangeCount = 4;
constexpr int kProbesPerDiskTimeout = 15;
constexpr HostStreamId kRunStream = make_stream_id(HostProtocol::kCascade);

Placement make_single_host_placement(const PlantConfig& plant) {
  Placement placement{.hosts = {{}}, .station_hosts = std::vector<HostId>(plant.station_count)};
  for (int station = 0; station < plant.station_count; ++station)
    placement.node_hosts.emplace_back(plant.get_station(station).layout.get_node_count());
  return placement;
}

std::string compute_subject(const Placement& placement, HostId self, const std::string& run_description) {
  return compute_checksum_text(
      run_description +
      nlohmann::json{self, placement.hosts.size(), placement.station_hosts, placement.node_hosts}.dump());
}

/// Connects the replication, a RunCoordinator, and this host's simulators and nodes.
class HostRun final : RunActions {
 public:
  HostRun(const Scenario& scenario, const RunOptions& options, const HostRunOptions& host_options,
          const Placement& placement, HostId self, ResumableDirectory& directory)
      : scenario_(scenario),
        options_(options),
        network_(host_options.network),
        placement_(placement),
        self_(self),
        directory_(directory),
        stations_(scenario, options, placement, self, network_, host_options.use_color),
        coordinator_({get_quorum_rule(placement), self, placement.station_hosts.size(),
                      options.output_directory / kRecoveryDirectory},
                     *this),
        replication_(placement, network_, make_replication_options()),
        context_{{scenario, options, directory, replication_, network_ != nullptr,
                  count_skipped_exchanges(scenario, options),
                  [this](const auto& use) {
                    const std::scoped_lock lock(mutex_);
                    use(coordinator_);
                  }},
                 placement,
                 self,
                 stations_,
                 coordinator_,
                 host_options.on_progress} {
    for (int station = 0; station < scenario.plant.station_count; ++station) drivers_.emplace_back(context_, station);
  }

  /// Returns once the run has ended and every live host knows it.
  [[nodiscard]] SharedState run_to_end() {
    std::jthread receiver;
    if (network_ != nullptr) receiver = std::jthread(std::bind_front(&HostRun::receive_messages, this));
    while (true) {
      const std::vector<StationOutput> outputs = stations_.poll_outputs();
      const ClusterStatus status = replication_.get_status();
      const std::scoped_lock lock(mutex_);
      if (receiver_error_) std::rethrow_exception(receiver_error_);
      for (const StationOutput& output : outputs) drivers_[output.station].handle_output(output, status);
      if (status.state != state_) apply_state(*status.state);
      if (state_ && state_->has_ended && (status.live_hosts & ~status.current_hosts).none()) {
        if (!awaits_starting_host(status)) return *state_;
        continue;
      }
      if (network_ != nullptr && status.is_updated) check_other_hosts(status);
      if (rack_) rack_->check_error();
      if (!state_ || state_->has_ended) continue;
      for (StationDriver& driver : drivers_) driver.update_execution(*state_);
      propose_end(status.live_hosts);
    }
  }

  [[nodiscard]] double get_wall_s() const {
    return static_cast<double>(read_monotonic_clock_ns() - context_.run_start_ns) / kSecond;
  }
  [[nodiscard]] const std::optional<std::string>& get_input_error() const { return drivers_[0].get_input_error(); }

 private:
  [[nodiscard]] ReplicationOptions make_replication_options() {
    return {.directory = options_.output_directory / kRecoveryDirectory,
            .subject = directory_.get_agreement_file().subject,
            .uses_stored_state = directory_.resumes_run(),
            .mismatch_message = fmt::format("{} holds another run of this scenario than a majority of the hosts; give "
                                            "this host another --output, or --force to join their run",
                                            options_.output_directory.string()),
            // The log is short, and with all of it a station can also start from 0 ms.
            .truncates_log = false,
            .on_join = [this](const SharedState& state) {
              if (state.has_ended) return;
              directory_.prepare_run(state.identifier);
              prepare_cascade_directory(scenario_, options_.output_directory, placement_.station_hosts, self_);
            }};
  }

  void receive_messages(const std::stop_token& stop) try {
    while (!stop.stop_requested()) {
      const std::optional<HostMessage> message = network_->receive_message(kRunStream, kPollTimeoutNs);
      if (!message) continue;
      const RunMessage content = decode_run_message(message->content);
      const std::scoped_lock lock(mutex_);
      coordinator_.receive_message(message->sender, content);
    }
  } catch (...) {
    const std::scoped_lock lock(mutex_);
    receiver_error_ = std::current_exception();
  }

  /// Hosts that resume an ended run are done at once. One that starts a moment later needs them to confirm that end.
  [[nodiscard]] bool awaits_starting_host(const ClusterStatus& status) {
    informed_hosts_ |= status.current_hosts;
    if (!has_resumed_end_ || read_monotonic_clock_ns() > context_.run_start_ns + placement_.failure_timeout_ns)
      return false;
    for (std::size_t host = 0; host < placement_.hosts.size(); ++host) {
      if (host != self_ && !informed_hosts_[host] && !network_->has_peer_exited(host)) return true;
    }
    return false;
  }

  void apply_state(const SharedState& state) {
    if (!state_ && state.has_ended && !directory_.holds_run(state.identifier))
      throw std::runtime_error("another host holds a run of this scenario that has ended; the verdict is there");
    if (!state_) {
      context_.run_start_ns = read_monotonic_clock_ns();
      has_resumed_end_ = state.has_ended;
    }
    for (int station = 0; station < std::ssize(state.executors) && !state.has_ended; ++station) {
      const auto [epoch, host, incarnation] = state.executors[station];
      if (epoch == (state_ ? state_->executors[station].epoch : 1)) continue;
      print_diagnostic("peerex: {} recomputes station {}\n",
                       host == self_ ? "this host" : "host " + placement_.hosts[host].name, get_station_name(station));
    }
    if (network_ != nullptr) network_->set_phase(state.has_ended ? HostPhase::kFinishing : HostPhase::kRunning);
    update_rack_server(state);
    state_ = state;
    coordinator_.set_state(state);
  }

  void propose_end(const HostSet& live_hosts) {
    const auto results = coordinator_.plan_end(replication_.get_incarnation(), live_hosts, read_monotonic_clock_ns());
    if (!results) return;
    replication_.request_change([executors = state_->executors, value = encode_results(*results)](SharedState& state) {
      if (state.executors != executors) return;
      state.has_ended = true;
      state.user_value = value;
    });
  }

  /// Reports whom the run is waiting for, and gives up after the shutdown timeout without a quorum.
  void check_other_hosts(const ClusterStatus& status) {
    const HostSet& live_hosts = status.live_hosts;
    const TimeNs now_ns = read_monotonic_clock_ns();
    const bool has_started = state_.has_value();
    const bool is_new_run = !status.has_decision;
    const bool has_quorum = get_quorum_rule(placement_).is_quorum(live_hosts);
    if (has_started && has_quorum) {
      wait_start_ns_ = now_ns;
      next_report_ns_ = now_ns + kSecond;
      return;
    }
    const bool is_report_due = now_ns >= next_report_ns_;
    if (is_report_due) next_report_ns_ = now_ns + HostNetwork::kWaitReportIntervalNs;
    HostSet remaining_hosts = live_hosts;
    for (std::size_t host = 0; host < placement_.hosts.size(); ++host) {
      if (live_hosts[host]) continue;
      remaining_hosts[host] = !network_->has_peer_exited(host);
      if (!has_started) network_->check_run_description(host);
      if (is_new_run) network_->check_peer_exit(host);
      if (is_report_due) network_->report_missing_host(host);
    }
    if (!get_quorum_rule(placement_).is_quorum(remaining_hosts))
      throw std::runtime_error(
          "no majority of the hosts is left. If they have not finished the run, repeat the command");
    // A quorum waits without limit for the other hosts of a new run. Its catch-up can take the failure timeout.
    if (now_ns - wait_start_ns_ - (has_quorum ? placement_.failure_timeout_ns : 0) > placement_.shutdown_timeout_ns) {
      if (is_new_run) network_->check_authentication();
      wait_start_ns_ = now_ns;
      if (is_new_run && has_quorum) return;
      throw std::runtime_error(
          "no majority of the hosts has answered for shutdown_timeout_ms. If they have not finished the run, start "
          "them and this host again with the same commands");
    }
  }

  /// The nodes that the placement puts here for another host's station run until this host executes it.
  void update_rack_server(const SharedState& state) {
    const std::vector<int> stations = placement_.list_stations(self_);
    if (stations.empty() || placement_.station_hosts[stations.front()] == self_) return;
    if (state.executors[stations.front()].host == self_ || state.has_ended) {
      rack_.reset();
    } else if (!state_) {
      const int station = stations.front();
      rack_.emplace(*network_, station, get_station_scenario(scenario_, station), placement_.list_nodes(station, self_),
                    options_, [this, station] { return replication_.get_log_epoch(station); });
    }
  }

  void send_message(const HostSet& receivers, const RunMessage& message) override {
    if (receivers.none() || network_ == nullptr) return;
    const std::string bytes = encode_run_message(message);
    // Exchanges and statuses are repeated anyway, and a datagram saves the two packets that acknowledge a message.
    const bool fits_datagram = !message.requests_data && bytes.size() <= HostNetwork::kSafeDatagramSize;
    for (std::size_t host = 0; host < placement_.hosts.size(); ++host) {
      if (!receivers[host]) continue;
      if (fits_datagram && network_->get_status(host).has_passed_datagrams()) {
        network_->send_datagram(host, kRunStream, std::as_bytes(std::span(bytes)));
      } else {
        send_to_live_host(*network_, host, kRunStream, std::as_bytes(std::span(bytes)));
      }
    }
  }

  void deliver_round(int station, const ExchangeRound& round) override { stations_.send_round(station, round); }

  const Scenario& scenario_;
  const RunOptions& options_;
  HostNetwork* network_;
  const Placement& placement_;
  HostId self_;
  ResumableDirectory& directory_;
  /// It forks, so it precedes the threads.
  LocalStations stations_;
  /// Guards the next two members, and all calls of stations_ but poll_outputs().
  std::mutex mutex_;
  RunCoordinator coordinator_;
  std::exception_ptr receiver_error_;

  Replication replication_;
  DriverContext context_;
  std::deque<StationDriver> drivers_;
  std::optional<SharedState> state_;
  bool has_resumed_end_ = false;
  /// Those that have had the run's end.
  HostSet informed_hosts_;
  TimeNs wait_start_ns_ = read_monotonic_clock_ns();
  TimeNs next_report_ns_ = wait_start_ns_ + kSecond;
  std::optional<RackThread> rack_;
};

}  // namespace

HostOutcome run_host_share(const Scenario& scenario, const RunOptions& options, const HostRunOptions& host_options) {
  HostNetwork* const network = host_options.network;
  const Placement placement =
      network != nullptr ? network->get_placement() : make_single_host_placement(scenario.plant);
  const HostId self = network != nullptr ? network->get_own_id() : 0;
  validate_stations(scenario, options, placement);
  const std::int64_t skipped_exchange_count = count_skipped_exchanges(scenario, options);
  // An unusable directory must be refused before the other hosts count on this one.
  ResumableDirectory directory(options.output_directory, scenario, options.existing_run,
                               compute_subject(placement, self, host_options.run_description));
  // The other hosts can finish the run without this one. No client waits, so a slow disk gets the long timeout.
  std::optional<DiskWatchdog> watchdog;
  if (placement.hosts.size() > 1) {
    const TimeNs timeout_ns =
        std::max(placement.shutdown_timeout_ns, DiskWatchdog::get_min_timeout_ns(placement.failure_timeout_ns));
    watchdog.emplace(options.output_directory / ".", timeout_ns / kProbesPerDiskTimeout, timeout_ns);
  }
  RunOptions claimed_options = options;
  claimed_options.existing_run = ExistingRun::kClaimed;
  // The stations have processes of their own, and must end at the same plant time.
  const auto stop_time_ns = make_process_shared<std::atomic<TimeNs>>();
  *stop_time_ns = kNever;
  claimed_options.is_interrupted = [stop_time_ns](TimeNs time_ns) { return time_ns >= *stop_time_ns; };
  HostRunOptions polling_options = host_options;
  polling_options.on_progress = [&](TimeNs time_ns) {
    host_options.on_progress(time_ns);
    if (*stop_time_ns == kNever && options.is_interrupted(time_ns))
      *stop_time_ns = time_ns + kMaxLeadExchangeCount * get_exchange_interval_ns(scenario.plant);
  };

  std::optional<HostRun> run(std::in_place, scenario, claimed_options, polling_options, placement, self, directory);
  const SharedState state = run->run_to_end();
  const double wall_s = run->get_wall_s();
  const std::optional<std::string> input_error = run->get_input_error();
  // A host that already starts the next run must not learn this one's end.
  run.reset();

  for (int station = 0; station < scenario.plant.station_count; ++station) {
    const bool has_only_node_data = scenario.plant.station_count == 1 && !exists(options.output_directory / "history");
    if (state.executors[station].host != self && !has_only_node_data) directory.keep_interrupted_execution(station);
  }
  HostOutcome outcome = report_outcome(
      {scenario, options.output_directory, placement, self, wall_s, host_options.use_color, skipped_exchange_count},
      state);
  directory.mark_finished();
  if (network != nullptr) network->flush_messages();
  if (input_error && scenario.plant.station_count == 1) throw InputError("{}", *input_error);
  return outcome;
}

}  // namespace peerex
