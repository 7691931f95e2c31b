#include "operator/runner/plant_runner.h"

#include "config/schedule.h"
#include "core/error.h"
#include "operator/plant/exit_report.h"
#include "operator/runner/cycle_marker.h"
#include "operator/runner/earlier_runs.h"
#include "operator/runner/initial_state.h"
#include "operator/runner/setpoint_stores.h"
#include "operator/runner/store_migration.h"
#include "report/report.h"
#include "report/wording.h"

namespace peerex {
namespace {

/// The stored cycle limit stays between half of this and all of it ahead of the plant.
constexpr Cycle kCycleLease = 10'000;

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
  front_end_ = {directory, endpoints, directory.load_token(), options.allow_modbus_writes};
  front_end_.legacy_request_ids = std::move(legacy_request_ids);
  control_listener_ = open_control_listener(directory);

  store_scenario(directory, scenario_);
  directory.write_state(state_);
  keep_previous_run(directory, true);
}

int PlantRunner::run_until_stopped(RunOptions options, const RunFunction& run, std::function<void()> on_ready) {
  install_stop_handlers();
  prepare_run(options);
  const PlantRunHooks hooks{.accept_connection = [&] { return accept_control_connection(control_listener_); },
                            .on_cycle =
                                [&](Cycle cycle) {
                                  try_write(options, [&] { extend_cycle_limit(cycle); });
                                  return true;
                                },
                            .on_ready = std::move(on_ready),
                            .on_finish = [&](Cycle cycle) { state_.cycle_limit = cycle; }};
  const CheckResult result = execute_plant_run(scenario_, options, max_event_count_, run, hooks).check;
  state_.exit_status = get_exit_status(result.verdict);
  state_.has_finished = true;
  mark_cycle_limit(front_end_.directory, state_.cycle_limit);
  store_or_report_exit(
      front_end_.directory, state_,
      fmt::format("Verdict: {} ({})\n", get_name(result.verdict), make_printable(describe_verdict(result))));
  return state_.exit_status;
}

void PlantRunner::prepare_run(RunOptions& options) {
  // Record names, setpoint versions and incarnations derive from the cycle, so no cycle may be used twice.
  TimingConfig& timing = scenario_.plant.timing;
  timing.first_cycle = std::max(get_clock_cycle(timing), state_.cycle_limit + 2 * kWarmUpCycleCount);
  extend_cycle_limit(timing.first_cycle);

  set_running_plant_options(front_end_, timing, options);
  const PlantDirectory& directory = front_end_.directory;
  select_initial_setpoints(read_stored_setpoints(directory, scenario_.plant), scenario_, options);
  if (const std::string messages = add_lost_stores(directory, scenario_); !messages.empty())
    options.on_warning(messages);
  if (!exists(directory.get_path() / "nodes")) return;
  rename_request_ids(scenario_);
  scenario_.plant.has_used_disks = true;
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
