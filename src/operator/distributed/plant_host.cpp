#include "operator/distributed/plant_host.h"

#include "cluster/link/host_sockets.h"
#include "cluster/remote/rack_server.h"
#include "core/cpus.h"
#include "core/disk_watchdog.h"
#include "core/error.h"
#include "operator/distributed/checkpoint_repair.h"
#include "operator/distributed/disk_repair.h"
#include "operator/distributed/legacy_share.h"
#include "operator/distributed/peer_watcher.h"
#include "operator/distributed/plant_status.h"
#include "operator/distributed/station_replica.h"
#include "operator/distributed/stop_coordinator.h"
#include "operator/runner/cycle_marker.h"
#include "operator/runner/setpoint_stores.h"
#include "report/report.h"

namespace peerex {
namespace {

using nlohmann::json;

constexpr std::chrono::milliseconds kPollInterval{20};
constexpr TimeNs kAddressTimeoutNs = kSecond;
/// How many failure timeouts a host waits for an executor or a live peer, before it continues without.
constexpr int kTimeoutCount = 3;
/// A live majority can need this much longer, with slow disks or while its hosts check their histories.
constexpr TimeNs kSlowMajorityTimeoutNs = 30 * kSecond;
/// A host whose files are damaged more often ends.
constexpr int kMaxDamageCount = 10;

/// Ends this host's part while the plant may continue.
struct HostExit : std::exception {};

/// The state of a host's disks that have changed since the end of a run.
struct PendingRepair {
  std::uint64_t run_number = 0;
  DiskChecksums damaged_files;
  /// These have no intact copy of any of the files.
  HostSet asked_hosts{};
  /// One of asked_hosts lacked the run's end, which it may still be computing.
  bool has_outdated_host = false;
};

/// Returns whether the log entry has a request other than a read.
bool has_client_input(std::string_view entry) {
  return std::ranges::any_of(decode_entry(entry).inputs.requests, [](const LoggedRequest& request) {
    return !request.packet.empty() &&
           json::parse(request.packet)["command"] != get_name(SimulatorCommand::kSynchronize);
  });
}

class PlantHost {
 public:
  PlantHost(HostDirectory& host, const RunOptions& options, std::size_t max_event_count, const RunFunction& run)
      : host_(host),
        directory_(host.get_directory()),
        placement_(host.get_placement()),
        self_(host.get_own_id()),
        timeout_ns_(kTimeoutCount * placement_.failure_timeout_ns),
        options_(options),
        max_event_count_(max_event_count),
        run_(run),
        network_(placement_, self_, host.describe_plant()),
        monitor_(network_, host.make_report()),
        replication_(
            placement_, &network_,
            {.directory = directory_.get_state_directory() / "replication",
             .subject = "up",
             .mismatch_message =
                 fmt::format("directory {} belongs to another plant than that of the other hosts, or "
                             "to a lost branch of it; move it aside, because its replay.toml and records may "
                             "be the only copy, and start this host with an empty directory "
                             "and the entries of all added hosts",
                             directory_.get_path().string()),
             .has_confirmed_inputs = true,
             .has_client_input = has_client_input,
             .replica_readiness = {.is_ready = false},
             .standby_count = 0,
             .on_join =
                 [this](const SharedState& state) {
                   monitor_.update_report([&](ReplicaReport& report) { report.plant_identifier = state.identifier; });
                 }}),
        router_(host.get_control_listener(), network_, replication_, monitor_,
                host.get_front_end_options().log_timeout->count()),
        legacy_share_(host, network_) {}

  /// Returns the verdict since `up` once the plant has stopped, or nullopt if only this host has.
  std::optional<Verdict> run_until_stopped(const ReadyFunction& on_ready) {
    network_.set_plant_status(read_plant_status(directory_));
    network_.enable_connection_requests();
    const std::jthread peer_monitor(std::bind_front(&PlantHost::monitor_peers, this, on_ready));
    try {
      while (!finished_run_) {
        poll_host();
        if (!advance_host()) std::this_thread::sleep_for(kPollInterval);
        replication_.set_awaited_hosts(std::exchange(awaited_hosts_, {}));
      }
    } catch (const HostExit&) {
      const std::optional<Verdict> verdict = stop_.find_peer_verdict();
      if (verdict)
        log_host_message("the plant has stopped before this host has caught up, so its files are incomplete");
      has_unconfirmed_stop_ = router_.stop_forwarding();
      if (!verdict) leave_plant();
      return verdict;
    }
    if (stop_.wait_for_peers(*finished_run_, timeout_ns_ + kSlowMajorityTimeoutNs)) {
      try_write(options_, [this] {
        RunEnd end = read_run_end(directory_).value();
        end.is_reported = true;
        write_run_end(directory_, end);
      });
    }
    return finished_run_->verdict;
  }

  [[nodiscard]] bool has_finished_run() const { return finished_run_.has_value(); }

  /// Returns whether this host has stopped alone, but has sent the stop of `peerex down` to an executor.
  [[nodiscard]] bool has_unconfirmed_stop() const { return has_unconfirmed_stop_; }

 private:
  /// Returns false after `timeout_ns`.
  static bool wait_until(TimeNs timeout_ns, const std::function<bool()>& is_satisfied) {
    const TimeNs deadline_ns = read_monotonic_clock_ns() + timeout_ns;
    for (; !is_satisfied(); std::this_thread::sleep_for(kPollInterval)) {
      if (read_monotonic_clock_ns() >= deadline_ns) return false;
    }
    return true;
  }

  /// Throws HostExit if this host must stop alone, and the error of its replication.
  void poll_host() {
    if (has_stop_signal()) throw HostExit();
    const TimeNs now_ns = read_monotonic_clock_ns();
    if (now_ns < next_poll_ns_) return;
    next_poll_ns_ = now_ns + std::chrono::nanoseconds(kPollInterval).count();
    if (rack_) rack_->check_error();
    const ClusterStatus status = replication_.get_status();
    if (status.state && status.state->quorum.removed_hosts[self_]) {
      log_host_message("this host has been removed from the plant");
      throw HostExit();
    }
    const bool has_majority = status.quorum.is_quorum(status.live_hosts);
    if (stop_.is_abandoned() ||
        now_ns - timeout_ns_ - (has_majority ? kSlowMajorityTimeoutNs : 0) > router_.get_stop_time_ns())
      throw HostExit();
    const Layout& layout = host_.get_scenario().plant.layout;
    for (int index = 0; index < layout.archive_count && router_.is_replica_current(); ++index) {
      const std::filesystem::path path =
          directory_.get_node_directory(layout, layout.get_node(NodeRole::kArchive, kNoUnit, index));
      if (!is_directory(path)) throw ReplicaRestart(fmt::format("{} has been removed", path.string()));
    }
    if (is_replica_running_ && host_.claim_own_gateway()) throw ReplicaRestart("it must serve a further gateway");
    for (const auto& [host, report] : monitor_.list_agreeing_reports()) {
      if (is_replica_running_ && report.replica_start_index > start_index_)
        throw ReplicaRestart("a later run has started", report.replica_start_index);
    }
  }

  /// Runs a replica or starts a run, if it can. Returns false if it has to wait.
  bool advance_host() {
    // Until then, the directory may be another plant's or of a lost branch of the log, and must stay as it is.
    is_log_confirmed_ = is_log_confirmed_ || replication_.is_log_current(0);
    if (!is_log_confirmed_) return false;
    std::optional<RunEnd> end = read_run_end(directory_);
    // Until the first run has begun, the shares can start it again.
    if (!end && legacy_share_.is_preserved()) end.emplace();
    const bool offers_disks =
        end && !start_error_ && (changed_run_number_ != end->number || !has_peer_with_disks(*end));
    monitor_.update_report([&](ReplicaReport& report) {
      report.cycle_limit = std::max<Cycle>(marked_cycle_limit_, 1);
      report.finished_run_number = offers_disks ? end->number : 0;
      report.is_verdict_reported = end && end->is_reported;
    });
    // The checkpoints of a run that has ended here are of no use.
    const std::uint64_t min_index = std::max(min_checkpoint_index_, end ? end->log_index + 1 : 0);
    const auto has_checkpoint = [&] {
      const std::optional<CheckpointInfo> checkpoint = replication_.find_checkpoint(0);
      return checkpoint && checkpoint->log_index >= min_index;
    };
    if (!has_checkpoint() && (!end || may_have_later_run(*end)))
      replication_.fetch_checkpoint(0, exit_request_.get_token());
    if (has_checkpoint()) return run_replica();

    const Epoch epoch = replication_.find_own_epoch(0);
    if (epoch == 0) return false;
    try {
      if (offers_disks && !may_have_later_run(*end)) {
        return start_run(epoch,
                         [&] { return end->number == 0 ? legacy_share_.collect_shares() : select_own_disks(*end); });
      }
    } catch (const std::filesystem::filesystem_error& error) {
      log_host_message(fmt::format("another host must start the run: {}", error.what()));
      start_error_ = std::current_exception();
      return false;
    }
    // The station can return from a host that has failed too.
    const auto has_yielded = [&] { return replication_.yield_station(0) || replication_.find_own_epoch(0) != epoch; };
    if (start_error_ && end && !may_have_later_run(*end) && !wait_until(timeout_ns_, has_yielded))
      std::rethrow_exception(start_error_);
    replication_.yield_station(0);
    return false;
  }

  [[nodiscard]] bool has_peer_with_disks(const RunEnd& end) const {
    return end.number != 0 && std::ranges::any_of(monitor_.list_live_reports(), [&](const auto& entry) {
             return entry.first != self_ && entry.second.finished_run_number == end.number;
           });
  }

  /// Returns nullopt if this host's disks have changed since `end`, and another host offers its own or may have them.
  std::optional<RunSource> select_own_disks(const RunEnd& end) {
    // A host that only waits does not read its files again.
    if (!repair_ || repair_->run_number != end.number) {
      repair_.reset();
      const DiskChanges changes = find_disk_changes(directory_, end.files_checksum);
      if (changes.damaged_files.empty() && !changes.unexpected_path) return RunSource{directory_, end};
      const std::string& name =
          changes.damaged_files.empty() ? *changes.unexpected_path : changes.damaged_files.begin()->first;
      log_host_message(
          fmt::format("{} has changed since run {} ended", (directory_.get_path() / name).string(), end.number));
      repair_ = {end.number, changes.damaged_files};
    }
    if (has_peer_with_disks(end)) {
      log_host_message("another host must start the run");
      changed_run_number_ = end.number;
      return std::nullopt;
    }
    if (!repair_disks(end)) return std::nullopt;
    const DiskChecksums& files = repair_->damaged_files;
    if (!files.empty()) {
      log_host_message(fmt::format("no host has an intact copy of {} files, such as {}; the run starts without one",
                                   files.size(), files.begin()->first));
    }
    const bool has_gap = !files.empty() && (list_unasked_hosts().any() || repair_->has_outdated_host);
    repair_.reset();
    return RunSource{directory_, end, has_gap};
  }

  [[nodiscard]] HostSet list_unasked_hosts() const {
    return replication_.get_quorum().get_all_hosts().reset(self_) & ~repair_->asked_hosts;
  }

  /// Fetches the damaged files. Returns false while a host that may have one of them has not answered.
  bool repair_disks(const RunEnd& end) {
    DiskChecksums& files = repair_->damaged_files;
    for (const auto& [host, report] : monitor_.list_live_reports()) {
      if (files.empty() || !list_unasked_hosts()[host]) continue;
      repair_->has_outdated_host |= report.finished_run_number != end.number;
      const bool lacked_checksums = files.contains(kDiskChecksumsPath);
      repair_->asked_hosts[host] = disk_repair_.fetch_files(host, files, exit_request_.get_token());
      if (!lacked_checksums || !files.empty()) continue;
      *repair_ = {end.number, find_disk_changes(directory_, end.files_checksum).damaged_files};
      return false;
    }
    awaited_hosts_ = files.empty() ? HostSet() : list_unasked_hosts() & ~replication_.get_lost_hosts();
    return awaited_hosts_.none();
  }

  /// Returns false if the log shows that nothing has changed the disks since `end`.
  [[nodiscard]] bool may_have_later_run(const RunEnd& end) const {
    const std::optional<LogSlice> slice = replication_.read_log(0, {end.log_index});
    if (!slice) return true;
    bool has_start = false;
    for (const InputEntry& entry : std::views::transform(slice->entries, decode_entry)) {
      if (entry.run_number > end.number && !entry.starts_run) return true;
      has_start |= entry.starts_run;
    }
    // A run that has not begun is announced again if its initial state is lost with its host.
    return has_start &&
           std::ranges::any_of(std::views::values(monitor_.list_live_reports()),
                               [](const ReplicaReport& report) { return report.replica_start_index != 0; });
  }

  bool start_run(Epoch epoch, const std::function<std::optional<RunSource>()>& get_source) {
    // A live host reports its cycle limit as soon as it has caught up with the agreement.
    Cycle cycle_limit = 0;
    wait_until(timeout_ns_, [&] {
      const std::map<HostId, ReplicaReport> reports = monitor_.list_live_reports();
      const auto [lowest, highest] = std::ranges::minmax(std::views::values(reports), {}, &ReplicaReport::cycle_limit);
      cycle_limit = highest.cycle_limit;
      return lowest.cycle_limit != 0;
    });
    const std::optional<RunSource> source = get_source();
    if (!source) return false;
    RunEnd end = source->end;
    // Limits that exclude a stored setpoint are refused before the run is announced.
    Scenario scenario = host_.get_scenario();
    scenario.plant.identifier = find_plant_identifier(source->directory, scenario.plant.layout);
    std::ignore = read_stored_setpoints(source->directory, scenario.plant);

    const std::optional<LogPoint> log_end =
        replication_.append_entries(0, epoch, {encode_entry({end.number + 1, true})}, -kNever);
    for (std::optional<LogPoint> commit; log_end && commit < log_end; poll_host()) {
      commit = replication_.wait_for_commit(0, epoch, *log_end, std::chrono::nanoseconds(kPollInterval).count());
      if (!commit) return false;
    }
    if (!log_end) return false;
    for (const auto& [host, report] : monitor_.list_reports())
      end.is_reported |= report.finished_run_number == end.number && report.is_verdict_reported;
    Verdict earlier_verdict = add_gap_verdict(end.is_reported ? Verdict::kNotExercised : end.verdict, end.log_index);
    if (source->has_gap) earlier_verdict = combine_verdicts(earlier_verdict, Verdict::kNoVerdict);
    prepare_run_start(directory_, source->directory, {end.number + 1, log_end->index, earlier_verdict, scenario},
                      std::max(log_end->horizon_ns, cycle_limit), replication_, options_);
    return true;
  }

  /// No build could end the run of the checkpoint, so the next one starts from its nodes' present disks.
  bool replace_interrupted_run(const CheckpointStore& store) {
    const RunStart start = read_run_start(store);
    if (legacy_share_.offer_interrupted_run()) {
      log_host_message(fmt::format(
          "release 0.4.0 has damaged the checkpoints of run {}; once all hosts are up, the next run starts from the "
          "newest disks. If the hosts lost power during that run, check the setpoints",
          start.number));
    }
    replication_.fetch_checkpoint(0, exit_request_.get_token());
    const RunEnd end{start.number, store.find_checkpoint().value().log_index,
                     combine_verdicts(start.earlier_verdict, Verdict::kNoVerdict)};
    // The others may have ended the run without this host.
    if (replication_.yield_station(0)) return false;
    const Epoch epoch = replication_.find_own_epoch(0);
    if (epoch == 0 || !has_repaired_inputs(*store.get_manifest()) || may_have_later_run(end)) return false;
    return start_run(epoch, [&]() -> std::optional<RunSource> {
      const auto newest = legacy_share_.collect_interrupted_run(replication_.get_quorum().get_members());
      if (!newest) return std::nullopt;
      return RunSource{*newest, end};
    });
  }

  void leave_plant() {
    wait_until(timeout_ns_, [this] {
      replication_.yield_station(0);
      return replication_.find_own_epoch(0) == 0;
    });
  }

  /// The rack outlives a restart of the replica.
  void start_rack(const Scenario& scenario) {
    if (!host_.has_rack()) return;
    std::vector<NodeId> nodes;
    for (NodeId node = 0; const HostId host : host_.list_rack_hosts()) {
      if (host == self_) nodes.push_back(node);
      ++node;
    }
    RunOptions options = options_;
    options.output_directory = directory_.get_path() / "rack";
    rack_.emplace(network_, 0, scenario, nodes, options, [this] { return replication_.get_log_epoch(0); });
  }

  bool run_replica() {
    if (const std::optional<std::string> path = replication_.drop_damaged_checkpoint(0)) {
      log_host_message(fmt::format("{} is damaged; waiting for another host's checkpoint", *path));
      return false;
    }
    // The log can have refused the others' branch while this host copied their checkpoint.
    std::ignore = replication_.get_status();
    const CheckpointStore& store = replication_.get_checkpoint_store(0);
    legacy_share_.preserve_share(store);
    if (has_repaired_inputs(*store.get_manifest())) return replace_interrupted_run(store);
    RunOptions options = options_;
    std::pair<RunStart, CheckpointInfo> restored;
    try {
      restored = restore_run(directory_, host_.get_scenario(), replication_, options);
    } catch (const InputError& error) {
      reject_checkpoint(error);
      return false;
    }
    const auto& [start, checkpoint] = restored;
    legacy_share_.remove_files();
    host_.confirm_scenario();
    watcher_.update_addresses();
    const FrontEndOptions front_end = host_.claim_gateways();
    set_running_plant_options(front_end, start.scenario.plant.timing, options);
    options.existing_run = ExistingRun::kClaimed;
    if (std::exchange(start_index_, start.log_index) != start.log_index) start_rack(start.scenario);
    is_replica_running_ = true;
    router_.set_run_number(start.number);
    network_.set_plant_status({read_shared_state(directory_).identifier, start.number});
    monitor_.update_report([&](ReplicaReport& report) {
      report.replica_start_index = report.progress_start_index = start.log_index;
      report.progress = {};
      report.gateway_mask = UINT32_MAX;
      for (const int index : front_end.unserved_gateways) report.gateway_mask &= ~(1U << index);
      report.finished_run_number = 0;
      report.is_verdict_reported = false;
    });
    const std::vector<int> cpus = get_allowed_cpus();
    const std::shared_ptr<void> end_replica(nullptr, [&](void*) {
      is_replica_running_ = false;
      set_allowed_cpus(cpus);
      router_.set_replica_current(false);
      monitor_.update_report([](ReplicaReport& report) { report.replica_start_index = 0; });
    });

    HostId executor = self_;
    const auto on_executor = [&](HostId host) {
      executor = host;
      log_host_message(
          fmt::format("run {} has its simulator on host {}", restored.first.number, network_.get_host_name(host)));
      store_runs(restored.first, executor, nullptr,
                 combine_verdicts(restored.first.earlier_verdict, Verdict::kNoVerdict));
    };
    // A check that fails again after a restart from verified files fails on every host.
    const auto on_failed_check = [this](const std::string& cause) {
      if (std::exchange(failed_check_start_index_, start_index_) != start_index_) throw DamagedFileError(cause);
    };
    StationReplica replica(
        {network_, replication_, monitor_, router_, front_end, std::bind_front(&PlantHost::poll_host, this),
         on_executor, on_failed_check, host_.list_rack_hosts()},
        start, checkpoint.log_index);
    try {
      const CheckResult result = replica.execute_run(std::move(options), max_event_count_, run_);
      std::fflush(stdout);
      const Verdict verdict = add_gap_verdict(combine_verdicts(start.earlier_verdict, result.verdict), start.log_index);
      const TimingConfig& timing = start.scenario.plant.timing;
      mark_cycle_limit(directory_, timing.first_cycle + result.duration_ns / from_us(timing.cycle_us) + 1);
      write_run_end(directory_, {start.number, replica.get_log_index(), verdict, false,
                                 store_disk_checksums(directory_, start.scenario.plant)});
      store_runs(start, executor, &result, verdict);
      try_write(options_, [this] { legacy_share_.remove_preserved_share(); });
      if (const std::set<BootId>& boots = replica.get_stopped_boots(); boots.contains(monitor_.get_boot_id()))
        finished_run_ = {start.number, start.log_index, verdict, boots, router_.get_stop_time_ns() != kNever};
    } catch (const ReplicaRestart& restart) {
      restart_replica(restart);
    } catch (const DamagedFileError& error) {
      if (++damage_count_ > kMaxDamageCount)
        throw std::runtime_error(fmt::format("this host's disk failed repeatedly: {}", error.what()));
      restart_replica({error.what()});
    }
    return true;
  }

  void restart_replica(const ReplicaRestart& restart) {
    log_host_message(fmt::format("this host's replica starts again from a checkpoint, because {}", restart.what()));
    min_checkpoint_index_ = std::max(min_checkpoint_index_, restart.min_checkpoint_index);
    replication_.restart_station(0, replication_.find_own_epoch(0));
  }

  /// Inputs that `peerex declare-lost` has given up since `log_index` may have caused a breach.
  [[nodiscard]] Verdict add_gap_verdict(Verdict verdict, std::uint64_t log_index) const {
    if (!replication_.has_gap_since(0, log_index)) return verdict;
    log_host_message("hosts were declared lost, so confirmed inputs may be missing and the verdict cannot be `pass`");
    return combine_verdicts(verdict, Verdict::kNoVerdict);
  }

  /// Waits for a later checkpoint from a host that has a replica or has finished the run. Throws if there is none.
  void reject_checkpoint(const InputError& error) {
    const auto can_continue = [this] {
      return std::ranges::any_of(std::views::values(monitor_.list_live_reports()), [](const ReplicaReport& report) {
        return report.replica_start_index != 0 || report.finished_run_number != 0;
      });
    };
    wait_until(timeout_ns_, can_continue);
    const std::uint64_t log_index = replication_.find_checkpoint(0).value_or(CheckpointInfo()).log_index;
    // Any number of checkpoints of a run that has ended can precede those of the present one.
    const bool is_present_run =
        std::ranges::any_of(std::views::values(monitor_.list_live_reports()), [&](const ReplicaReport& report) {
          return report.replica_start_index != 0 && report.replica_start_index <= log_index;
        });
    if (!can_continue() || (is_present_run && std::exchange(has_rejected_checkpoint_, true))) {
      throw InputError("{}. Start the hosts as before and run `peerex down`, which ends that run", error.what());
    }
    log_host_message(fmt::format("{}; waiting for a later checkpoint", error.what()));
    min_checkpoint_index_ = log_index + 1;
  }

  void store_runs(const RunStart& start, HostId executor, const CheckResult* result, Verdict verdict) const {
    json intervals = json::array();
    if (result != nullptr)
      intervals.push_back(
          {{"start_ms", 0}, {"end_ms", to_ms(result->duration_ns)}, {"verdict", get_name(result->verdict)}});
    const json run{{"number", start.number},
                   {"simulator_host", network_.get_host_name(executor)},
                   {"first_cycle", start.scenario.plant.timing.first_cycle},
                   {"has_finished", result != nullptr},
                   {"intervals", std::move(intervals)}};
    const json document{{"format_version", 1},
                        {"verdict", get_name(verdict)},
                        {"earlier_verdict", get_name(start.earlier_verdict)},
                        {"runs", json::array({run})}};
    try_write(options_, [&] { replace_file(directory_.get_path() / "runs.json", document.dump(1) + '\n'); });
  }

  void monitor_peers(const ReadyFunction& on_ready, const std::stop_token& stop) {
    bool are_addresses_known = false;
    wait_until(kAddressTimeoutNs, [&] {
      watcher_.poll_peers();
      return are_addresses_known = watcher_.update_addresses();
    });
    on_ready(are_addresses_known);
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kPollInterval)) {
      if (has_stop_signal()) exit_request_.request_stop();
      watcher_.poll_peers();
    }
  }

  HostDirectory& host_;
  const PlantDirectory& directory_;
  const Placement& placement_;
  HostId self_;
  TimeNs timeout_ns_;
  const RunOptions& options_;
  std::size_t max_event_count_;
  const RunFunction& run_;
  TimeNs next_poll_ns_ = 0;
  Cycle marked_cycle_limit_ = read_marked_cycle_limit(directory_, host_.get_scenario().plant);
  /// RunStart::log_index of the newest replica.
  std::uint64_t start_index_ = 0;
  std::uint64_t min_checkpoint_index_ = 0;
  std::uint64_t failed_check_start_index_ = 0;
  int damage_count_ = 0;
  bool is_replica_running_ = false;
  bool has_rejected_checkpoint_ = false;
  std::optional<FinishedRun> finished_run_;
  bool has_unconfirmed_stop_ = false;
  bool is_log_confirmed_ = false;
  /// Why this host has failed to start a run.
  std::exception_ptr start_error_;
  /// The run since whose end this host's disks have changed, or 0.
  std::uint64_t changed_run_number_ = 0;
  std::optional<PendingRepair> repair_;
  /// Those for whose files the present call of advance_host() waits.
  HostSet awaited_hosts_;
  std::stop_source exit_request_;

  HostNetwork network_;
  HostMonitor monitor_;
  Replication replication_;
  RequestRouter router_;
  StopCoordinator stop_{network_, replication_, monitor_, timeout_ns_};
  LegacyShare legacy_share_;
  DiskRepair disk_repair_{directory_, network_};
  PeerWatcher watcher_{{host_, options_, network_, monitor_, replication_, router_}};
  std::optional<RackThread> rack_;
};

}  // namespace

int run_plant_host(HostDirectory& host, const RunOptions& options, std::size_t max_event_count, const RunFunction& run,
                   const ReadyFunction& on_ready) try {
  install_stop_handlers();
  const DiskWatchdog watchdog(host.get_directory().get_state_directory() / "disk_probe", kSecond,
                              DiskWatchdog::get_min_timeout_ns(host.get_placement().failure_timeout_ns));
  repair_checkpoint(host.get_directory());
  std::optional<PlantHost> plant_host(std::in_place, host, options, max_event_count, run);
  const std::optional<Verdict> verdict = plant_host->run_until_stopped(on_ready);
  // A host that only has its peers' verdict lacks their data too.
  const bool has_stopped_alone = !plant_host->has_finished_run();
  const bool has_unconfirmed_stop = plant_host->has_unconfirmed_stop();
  plant_host.reset();
  const std::string& name = host.get_placement().hosts[host.get_own_id()].name;
  std::string text = fmt::format("Only host {} has stopped; other hosts may still run the plant.\n", name);
  if (has_unconfirmed_stop) {
    text = fmt::format(
        "Host {} has stopped before a majority confirmed `down`. That can still end the run on the other hosts, so "
        "repeat `peerex down` on one of them.\n",
        name);
  }
  if (verdict) text = format_plant_verdict(*verdict);
  fmt::print("{}", text);
  const int exit_status = get_exit_status(verdict.value_or(Verdict::kNoVerdict));
  host.record_exit(exit_status, text, has_stopped_alone);
  return exit_status;
} catch (const ForeignShareError& error) {
  // With the other hosts' agreement and log, the directory's own plant would refuse it.
  remove_all(host.get_directory().get_state_directory() / "replication");
  throw InputError("{}", error.what());
}

}  // namespace peerex
