#include "operator/runner/plant_runner.h"

#include <malloc.h>

#include <atomic>
#include <csignal>

#include "config/schedule.h"
#include "core/error.h"
#include "history/run_info.h"
#include "nodes/factory/factory.h"
#include "operator/runner/initial_state.h"
#include "operator/service/simulator_service.h"
#include "operator/service/unarchived_index.h"

namespace peerex {
namespace {

/// The stored cycle limit stays between half of this and all of it ahead of the plant.
constexpr Cycle kCycleLease = 10'000;
/// The reports of all units about one trigger then cost one or two writes.
constexpr Cycle kUnarchivedIndexPeriodCycles = 250;
constexpr int kKeptRunCount = 4;

std::atomic<bool> has_stop_signal = false;

void install_stop_handlers() {
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { has_stop_signal = true; });
}

/// Frees the name `newest` by renaming it to NAME.2, NAME.2 to NAME.3, and so on. Deletes the oldest.
void rotate_directories(const std::filesystem::path& newest) {
  const auto get_path = [&](int age) {
    return age == 1 ? newest.string() : fmt::format("{}.{}", newest.string(), age);
  };
  int age = 1;
  while (age < kKeptRunCount && std::filesystem::exists(get_path(age))) ++age;
  std::filesystem::remove_all(get_path(age));
  for (; age > 1; --age) std::filesystem::rename(get_path(age - 1), get_path(age));
}

}  // namespace

PlantRunner::PlantRunner(const PlantDirectory& directory, Scenario scenario, const PlantRunnerOptions& options)
    : scenario_(std::move(scenario)), max_event_count_(options.max_event_count), front_end_{directory} {
  scenario_.duration_ns = kNever;
  reject_initial_state(scenario_);
  if (scenario_.plant.station_count != 1)
    throw InputError("plant.station_count = {}: a running plant has one station", scenario_.plant.station_count);
  if (scenario_.events.size() >= max_event_count_)
    throw InputError("the scenario has {} events; the limit is {}", scenario_.events.size(), max_event_count_ - 1);
  const StationPhysics validated_operating_point(scenario_, 0);

  lock_ = directory.acquire_lock();
  if (directory.has_state()) {
    state_ = directory.read_state();
    if (state_.exit_status == PlantState().exit_status) directory.sync_files();
  }
  state_.exit_status = PlantState().exit_status;
  GatewayEndpoints& endpoints = state_.endpoints;
  endpoints.address = options.address;
  endpoints.gateway_count = scenario_.plant.layout.gateway_count;
  endpoints.http_port =
      ports_.reserve_ports(endpoints, options.http_port.value_or(endpoints.http_port), !options.http_port);
  endpoints.modbus_port =
      ports_.reserve_ports(endpoints, options.modbus_port.value_or(endpoints.modbus_port), !options.modbus_port);
  front_end_ = {directory, endpoints, directory.load_token(), options.allow_modbus_writes};
  control_listener_ = open_control_listener(directory);

  Scenario stored_scenario = scenario_;
  stored_scenario.events.clear();
  replace_file(directory.get_scenario_path(), format_scenario(stored_scenario));
  directory.write_state(state_);
}

int PlantRunner::run_until_stopped(RunOptions options, const RunFunction& run, std::function<void()> on_ready) {
  install_stop_handlers();
  UnarchivedIndex unarchived_index(front_end_.directory, scenario_.plant.layout);
  options.simulation.on_record_observation = std::bind_front(&UnarchivedIndex::add_observation, &unarchived_index);
  options.simulation.on_finish = [&](SimulationControl&) { unarchived_index.write_changes(); };
  int exit_status = 0;
  for (bool is_stopping = false; !is_stopping && !has_stop_signal;) {
    prepare_run(options);
    SimulatorService service(scenario_, control_listener_);
    // The events that a run inherits must not end it at once.
    const std::size_t event_limit = std::max(max_event_count_, scenario_.events.size() + 1);
    options.simulation.on_start = [&](SimulationControl& control) {
      service.load_request_ids(front_end_.directory, control);
    };
    options.simulation.on_physics_step = std::bind_front(&PlantTrends::add_physics_step, &service.get_trends());
    options.simulation.on_deliveries = std::bind_front(&PlantTrends::add_deliveries, &service.get_trends());
    options.simulation.on_cycle = [&](SimulationControl& control) {
      extend_cycle_limit(control.get_time_ns());
      service.sync_request_ids();
      if (get_cycle(control.get_time_ns()) % kUnarchivedIndexPeriodCycles == 0) unarchived_index.write_changes();
      if (control.get_time_ns() < 0 || is_stopping || service.get_event_count() >= event_limit) return;
      service.serve_requests(control);
      if (on_ready) std::exchange(on_ready, nullptr)();
      is_stopping = has_stop_signal || service.is_stop_requested();
      if (is_stopping || service.get_event_count() >= event_limit) control.request_stop();
    };
    TimeNs end_ns = 0;
    options.edit_run_info = [&](const RunInfo& info) { end_ns = info.duration_ns; };
    exit_status = std::max(exit_status, run(scenario_, options));
    state_.cycle_limit = get_cycle(end_ns) + 1;
    scenario_.events = service.list_remaining_events(end_ns);
    scenario_.start = StartMode::kSteady;
    // Otherwise every node of the next run inherits the memory that the checker has freed.
    malloc_trim(0);
  }
  state_.exit_status = exit_status;
  front_end_.directory.write_state(state_);
  return exit_status;
}

void PlantRunner::prepare_run(RunOptions& options) {
  // Record names, setpoint versions and incarnations derive from the cycle, so no cycle may be used twice. Counting
  // from the Unix epoch also gives the records their calendar time.
  TimingConfig& timing = scenario_.plant.timing;
  const std::chrono::nanoseconds unix_time = std::chrono::system_clock::now().time_since_epoch();
  timing.first_cycle = std::max(
      {timing.first_cycle, state_.cycle_limit + 2 * kWarmUpCycleCount, unix_time.count() / from_us(timing.cycle_us)});
  extend_cycle_limit(0);
  keep_previous_run();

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

void PlantRunner::keep_previous_run() const {
  const std::filesystem::path& directory = front_end_.directory.get_path();
  const std::filesystem::path destination = front_end_.directory.get_state_directory() / "previous";
  if (!exists(directory / "history") || !exists(directory / "replay.toml")) return;
  rotate_directories(destination);
  create_directory(destination);
  for (const char* name : {"replay.toml", "report.json", "report.html", "junit.xml"}) {
    if (exists(directory / name)) copy_file(directory / name, destination / name);
  }
  // `check` and `export` find the record files through this link.
  create_directory_symlink("../../nodes", destination / "nodes");
  rename(directory / "history", destination / "history");
  if (exists(directory / kInitialStateDirectory))
    rename(directory / kInitialStateDirectory, destination / kInitialStateDirectory);
  // The log is truncated and not renamed, because this process holds it open.
  if (const std::filesystem::path log_path = front_end_.directory.get_log_path(); exists(log_path)) {
    copy_file(log_path, destination / log_path.filename());
    resize_file(log_path, 0);
  }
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
