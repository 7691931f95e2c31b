#include "operator/runner/plant_run.h"

#include <atomic>

#include "config/schedule.h"
#include "config/unit_ids.h"
#include "core/error.h"
#include "core/random.h"
#include "core/shared_memory.h"
#include "core/state_archive.h"
#include "nodes/factory/factory.h"
#include "operator/audit/audit_permissions.h"
#include "operator/runner/earlier_runs.h"
#include "operator/runner/initial_state.h"
#include "operator/runner/save_service.h"
#include "operator/runner/segment_length.h"
#include "operator/runner/setpoint_stores.h"
#include "operator/service/unarchived_index.h"
#include "report/report.h"
#include "report/wording.h"
#include "simulator/runner/restore_point.h"
#include "simulator/timeline/replay_log.h"

namespace peerex {
namespace {

/// The reports of all units about one trigger then cost one or two writes.
constexpr Cycle kUnarchivedIndexPeriodCycles = 256;
/// Leaves centuries of cycles below the range of timing.first_cycle, which each replay.toml must keep.
constexpr Cycle kMaxFirstCycle = 900'000'000'000'000;
constexpr std::chrono::seconds kBackupWriteTimeout{10};

constexpr const char* kOperatorSection = "operator";

/// Prints the verdict of a run whose history or reports could not be stored.
void report_unstored_run(const CheckResult& result, const std::system_error& error) {
  std::fputs(fmt::format("{}\nThe history or the reports could not be stored: {}\nVerdict: {} ({})\n",
                         format_promise_lines(result, false), error.what(), get_name(result.verdict),
                         make_printable(describe_verdict(result)))
                 .c_str(),
             stdout);
}

void reject_other_cycle_length(const PlantDirectory& directory, const Scenario& scenario) {
  if (!exists(directory.get_scenario_path()) || !exists(directory.get_path() / "nodes")) return;
  const auto stored_cycle_us = load_scenario(directory.get_scenario_path()).plant.timing.cycle_us;
  if (stored_cycle_us == scenario.plant.timing.cycle_us) return;
  throw InputError(
      "timing.cycle_us = {}: the plant in {} has run with {}, and the names and dates of its records count those "
      "cycles; keep that value, or choose another --directory",
      scenario.plant.timing.cycle_us, directory.get_path().string(), stored_cycle_us);
}

/// Makes the events' request ids depend on timing.first_cycle. On used disks they would be retries of an earlier run.
void rename_request_ids(Scenario& scenario) {
  for (Event& event : scenario.events) {
    for (std::string* const id : {&event.request_id, &event.after_acknowledgement}) {
      if (id->empty()) continue;
      const std::string suffix = fmt::format("@{:016x}", derive_seed(scenario.plant.timing.first_cycle, *id));
      *id = (id->size() + suffix.size() <= kMaxRequestIdBytes ? *id : "") + suffix;
    }
  }
}

/// Makes the audit log a part of a replica's checkpoints, and continues it from the first restore point.
void connect_replicated_audit_log(AuditLog& log, RunOptions& options) {
  if (!options.restore_points.empty())
    load_state_bytes(options.restore_points.front()->checkpoint->get_section(kAuditSection), log);
  CheckpointOptions& checkpoints = options.checkpoints;
  const auto segments = std::make_shared<std::vector<std::uint64_t>>();
  checkpoints.add_sections = [&log, segments, add_sections = checkpoints.add_sections](Checkpoint& checkpoint) {
    checkpoint.sections[kAuditSection] = save_state_bytes(log);
    checkpoint.file_mode = kAuditFileMode;
    *segments = log.list_closed_segments();
    add_sections(checkpoint);
  };
  checkpoints.on_written = [&log, segments, on_written = checkpoints.on_written](const Checkpoint& checkpoint,
                                                                                 std::vector<std::string> paths) {
    log.confirm_closed_segments(*segments);
    for (const std::uint64_t number : *segments) paths.push_back(get_audit_segment_path(PlantDirectory({}), number));
    on_written(checkpoint, paths);
  };
}

/// A snapshot has the acknowledgements, but neither the entries nor the users; see log_snapshot_return().
void connect_local_audit_log(AuditService& audit, RunOptions& options) {
  options.checkpoints.add_sections = [&audit](Checkpoint& checkpoint) {
    checkpoint.sections[kAuditSection] = save_state_bytes(audit.get_log().get_state().get_acknowledgements().dump());
  };
}

void connect_audit_log(AuditService& audit, const PlantConfig& plant, const PlantRunHooks& hooks, RunOptions& options) {
  const std::vector<Setpoint>& stored = options.simulation.stored_setpoints;
  for (const UnitId unit : get_unit_ids(plant.layout)) {
    const bool is_stored = unit < stored.size() && stored[unit].version != 0;
    audit.set_initial_setpoint(
        unit, is_stored ? stored[unit] : Setpoint{.value_pu = plant.units[unit].generator.setpoint_pu});
  }
  if (hooks.exchange_inputs) {
    connect_replicated_audit_log(audit.get_log(), options);
  } else {
    connect_local_audit_log(audit, options);
  }
  audit.get_log().write_lines();
}

void connect_trends(PlantTrends& trends, SimulationOptions& simulation) {
  simulation.on_physics_step = [&trends, observe = simulation.on_physics_step](auto&&... arguments) {
    trends.add_physics_step(arguments...);
    if (observe) observe(arguments...);
  };
  simulation.on_deliveries = std::bind_front(&PlantTrends::add_deliveries, &trends);
}

/// Ends the segment that begins now at a multiple of `length` cycles, unless `service` needs a callback before that.
void skip_segment_callbacks(SimulationControl& control, const SimulatorService& service, TimeNs cycle_ns,
                            Cycle length) {
  const TimeNs time_ns = control.get_time_ns();
  if (service.get_next_change_ns() > time_ns + (length - 1) * cycle_ns)
    control.skip_callbacks(length - 1 - floor_mod(ceil_div(time_ns, cycle_ns), length));
}

void route_snapshot_requests(SimulatorService& service, SaveService& save_service, const PlantRunHooks& hooks) {
  service.set_snapshot_handler([&](SimulatorCommand command, const nlohmann::json& request, FileDescriptor& socket) {
    if (hooks.cascade_link != nullptr) throw InputError("a cascade has no backups or snapshots");
    if (command != SimulatorCommand::kRestoreSnapshot) return save_service.add_request(request, socket);
    if (!hooks.on_return_request) throw InputError("a plant on several hosts has no snapshots");
    hooks.on_return_request(request, socket);
  });
}

/// A run whose history or reports could not be stored has the verdict of `checker`.
CheckResult run_and_check(const Scenario& scenario, const RunOptions& options, const RunFunction& run,
                          HistoryChecker& checker) try {
  return run(scenario, options);
} catch (const std::system_error& error) {
  std::optional<CheckResult> result = checker.check_unstored_run();
  if (!result) throw;
  report_unstored_run(*result, error);
  return std::move(*result);
}

}  // namespace

void validate_running_plant(const Scenario& scenario) {
  reject_initial_state(scenario);
  if (scenario.plant.timing.first_cycle > kMaxFirstCycle) {
    throw InputError(
        "timing.first_cycle = {}: the limit for a running plant is {}, because each later run starts higher",
        scenario.plant.timing.first_cycle, kMaxFirstCycle);
  }
  const StationPhysics validated_operating_point(scenario, 0);
}

PlantState resume_directory(const PlantDirectory& directory, const Scenario& scenario) {
  reject_other_cycle_length(directory, scenario);
  if (!directory.has_state()) return {};
  PlantState state = directory.read_state();
  if (!scenario.station && state.station_count != scenario.plant.station_count) {
    throw InputError(
        "plant.station_count = {}: the plant in {} has {}; keep that number, or choose another --directory",
        scenario.plant.station_count, directory.get_path().string(), state.station_count);
  }
  if (state.has_finished) return state;
  // A host restores all else from these files. A sync of the file system would wait for all its other writers.
  const std::filesystem::path replication_path = directory.get_state_directory() / "replication";
  is_directory(replication_path) ? sync_directory_tree(replication_path) : directory.sync_files();
  return state;
}

void store_scenario(const PlantDirectory& directory, Scenario scenario) {
  scenario.events.clear();
  scenario.operators.rate_per_s = 0;
  if (scenario.station) {
    // The cascade's directory has the whole scenario.
    scenario.station.reset();
    scenario.plant.stations.reset();
    scenario.plant.station_count = 1;
  }
  const std::string text = format_scenario(scenario);
  if (!exists(directory.get_scenario_path()) || read_file(directory.get_scenario_path()) != text)
    replace_file_durably(directory.get_scenario_path(), text);
}

Cycle choose_first_cycle(const TimingConfig& timing, Cycle cycle_limit) {
  // Counting from the Unix epoch gives the records their calendar time.
  const std::chrono::nanoseconds unix_time = std::chrono::system_clock::now().time_since_epoch();
  // Record names, setpoint versions and incarnations derive from the cycle, so no cycle may be used twice.
  return std::max(
      {timing.first_cycle, unix_time.count() / from_us(timing.cycle_us), cycle_limit + 2 * kWarmUpCycleCount});
}

void prepare_scenario(const PlantDirectory& directory, Cycle cycle_limit, Scenario& scenario,
                      const RunOptions& options) {
  TimingConfig& timing = scenario.plant.timing;
  if (!scenario.station) timing.first_cycle = choose_first_cycle(timing, cycle_limit);
  if (const std::string messages = add_lost_stores(directory, scenario); !messages.empty())
    options.on_warning(messages);
  if (!exists(directory.get_path() / "nodes")) return;
  rename_request_ids(scenario);
  scenario.plant.has_used_disks = true;
  scenario.initial_state = directory.get_path() / kInitialStateDirectory;
}

std::string format_comparable_scenario(Scenario scenario) {
  // The text must not depend on the level of the plant file at which a unit's value was given.
  scenario.plant.own_unit_keys.clear();
  scenario.plant.own_network_keys.clear();
  scenario.plant.globs = {};
  return format_scenario(scenario);
}

bool has_same_plant(const Scenario& first, const Scenario& second) {
  const auto format_settings = [](const Scenario& scenario) {
    Scenario settings{.duration_ns = kNever, .plant = scenario.plant, .grid_profile = scenario.grid_profile};
    settings.plant.identifier = 0;
    settings.plant.has_used_disks = false;
    settings.plant.timing.first_cycle = 0;
    return format_comparable_scenario(std::move(settings));
  };
  return format_settings(first) == format_settings(second);
}

Verdict combine_verdicts(Verdict first, Verdict second) {
  const auto get_rank = [](Verdict verdict) {
    return std::pair(verdict == Verdict::kOutside || verdict == Verdict::kFail, verdict);
  };
  return std::ranges::max(first, second, {}, get_rank);
}

void set_running_plant_options(const FrontEndOptions& front_end, const TimingConfig& timing, RunOptions& options) {
  options.output_directory = front_end.directory.get_path();
  options.existing_run = ExistingRun::kKeepNodeData;
  options.history.is_recoverable = true;
  options.runtime = Runtime::kLockstep;
  // An outside request waits for the next callback, and then for its gateway's step at the start of a cycle.
  options.simulation.callback_lead_ns = from_us(timing.clock_error_us);
  options.simulation.callback_interval_cycles = 1;
  const auto memory = std::make_shared<SharedMemory>(sizeof(SharedGatewayState));
  options.create_node = [&front_end, memory](const BootContext& context) {
    return front_end.serves_node(context.plant.layout, context.node)
               ? create_serving_gateway(context, front_end, *memory->get_pointer<SharedGatewayState>())
               : create_node(context);
  };
}

void try_write(const RunOptions& options, const std::function<void()>& write) try {
  write();
} catch (const std::system_error& error) {
  static std::atomic<bool> has_warned = false;
  if (!has_warned.exchange(true))
    options.on_warning(fmt::format("the plant continues although a write failed: {}\n", error.what()));
}

CheckResult execute_plant_run(const Scenario& scenario, RunOptions options, std::size_t max_event_count,
                              const RunFunction& run, PlantRunHooks hooks) {
  const PlantDirectory directory(options.output_directory);
  const PlantConfig& plant = scenario.plant;
  const TimeNs cycle_ns = from_us(plant.timing.cycle_us);
  const auto get_cycle = [&](TimeNs time_ns) { return plant.timing.first_cycle + ceil_div(time_ns, cycle_ns); };
  UnarchivedIndex unarchived_index(directory, plant);
  TriggerJournal triggers(directory, plant);
  for (const RecordObservation& report : triggers.list_unarchived_records())
    unarchived_index.add_observation(kNoNode, report);
  const auto write_record_files = [&] {
    try_write(options, [&] { triggers.write_changes(); });
    try_write(options, [&] { unarchived_index.write_changes(); });
  };
  std::optional<AuditLog> replicated_log;
  AuditService audit(
      hooks.audit_log != nullptr ? *hooks.audit_log : replicated_log.emplace(directory, AuditLogLimits(), true),
      plant.layout.unit_count);
  connect_audit_log(audit, plant, hooks, options);
  std::optional<CascadeMember> cascade;
  if (hooks.cascade_link != nullptr) cascade.emplace(*hooks.cascade_link, scenario, options.simulation.speed);
  SimulatorService service(scenario, hooks.accept_connection, triggers, audit, cascade ? &*cascade : nullptr);
  HistoryChecker checker(plant, options);
  if (!options.restore_points.empty()) {
    const RestorePoint& start = *options.restore_points.front();
    load_state_bytes(start.checkpoint->get_section(kOperatorSection), service, triggers, unarchived_index, audit);
    checker.set_state(start.checker.value());
  }
  write_record_files();
  options.checkpoints.add_sections = [&, add_sections = options.checkpoints.add_sections](Checkpoint& checkpoint) {
    checkpoint.sections[kOperatorSection] = save_state_bytes(service, triggers, unarchived_index, audit);
    checkpoint.sections[kCheckerSection] = encode_checker_state(checker.get_state());
    add_sections(checkpoint);
  };
  SaveService save_service(scenario, options, [&](bool is_backup) {
    write_record_files();
    if (is_backup && !audit.get_log().write_lines(kBackupWriteTimeout))
      throw std::runtime_error("a part of the audit log is only in memory: " + audit.get_error());
  });
  service.raise_next_fault_id(hooks.min_fault_id);
  route_snapshot_requests(service, save_service, hooks);
  std::optional<TimeNs> stop_ns;
  bool is_ready = false;
  SimulationOptions& simulation = options.simulation;
  simulation.on_record_observation = [&](NodeId reporter, const RecordObservation& observation) {
    unarchived_index.add_observation(reporter, observation);
    triggers.add_observation(observation);
  };
  simulation.on_disk_loss = [&](NodeId node) {
    if (unarchived_index.add_erased_records(node)) write_record_files();
  };
  connect_trends(service.get_trends(), simulation);
  SegmentLength segment_length;
  const auto start_segment = [&](SimulationControl& control) {
    const Cycle length = hooks.exchange_inputs ? hooks.exchange_inputs(control, service)
                                               : segment_length.update_length(get_cycle(control.get_time_ns()),
                                                                              control.get_lag_ns() / cycle_ns);
    skip_segment_callbacks(control, service, cycle_ns, length);
  };
  simulation.on_start = [&](SimulationControl& control) {
    control.get_replay_log().enable_rotation(max_event_count);
    // Retention must not delete unchecked rows before the checker's first poll.
    control.get_history().limit_deletion(0);
    if (cascade) cascade->connect_physics(control);
    try_write(options, [&] { record_plant_identity(directory, plant); });
    start_segment(control);
  };
  simulation.on_cycle = [&](SimulationControl& control) {
    const TimeNs time_ns = control.get_time_ns();
    const bool may_continue = !hooks.on_cycle || hooks.on_cycle(get_cycle(time_ns));
    if (ceil_div(time_ns, cycle_ns) % kUnarchivedIndexPeriodCycles == 0) write_record_files();
    if (stop_ns) return;
    if (time_ns >= 0) {
      checker.advance(control);
      service.serve_requests(control);
      audit.wait_for_new_entries();
    }
    start_segment(control);
    if (time_ns < 0) return;
    // A gateway's ports are open once it has completed a step, which in a cold start is after time 0.
    const bool have_gateways_booted = scenario.start != StartMode::kCold || time_ns >= 2 * cycle_ns;
    if (have_gateways_booted && !std::exchange(is_ready, true)) {
      reserve_start_space(directory);
      if (hooks.on_ready) hooks.on_ready();
    }
    const bool is_stop_requested = !may_continue || service.is_stop_requested();
    if (!(cascade ? cascade->update_stop(control, is_stop_requested) : is_stop_requested))
      return save_service.advance(control);
    save_service.refuse_requests();
    stop_ns = time_ns;
    if (!cascade) control.request_stop();
  };
  simulation.on_finish = [&](SimulationControl& control) {
    write_record_files();
    if (hooks.on_finish) hooks.on_finish(get_cycle(control.get_time_ns()) + 1);
    checker.finish(control, stop_ns.value_or(control.get_time_ns()));
  };
  service.observe_attempts(simulation);
  CheckResult result = run_and_check(scenario, options, run, checker);
  if (replicated_log) audit.finish_replicated_log();
  return result;
}

}  // namespace peerex
