#include "simulator/runner/restore_point.h"

#include <fmt/format.h>

#include <set>
#include <sstream>

#include "config/text_input.h"
#include "core/file_lock.h"
#include "core/state_archive.h"
#include "history/manifest.h"
#include "plugin/library.h"
#include "report/cascade_report.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxNamedKeyCount = 8;

/// Adds the text of each value below `node`, by a key such as event.2.at_ms.
void add_values(const toml::node& node, const std::string& key, std::map<std::string, std::string>& values) {
  const std::string prefix = key.empty() ? "" : key + ".";
  if (const toml::table* const table = node.as_table()) {
    for (const auto& [name, child] : *table) add_values(child, prefix + std::string(name.str()), values);
  } else if (node.is_array_of_tables()) {
    for (int number = 1; const toml::node& child : *node.as_array())
      add_values(child, prefix + std::to_string(number++), values);
  } else {
    std::ostringstream text;
    text << toml::toml_formatter(node);
    values[key] = text.str();
  }
}

void reject_changed_inputs(const fs::path& stored_path, const std::string& stored_text, const std::string& text) {
  if (stored_text == text) return;
  std::array<std::map<std::string, std::string>, 2> values;
  try {
    add_values(toml::parse(replace_plugin_paths(stored_text)), "", values[0]);
  } catch (const toml::parse_error& error) {
    throw InputError("--resume: {} is damaged: {}; pass --force instead to replace the run", stored_path.string(),
                     error.description());
  }
  add_values(toml::parse(replace_plugin_paths(text)), "", values[1]);
  std::vector<std::pair<std::string, std::string>> differences;
  std::ranges::set_symmetric_difference(values[0], values[1], std::back_inserter(differences));
  std::vector<std::string> keys;
  for (const auto& [key, value] : differences) {
    if (keys.empty() || keys.back() != key) keys.push_back(key);
  }
  if (keys.empty()) return;
  const std::size_t named_count = std::min(keys.size(), kMaxNamedKeyCount);
  throw InputError(
      "--resume: these inputs differ from those in {}: {}{}. Restore them, or pass --force instead to replace the run",
      stored_path.string(), fmt::join(std::span(keys).first(named_count), ", "),
      keys.size() > named_count ? fmt::format(" and {} more", keys.size() - named_count) : "");
}

bool has_finished(const fs::path& station_directory) try {
  return read_manifest(station_directory).run.planned_duration_ns == 0 && exists(station_directory / "report.json");
} catch (const EvidenceError&) {
  return false;
}

/// A station's replay.toml is empty until it has written inputs.toml, so a run that was killed earlier has no results,
/// even if `peerex check` has since written a report. A power loss before the first checkpoint can empty inputs.toml.
bool has_results_without_inputs(const fs::path& station_directory) {
  const auto has_content = [](const fs::path& path) { return is_regular_file(path) && !fs::is_empty(path); };
  const fs::path inputs_path = get_run_inputs_path(station_directory);
  if (has_content(inputs_path)) return false;
  if (exists(get_checkpoint_directory(station_directory) / "contents")) return true;
  return has_content(station_directory / "replay.toml") &&
         (exists(station_directory / "report.json") ||
          (exists(get_history_directory(station_directory)) && !exists(inputs_path)));
}

RestorePoint decode_restore_point(Checkpoint checkpoint, const fs::path& station_directory, const Layout& layout,
                                  RestorePurpose purpose, int job_count) {
  RestorePoint point{std::make_shared<Checkpoint>(std::move(checkpoint))};
  load_state_bytes(point.checkpoint->get_section(kHistorySection), point.history);
  if (point.history.hashers.lower_bound(layout.get_node_count() * kRowTypeCount) != point.history.hashers.end())
    throw StateError("it has a history stream that the plant lacks");
  if (purpose == RestorePurpose::kReplay) {
    point.history.catalog = {};
    return point;
  }
  if (point.checkpoint->sections.contains(kCheckerSection))
    point.checker = decode_checker_state(point.checkpoint->get_section(kCheckerSection), layout);
  const HistoryReader history(get_history_directory(station_directory),
                              point.history.catalog.describe_content().segments);
  for (std::size_t index = 0; index < history.get_segment_count(); ++index) history.verify_segment(index, job_count);
  return point;
}

}  // namespace

fs::path get_checkpoint_directory(const fs::path& run_directory) { return run_directory / "checkpoints"; }

std::vector<fs::path> list_station_directories(const fs::path& run_directory, const PlantConfig& plant) {
  std::vector<fs::path> directories(plant.station_count, run_directory);
  for (int station = 0; plant.station_count > 1 && station < plant.station_count; ++station)
    directories[station] = get_station_directory(run_directory, station);
  return directories;
}

std::string format_run_inputs(const Scenario& scenario, const RunOptions& options) {
  return fmt::format("\"--history-mib\" = {}\n{}", options.history.retention_bytes >> 20, format_scenario(scenario));
}

fs::path get_run_inputs_path(const fs::path& run_directory) {
  return get_checkpoint_directory(run_directory) / "inputs.toml";
}

std::map<std::string, std::string> identify_inputs(std::string_view text) {
  return {{"inputs.toml", compute_checksum_text(text)}};
}

std::shared_ptr<const RestorePoint> find_restore_point(const fs::path& station_directory, const Layout& layout,
                                                       TimeNs max_time_ns, RestorePurpose purpose,
                                                       const RunOptions& options) {
  const CheckpointDirectory directory(
      get_checkpoint_directory(station_directory),
      {.inputs = identify_inputs(try_read_file(get_run_inputs_path(station_directory)).value_or("")),
       .job_count = options.job_count,
       .on_warning = options.on_warning});
  while (std::optional<Checkpoint> checkpoint = directory.read_newest(max_time_ns)) {
    const TimeNs time_ns = checkpoint->time_ns;
    try {
      return std::make_shared<RestorePoint>(
          decode_restore_point(std::move(*checkpoint), station_directory, layout, purpose, options.job_count));
    } catch (const std::runtime_error& error) {
      options.on_warning(fmt::format("the checkpoint {} cannot be used: {}\n",
                                     directory.get_file_path(time_ns).string(), error.what()));
    }
    max_time_ns = time_ns - 1;
  }
  return nullptr;
}

std::vector<std::shared_ptr<const RestorePoint>> find_restore_points(const fs::path& run_directory,
                                                                     const PlantConfig& plant, TimeNs max_time_ns,
                                                                     RestorePurpose purpose,
                                                                     const RunOptions& options) try {
  const std::vector<fs::path> directories = list_station_directories(run_directory, plant);
  std::vector<std::shared_ptr<const RestorePoint>> points(directories.size());
  const auto is_unsettled = [&](const auto& point) { return !point || point->checkpoint->time_ns != max_time_ns; };
  for (auto point = points.begin(); point != points.end(); point = std::ranges::find_if(points, is_unsettled)) {
    const auto station = static_cast<int>(point - points.begin());
    *point = find_restore_point(directories[station], plant.get_station(station).layout, max_time_ns, purpose, options);
    if (!*point) return {};
    max_time_ns = (*point)->checkpoint->time_ns;
  }
  return points;
} catch (const ForeignCheckpointError& error) {
  options.on_warning(fmt::format("the checkpoints in {} are refused: {}\n", run_directory.string(), error.what()));
  return {};
}

bool prepare_resume(const Scenario& scenario, RunOptions& options) {
  const fs::path& run_directory = options.output_directory;
  if (!exists(run_directory / "replay.toml")) return true;
  const FileDescriptor lock = lock_run_directory(run_directory, ExistingRun::kReplace);
  const std::vector<fs::path> directories = list_station_directories(run_directory, scenario.plant);
  // The stored run can have another number of stations.
  const bool is_cascade = is_cascade_directory(run_directory);
  const fs::path first_directory = is_cascade ? get_station_directory(run_directory, 0) : run_directory;
  const std::vector<fs::path> stored_directories =
      is_cascade ? list_run_files(first_directory.parent_path()) : std::vector{run_directory};
  const fs::path inputs_path = get_run_inputs_path(first_directory);
  if (const std::string stored_text = try_read_file(inputs_path).value_or(""); !stored_text.empty()) {
    reject_changed_inputs(inputs_path, stored_text, options.checkpoints.inputs);
    options.checkpoints.inputs = stored_text;
  } else if (std::ranges::any_of(stored_directories, has_results_without_inputs)) {
    throw InputError("--resume: {} holds a run without {}; choose another --output, or pass --force instead",
                     run_directory.string(), inputs_path.string());
  }
  if (std::ranges::all_of(directories, has_finished) && exists(run_directory / "report.json")) return false;
  options.restore_points = find_restore_points(run_directory, scenario.plant, kNever, RestorePurpose::kResume, options);
  options.existing_run = options.restore_points.empty() ? ExistingRun::kReplace : ExistingRun::kResume;
  return true;
}

void rewind_run_directory(const fs::path& run_directory, const RestorePoint& point) {
  const fs::path history_directory = get_history_directory(run_directory);
  // The manifest marks the history as finished, so it is deleted first.
  remove(history_directory / "manifest.json");
  sync_directory(history_directory);
  CheckpointDirectory(get_checkpoint_directory(run_directory), {}).remove_after(point.checkpoint->time_ns);
  const std::string next_name = get_segment_name(point.history.catalog.opened_count);
  for (const fs::path& path : list_run_files(history_directory)) {
    if (path.extension() != ".segment" || path.filename() >= next_name) remove_all(path);
  }
}

}  // namespace peerex
