#include "operator/distributed/plant_host.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "cluster/link/host_sockets.h"
#include "cluster/remote/node_server.h"
#include "cluster/remote/remote_nodes.h"
#include "cluster/takeover/run_placement.h"
#include "cluster/takeover/takeover_service.h"
#include "core/cpus.h"
#include "core/diagnostic.h"
#include "core/disk_watchdog.h"
#include "operator/distributed/control_relay.h"
#include "operator/distributed/record_cache.h"
#include "operator/distributed/run_summary.h"
#include "operator/distributed/spool_replication.h"
#include "operator/runner/cycle_marker.h"
#include "operator/runner/earlier_runs.h"
#include "operator/runner/initial_state.h"
#include "operator/runner/setpoint_stores.h"
#include "operator/view/view_expiry.h"
#include "report/report.h"

namespace peerex {
namespace {

using nlohmann::json;

constexpr TimeNs kSignalPollIntervalNs = 50 * kMillisecond;
constexpr std::chrono::milliseconds kReplicationInterval{100};
constexpr std::chrono::milliseconds kPeerPollInterval{50};
constexpr std::chrono::seconds kAddressFetchInterval{1};
constexpr int kPollsPerWaitReport = 100;
/// How many failure timeouts a host waits for an agreement or for a live peer, before it continues without.
constexpr int kTimeoutCount = 3;
constexpr TimeNs kSlowMajorityTimeoutNs = 30 * kSecond;

bool has_task(const Takeover& takeover, HostTask task, std::uint64_t run_number) {
  return takeover.get_task() == task && takeover.get_state().get_run_number() == run_number;
}

bool is_stop_agreed(const Takeover& takeover) {
  return takeover.get_state().is_stop_requested || takeover.get_task() == HostTask::kExit;
}

void log_message(std::string_view text) {
  print_diagnostic("peerex: {:%F %T} UTC: {}\n", fmt::gmtime(std::time(nullptr)), text);
}

class PlantHost {
 public:
  PlantHost(HostDirectory& host, const RunOptions& options, std::size_t max_event_count, const RunFunction& run)
      : host_(host),
        directory_(host.get_directory()),
        placement_(host.get_placement()),
        self_(host.get_own_id()),
        timeout_ns_(kTimeoutCount * placement_.failure_timeout_ns),
        scenario_(host.get_scenario()),
        front_end_(host.get_front_end_options()),
        options_(options),
        max_event_count_(max_event_count),
        run_(run),
        candidates_(list_candidates(placement_, scenario_.plant.layout)),
        marked_cycle_limit_(read_marked_cycle_limit(directory_, scenario_.plant)),
        network_(placement_, self_, host.describe_plant()),
        takeover_(network_, {.state_path = directory_.get_state_directory() / "agreement.bin",
                             .candidates = candidates_,
                             .identifier = find_plant_identifier(directory_, scenario_.plant.layout),
                             .get_clock_cycle = [&] { return get_clock_cycle(host_.get_scenario().plant.timing); },
                             .on_state = std::bind_front(&PlantHost::store_runs, this),
                             .on_lease = share_view_expiry(),
                             .listen_address = host.get_listen_address(),
                             .has_gateway = host.has_gateway(),
                             .marked_cycle_limit = marked_cycle_limit_}),
        spools_(directory_, scenario_.plant.layout, placement_, calls_),
        spool_sender_(scenario_.plant.layout, spools_),
        records_(directory_, host.get_scenario().plant, placement_, self_, calls_, spool_sender_),
        calls_(network_, std::bind_front(&PlantHost::handle_call, this)),
        relay_(host.get_control_listener(), network_, calls_, queue_,
               {.find_simulator = std::bind_front(&PlantHost::find_simulator, this),
                .stop_plant = std::bind_front(&PlantHost::stop_plant, this),
                .fetch_records = std::bind_front(&RecordCache::fetch_for_gateway, &records_)}) {
    set_running_plant_options(front_end_, scenario_.plant.timing, options_);
  }

  Verdict run_tasks(const ReadyFunction& on_ready) try {
    std::jthread peer_monitor(std::bind_front(&PlantHost::monitor_peers, this, on_ready));
    while (!is_leaving()) {
      const auto is_assigned = [](const Takeover& takeover) { return takeover.get_task() != HostTask::kWait; };
      if (takeover_.wait_until(is_assigned, kSignalPollIntervalNs) && !run_task()) break;
    }
    takeover_.access_takeover(&Takeover::withdraw_candidacy);
    peer_monitor = {};
    // The others need this host's vote until they have the last verdict, or know of the stop.
    takeover_.wait_until(
        [](const Takeover& takeover) {
          return takeover.get_task() == HostTask::kExit ? takeover.have_peers_stopped() : !takeover.make_proposal(0);
        },
        timeout_ns_);
    const json runs = describe_own_runs(takeover_.access_takeover(&Takeover::get_state));
    fmt::print("{}", format_runs(runs));
    if (has_stopped_alone())
      fmt::print("Only host {} has stopped; other hosts may still run the plant.\n", placement_.hosts[self_].name);
    return parse_enum<Verdict>(runs["verdict"].get<std::string>()).value();
  } catch (const std::exception&) {
    // The destructor waits for the calls in progress, and the other hosts would wait for as long as heartbeats arrive.
    queue_.set_run(0);
    network_.set_phase(HostPhase::kFinishing);
    for (std::size_t host = 0; host < placement_.hosts.size(); ++host)
      network_.end_session(host, network_.get_status(host).session);
    throw;
  }

  [[nodiscard]] bool has_stopped_alone() { return takeover_.access_takeover(&Takeover::get_task) != HostTask::kExit; }

 private:
  [[nodiscard]] bool is_leaving() const { return has_stop_signal() || is_stopped_alone_; }

  /// Returns false once the plant has stopped.
  bool run_task() {
    const auto [task, state] = takeover_.access_takeover([](Takeover& takeover) {
      if (takeover.get_task() == HostTask::kSimulate) takeover.begin_run();
      return std::pair(takeover.get_task(), takeover.get_state());
    });
    if (task == HostTask::kWait || task == HostTask::kExit) return task == HostTask::kWait;
    if (scenario_.plant.identifier == 0) scenario_.plant.identifier = state.identifier;
    if (task == HostTask::kCreateFiles) {
      host_.create_initial_files(scenario_.plant);
      takeover_.access_takeover(&Takeover::confirm_initial_files);
      return true;
    }

    const RunEntry& entry = state.runs.back();
    front_end_.endpoints = update_gateway_addresses();
    front_end_.run_number = entry.number;
    front_end_.simulator_host = placement_.hosts[entry.owner].name;
    front_end_.first_cycle = entry.first_cycle;
    log_message(fmt::format("run {} has its simulator on host {}", entry.number, front_end_.simulator_host));
    Scenario scenario = scenario_;
    scenario.plant.timing.first_cycle = entry.first_cycle;
    scenario.plant.has_used_disks = entry.number > 1;
    if (scenario.plant.has_used_disks) rename_request_ids(scenario);
    if (takeover_.access_takeover(&Takeover::is_takeover)) {
      scenario.events.clear();
      scenario.operators.rate_per_s = 0;
    }
    const ContinuedRun run{
        .placement = make_run_placement(placement_, scenario.plant.layout, entry.owner),
        .number = entry.number,
        .is_served_by = [this, number = entry.number](HostId host) { return is_served_by(host, number); },
        .may_run_gateways = [this] { return takeover_.access_takeover(&Takeover::get_task) == HostTask::kServe; },
        .on_gateway_host_failed = [this, number = entry.number](HostId host) { takeover_.revoke_lease(host, number); },
        .on_host_confirmed = std::bind_front(&TakeoverService::resume_lease, &takeover_)};
    create_durable_directories(directory_.get_path() / "nodes");
    const std::vector<int> cpus = get_allowed_cpus();
    task == HostTask::kServe ? serve_run(scenario, run) : simulate_run(scenario, run, state);
    set_allowed_cpus(cpus);
    return true;
  }

  /// Returns whether the host of each gateway has reported its address within Takeover::kConnectTimeoutNs.
  bool wait_for_gateway_addresses(const std::stop_token& stop) {
    const auto are_known = [this] {
      const std::map<HostId, std::uint32_t> addresses = takeover_.get_listen_addresses();
      for (int index = 0; index < scenario_.plant.layout.gateway_count; ++index) {
        if (const HostId host = host_.get_gateway_host(index); host != self_ && !addresses.contains(host)) return false;
      }
      return true;
    };
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::nanoseconds(Takeover::kConnectTimeoutNs);
    while (!are_known()) {
      if (stop.stop_requested() || std::chrono::steady_clock::now() > deadline) return false;
      std::this_thread::sleep_for(kPeerPollInterval);
    }
    return true;
  }

  void report_blocked_datagrams(HostSet& reported_hosts) const {
    for (std::size_t host = 0; host < placement_.hosts.size(); ++host) {
      const bool is_blocked = network_.get_status(host).are_datagrams_blocked;
      if (is_blocked && !reported_hosts[host]) {
        log_message(
            fmt::format("host {} counts as failed: its TCP connection works, but no datagram reaches UDP port {}",
                        placement_.hosts[host].name, placement_.hosts[self_].port));
      }
      reported_hosts[host] = is_blocked;
    }
  }

  void monitor_peers(const ReadyFunction& on_ready, const std::stop_token& stop) try {
    const bool are_addresses_known = wait_for_gateway_addresses(stop);
    update_gateway_addresses();
    on_ready(are_addresses_known);
    HostSet blocked_hosts;
    std::chrono::steady_clock::time_point next_fetch_time;
    for (int poll_count = 1; !stop.stop_requested(); ++poll_count) {
      update_gateway_addresses();
      if (host_.has_gateway() && std::chrono::steady_clock::now() >= next_fetch_time) {
        fetch_console_addresses();
        next_fetch_time = std::chrono::steady_clock::now() + kAddressFetchInterval;
      }
      report_blocked_datagrams(blocked_hosts);
      if (takeover_.access_takeover(&Takeover::get_active_run) != 0) {
        poll_count = 0;
      } else if (poll_count % kPollsPerWaitReport == 0) {
        report_wait();
      }
      std::this_thread::sleep_for(kPeerPollInterval);
    }
  } catch (const std::exception&) {
    // The error is that of takeover_, which the main thread reports.
    return;
  }

  void fetch_console_addresses() {
    for (int index = 0; index < host_.get_scenario().plant.layout.gateway_count; ++index) {
      const HostId host = host_.get_gateway_host(index);
      if (host == self_) continue;
      const auto addresses = calls_.call_host(host, {{"call", "list_console_addresses"}}, Takeover::kConnectTimeoutNs);
      const std::scoped_lock lock(address_mutex_);
      if (addresses && host_.update_console_addresses(index, *addresses))
        try_write(options_, [&] { host_.store_host_file(); });
    }
  }

  /// Thread-safe. Returns the gateways' present endpoints.
  GatewayEndpoints update_gateway_addresses() {
    const std::scoped_lock lock(address_mutex_);
    for (const auto& [host, address] : takeover_.get_listen_addresses()) {
      if (!host_.update_gateway_addresses(host, address, network_.get_status(host).address)) continue;
      log_message(fmt::format("the gateways are now at {}", fmt::join(host_.get_endpoints().gateway_addresses, ", ")));
      try_write(options_, [&] { host_.store_host_file(); });
    }
    return host_.get_endpoints();
  }

  bool is_served_by(HostId host, std::uint64_t number) {
    return takeover_.access_takeover([&](const Takeover& takeover) {
      return takeover.get_served_run(host) == number &&
             (host != self_ ||
              ((has_task(takeover, HostTask::kServe, number) || takeover.has_lost_owner()) && !is_leaving()));
    });
  }

  /// An owner that cannot send datagrams keeps its majority, so it ends `run` only when it learns of the next run, and
  /// needs the nodes for a few more cycles. Returns whether to serve those, and sets `deadline_ns` the first time.
  bool is_draining(const ContinuedRun& run, TimeNs& deadline_ns) {
    const HostStatus owner = network_.get_status(run.placement.station_hosts[0]);
    const auto is_replaced = [&](const Takeover& takeover) {
      return takeover.get_state().get_run_number() > run.number;
    };
    if (!owner.are_datagrams_blocked || !takeover_.access_takeover(is_replaced)) return false;
    const TimeNs now_ns = read_monotonic_clock_ns();
    deadline_ns = std::min(deadline_ns, now_ns + placement_.failure_timeout_ns / 2);
    return now_ns < deadline_ns && owner.silence_ns <= placement_.failure_timeout_ns && !is_leaving();
  }

  void serve_run(const Scenario& scenario, const ContinuedRun& run) {
    takeover_.access_takeover([&](Takeover& takeover) { takeover.set_served_run(run.number); });
    std::jthread replicator(std::bind_front(&PlantHost::replicate_spools, this, std::cref(run)));
    TimeNs deadline_ns = kNever;
    ContinuedRun served_run = run;
    served_run.is_served_by = [&](HostId host) { return run.is_served_by(host) || is_draining(run, deadline_ns); };
    served_run.may_run_gateways = [&] { return run.may_run_gateways() || is_draining(run, deadline_ns); };
    serve_remote_nodes(network_, 0, scenario.plant, options_, &served_run);
    takeover_.access_takeover([](Takeover& takeover) { takeover.set_served_run(0); });
    // The next run would start without this host while it waits for an owner whose link has stalled.
    replicator.request_stop();
    calls_.cancel_calls(run.placement.station_hosts[0]);
  }

  /// The first hosts of list_replica_hosts() hold the replicas, and form a majority with the simulator's host.
  [[nodiscard]] std::size_t get_replica_count() const { return placement_.hosts.size() / 2; }

  std::vector<HostId> list_replica_hosts(HostId owner) {
    const HostSet live_hosts = takeover_.access_takeover(&Takeover::get_live_hosts).set(self_).reset(owner);
    std::vector<HostId> hosts = candidates_;
    std::erase_if(hosts, [&](HostId host) { return !live_hosts[host]; });
    return hosts;
  }

  /// For the disk's threads, which must not throw. The main thread reports the error of takeover_.
  std::vector<HostId> list_own_replica_hosts() try { return list_replica_hosts(self_); } catch (const std::exception&) {
    return {};
  }

  void replicate_spools(const ContinuedRun& run, const std::stop_token& stop) try {
    const HostId owner = run.placement.station_hosts[0];
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kReplicationInterval)) {
      const std::vector<HostId> hosts = list_replica_hosts(owner);
      const std::size_t rank = std::ranges::find(hosts, self_) - hosts.begin();
      const bool adds_replicas = rank < std::min(hosts.size(), get_replica_count());
      try_write(options_, [&] { spools_.update_replicas(owner, run.number, adds_replicas); });
      if (!stop.stop_requested()) try_write(options_, [&] { records_.fetch_settled_records(owner); });
    }
  } catch (const std::exception& error) {
    log_message(fmt::format("the replication of spools has ended: {}", error.what()));
  }

  void simulate_run(Scenario& scenario, const ContinuedRun& run, const ClusterState& state) {
    RunOptions options = options_;
    release_start_space(directory_);
    keep_previous_run(directory_, false);
    clear_run_directory(directory_.get_path(), ExistingRun::kKeepNodeData);
    // No host has all disks of a later run, so a replay must not start from new ones unnoticed.
    if (run.number > 1) scenario.initial_state = directory_.get_path() / kInitialStateDirectory;
    select_initial_setpoints(collect_stores(scenario, run), scenario, options);
    collect_spools(run);
    if (candidates_.size() > 1) {
      spool_sender_.set_run({{run.number, scenario.plant.timing.first_cycle,
                              std::bind_front(&PlantHost::list_own_replica_hosts, this), get_replica_count()}});
      options.before_writes = std::bind_front(&SpoolSender::send_segment, &spool_sender_);
    }

    const auto run_on_hosts = [&](const Scenario& run_scenario, RunOptions run_options) {
      RemoteNodes remote_nodes(network_, 0, run_options, &run);
      run_options.simulation.on_cycle = [&, on_cycle = run_options.simulation.on_cycle](SimulationControl& control) {
        on_cycle(control);
        record_majority_cycle(remote_nodes, run);
      };
      return run_(run_scenario, run_options);
    };
    queue_.set_run(run.number);
    const PlantRunResult result =
        execute_plant_run(scenario, options, max_event_count_, run_on_hosts, make_hooks(state));
    spool_sender_.set_run(std::nullopt);
    std::fflush(stdout);
    record_findings(result.check, true, result.has_unchecked_end);
  }

  void record_majority_cycle(const RemoteNodes& remote_nodes, const ContinuedRun& run) {
    HostSet hosts = HostSet().set(self_);
    HostSet stalled_hosts;
    // After a freeze, the reports and heartbeats that waited in this host's socket look new.
    const TimeNs now_ns = read_monotonic_clock_ns();
    if (now_ns - std::exchange(last_cycle_wall_ns_, now_ns) > placement_.failure_timeout_ns / 2)
      fresh_reports_wall_ns_ = now_ns + placement_.failure_timeout_ns;
    HostSet unconfirmed_hosts;
    for (std::size_t host = 0; host < placement_.hosts.size(); ++host) {
      if (host == self_) continue;
      stalled_hosts[host] = candidates_.size() > 1 && remote_nodes.has_nodes(host) && remote_nodes.is_stalled(host);
      unconfirmed_hosts[host] = !remote_nodes.has_nodes(host) && now_ns < fresh_reports_wall_ns_;
      // No step waits for a host without nodes, so it must drop out before those that fell silent together with it.
      hosts[host] = remote_nodes.has_nodes(host) ? !remote_nodes.has_failed(host)
                                                 : run.is_served_by(host) && network_.get_status(host).silence_ns <=
                                                                                 placement_.failure_timeout_ns / 2;
    }
    if (hosts != joined_hosts_) {
      const std::scoped_lock lock(joined_hosts_mutex_);
      joined_hosts_ = hosts;
    }
    takeover_.access_takeover([&](Takeover& takeover) {
      takeover.check_stalled_hosts(stalled_hosts);
      if (get_quorum_rule(placement_).is_quorum(hosts & ~stalled_hosts & ~unconfirmed_hosts))
        majority_cycle_ = takeover.get_progress().cycle;
    });
  }

  /// Returns each unit's newest setpoint on the hosts that answer, and adds their lost stores to `scenario`.
  std::vector<Setpoint> collect_stores(Scenario& scenario, const ContinuedRun& run) {
    takeover_.wait_until(
        [&](const Takeover& takeover) {
          HostSet missing_hosts = takeover.get_live_hosts();
          for (std::size_t host = 0; host < placement_.hosts.size(); ++host) {
            if (host == self_ || takeover.get_served_run(host) == run.number) missing_hosts.reset(host);
          }
          return missing_hosts.none();
        },
        timeout_ns_);
    BootStates states;
    std::string messages = merge_stores(host_.read_stores(scenario.plant), states, scenario);
    for (std::size_t host = 0; host < placement_.hosts.size(); ++host) {
      if (!run.is_served_by(host)) continue;
      if (const auto stores = calls_.call_host(host, {{"call", "read_stores"}, {"run", run.number}}, timeout_ns_))
        messages += merge_stores(*stores, states, scenario);
    }
    if (!messages.empty()) options_.on_warning(messages);
    return select_stored_setpoints(states, scenario.plant);
  }

  void collect_spools(const ContinuedRun& run) {
    std::vector<HostId> hosts;
    for (std::size_t host = 0; host < placement_.hosts.size(); ++host) {
      if (run.is_served_by(host)) hosts.push_back(host);
    }
    try_write(options_, [&] { spools_.collect_spools(hosts, run.number, [&] { return records_.count_copies(); }); });
    for (const HostId host : hosts) try_write(options_, [&] { records_.fetch_settled_records(host); });
  }

  /// Returns whether the history of run `run_number`, which this host simulates, has all changes of the host's disk.
  bool is_in_run(std::uint64_t run_number, HostId host) {
    const json reply = calls_.call_host(host, {{"call", "get_run_number"}}, timeout_ns_).value_or(0);
    const std::scoped_lock lock(joined_hosts_mutex_);
    return joined_hosts_[host] && reply == run_number;
  }

  void fetch_checked_records(const RunEntry& run, Cycle window_cycle) {
    const auto is_current = std::bind_front(&PlantHost::is_in_run, this, run.number);
    const auto is_replaced = [&](const Takeover& takeover) {
      return !has_task(takeover, HostTask::kSimulate, run.number) && !is_stop_agreed(takeover) && !is_leaving();
    };
    // A host that was frozen or cut off may still be opening its connections again.
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::nanoseconds(timeout_ns_);
    try_write(options_, [&] {
      while (!records_.fetch_for_checker(run.first_cycle, window_cycle, is_current) &&
             takeover_.access_takeover(is_replaced) && std::chrono::steady_clock::now() < deadline) {
        std::this_thread::sleep_for(kReplicationInterval);
      }
    });
  }

  PlantRunHooks make_hooks(const ClusterState& state) {
    const RunEntry& run = state.runs.back();
    return {.accept_connection = [this] { return queue_.accept_connection(); },
            .on_cycle = [this, number = run.number](Cycle cycle) { return reserve_cycle(number, cycle); },
            .on_finish =
                [this](Cycle cycle) {
                  queue_.set_run(0);
                  takeover_.access_takeover([&](Takeover& takeover) {
                    takeover.get_progress().cycle = cycle;
                    if (is_leaving()) takeover.withdraw_candidacy();
                    takeover.abandon_run();
                  });
                },
            .find_cut_off_cycle =
                [this] {
                  return is_leaving() || takeover_.access_takeover(is_stop_agreed) ? std::nullopt
                                                                                   : std::optional(majority_cycle_);
                },
            .triggers = {state.triggers, std::bind_front(&PlantHost::store_triggers, this, run.number),
                         [this] { return takeover_.access_takeover(&Takeover::adopt_restored_triggers); },
                         std::bind_front(&PlantHost::get_replicated_revision, this, run.number)},
            .checks = {.fetch_records = std::bind_front(&PlantHost::fetch_checked_records, this, run),
                       .on_findings = [this](const CheckResult& result) { record_findings(result, false, false); }}};
  }

  /// Waits until a majority has a limit above `cycle`. Returns false if the run must end instead.
  bool reserve_cycle(std::uint64_t run_number, Cycle cycle) {
    bool is_owner = false;
    const bool has_lease = takeover_.wait_until([&](Takeover& takeover) {
      takeover.get_progress().cycle = cycle;
      is_owner = has_task(takeover, HostTask::kSimulate, run_number) && !is_leaving();
      return !is_owner || takeover.has_cycle_lease();
    });
    return is_owner && has_lease;
  }

  void store_triggers(std::uint64_t run_number, std::vector<Trigger> triggers) {
    std::ranges::sort(triggers);
    bool is_stored = false;
    takeover_.wait_until(
        [&](Takeover& takeover) {
          takeover.get_progress().triggers = triggers;
          std::vector<Trigger> stored_triggers = takeover.get_state().triggers;
          std::ranges::sort(stored_triggers);
          is_stored = std::ranges::includes(stored_triggers, triggers);
          return is_stored || !has_task(takeover, HostTask::kSimulate, run_number);
        },
        timeout_ns_);
    if (!is_stored)
      throw std::system_error(ETIMEDOUT, std::generic_category(), "no majority of the hosts has stored the trigger");
  }

  /// Returns the lowest revision of the settled records on the hosts that serve the run, or 0 if they are no majority.
  Cycle get_replicated_revision(std::uint64_t run_number) {
    HostSet hosts = HostSet().set(self_);
    Cycle revision = kNever;
    for (std::size_t host = 0; host < placement_.hosts.size(); ++host) {
      if (!is_served_by(host, run_number)) continue;
      hosts.set(host);
      revision = std::min(revision, records_.get_settled_revision(host));
    }
    return get_quorum_rule(placement_).is_quorum(hosts) ? revision : 0;
  }

  void record_findings(const CheckResult& result, bool has_finished, bool has_unchecked_end) {
    takeover_.access_takeover([&](Takeover& takeover) {
      RunProgress& progress = takeover.get_progress();
      // A check without evidence judges nothing, and must not replace an earlier breach.
      const bool has_evidence = result.verdict != Verdict::kNoVerdict;
      if (has_evidence) progress.checked_cycle_count = result.duration_ns / from_us(scenario_.plant.timing.cycle_us);
      progress.verdict = has_evidence ? result.verdict : combine_verdicts(progress.verdict, result.verdict);
      progress.has_finished = has_finished;
      progress.has_unchecked_end = has_unchecked_end;
    });
  }

  json handle_call(const json& call) {
    if (call.at("call") == "call_simulator") return queue_.serve_call(call);
    if (call.at("call") == "read_file") return records_.serve_file(call);
    if (call.at("call") == "inspect_stores") return host_.inspect_stores();
    if (call.at("call") == "list_console_addresses") return host_.list_console_addresses();
    if (call.at("call") == "get_run_number")
      return takeover_.access_takeover([](const Takeover& takeover) { return takeover.get_state().get_run_number(); });
    // A list of spools makes the other hosts remove their other replicas, so it must be complete. They also do not copy
    // during the warm-up, for which the clients wait.
    const bool is_simulating = takeover_.access_takeover([&](Takeover& takeover) {
      return has_task(takeover, HostTask::kSimulate, call.at("run")) &&
             takeover.get_progress().number == call.at("run") &&
             takeover.get_progress().cycle > takeover.get_state().runs.back().first_cycle;
    });
    if (!is_simulating && !is_served_by(self_, call.at("run")))
      throw std::runtime_error("this host is not in that run");
    if (call.at("call") == "access_spools") return spools_.serve_call(call, spool_sender_.list_pending_replicas());
    return host_.read_stores(scenario_.plant);
  }

  std::optional<ControlRelay::Simulator> find_simulator() {
    return takeover_.access_takeover([](const Takeover& takeover) -> std::optional<ControlRelay::Simulator> {
      if (takeover.get_task() != HostTask::kServe && takeover.get_task() != HostTask::kSimulate) return std::nullopt;
      const RunEntry& run = takeover.get_state().runs.back();
      return {{run.number, run.owner}};
    });
  }

  void stop_plant() {
    takeover_.access_takeover(&Takeover::request_stop);
    if (takeover_.wait_until(is_stop_agreed, timeout_ns_)) return;
    // A live majority can need longer, with slow disks or competing proposals.
    takeover_.wait_until(
        [&](const Takeover& takeover) {
          return is_stop_agreed(takeover) || is_leaving() ||
                 !get_quorum_rule(placement_).is_quorum(takeover.get_live_hosts());
        },
        kSlowMajorityTimeoutNs);
    if (!takeover_.access_takeover(is_stop_agreed)) is_stopped_alone_ = true;
  }

  [[nodiscard]] json describe_own_runs(const ClusterState& state) const {
    return describe_runs(state, state.hosts.empty() ? 0 : state.hosts[self_].stop_count, placement_,
                         host_.get_scenario().plant.timing);
  }

  void store_runs(const ClusterState& state, bool is_registered) const {
    if (is_registered && !state.runs.empty())
      mark_cycle_limit(directory_, std::max(marked_cycle_limit_, state.runs.back().cycle_limit));
    try_write(options_,
              [&] { replace_file(directory_.get_path() / "runs.json", describe_own_runs(state).dump(1) + '\n'); });
  }

  void report_wait() {
    const HostSet live_hosts = takeover_.access_takeover(&Takeover::get_live_hosts);
    std::vector<std::string> names;
    for (std::size_t host = 0; host < placement_.hosts.size(); ++host) {
      if (live_hosts.test(host)) continue;
      const bool has_mismatch = network_.get_status(host).has_mismatch;
      names.push_back(placement_.hosts[host].name +
                      (has_mismatch ? " (it has another scenario, placement, gateway port or executable)" : ""));
    }
    const std::string message = fmt::format("no run is in progress; waiting for host {}", fmt::join(names, ", "));
    if (!names.empty() && std::exchange(wait_message_, message) != message) log_message(message);
  }

  HostDirectory& host_;
  const PlantDirectory& directory_;
  const Placement& placement_;
  HostId self_;
  TimeNs timeout_ns_;
  Scenario scenario_;
  FrontEndOptions front_end_;
  RunOptions options_;
  std::size_t max_event_count_;
  const RunFunction& run_;
  std::vector<HostId> candidates_;
  std::atomic<bool> is_stopped_alone_ = false;
  std::string wait_message_;
  /// Guards the endpoints of host_.
  std::mutex address_mutex_;
  /// The last cycle that this host simulated together with a majority.
  Cycle majority_cycle_ = 0;
  TimeNs last_cycle_wall_ns_ = 0;
  /// Before this time, a host without nodes does not count towards that majority.
  TimeNs fresh_reports_wall_ns_ = 0;
  /// The hosts that took part in the newest simulated cycle. Only the simulator's thread reads it without the mutex.
  HostSet joined_hosts_;
  std::mutex joined_hosts_mutex_;

  Cycle marked_cycle_limit_;
  HostNetwork network_;
  TakeoverService takeover_;
  SimulatorQueue queue_;
  SpoolReplication spools_;
  SpoolSender spool_sender_;
  RecordCache records_;
  HostCalls calls_;
  ControlRelay relay_;
};

}  // namespace

int run_plant_host(HostDirectory& host, const RunOptions& options, std::size_t max_event_count, const RunFunction& run,
                   const ReadyFunction& on_ready) {
  install_stop_handlers();
  const DiskWatchdog watchdog(host.get_directory().get_state_directory() / "disk_probe", kSecond,
                              DiskWatchdog::get_min_timeout_ns(host.get_placement().failure_timeout_ns));
  PlantHost plant_host(host, options, max_event_count, run);
  const Verdict verdict = plant_host.run_tasks(on_ready);
  const int exit_status = get_exit_status(verdict);
  host.record_exit(exit_status, format_total_verdict(get_name(verdict)), plant_host.has_stopped_alone());
  return exit_status;
}

}  // namespace peerex
