#include "operator/runner/plant_runner.h"

#include <atomic>
#include <csignal>

#include "config/schedule.h"
#include "core/error.h"
#include "nodes/factory/factory.h"
#include "operator/runner/earlier_runs.h"
#include "operator/runner/history_checker.h"
#include "operator/runner/initial_state.h"
#include "operator/runner/setpoint_stores.h"
#include "operator/runner/store_migration.h"
#include "operator/service/simulator_service.h"
#include "operator/service/unarchived_index.h"
#include "report/report.h"
#include "report/wording.h"
#include "simulator/timeline/replay_log.h"

namespace peerex {
namespace {

/// The stored cycle limit stays between half of this and all of it ahead of the plant.
constexpr Cycle kCycleLease = 10'000;
/// The reports of all units about one trigger then cost one or two writes.
constexpr Cycle kUnarchivedIndexPeriodCycles = 250;

std::atomic<bool> has_stop_signal = false;

void install_stop_handlers() {
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { has_stop_signal = true; });
}

/// Prints the verdict of a run whose history or reports could not be stored, and returns its exit status.
int report_unstored_run(const CheckResult& result, const std::system_error& error) {
  std::fputs(fmt::format("{}\nThe history or the reports could not be stored: {}\nVerdict: {} ({})\n",
                         format_promise_lines(result, false), error.what(), get_name(result.verdict),
                         make_printable(describe_verdict(result)))
                 .c_str(),
             stdout);
  return get_exit_status(result.verdict);
}

}  // namespace

PlantRunner::PlantRunner(const PlantDirectory& directory, Scenario scenario, const PlantRunnerOptions& options)
    : scenario_(std::move(scenario)), max_event_count_(options.max_event_count), front_end_{directory} {
  scenario_.duration_ns = kNever;
  reject_initial_state(scenario_);
  if (scenario_.plant.station_count != 1)
    throw InputError("plant.station_count = {}: a running plant has one station", scenario_.plant.station_count);
  const StationPhysics validated_operating_point(scenario_, 0);

  lock_ = directory.acquire_lock();
  reject_other_cycle_length();
  if (directory.has_state()) {
    state_ = directory.read_state();
    if (!state_.has_finished) directory.sync_files();
  }
  scenario_.plant.identifier = find_plant_identifier(directory, scenario_.plant.layout);
  // Limits that exclude a stored setpoint are refused before they replace the stored scenario.
  std::ignore = read_stored_setpoints(directory, scenario_.plant);
  migrate_stores(directory, scenario_.plant);
  state_.exit_status = PlantState().exit_status;
  state_.has_finished = false;
  GatewayEndpoints& endpoints = state_.endpoints;
  endpoints.address = options.address;
  endpoints.gateway_count = scenario_.plant.layout.gateway_count;
  endpoints.http_port =
      ports_.reserve_ports(endpoints, options.http_port.value_or(endpoints.http_port), !options.http_port);
  endpoints.modbus_port =
      ports_.reserve_ports(endpoints, options.modbus_port.value_or(endpoints.modbus_port), !options.modbus_port);
  release_start_space(directory);
  front_end_ = {directory, endpoints, directory.load_token(), options.allow_modbus_writes};
  control_listener_ = open_control_listener(directory);

  Scenario stored_scenario = scenario_;
  stored_scenario.events.clear();
  const std::string text = format_scenario(stored_scenario);
  if (!exists(directory.get_scenario_path()) || read_file(directory.get_scenario_path()) != text)
    replace_file(directory.get_scenario_path(), text);
  directory.write_state(state_);
  keep_previous_run(directory);
}

int PlantRunner::run_until_stopped(RunOptions options, const RunFunction& run, std::function<void()> on_ready) {
  install_stop_handlers();
  prepare_run(options);
  UnarchivedIndex unarchived_index(front_end_.directory, scenario_.plant.layout);
  TriggerJournal triggers(front_end_.directory, scenario_.plant);
  for (const RecordObservation& report : triggers.list_unarchived_records()) unarchived_index.add_observation(report);
  const auto write_record_files = [&] {
    try_write(options, [&] { triggers.write_changes(); });
    try_write(options, [&] { unarchived_index.write_changes(); });
  };
  write_record_files();
  SimulatorService service(scenario_, control_listener_, triggers);
  HistoryChecker checker(scenario_.plant, options);
  std::optional<TimeNs> stop_ns;

  SimulationOptions& simulation = options.simulation;
  simulation.on_record_observation = [&](const RecordObservation& observation) {
    unarchived_index.add_observation(observation);
    triggers.add_observation(observation);
  };
  simulation.on_physics_step = std::bind_front(&PlantTrends::add_physics_step, &service.get_trends());
  simulation.on_deliveries = std::bind_front(&PlantTrends::add_deliveries, &service.get_trends());
  simulation.on_start = [&](SimulationControl& control) {
    control.get_replay_log().enable_rotation(max_event_count_);
    try_write(options, [&] { record_plant_identity(front_end_.directory, scenario_.plant); });
  };
  simulation.on_cycle = [&](SimulationControl& control) {
    const TimeNs time_ns = control.get_time_ns();
    try_write(options, [&] { extend_cycle_limit(time_ns); });
    if (get_cycle(time_ns) % kUnarchivedIndexPeriodCycles == 0) write_record_files();
    if (time_ns < 0 || stop_ns) return;
    checker.advance(control);
    service.serve_requests(control);
    if (on_ready) {
      reserve_start_space(front_end_.directory);
      std::exchange(on_ready, nullptr)();
    }
    if (!has_stop_signal && !service.is_stop_requested()) return;
    stop_ns = time_ns;
    control.request_stop();
  };
  simulation.on_finish = [&](SimulationControl& control) {
    write_record_files();
    state_.cycle_limit = get_cycle(control.get_time_ns()) + 1;
    checker.finish(control, stop_ns.value_or(control.get_time_ns()));
  };
  try {
    state_.exit_status = run(scenario_, options);
  } catch (const std::system_error& error) {
    const std::optional<CheckResult> result = checker.check_unstored_run();
    if (!result) throw;
    state_.exit_status = report_unstored_run(*result, error);
  }
  state_.has_finished = true;
  front_end_.directory.write_state(state_);
  return state_.exit_status;
}

void PlantRunner::prepare_run(RunOptions& options) {
  // Record names, setpoint versions and incarnations derive from the cycle, so no cycle may be used twice. Counting
  // from the Unix epoch also gives the records their calendar time.
  TimingConfig& timing = scenario_.plant.timing;
  const std::chrono::nanoseconds unix_time = std::chrono::system_clock::now().time_since_epoch();
  timing.first_cycle = std::max(
      {timing.first_cycle, state_.cycle_limit + 2 * kWarmUpCycleCount, unix_time.count() / from_us(timing.cycle_us)});
  extend_cycle_limit(0);

  options.output_directory = front_end_.directory.get_path();
  options.existing_run = ExistingRun::kKeepNodeData;
  options.history.is_recoverable = true;
  options.runtime = Runtime::kLockstep;
  // An outside request waits for the next callback, and then for its gateway's step at the start of a cycle.
  options.simulation.callback_lead_ns = from_us(timing.clock_error_us);
  options.simulation.callback_interval_cycles = 1;
  options.create_node = [this](const BootContext& context) {
    const bool is_gateway = context.plant.layout.get_role(context.node) == NodeRole::kGateway;
    return is_gateway ? create_serving_gateway(context, front_end_) : create_node(context);
  };
  const PlantDirectory& directory = front_end_.directory;
  select_initial_setpoints(directory, scenario_, options);
  if (const std::string messages = add_lost_stores(directory, scenario_); !messages.empty())
    options.on_warning(messages);
  if (!exists(directory.get_path() / "nodes")) return;
  scenario_.initial_state = directory.get_path() / kInitialStateDirectory;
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

void PlantRunner::reject_other_cycle_length() const {
  const PlantDirectory& directory = front_end_.directory;
  if (!exists(directory.get_scenario_path()) || !exists(directory.get_path() / "nodes")) return;
  const auto stored_cycle_us = load_scenario(directory.get_scenario_path()).plant.timing.cycle_us;
  if (stored_cycle_us == scenario_.plant.timing.cycle_us) return;
  throw InputError(
      "timing.cycle_us = {}: the plant in {} has run with {}, and the names and dates of its records count those "
      "cycles; keep that value, or choose another --directory",
      scenario_.plant.timing.cycle_us, directory.get_path().string(), stored_cycle_us);
}

void PlantRunner::try_write(const RunOptions& options, const std::function<void()>& write) try {
  write();
} catch (const std::system_error& error) {
  if (!std::exchange(has_reported_write_error_, true))
    options.on_warning(fmt::format("the plant continues although a write failed: {}\n", error.what()));
}

void PlantRunner::extend_cycle_limit(TimeNs time_ns) {
  if (get_cycle(time_ns) + kCycleLease / 2 < state_.cycle_limit) return;
  state_.cycle_limit = get_cycle(time_ns) + kCycleLease;
  front_end_.directory.write_state(state_);
}

Cycle PlantRunner::get_cycle(TimeNs time_ns) const {
  return scenario_.plant.timing.first_cycle + ceil_div(time_ns, from_us(scenario_.plant.timing.cycle_us));
}

}  // namespace peerex
