#include "operator/runner/plant_runner.h"

#include "config/schedule.h"
#include "config/station_file.h"
#include "core/cpus.h"
#include "core/diagnostic.h"
#include "core/error.h"
#include "operator/plant/exit_report.h"
#include "operator/runner/cycle_marker.h"
#include "operator/runner/earlier_runs.h"
#include "operator/runner/ended_runs.h"
#include "operator/runner/initial_state.h"
#include "operator/runner/record_adoption.h"
#include "operator/runner/setpoint_stores.h"
#include "operator/runner/store_migration.h"
#include "report/report.h"
#include "report/wording.h"

namespace peerex {
namespace {

/// The stored cycle limit stays between half of this and all of it ahead of the plant.
constexpr Cycle kCycleLease = 10'000;
/// More faults than a run can get.
constexpr std::int64_t kFaultIdGap = 1'000'000;

}  // namespace

PlantRunner::PlantRunner(const PlantDirectory& directory, Scenario scenario, const PlantRunnerOptions& options)
    : scenario_(std::move(scenario)), max_event_count_(options.max_event_count), front_end_{directory} {
  scenario_.duration_ns = kNever;
  validate_running_plant(scenario_);

  lock_ = directory.acquire_lock();
  if (exists(directory.get_host_path())) {
    throw InputError("directory {} holds one host's share of a plant; pass --placement and --name",
                     directory.get_path().string());
  }
  state_ = resume_directory(directory, scenario_);
  state_.cycle_limit = std::max(state_.cycle_limit, read_marked_cycle_limit(directory, scenario_.plant));
  scenario_.plant.identifier = find_plant_identifier(directory, scenario_.plant.layout);
  // Limits that exclude a stored setpoint are refused before they replace the stored scenario.
  std::ignore = read_stored_setpoints(directory, scenario_.plant);
  release_start_space(directory);
  LegacyRequestIds legacy_request_ids = index_legacy_request_ids(directory, scenario_.plant);
  migrate_stores(directory, scenario_.plant);
  state_.exit_status = PlantState().exit_status;
  state_.has_finished = false;
  GatewayEndpoints& endpoints = state_.endpoints;
  endpoints.address = options.address.value_or(GatewayEndpoints().address);
  endpoints.gateway_count = scenario_.plant.layout.gateway_count;
  endpoints.http_port =
      ports_.reserve_ports(endpoints, options.http_port.value_or(endpoints.http_port), !options.http_port);
  endpoints.modbus_port =
      ports_.reserve_ports(endpoints, options.modbus_port.value_or(endpoints.modbus_port), !options.modbus_port);
  if (options.iec104_port) endpoints.iec104_port = ports_.reserve_ports(endpoints, *options.iec104_port, false);
  front_end_ = {directory, endpoints, directory.load_token(), options.allow_modbus_writes};
  front_end_.allow_iec104_writes = options.allow_iec104_writes;
  front_end_.dns_names = options.dns_names;
  front_end_.legacy_request_ids = std::move(legacy_request_ids);
  control_listener_ = open_control_listener(directory);
  // Another station may still refuse the start.
  if (!scenario_.station) record_start();
}

void PlantRunner::join_cascade(CascadeLink& link, Cycle first_cycle, std::vector<GatewayEndpoints> endpoints) {
  cascade_link_ = &link;
  front_end_.cascade_endpoints = std::move(endpoints);
  front_end_.station = scenario_.station->index;
  record_start();
  // replay.toml is written from PlantConfig::stations.
  edit_stations(scenario_.plant, [&, identifier = scenario_.plant.identifier](PlantConfig& plant) {
    plant.timing.first_cycle = first_cycle;
    plant.identifier = identifier;
  });
}

void PlantRunner::record_start() {
  const PlantDirectory& directory = front_end_.directory;
  store_scenario(directory, scenario_);
  directory.write_state(state_);
  keep_previous_run(directory, true);
}

int PlantRunner::run_until_stopped(RunOptions options, const RunFunction& run, std::function<void()> on_ready) {
  install_stop_handlers();
  prepare_run(options);
  ended_cycle_limit_ = scenario_.plant.timing.first_cycle;
  AuditLog audit_log(front_end_.directory);
  try_write(options, [&] { log_snapshot_return(front_end_.directory, audit_log); });
  PlantRunHooks hooks{.accept_connection = [&] { return accept_control_connection(control_listener_); },
                      .on_cycle =
                          [&](Cycle cycle) {
                            try_write(options, [&] { extend_cycle_limit(cycle); });
                            return !has_stop_signal() && !next_snapshot_;
                          },
                      .on_ready = std::move(on_ready),
                      .on_finish = [&](Cycle cycle) { ended_cycle_limit_ = std::max(ended_cycle_limit_, cycle); },
                      .on_return_request =
                          [&](const nlohmann::json& request, FileDescriptor& socket) {
                            if (next_snapshot_)
                              throw InputError("the plant is already returning to {}", next_snapshot_->name);
                            next_snapshot_ =
                                load_snapshot(front_end_.directory, request.at("name"), scenario_, options);
                            return_audit_entry_ = request.at("audit");
                            return_socket_ = std::move(socket);
                          },
                      .cascade_link = cascade_link_,
                      .audit_log = &audit_log};
  const std::vector<int> cpus = get_allowed_cpus();
  CheckResult result = execute_plant_run(scenario_, options, max_event_count_, run, hooks);
  Verdict verdict = result.verdict;
  bool has_ended_run = false;
  while (next_snapshot_ && !has_stop_signal() && !has_exit_listener()) {
    has_ended_run = true;
    set_allowed_cpus(cpus);
    hooks.on_ready = [this, reply = prepare_return(result.verdict, audit_log, options)] {
      send_control_packet(std::exchange(return_socket_, {}).get(), reply);
    };
    // The ids of an ended run must end no fault.
    hooks.min_fault_id = std::max(ended_cycle_limit_, hooks.min_fault_id) + kFaultIdGap;
    result = execute_plant_run(scenario_, options, max_event_count_, run, hooks);
    verdict = combine_verdicts(verdict, result.verdict);
  }
  std::string text =
      fmt::format("Verdict: {} ({})\n", get_name(result.verdict), make_printable(describe_verdict(result)));
  if (has_ended_run) {
    const std::string total_text = fmt::format("Verdict since `up`: {}\n", get_name(verdict));
    fmt::print("{}", total_text);
    text += total_text;
  }
  state_.cycle_limit = ended_cycle_limit_;
  state_.exit_status = get_exit_status(verdict);
  audit_log.retry_open();
  if (const std::string error = audit_log.sync_lines(); !error.empty()) {
    print_diagnostic("WARNING: {}\n", error);
    text += fmt::format("WARNING: {}\n", error);
    state_.exit_status = get_exit_status(combine_verdicts(verdict, Verdict::kNoVerdict));
  } else {
    try_write(options, [&] { log_snapshot_return(front_end_.directory, audit_log); });
  }
  state_.has_finished = true;
  mark_cycle_limit(front_end_.directory, state_.cycle_limit);
  store_or_report_exit(front_end_.directory, state_, text);
  return state_.exit_status;
}

std::string PlantRunner::prepare_return(Verdict verdict, AuditLog& audit_log, RunOptions& options) {
  const PlantDirectory& directory = front_end_.directory;
  const Snapshot snapshot = *std::exchange(next_snapshot_, std::nullopt);
  const TimeNs time_ns = snapshot.restore_points.front()->checkpoint->time_ns;
  const PlantDirectory ended_run = directory.get_next_ended_run();
  std::optional<DirectoryChange> change;
  try {
    const TimingConfig& timing = snapshot.scenario.plant.timing;
    extend_cycle_limit(timing.first_cycle + time_ns / from_us(timing.cycle_us));
    prepare_snapshot_return(directory, ended_run, snapshot, return_audit_entry_, change.emplace(directory.get_path()));
  } catch (const std::runtime_error& error) {
    change.reset();
    const std::string message =
        fmt::format("the return to {} failed, so the plant has started a new run with its present data: {}",
                    snapshot.name, error.what());
    options.on_warning(message + '\n');
    return_audit_entry_.update({{"result", "refused"}, {"reason", message}});
    audit_log.append_entry(return_audit_entry_);
    prepare_restart(options);
    return format_unavailable_reply(message);
  }
  change->commit();
  try_write(options, [&] { log_snapshot_return(directory, audit_log, true); });
  continue_from_snapshot(directory, ended_run, snapshot, options);
  scenario_ = snapshot.scenario;
  const PlantDirectory initial_state(directory.get_path() / kInitialStateDirectory);
  select_initial_setpoints(read_stored_setpoints(initial_state, scenario_.plant), scenario_, options);
  front_end_.run_number = std::stoi(ended_run.get_path().filename()) + 1;
  front_end_.snapshot_name = snapshot.name;
  fmt::print("Run {} continues from the snapshot {}; the run above is kept in {}.\n", front_end_.run_number,
             snapshot.name, ended_run.get_path().string());
  std::fflush(stdout);
  return format_json({{"verdict", get_name(verdict)},
                      {"ended_run", ended_run.get_path()},
                      {"number", front_end_.run_number},
                      {"plant_ms", to_ms(time_ns)}});
}

void PlantRunner::prepare_restart(RunOptions& options) {
  release_start_space(front_end_.directory);
  keep_previous_run(front_end_.directory, false);
  scenario_.events.clear();
  scenario_.initial_state.clear();
  front_end_.snapshot_name.clear();
  options.restore_points.clear();
  prepare_run(options);
}

void PlantRunner::prepare_run(RunOptions& options) {
  const PlantDirectory& directory = front_end_.directory;
  try_write(options, [&] { repair_ended_runs(directory); });
  try_write(options, [&] { adopt_unindexed_records(directory, scenario_.plant); });
  if (scenario_.station) {
    // The initial setpoints are those of the whole cascade.
    options.simulation.stored_setpoints = read_stored_setpoints(directory, scenario_.plant);
  } else {
    select_initial_setpoints(read_stored_setpoints(directory, scenario_.plant), scenario_, options);
  }
  prepare_scenario(directory, state_.cycle_limit, scenario_, options);
  extend_cycle_limit(scenario_.plant.timing.first_cycle);
  set_running_plant_options(front_end_, scenario_.plant.timing, options);
  // SaveService selects the checkpoints.
  if (!scenario_.station) options.checkpoints = {.inputs = format_run_inputs(scenario_, options), .max_count = 2};
  if (!scenario_.plant.has_used_disks) return;
  options.prepare_directory = [this, warn = options.on_warning] {
    try {
      save_initial_state(front_end_.directory);
    } catch (const std::filesystem::filesystem_error& error) {
      // The plant must start even if its replay cannot.
      remove_all(scenario_.initial_state);
      warn(fmt::format("replay.toml cannot repeat this run: {}\n", error.what()));
    }
  };
}

void PlantRunner::extend_cycle_limit(Cycle cycle) {
  if (cycle + kCycleLease / 2 < state_.cycle_limit) return;
  PlantState state = state_;
  state.cycle_limit = cycle + kCycleLease;
  // If the write fails, the next cycle repeats it.
  front_end_.directory.write_state(state);
  state_ = state;
  mark_cycle_limit(front_end_.directory, state_.cycle_limit);
}

}  // namespace peerex
