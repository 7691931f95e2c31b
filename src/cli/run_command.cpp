#include "cli/run_command.h"

#include <unistd.h>

#include <chrono>

#include "cli/progress_bar.h"
#include "cli/stored_run_options.h"
#include "cluster/launch/local_hosts.h"
#include "cluster/recovery/host_run.h"
#include "config/operating_point_error.h"
#include "core/diagnostic.h"
#include "core/error.h"
#include "core/heap.h"
#include "core/stop_signal.h"
#include "executor/movable/movable_executor.h"
#include "operator/runner/initial_state.h"
#include "plugin/library.h"
#include "realtime/realtime.h"
#include "report/report.h"
#include "simulator/runner/restore_point.h"

namespace peerex {
namespace {

constexpr double kFirstProgressLineS = 10;
/// The stations' checkpoints must have the same plant times, so wall time cannot choose them.
constexpr TimeNs kCascadeCheckpointIntervalNs = 30 * kSecond;

TimeNs get_end_ns(const Scenario& scenario, const RunOptions& options) {
  return options.replay ? options.replay->window.end_ns : scenario.duration_ns;
}

/// A plug-in's failure must end only its node, so its controllers have processes in the runtime `inprocess` too.
RunOptions isolate_plugins(const Scenario& scenario, RunOptions options) {
  if (options.runtime != Runtime::kInprocess || scenario.plugin_checksums.empty()) return options;
  options.simulation.create_executor = [](const HostEnvironment& environment, const WorkerAssignment& assignment) {
    const PlantConfig& plant = environment.plant;
    return std::make_unique<MovableExecutor>(environment, assignment, Transport::kSharedMemory, [&](NodeId node) {
      return plant.layout.get_role(node) == NodeRole::kController &&
             !plant.units[plant.layout.get_unit(node)].regulator.plugin.empty();
    });
  };
  return options;
}

CheckResult run_with_progress(const Scenario& scenario, RunOptions options, HostNetwork* network) {
  // The log of a plant that keeps running needs no progress.
  ProgressBar progress(to_ms(get_end_ns(scenario, options)), "plant ms",
                       options.history.is_recoverable ? HUGE_VAL : kFirstProgressLineS);
  if (options.runtime == Runtime::kRealtime) {
    CheckResult result = run_realtime_scenario(scenario, options, network,
                                               [&](TimeNs time_ns) { progress.set_progress(to_ms(time_ns)); });
    options.on_result(result);
    return result;
  }
  options.simulation.on_cycle = [&progress, on_cycle = options.simulation.on_cycle](SimulationControl& control) {
    progress.set_progress(to_ms(control.get_time_ns()));
    on_cycle(control);
  };
  return run_scenario(scenario, options);
}

class RunCommand : public Subcommand {
 public:
  void add_options(std::vector<Option>& options) override {
    arguments_.add_options(options);
    options.push_back({"--resume", &is_resumed_, "Continue the run that the directory holds, if any"});
    options.push_back({.name = "--checkpoint-interval-ms",
                       .destination = &checkpoint_interval_ms_,
                       .description = "Plant time between checkpoints (default: about 15 s of wall time)",
                       .range = Range{1, 1e12}});
  }

  int run_command() override try {
    const Scenario scenario = arguments_.load_scenario();
    RunOptions options = arguments_.get_run_options();
    if (options.runtime == Runtime::kInprocess && scenario.plugin_checksums.empty())
      reserve_huge_pages(std::size_t{1} << 30);
    set_checkpoint_options(scenario, options);
    if (is_resumed_ && !prepare_resume(scenario, options)) {
      print_diagnostic("peerex: the run in {} has finished already\n", options.output_directory.string());
      return check_run_directory(options.output_directory, options.job_count);
    }
    options.checkpoints.max_bytes = divide_disk_space(scenario, options);
    if (is_resumed_) print_start_time(options);
    install_stop_handlers(true);
    options.is_interrupted = [](TimeNs) { return has_stop_signal(); };
    if (!scenario.initial_state.empty()) restore_initial_state(scenario, options);
    const int status =
        scenario.plant.station_count > 1 ? run_stations(scenario, options) : run_and_report(scenario, options);
    if (has_stop_signal() && !options.checkpoints.inputs.empty())
      print_diagnostic("peerex: to continue, repeat the command with --resume, and without --force\n");
    return status;
  } catch (const OperatingPointError& error) {
    arguments_.get_scenario_options().throw_with_location(error);
  }

 private:
  void set_checkpoint_options(const Scenario& scenario, RunOptions& options) const {
    if (is_resumed_ && options.existing_run == ExistingRun::kReplace)
      throw InputError("--resume and --force exclude each other");
    if (is_resumed_ && !options.captured_links.empty())
      throw InputError(
          "--resume cannot continue a capture; omit --capture, and use `peerex replay --capture` afterwards");
    if (options.runtime == Runtime::kRealtime) {
      if (is_resumed_ || checkpoint_interval_ms_)
        throw InputError("--runtime realtime has no checkpoints; omit --resume and --checkpoint-interval-ms");
      return;
    }
    options.checkpoints.inputs = format_run_inputs(scenario, options);
    if (scenario.plant.station_count > 1) options.checkpoints.interval_ns = kCascadeCheckpointIntervalNs;
    if (checkpoint_interval_ms_) options.checkpoints.interval_ns = from_ms(*checkpoint_interval_ms_);
  }

  RunArguments arguments_;
  bool is_resumed_ = false;
  std::optional<double> checkpoint_interval_ms_;
};

const CommandRegistration<RunCommand> kRegistration("run", "Run a scenario and check every promise");

}  // namespace

void RunArguments::add_options(std::vector<Option>& options) {
  scenario_.add_options(options);
  options.push_back(make_allow_plugins_option());
  options.push_back({"--output", &run_.output_directory, "Run directory", true});
  options.push_back({"--force", &force_, "Replace the run that the directory holds"});
  options.push_back({.name = "--runtime",
                     .destination = &runtime_,
                     .description = "Where the nodes run, and on which clock",
                     .choices = list_choices<Runtime>()});
  options.push_back({.name = "--transport",
                     .destination = &transport_,
                     .description = "To the node processes (default: udp in realtime, otherwise unix)",
                     .choices = list_choices<Transport>()});
  options.push_back({.name = "--speed",
                     .destination = &speed_,
                     .description = "Plant seconds per wall second (default: 1 in realtime, otherwise unpaced)",
                     .range = Range{0.001, 1000}});
  options.push_back({"--capture", &run_.captured_links, "Write the frames of this link to DIR/captures as pcap"});
  constexpr Range kCaptureTimeRangeMs{0, 1e12};
  options.push_back({.name = "--capture-from-ms",
                     .destination = &run_.capture_from_ms,
                     .description = "Plant time at which the captures start (default: 0)",
                     .range = kCaptureTimeRangeMs});
  options.push_back({.name = "--capture-to-ms",
                     .destination = &run_.capture_to_ms,
                     .description = "Plant time at which the captures end (default: the end of the run)",
                     .range = kCaptureTimeRangeMs});
  options.push_back({.name = "--history-mib",
                     .destination = &history_mib_,
                     .description = "The history to keep in full; older history is checked, summarised and deleted",
                     .range = Range{1, 1e9}});
  options.push_back(make_jobs_option(run_.job_count));
}

Scenario RunArguments::load_scenario() const {
  Scenario scenario = scenario_.load_scenario();
  reject_input_in_run(scenario_.path, run_.output_directory);
  if (scenario.duration_ns == kNever)
    throw InputError("{}: duration_ms = inf: a run needs a finite duration; pass --set duration_ms=N",
                     scenario_.path.string());
  if (scenario.plant.station_count > 1 && parse_enum<Runtime>(runtime_) == Runtime::kRealtime) {
    throw InputError(
        "plant.station_count = {}: --runtime realtime runs one station; use lockstep or inprocess, with --speed",
        scenario.plant.station_count);
  }
  load_plugins(scenario, scenario_.overrides);
  return scenario;
}

RunOptions RunArguments::get_run_options() const {
  RunOptions options = run_;
  options.existing_run = force_ ? ExistingRun::kReplace : ExistingRun::kRefuse;
  options.runtime = parse_enum<Runtime>(runtime_).value();
  options.transport = parse_enum<Transport>(transport_)
                          .value_or(options.runtime == Runtime::kRealtime ? Transport::kUdp : Transport::kUnix);
  // The checks would stall a run on the host's clock.
  if (options.runtime != Runtime::kRealtime)
    options.history.retention_bytes = static_cast<std::uint64_t>(history_mib_) << 20;
  options.simulation.speed = speed_.value_or(0);
  options.on_warning = [](const std::string& text) { std::fputs(("peerex: warning: " + text).c_str(), stderr); };
  return options;
}

void print_start_time(const RunOptions& options) {
  if (options.restore_points.empty()) return print_diagnostic("peerex: no checkpoint is usable; computing from 0 ms\n");
  print_diagnostic("peerex: continuing from the checkpoint at {} ms\n",
                   to_ms(options.restore_points.front()->checkpoint->time_ns));
}

int run_stations(const Scenario& scenario, const RunOptions& options, HostNetwork* network,
                 const std::string& run_description, bool is_local_host) {
  std::optional<ProgressBar> progress(std::in_place, to_ms(get_end_ns(scenario, options)), "plant ms",
                                      kFirstProgressLineS);
  const HostOutcome outcome = run_host_share(scenario, isolate_plugins(scenario, options),
                                             {network, run_description, isatty(STDOUT_FILENO) != 0,
                                              [&](TimeNs time_ns) { progress->set_progress(to_ms(time_ns)); }});
  progress.reset();
  fmt::print("{}", outcome.summary);
  return outcome.has_verdict || !is_local_host ? outcome.exit_status : encode_node_host_status(outcome.verdict_status);
}

int run_and_report(const Scenario& scenario, const RunOptions& options, HostNetwork* network) {
  return get_exit_status(run_and_report_result(scenario, options, network).verdict);
}

CheckResult run_and_report_result(const Scenario& scenario, const RunOptions& options, HostNetwork* network) {
  const auto start_time = std::chrono::steady_clock::now();
  double wall_s = 0;
  RunOptions reporting_options = isolate_plugins(scenario, options);
  reporting_options.on_result = [&](const CheckResult& result) {
    wall_s = std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
    write_reports(options.output_directory, result, wall_s, options.job_count);
  };
  CheckResult result = run_with_progress(scenario, std::move(reporting_options), network);
  fmt::print("{}", format_summary(options.output_directory, result, wall_s, isatty(STDOUT_FILENO)));
  return result;
}

}  // namespace peerex
