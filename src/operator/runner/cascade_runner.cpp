#include "operator/runner/cascade_runner.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <thread>

#include "config/station_file.h"
#include "core/diagnostic.h"
#include "core/error_description.h"
#include "core/parent_link.h"
#include "operator/plant/exit_report.h"
#include "operator/runner/cascade_replay.h"
#include "operator/runner/earlier_runs.h"
#include "operator/runner/initial_state.h"
#include "report/cascade_report.h"
#include "simulator/runner/cpu_share.h"

namespace peerex {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kPollInterval{10};
/// A station's process exits with the status of its verdict, or with one of these.
constexpr int kInvalidInputStatus = 2;
constexpr int kFailureStatus = 4;

double get_elapsed_s(Clock::time_point start_time) {
  return std::chrono::duration<double>(Clock::now() - start_time).count();
}

/// Gives each station its own PlantConfig, for its identifier, and its own grid events, which it can end early.
Scenario separate_stations(Scenario cascade) {
  PlantConfig& plant = cascade.plant;
  if (!plant.stations) plant.stations = std::make_shared<const std::vector<PlantConfig>>(plant.station_count, plant);
  for (Event& event : std::exchange(cascade.events, {})) {
    if (!is_grid_event(event.type) || event.type == EventType::kGridVoltage) {
      cascade.events.push_back(std::move(event));
      continue;
    }
    for (int station = 0; station < plant.station_count; ++station) {
      if (event.stations[station]) cascade.events.emplace_back(event).stations = StationSet().set(station);
    }
  }
  return cascade;
}

void reject_foreign_files(const PlantDirectory& directory) {
  for (const char* const name : {"report.json", "report.html", "junit.xml", "history", "nodes"}) {
    if (directory.has_state() || !exists(directory.get_path() / name)) continue;
    throw InputError("directory {} holds no plant, but has an entry {}; choose another", directory.get_path().string(),
                     name);
  }
}

/// Gives the station the token of its cascade.
void link_token(const PlantDirectory& station) {
  const std::filesystem::path path = station.get_token_path();
  const std::filesystem::path target = PlantDirectory("../../..").get_token_path();
  if (is_symlink(path) && read_symlink(path) == target) return;
  create_durable_directories(station.get_state_directory());
  remove(path);
  create_symlink(target, path);
}

bool has_node_disks(const PlantDirectory& directory) { return exists(directory.get_path() / "nodes"); }

CheckResult run_and_write_reports(const Scenario& scenario, RunOptions options) {
  options.on_result = [&options, start_time = Clock::now()](const CheckResult& result) {
    write_reports(options.output_directory, result, get_elapsed_s(start_time), options.job_count);
  };
  return run_scenario(scenario, options);
}

/// A breach takes precedence over a missing verdict.
int combine_exit_statuses(std::span<const int> statuses) {
  const int breach_status = get_exit_status(Verdict::kFail);
  return std::ranges::count(statuses, breach_status) > 0 ? breach_status : std::ranges::max(statuses);
}

}  // namespace

CascadeRunner::CascadeRunner(const PlantDirectory& directory, Scenario scenario, const PlantRunnerOptions& options)
    : scenario_(std::move(scenario)), front_end_{directory}, link_(scenario_.plant.station_count) {
  scenario_.duration_ns = kNever;
  reject_initial_state(scenario_);
  if (!scenario_.station_losses_ns.empty())
    throw InputError("[station_loss_ms]: a running cascade cannot lose a station");
  lock_ = directory.acquire_lock();
  reject_foreign_files(directory);
  state_ = resume_directory(directory, scenario_);
  const Scenario stored_scenario = std::exchange(scenario_, separate_stations(scenario_));
  std::ignore = directory.load_token();
  const bool is_new = !exists(directory.get_path() / kStationsDirectory);
  try {
    claim_stations(options);
  } catch (const InputError&) {
    if (is_new) remove_all(directory.get_path() / kStationsDirectory);
    throw;
  }
  control_listener_ = open_control_listener(directory);

  std::vector<GatewayEndpoints> endpoints;
  Cycle first_cycle = 0;
  for (const std::unique_ptr<PlantRunner>& station : stations_) {
    endpoints.push_back(station->get_front_end_options().endpoints);
    first_cycle = std::max(first_cycle, station->find_first_cycle());
  }
  store_scenario(directory, stored_scenario);
  state_ = {.endpoints = endpoints.front(), .station_count = scenario_.plant.station_count};
  directory.write_state(state_);
  keep_previous_cascade_run(directory, station_directories_);
  for (const std::unique_ptr<PlantRunner>& station : stations_) station->join_cascade(link_, first_cycle, endpoints);
  front_end_ = stations_.front()->get_front_end_options();
  front_end_.directory = directory;
}

void CascadeRunner::claim_stations(const PlantRunnerOptions& options) {
  const int station_count = scenario_.plant.station_count;
  PlantRunnerOptions station_options = options;
  // All stations' events go into one replay.toml.
  station_options.max_event_count = std::max(options.max_event_count / station_count, 1);
  for (int station = 0; station < station_count; ++station) {
    const PlantDirectory& directory = station_directories_.emplace_back(front_end_.directory.get_station(station));
    if (front_end_.directory.has_state() && !exists(directory.get_path())) {
      throw InputError(
          "{} is missing; restore it, or create it empty to start that station without its setpoints, records and "
          "users",
          directory.get_path().string());
    }
    link_token(directory);
    stations_.push_back(call_for_station(true, station, [&] {
      return std::make_unique<PlantRunner>(directory, select_station(scenario_, station), station_options);
    }));
    for (auto* const port : {&station_options.http_port, &station_options.modbus_port, &station_options.iec104_port}) {
      if (*port) **port += scenario_.plant.get_station(station).layout.gateway_count;
    }
  }
}

int CascadeRunner::run_until_stopped(RunOptions options, const std::function<void()>& on_ready) {
  const Clock::time_point start_time = Clock::now();
  install_stop_handlers();
  // The key initial_state applies to all stations.
  if (std::ranges::any_of(station_directories_, has_node_disks)) {
    for (const PlantDirectory& station : station_directories_) create_directory(station.get_path() / "nodes");
  }
  select_cascade_setpoints(station_directories_, scenario_, options);

  const pid_t parent_id = getpid();
  std::vector<pid_t> process_ids;
  nlohmann::json process_table;
  std::fflush(nullptr);
  for (int station = 0; station < std::ssize(stations_); ++station) {
    process_ids.push_back(check_system_call(fork(), "cannot start a station"));
    process_table[get_station_name(station)] = process_ids.back();
    if (process_ids.back() != 0) continue;
    link_to_parent(parent_id);
    run_station(station, options);
  }
  stations_.clear();
  const PlantDirectory& directory = front_end_.directory;
  try_write(options, [&] { replace_file(directory.get_path() / "processes.json", process_table.dump(1) + '\n'); });

  const std::vector<int> statuses = supervise_stations(process_ids, on_ready);
  state_.exit_status = combine_exit_statuses(statuses);
  state_.has_finished = true;
  std::string summary;
  try {
    summary = write_results(get_elapsed_s(start_time));
  } catch (const std::exception& error) {
    summary =
        fmt::format("The cascade's reports could not be stored: {}\nVerdict: exit status {}, from {} in the stations\n",
                    describe_error(error), state_.exit_status, fmt::join(statuses, ", "));
  }
  std::fputs(summary.c_str(), stdout);
  store_or_report_exit(directory, state_, summary.substr(summary.rfind("\nVerdict: ") + 1));
  return state_.exit_status;
}

void CascadeRunner::run_station(int station, RunOptions options) {
  const std::string name = get_station_name(station);
  int status = kFailureStatus;
  try {
    const std::unique_ptr<PlantRunner> runner = std::move(stations_[station]);
    stations_.clear();
    control_listener_ = {};
    options.job_count = take_cpu_share(scenario_.plant, kAllStations, station, options.job_count);
    options.on_warning = [name, warn = options.on_warning](const std::string& text) { warn(name + ": " + text); };
    status = runner->run_until_stopped(options, run_and_write_reports, [this] { link_.mark_ready(); });
  } catch (const std::exception& error) {
    print_diagnostic("peerex: {}: {}\n", name, describe_error(error));
    if (dynamic_cast<const InputError*>(&error) != nullptr) status = kInvalidInputStatus;
  }
  std::fflush(nullptr);
  _exit(status);
}

std::vector<int> CascadeRunner::supervise_stations(const std::vector<pid_t>& process_ids,
                                                   const std::function<void()>& on_ready) {
  constexpr int kRunning = -1;
  std::vector<int> statuses(process_ids.size(), kRunning);
  for (bool is_ready = false; std::ranges::count(statuses, kRunning) > 0; std::this_thread::sleep_for(kPollInterval)) {
    if (link_.are_all_ready() && !std::exchange(is_ready, true)) on_ready();
    if (has_stop_signal()) link_.request_stop();
    serve_requests();
    for (int station = 0; station < std::ssize(statuses); ++station) {
      int status = 0;
      if (statuses[station] != kRunning || waitpid(process_ids[station], &status, WNOHANG) <= 0) continue;
      statuses[station] = WIFEXITED(status) ? WEXITSTATUS(status) : kFailureStatus;
      if (statuses[station] != kInvalidInputStatus && statuses[station] < kFailureStatus) continue;
      const std::string name = get_station_name(station);
      const std::string cause = WIFEXITED(status) ? "its simulator has failed" : "its simulator was killed";
      // After an error, the other stations end with this process.
      if (!is_ready && statuses[station] == kInvalidInputStatus) throw InputError("station {} cannot start", name);
      if (!is_ready) throw std::runtime_error(fmt::format("station {} cannot start: {}", name, cause));
      record_loss(station, cause);
      statuses[station] = get_exit_status(Verdict::kNoVerdict);
    }
  }
  return statuses;
}

void CascadeRunner::record_loss(int station, const std::string& cause) {
  const TimeNs time_ns = link_.mark_lost(station) * get_exchange_interval_ns(scenario_.plant);
  scenario_.station_losses_ns[station] = time_ns;
  loss_causes_[station] = cause;
  print_diagnostic("peerex: station {} is lost at {} ms until the next `up`: {}\n", get_station_name(station),
                   to_ms(time_ns), cause);
}

void CascadeRunner::serve_requests() {
  while (true) {
    FileDescriptor connection = accept_control_connection(control_listener_);
    if (connection.get() < 0) break;
    connections_.push_back(std::move(connection));
  }
  std::erase_if(connections_, [this](const FileDescriptor& connection) {
    const std::optional<std::string> packet = receive_control_packet(connection.get());
    if (!packet) return false;
    const auto request = nlohmann::json::parse(*packet, nullptr, false);
    if (request.contains("command") && request["command"] == get_name(SimulatorCommand::kStop)) {
      add_exit_listener(connection.get());
      link_.request_stop();
    } else {
      send_control_packet(connection.get(),
                          format_json({{"error", "a cascade takes this request at one of its stations"}}));
    }
    return true;
  });
}

std::string CascadeRunner::write_results(double wall_s) const {
  std::vector<Scenario> replays;
  std::vector<StationSummary> summaries;
  replays.reserve(station_directories_.size());
  for (const PlantDirectory& station : station_directories_)
    replays.push_back(parse_scenario(read_file(station.get_path() / "replay.toml")));
  const Scenario replay = merge_station_replays(scenario_, std::move(replays));
  for (int station = 0; station < std::ssize(station_directories_); ++station) {
    if (const auto cause = loss_causes_.find(station); cause != loss_causes_.end()) {
      const double time_ms = to_ms(replay.station_losses_ns.at(station));
      summaries.push_back(summarize_unjudged_station(scenario_.plant.get_station(station),
                                                     fmt::format("lost at {} ms: {}", time_ms, cause->second)));
      summaries.back()["lost_at_ms"] = time_ms;
    } else {
      summaries.push_back(read_station_summary(station_directories_[station].get_path()));
    }
    summaries.back()["local"] = true;
  }
  const std::filesystem::path& path = front_end_.directory.get_path();
  write_cascade_replay(path, replay);
  write_station_summaries(path, summaries, wall_s);
  const CascadeReport report(path, std::move(summaries), wall_s);
  report.write_files();
  return report.format_summary(isatty(STDOUT_FILENO) != 0);
}

}  // namespace peerex
