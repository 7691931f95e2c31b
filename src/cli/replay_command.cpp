#include "cli/run_command.h"
#include "cli/stored_run_options.h"
#include "core/error.h"
#include "history/manifest.h"
#include "operator/runner/initial_state.h"
#include "plugin/library.h"
#include "report/cascade_report.h"
#include "simulator/runner/restore_point.h"

namespace peerex {
namespace {

/// The history before a checkpoint has some rows from up to this many cycles after it.
constexpr Cycle kRowLeadCycleCount = 16;

class ReplayCommand : public Subcommand {
 public:
  void add_options(std::vector<Option>& options) override {
    constexpr Range kTimeRangeMs{0, 1e12};
    options.push_back(make_run_directory_option("DIR", source_directory_));
    options.push_back({"--from-ms", &from_ms_, "Plant time at which the window starts", true, kTimeRangeMs});
    options.push_back({"--to-ms", &to_ms_, "Plant time at which the window ends", true, kTimeRangeMs});
    options.push_back({"--output", &output_directory_, "Run directory for the window", true});
    options.push_back({"--force", &force_, "Replace the run that the directory holds"});
    options.push_back({"--capture", &captured_links_, "Write the frames of this link to DIR/captures as pcap"});
    options.push_back({.name = "--runtime",
                       .destination = &runtime_,
                       .description = "Where the nodes run (default: inprocess, or lockstep with a plug-in)",
                       .choices = {"lockstep", "inprocess"}});
    options.push_back(make_allow_plugins_option());
    options.push_back(make_jobs_option(job_count_));
  }

  int run_command() override {
    const Scenario scenario = load_source_scenario();
    const TimeInterval window{from_ms(from_ms_), std::min(from_ms(to_ms_), scenario.duration_ns)};
    RunOptions options = RunArguments().get_run_options();
    options.output_directory = output_directory_;
    options.existing_run = force_ ? ExistingRun::kReplace : ExistingRun::kRefuse;
    options.runtime = parse_enum<Runtime>(runtime_).value_or(scenario.plugin_checksums.empty() ? Runtime::kInprocess
                                                                                               : Runtime::kLockstep);
    options.job_count = job_count_;
    options.replay = {canonical(source_directory_), window};
    options.captured_links = captured_links_;
    if (!captured_links_.empty())
      std::tie(options.capture_from_ms, options.capture_to_ms) = std::pair(from_ms_, to_ms_);
    if (!scenario.initial_state.empty()) restore_initial_state(scenario, options);
    options.restore_points =
        find_restore_points(source_directory_, scenario.plant,
                            window.start_ns - kRowLeadCycleCount * from_us(scenario.plant.timing.cycle_us),
                            RestorePurpose::kReplay, options);
    print_start_time(options);
    // The verdict is the original run's, and a window is mostly replayed because that was no pass.
    std::ignore =
        scenario.plant.station_count > 1 ? run_stations(scenario, options) : run_and_report(scenario, options);
    const auto has_history = [](const std::filesystem::path& directory) {
      return exists(get_history_directory(directory) / "manifest.json");
    };
    return std::ranges::all_of(list_station_directories(output_directory_, scenario.plant), has_history)
               ? 0
               : kNoVerdictStatus;
  }

 private:
  [[nodiscard]] Scenario load_source_scenario() const {
    if (!is_cascade_directory(source_directory_)) require_run_directory(source_directory_);
    const std::filesystem::path path = source_directory_ / "replay.toml";
    if (*relative(absolute(output_directory_), source_directory_).begin() == ".")
      throw InputError("--output {} is the run that is replayed; choose another", output_directory_.string());
    reject_input_in_run(path, output_directory_);
    reject_input_in_run(output_directory_, source_directory_);
    Scenario scenario = load_scenario(path);
    if (to_ms_ <= from_ms_) throw InputError("--to-ms {} must be above --from-ms {}", to_ms_, from_ms_);
    if (from_ms(from_ms_) >= scenario.duration_ns)
      throw InputError("--from-ms {} must be below the run's end at {} ms", from_ms_, to_ms(scenario.duration_ns));
    const std::filesystem::path first_directory = list_station_directories(source_directory_, scenario.plant).front();
    if (exists(get_history_directory(first_directory) / "manifest.json")) {
      const HistoryManifest manifest = read_manifest(first_directory);
      if (manifest.run.clock != "plant")
        throw InputError("{} ran on the host's clock, which no replay can repeat", source_directory_.string());
      if (!manifest.run.replayed_run.empty())
        throw InputError("{} is a replay itself; name its original, {}", source_directory_.string(),
                         manifest.run.replayed_run);
    }
    load_plugins(scenario, {});
    return scenario;
  }

  std::filesystem::path source_directory_;
  std::filesystem::path output_directory_;
  double from_ms_ = 0;
  double to_ms_ = 0;
  bool force_ = false;
  std::vector<std::string> captured_links_;
  /// Empty for the default.
  std::string runtime_;
  int job_count_ = 1;
};

const CommandRegistration<ReplayCommand> kRegistration("replay",
                                                       "Recompute a window of a run in full, from a checkpoint");

}  // namespace
}  // namespace peerex
