#include "operator/distributed/station_replica.h"

#include <bit>

#include "cluster/link/host_sockets.h"
#include "config/schedule.h"
#include "core/random.h"
#include "core/state_archive.h"
#include "history/run_info.h"
#include "operator/distributed/peer_watcher.h"
#include "simulator/runner/restore_point.h"
#include "simulator/timeline/replay_log.h"

namespace peerex {
namespace {

constexpr const char* kReplicaSection = "replica";
/// A wait ends at once for what it expects, and notices anything else this late.
constexpr TimeNs kWaitTimeoutNs = kMillisecond;
constexpr Cycle kPlacementPeriodCycles = 32;
/// A new executor without racks gives this many units their processes in each such period, and serves in between.
constexpr int kUnitsPerMove = 4;
constexpr Cycle kChecksumPeriodCycles = 256;
constexpr std::size_t kMaxChecksumCount = 64;
constexpr TimeNs kMinYieldIntervalNs = 300 * kSecond;
/// Clients wait while their host or the executor saves a checkpoint, so that must concern far fewer than 1% of them.
/// The other two limits bound the log, and the time that a restarted host needs to catch up.
constexpr int kIntervalsPerStall = 500;
constexpr TimeNs kStallPerNodeNs = 140 * kMicrosecond;
constexpr TimeNs kMaxCheckpointIntervalNs = 60 * kSecond;
constexpr std::uint64_t kMaxCheckpointEntryCount = 30'000;
/// How many failure timeouts a new run waits for a live host to copy its initial state.
constexpr int kStartTimeoutCount = 3;
/// How long a dispute waits for the hosts that are behind.
constexpr TimeNs kVoteTimeoutNs = 60 * kSecond;

[[noreturn]] void throw_divergence_error(std::string_view others, Cycle cycle) {
  throw std::runtime_error(
      fmt::format("this host has computed another state than {} by cycle {}; check that all hosts have the same C "
                  "library, and start this one again with an empty directory",
                  others, cycle));
}

}  // namespace

StationReplica::StationReplica(ReplicaHost host, const RunStart& start, std::uint64_t log_index)
    : host_(std::move(host)), start_(start), plant_(start.scenario.plant), state_{.read_point = {log_index}} {}

CheckResult StationReplica::execute_run(RunOptions options, std::size_t max_event_count, const RunFunction& run) {
  if (!options.restore_points.empty())
    load_state_bytes(options.restore_points.front()->checkpoint->get_section(kReplicaSection), state_);
  if (const auto own = state_.sequence_numbers.find(host_.monitor.get_boot_id()); own != state_.sequence_numbers.end())
    host_.router.forget_requests(own->second);
  connect_options(options);
  connect_file_checks(options);
  CheckResult result = execute_plant_run(start_.scenario, options, max_event_count, run,
                                         {.accept_connection = [this] { return host_.router.accept_connection(); },
                                          .exchange_inputs = std::bind_front(&StationReplica::exchange_inputs, this)});
  if (result.verdict == Verdict::kNoVerdict) host_.on_failed_check(result.evidence_error);
  return result;
}

void StationReplica::connect_file_checks(RunOptions& options) {
  options.simulation.create_executor = [this, create_executor = options.simulation.create_executor,
                                        is_restored = !options.restore_points.empty()](
                                           const HostEnvironment& environment, const WorkerAssignment& assignment) {
    // A restored node gets its checksums together with its files.
    verifiers_.emplace(environment);
    if (!is_restored) verifiers_->load_files();
    return create_executor(environment, assignment);
  };
  const auto verify_files = [this] {
    const UnpinnedThread unpinned(cpus_);
    verifiers_->verify_files(static_cast<int>(cpus_.size()));
  };
  options.on_disk_fault = [this](const Event& event) {
    verifiers_->rethrow_damage();
    throw std::runtime_error("this host's disk failed: " + event.cause);
  };
  options.on_suspected_damage = [this, verify_files](const CheckResult& result) {
    result.verdict == Verdict::kNoVerdict ? host_.on_failed_check(result.evidence_error) : verify_files();
  };
  // The last check reads the nodes' files, and the next run inherits them.
  options.edit_run_info = [this, verify_files](RunInfo& info) {
    verify_files();
    info.process_count = plant_.layout.get_node_count();
  };
}

void StationReplica::connect_options(RunOptions& options) {
  SimulationOptions& simulation = options.simulation;
  speed_ = simulation.speed;
  simulation.create_executor = [this, transport = options.transport](const HostEnvironment& environment,
                                                                     const WorkerAssignment& assignment) {
    HostEnvironment verified_environment = environment;
    verified_environment.file_verifiers = &*verifiers_;
    auto nodes = std::make_unique<MovableExecutor>(verified_environment, assignment, transport, [this](NodeId node) {
      // A plug-in's failure must end only its node.
      const bool may_load_plugin =
          !start_.scenario.plugin_checksums.empty() && plant_.layout.get_role(node) == NodeRole::kController;
      return may_load_plugin || host_.front_end.serves_node(plant_.layout, node);
    });
    nodes_ = nodes.get();
    std::vector<HostId> node_hosts = host_.rack_hosts;
    std::ranges::replace(node_hosts, host_.network.get_placement().station_hosts[0], host_.network.get_own_id());
    auto racks =
        std::make_unique<RackExecutor>(host_.network, 0, node_hosts, std::move(nodes), environment, assignment, [this] {
          host_.monitor.update_report([](ReplicaReport& report) { ++report.rack_wait_count; });
          return host_.replication.find_own_epoch(0) != epoch_;
        });
    racks->survive_rack_faults(get_stall_timeout_ns(host_.network.get_placement()));
    racks_ = racks.get();
    return racks;
  };
  // A pair gives up the cycle of slack in which the local steps overlap the round trip to a rack.
  if (std::ranges::count(host_.rack_hosts, host_.network.get_placement().station_hosts[0]) <
      std::ssize(host_.rack_hosts))
    options.policy = SchedulingPolicy{.pairs_steps = false};
  simulation.on_step_failure = [this](const StepFailure& failure) {
    own_failures_.push_back(failure);
    state_.failed_nodes[failure.node] = failure.change;
  };
  simulation.poll_failed_node = [this](NodeId node) {
    const auto entry = state_.failed_nodes.find(node);
    return entry == state_.failed_nodes.end() ? ProcessChange::kContinued : entry->second;
  };
  simulation.on_physics_step = [this](UnitId unit, const UnitSnapshot& snapshot, const UnitFiring&) {
    if (snapshot.time_ns % (kChecksumPeriodCycles * from_us(plant_.timing.cycle_us)) != 0) return;
    machine_checksum_ += mix_bits(mix_bits(unit) + std::bit_cast<std::uint32_t>(snapshot.machine.field_voltage_pu));
  };
  options.syncs_node_files = false;

  options.checkpoints.inputs = format_run_inputs(start_.scenario, options);
  options.checkpoints.max_count = 2;
  options.checkpoints.max_wall_interval = std::chrono::seconds(kMaxCheckpointIntervalNs / kSecond);
  options.checkpoints.add_sections = [this](Checkpoint& checkpoint) {
    checkpoint.sections[kReplicaSection] = save_state_bytes(state_);
    checkpoint_index_ = state_.read_point.index;
    // The callback has ended just before the checkpoint began.
    delay_checkpoint(read_monotonic_clock_ns() - segment_start_ns_);
  };
  options.checkpoints.should_save = [this](bool is_due) {
    return is_due && !state_.is_stopped &&
           (read_monotonic_clock_ns() >= next_checkpoint_ns_ ||
            state_.read_point.index > checkpoint_index_ + kMaxCheckpointEntryCount);
  };
  options.checkpoints.on_written = [this](const Checkpoint& checkpoint, std::vector<std::string> paths) {
    const PlantDirectory& directory = host_.front_end.directory;
    std::ranges::move(list_start_files(directory), std::back_inserter(paths));
    host_.replication.add_checkpoint(0, {checkpoint_index_, checkpoint.time_ns}, directory.get_path(), paths);
  };
}

void StationReplica::delay_checkpoint(TimeNs stall_ns) {
  next_checkpoint_ns_ = read_monotonic_clock_ns() + std::min(kIntervalsPerStall * stall_ns, kMaxCheckpointIntervalNs);
}

Cycle StationReplica::exchange_inputs(SimulationControl& control, SimulatorService& service) {
  const Cycle previous_cycle = std::exchange(
      cycle_, plant_.timing.first_cycle + ceil_div(control.get_time_ns(), from_us(plant_.timing.cycle_us)));
  if (previous_cycle == kNoCycle) {
    first_cycle_ = cycle_;
    // A run's initial state counts as a checkpoint.
    if (cycle_ < plant_.timing.first_cycle) delay_checkpoint(plant_.layout.get_node_count() * kStallPerNodeNs);
    control.set_speed(0);
  } else {
    compute_time_ns_ += read_monotonic_clock_ns() - segment_start_ns_;
  }
  verifiers_->rethrow_damage();
  if (!own_failures_.empty() && !is_executing_) {
    throw ReplicaRestart(fmt::format("the process of {} was killed or stopped",
                                     plant_.layout.get_node_name(own_failures_.front().node)));
  }
  if (!own_failures_.empty()) yield_after_rack_stalls(control);
  const std::uint64_t checksum = update_checksums(control, previous_cycle);
  if (is_executing_) {
    sequencer_->add_cycle_time((read_monotonic_clock_ns() - segment_start_ns_) / (cycle_ - previous_cycle));
    sequencer_->log_results(previous_cycle, {.failures = own_failures_, .state_checksum = checksum});
  }

  wait_for_inputs(control);
  if (is_executing_ && (cycle_ - plant_.timing.first_cycle) % kPlacementPeriodCycles == 0) {
    place_nodes(control.get_time_ns(), false);
    racks_->rejoin_racks(control.get_time_ns());
    update_follower_lag();
  }
  if (is_executing_ && has_late_follower_) {
    const TimeNs end_ns = segment_start_ns_ + (cycle_ - previous_cycle) * from_us(plant_.timing.cycle_us);
    std::this_thread::sleep_for(std::chrono::nanoseconds(end_ns - read_monotonic_clock_ns()));
  }

  if (auto entry = state_.pending_inputs.extract(cycle_)) apply_inputs(control, service, entry.mapped());
  // No failure is logged after the stop, so a follower need not wait for the last segments.
  state_.is_stopped = service.is_stop_requested();
  if (state_.is_stopped) {
    host_.monitor.set_progress({cycle_ + 1, state_.read_point.index}, true);
    host_.router.set_replica_current(false);
    if (sequencer_) sequencer_->stop_requests();
    // The loss of a rack could no longer be logged either.
    racks_->detach_racks();
  }
  segment_start_ns_ = read_monotonic_clock_ns();
  return state_.segment_length;
}

void StationReplica::yield_after_rack_stalls(SimulationControl& control) {
  const auto is_stalled = [](const auto& entry) { return entry.second->is_stalled(); };
  // If the previous executor has just yielded too, the racks are at fault.
  if (std::ranges::count_if(racks_->get_racks(), is_stalled) < 2 ||
      executor_change_ns_ > read_monotonic_clock_ns() - kMinYieldIntervalNs)
    return;
  log_host_message("several racks have stalled, so this host waits for another one to take the plant over");
  for (;; std::this_thread::sleep_for(std::chrono::nanoseconds(kWaitTimeoutNs))) {
    host_.poll_host();
    update_role(control);
  }
}

void StationReplica::wait_for_inputs(SimulationControl& control) {
  for (bool is_announced = false;;) {
    host_.poll_host();
    update_role(control);
    read_entries(0);
    if (own_failures_.empty() && !std::exchange(is_announced, true)) {
      const Cycle lag_cycle_count = sequencer_ ? 0 : awaited_progress_.cycle - cycle_ - state_.segment_length;
      host_.monitor.set_progress({cycle_, state_.read_point.index, lag_cycle_count, compute_time_ns_},
                                 sequencer_.has_value());
    }
    if (sequencer_ && !is_executing_ && cycle_ >= sequencer_->get_first_own_cycle() && are_hosts_ready())
      start_executing(control);
    if (sequencer_ ? may_execute(control) : may_follow()) return;
  }
}

void StationReplica::read_entries(TimeNs timeout_ns) {
  const std::optional<LogSlice> slice = host_.replication.read_log(0, state_.read_point, timeout_ns);
  if (!slice) throw ReplicaRestart("it is too far behind", state_.read_point.index + 1);
  for (std::uint64_t index = slice->get_first_index(); const std::string& bytes : slice->entries) {
    InputEntry entry = decode_entry(bytes);
    if (entry.run_number > start_.number) {
      // This run has ended long ago, so all its inputs are known.
      permitted_cycle_ = kNever;
      state_.read_point = {index, slice->end.horizon_ns};
      return;
    }
    ++index;
    if (entry.starts_run) throw ReplicaRestart("its run has started anew", index);
    CycleInputs& inputs = entry.inputs;
    if (inputs.state_checksum != 0) logged_checksums_[entry.cycle] = inputs.state_checksum;
    if (entry.cycle >= cycle_ && !inputs.is_empty()) {
      state_.pending_inputs[entry.cycle].append_inputs(std::move(inputs));
    } else if (!inputs.failures.empty()) {
      if (!is_executing_ || own_failures_.empty()) throw ReplicaRestart("it has passed a failure that is logged");
      own_failures_.clear();
    } else if (!inputs.is_empty()) {
      throw ReplicaRestart("it has passed an input that is logged");
    }
  }
  state_.read_point = std::max(state_.read_point, slice->end);
}

void StationReplica::update_role(SimulationControl& control) {
  const Epoch epoch = host_.replication.find_own_epoch(0);
  if (sequencer_ && sequencer_->get_epoch() != epoch) {
    if (!own_failures_.empty()) throw ReplicaRestart("it has lost the majority together with some nodes");
    sequencer_.reset();
    racks_->detach_racks();
    is_executing_ = false;
    control.set_speed(0);
  }
  if (!sequencer_ && epoch != 0) {
    read_entries(0);
    sequencer_.emplace(host_.replication, host_.monitor, epoch,
                       SequencedRun{start_.number, plant_.timing.first_cycle, cpus_}, state_.read_point,
                       executed_writes_);
    epoch_ = epoch;
    log_wait_ns_ = 0;
    epoch_start_ns_ = read_monotonic_clock_ns();
    logged_node_states_.clear();
  }
  const std::optional<StationExecutor> executor = host_.replication.find_executor(0);
  if (!executor || executor == executor_) return;
  if (std::exchange(executor_, executor)) executor_change_ns_ = read_monotonic_clock_ns();
  host_.on_executor(executor->host);
  if (executor->host == host_.network.get_own_id()) return;
  move_nodes([](NodeId) { return false; });
  moved_unit_count_ = 0;
}

bool StationReplica::may_execute(const SimulationControl& control) {
  if (!is_executing_) {
    const bool is_repeating = cycle_ < sequencer_->get_first_own_cycle();
    host_.router.set_replica_current(cycle_ + kMaxLagCycleCount >= sequencer_->get_first_own_cycle());
    if (!is_repeating) read_entries(kWaitTimeoutNs);
    return is_repeating;
  }
  if (cycle_ > plant_.timing.first_cycle) {
    const Cycle lag_cycle_count = control.get_lag_ns() / from_us(plant_.timing.cycle_us);
    sequencer_->log_inputs(cycle_, poll_failed_nodes(), std::max(lag_cycle_count, follower_lag_cycle_count_));
  }
  if (sequencer_->may_compute(cycle_, state_.read_point)) return true;
  const TimeNs start_ns = read_monotonic_clock_ns();
  read_entries(kWaitTimeoutNs);
  log_wait_ns_ += read_monotonic_clock_ns() - start_ns;
  return false;
}

bool StationReplica::may_follow() {
  if (cycle_ < permitted_cycle_) return true;
  if (awaited_progress_.cycle <= cycle_) {
    awaited_progress_ = host_.monitor.wait_for_progress(start_.log_index, cycle_, kWaitTimeoutNs);
    // After a restart of all hosts, the others can be far behind the log too.
    host_.router.set_replica_current(std::max(awaited_progress_.cycle, state_.read_point.horizon_ns) <=
                                     cycle_ + kMaxLagCycleCount);
    if (awaited_progress_.cycle <= cycle_) return false;
  }
  if (state_.read_point.index < awaited_progress_.log_index) read_entries(kWaitTimeoutNs);
  if (state_.read_point.index >= awaited_progress_.log_index) permitted_cycle_ = awaited_progress_.cycle;
  return cycle_ < permitted_cycle_;
}

bool StationReplica::are_hosts_ready() const {
  const Placement& placement = host_.network.get_placement();
  // Once a run has begun, a majority has had its initial state.
  if (cycle_ > plant_.timing.first_cycle - kWarmUpCycleCount + 1 || state_.read_point.horizon_ns > cycle_) return true;
  const std::map<HostId, ReplicaReport> live_reports = host_.monitor.list_live_reports();
  HostSet hosts;
  for (const auto& [host, report] : live_reports) hosts[host] = report.replica_start_index == start_.log_index;
  return host_.replication.get_quorum().is_quorum(hosts) &&
         (hosts.count() == live_reports.size() ||
          read_monotonic_clock_ns() > epoch_start_ns_ + kStartTimeoutCount * placement.failure_timeout_ns);
}

void StationReplica::start_executing(SimulationControl& control) {
  is_executing_ = true;
  host_.router.set_replica_current(true);
  // The horizon is committed while the nodes move.
  sequencer_->log_results(cycle_, {});
  place_nodes(control.get_time_ns(), true);
  has_late_follower_ = false;
  control.set_speed(speed_);
}

void StationReplica::place_nodes(TimeNs time_ns, bool is_forced) {
  const Placement& placement = host_.network.get_placement();
  const SharedState state = host_.replication.get_status().state.value();
  const std::set<HostId>& drained_hosts = state.drained_hosts;
  const std::set<HostId> unused_hosts = list_unused_racks(state, is_forced);
  const int unit_count = plant_.layout.unit_count;
  if (std::exchange(unused_hosts_, unused_hosts) != unused_hosts || is_forced || moved_unit_count_ < unit_count) {
    // No client waits for the first cycle of a run, and racks would join again after each move.
    const bool moves_all = cycle_ <= plant_.timing.first_cycle || !racks_->get_racks().empty();
    moved_unit_count_ = moves_all ? unit_count : std::min(moved_unit_count_ + kUnitsPerMove, unit_count);
    racks_->detach_racks();
    move_nodes([&](NodeId node) {
      const HostId host = host_.rack_hosts[node];
      // The archives have the largest states.
      const UnitId unit = plant_.layout.get_unit(node);
      if ((unit == kNoUnit ? unit_count - 1 : unit) >= moved_unit_count_) return false;
      return !racks_->get_racks().contains(host) || unused_hosts.contains(host);
    });
    racks_->attach_racks(epoch_, time_ns, placement.failure_timeout_ns, unused_hosts);
  }
  host_.monitor.update_report([&](ReplicaReport& report) {
    if (moved_unit_count_ == unit_count) report.executed_epoch = epoch_;
    report.log_wait_ns = log_wait_ns_;
    report.drained_hosts = drained_hosts;
    report.unused_hosts = unused_hosts;
  });
}

std::set<HostId> StationReplica::list_unused_racks(const SharedState& state, bool is_new_epoch) const {
  const std::map<HostId, ReplicaReport> reports = host_.monitor.list_reports();
  const std::map<HostId, ReplicaReport> live_reports = host_.monitor.list_live_reports();
  const std::set<HostId>* previous_hosts = &unused_hosts_;
  for (Epoch epoch = 0; const auto& [host, report] : reports) {
    if (!is_new_epoch || report.progress_start_index != start_.log_index || report.executed_epoch <= epoch) continue;
    epoch = report.executed_epoch;
    previous_hosts = &report.unused_hosts;
  }
  std::set<HostId> hosts;
  for (const auto& [host, rack] : racks_->get_racks()) {
    // A rack that is in use and silent has failed, so it stays in use. Any other gets its nodes only while it runs.
    const bool is_ready =
        previous_hosts->contains(host)
            ? live_reports.contains(host) && live_reports.at(host).replica_start_index == start_.log_index
            : reports.contains(host) && reports.at(host).progress_start_index == start_.log_index;
    if (!is_ready || state.drained_hosts.contains(host) || !state.quorum.get_all_hosts()[host]) hosts.insert(host);
  }
  return hosts;
}

void StationReplica::update_follower_lag() {
  follower_lag_cycle_count_ = 0;
  has_late_follower_ = false;
  for (const auto& [host, report] : host_.monitor.list_live_reports()) {
    if (report.replica_start_index != start_.log_index) continue;
    follower_lag_cycle_count_ = std::max(follower_lag_cycle_count_, report.progress.lag_cycle_count);
    has_late_follower_ |= limits_speed(cycle_ - report.progress.cycle);
  }
}

void StationReplica::move_nodes(const std::function<bool(NodeId)>& needs_process) {
  if (!nodes_->move_nodes(needs_process))
    throw ReplicaRestart("the process of a node was killed while the executor changed");
}

std::map<NodeId, ProcessChange> StationReplica::poll_failed_nodes() {
  std::map<NodeId, ProcessChange> changes;
  for (const auto& [node, state] : state_.failed_nodes) {
    if (logged_node_states_.contains(node)) continue;
    ProcessChange change = racks_->poll_failed_node(node);
    // The node's rack is back, or is no longer needed.
    if (state == ProcessChange::kHostFailed && change != state) change = ProcessChange::kContinued;
    if (change != state) changes[node] = logged_node_states_[node] = change;
  }
  return changes;
}

void StationReplica::apply_inputs(SimulationControl& control, SimulatorService& service, const CycleInputs& inputs) {
  for (const auto& [node, change] : inputs.node_states) {
    logged_node_states_.erase(node);
    state_change_cycles_[node] = cycle_;
    if (state_.failed_nodes.erase(node) > 0 && change != ProcessChange::kContinued) state_.failed_nodes[node] = change;
  }
  std::set<std::pair<BootId, std::uint64_t>> expired_requests;
  for (const LoggedRequest& request : inputs.requests) {
    if (request.packet.empty()) expired_requests.emplace(request.origin, request.sequence_number);
  }
  for (const LoggedRequest& request : inputs.requests) {
    std::uint64_t& sequence_number = state_.sequence_numbers[request.origin];
    if (request.sequence_number <= sequence_number) continue;
    sequence_number = request.sequence_number;
    FileDescriptor connection = host_.router.take_connection(request);
    auto document = nlohmann::json::parse(request.packet);
    if (expired_requests.contains({request.origin, sequence_number})) document["is_expired"] = true;
    executed_writes_.record_executed_write(document);
    if (document.contains("run") && document["run"] != start_.number) {
      send_control_packet(connection.get(), format_unavailable_reply("the request's run has ended"));
    } else if (document["command"] != get_name(SimulatorCommand::kSynchronize)) {
      service.execute_request(control, document, std::move(connection));
    } else if (document.contains("gateway") && has_recent_failure(document["gateway"])) {
      send_control_packet(connection.get(), format_unavailable_reply("the gateway's process is stopped"));
    } else if (connection.get() >= 0) {
      send_control_packet(connection.get(), format_json(describe_run()));
    }
  }
  if (inputs.segment_length != 0) state_.segment_length = inputs.segment_length;
  stopped_boots_.insert(inputs.stopped_boots.begin(), inputs.stopped_boots.end());
  for (const StepFailure& failure : inputs.failures) {
    control.add_step_failure(failure);
    state_.failed_nodes[failure.node] = failure.change;
  }
}

bool StationReplica::has_recent_failure(NodeId node) const {
  const auto change = state_change_cycles_.find(node);
  return state_.failed_nodes.contains(node) ||
         (change != state_change_cycles_.end() && cycle_ < change->second + 2 * SegmentLength::kMaxCycleCount);
}

nlohmann::json StationReplica::describe_run() const {
  const SharedState shared_state = host_.replication.get_status().state.value();
  const std::shared_ptr<const Placement> placement = host_.network.get_current_placement();
  const std::vector<HostAddress>& hosts = placement->hosts;
  const StationExecutor executor = executor_.value_or(StationExecutor());
  nlohmann::json run{{"number", start_.number},
                     {"first_cycle", plant_.timing.first_cycle},
                     {"epoch", executor.epoch},
                     {"simulator_host", hosts[executor.host].name}};
  const std::map<HostId, ReplicaReport> reports = host_.monitor.list_live_reports();
  run["log_wait_ms"] = reports.contains(executor.host) ? to_ms(reports.at(executor.host).log_wait_ns) : 0;
  const QuorumRule& quorum = shared_state.quorum;
  for (std::size_t host = 0; host < quorum.host_count; ++host) {
    if (quorum.removed_hosts[host]) continue;
    const auto report = reports.find(host);
    const char* state = "failed";
    if (report != reports.end()) {
      const bool is_current = report->second.replica_start_index == start_.log_index &&
                              report->second.progress.cycle + kMaxLagCycleCount >= cycle_;
      state = is_current ? "follower" : "catching_up";
    }
    if (quorum.learners[host] || quorum.changing_hosts[host]) state = "joining";
    if (shared_state.leaving_hosts[host]) state = "leaving";
    run["hosts"].push_back(
        {{"name", hosts[host].name},
         {"state", host == executor.host ? "executor" : state},
         {"is_drained", shared_state.drained_hosts.contains(host) || shared_state.slow_hosts[host]}});
  }
  return run;
}

std::uint64_t StationReplica::update_checksums(SimulationControl& control, Cycle segment_cycle) {
  // The physics is within a few cycles of the callback, so it is far from the step that counts.
  if (floor_mod(cycle_ - plant_.timing.first_cycle, kChecksumPeriodCycles) != kChecksumPeriodCycles / 2) return 0;
  const std::uint64_t checksum = (machine_checksum_.exchange(0) + control.get_replay_log().get_change_count()) | 1;
  if (cycle_ < first_cycle_ + kChecksumPeriodCycles) return 0;
  own_checksums_[segment_cycle] = checksum;
  if (own_checksums_.size() > kMaxChecksumCount) own_checksums_.erase(own_checksums_.begin());
  for (auto entry = logged_checksums_.begin(); entry != logged_checksums_.end() && entry->first <= segment_cycle;
       entry = logged_checksums_.erase(entry)) {
    if (const auto own = own_checksums_.find(entry->first); own != own_checksums_.end() && own->second != entry->second)
      dispute_checksum(*own);
  }
  if (const auto cycle =
          find_outvoted_cycle(host_.monitor.list_agreeing_reports(), host_.replication.get_quorum(), own_checksums_))
    throw_divergence_error("the majority of the hosts", *cycle);
  return checksum;
}

void StationReplica::dispute_checksum(StateChecksum checksum) {
  host_.router.set_replica_current(false);
  host_.monitor.update_report([&](ReplicaReport& report) { add_dispute(report, checksum); });
  // The other hosts must compute up to here before they can vote.
  if (own_failures_.empty()) host_.monitor.set_progress({cycle_, state_.read_point.index, 0, compute_time_ns_}, true);
  const TimeNs deadline_ns = read_monotonic_clock_ns() + kVoteTimeoutNs;
  for (;; std::this_thread::sleep_for(std::chrono::nanoseconds(kWaitTimeoutNs))) {
    host_.poll_host();
    // Another follower can compare the checksum one period later.
    const VoteResult result = count_votes(host_.monitor.list_live_reports(), host_.replication.get_quorum(), checksum,
                                          start_.log_index, cycle_ + 2 * kChecksumPeriodCycles);
    if (result == VoteResult::kWon) break;
    if (result == VoteResult::kLost || read_monotonic_clock_ns() > deadline_ns)
      throw_divergence_error("the executor", checksum.first);
  }
  log_host_message(
      fmt::format("the majority has computed another state than the executor by cycle {}", checksum.first));
  // The wait is no part of the segment's time.
  segment_start_ns_ = read_monotonic_clock_ns();
  if (is_executing_) host_.router.set_replica_current(true);
}

}  // namespace peerex
