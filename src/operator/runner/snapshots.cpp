#include "operator/runner/snapshots.h"

#include <nlohmann/json.hpp>
#include <regex>
#include <set>

#include "core/error.h"
#include "core/file_tree.h"
#include "core/state_archive.h"
#include "operator/audit/acknowledgement_changes.h"
#include "operator/audit/audit_permissions.h"
#include "operator/audit/audit_query.h"
#include "operator/runner/ended_runs.h"
#include "operator/runner/plant_run.h"
#include "operator/runner/snapshot_events.h"
#include "operator/service/unarchived_index.h"
#include "storage/directory_restoration.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr int kFormatVersion = 1;
constexpr const char* kDescriptionName = "snapshot.json";
constexpr const char* kScenarioName = "scenario.toml";
/// These files describe the records on the nodes' disks, so they go back together with those.
constexpr std::array kRecordStateNames{"operator/settled.bin", "operator/triggers.bin", "operator/unarchived.bin"};
/// For the reports of the run that a return ends, and for directories.
constexpr std::uintmax_t kReturnMarginBytes = 4 << 20;

fs::path get_snapshots_path(const PlantDirectory& directory) { return directory.get_state_directory() / "snapshots"; }

/// Returns the stored entry of the same attempt as `entry`, or an empty object.
json find_audit_entry(const PlantDirectory& directory, const json& entry) {
  AuditFilter filter{.from_unix_ms = entry.at("unix_ms"), .to_unix_ms = entry.at("unix_ms")};
  for (const char* column : {"action", "target"}) filter.texts[column] = entry.at(column);
  std::map<std::uint64_t, AuditSegmentSummary> summaries;
  const json entries = json::parse(format_audit_page(directory, filter, 1, summaries)).at("entries");
  return entries.empty() ? json::object() : entries.front();
}

fs::path get_unlogged_return_path(const PlantDirectory& directory) {
  return directory.get_state_directory() / "unlogged_return.json";
}

/// None of the files that a snapshot links is ever changed in place. A symbolic link is linked itself.
void link_entry(const fs::path& source, const fs::path& destination) {
  create_directories(destination.parent_path());
  is_symlink(source) ? copy_symlink(source, destination) : link_or_copy_file(source, destination);
}

void link_directory(const fs::path& source, const fs::path& destination) {
  if (!exists(source)) return;
  // An empty directory tells a lost disk from that of a new node.
  create_directories(destination);
  for (const fs::directory_entry& entry : fs::directory_iterator(source))
    (entry.is_directory() ? link_directory : link_entry)(entry, destination / entry.path().filename());
}

/// Leaves the files that already have their content, so that the records need no space.
void add_snapshot_disks(const PlantDirectory& directory, const Snapshot& snapshot, DirectoryChange& change) {
  const Checkpoint& checkpoint = *snapshot.restore_points.front()->checkpoint;
  const Layout& layout = snapshot.scenario.plant.layout;
  for (NodeId node = 0; const SavedFiles& disk : get_valid_disks(checkpoint, layout)) {
    const fs::path node_name = PlantDirectory({}).get_node_directory(layout, node++);
    const fs::path node_path = directory.get_path() / node_name;
    const std::vector<fs::path> old_paths = list_tree(node_path).files;
    std::set<fs::path> removed_paths(old_paths.begin(), old_paths.end());
    for (const SavedFile& file : disk) {
      const fs::path path = node_path / file.path;
      if (removed_paths.erase(file.path) == 0 || file_size(path) != file.size ||
          compute_content_id(read_file_bytes(path)) != file.id)
        change.write_file(node_name / file.path, [&] { return read_saved_text(file, checkpoint); });
    }
    for (const fs::path& path : removed_paths) change.remove_tree(node_name / path);
  }
}

/// Lists the records of the confirmed triggers that have no outcome, as the next start would.
void store_unarchived_records(const PlantDirectory& directory, const PlantConfig& plant) {
  UnarchivedIndex index(directory, plant);
  for (const RecordObservation& report : TriggerJournal(directory, plant).list_unarchived_records())
    index.add_observation(kNoNode, report);
  index.write_changes();
}

}  // namespace

fs::path get_snapshot_path(const PlantDirectory& directory, const std::string& name) {
  if (name.size() > 64 || !std::regex_match(name, std::regex("[A-Za-z0-9][A-Za-z0-9_-]*")))
    throw InputError("NAME \"{}\": expected 1 to 64 letters, digits, - and _, with a letter or digit first", name);
  return get_snapshots_path(directory) / name;
}

json list_snapshots(const PlantDirectory& directory) {
  std::vector<json> snapshots;
  std::error_code error;
  for (const fs::path& path : fs::directory_iterator(get_snapshots_path(directory), error)) {
    const json description = json::parse(try_read_file(path / kDescriptionName).value_or(""), nullptr, false);
    if (!description.is_object() || path.has_extension()) continue;
    snapshots.push_back({{"name", path.filename()},
                         {"plant_ms", description.value("plant_ms", 0.0)},
                         {"unix_s", description.value("unix_s", 0.0)}});
  }
  std::ranges::sort(snapshots, {}, [](const json& snapshot) { return snapshot["unix_s"].get<double>(); });
  return snapshots;
}

void save_snapshot(const PlantDirectory& directory, const std::string& name, const Scenario& scenario, TimeNs time_ns,
                   const std::vector<std::string>& paths, const BackupFiles& state_files) {
  const fs::path path = get_snapshot_path(directory, name);
  if (exists(path)) throw InputError("the snapshot {} exists; choose another name, or delete {}", name, path.string());
  const fs::path temporary_path = path.string() + ".tmp";
  remove_all(temporary_path);
  for (const std::string& relative_path : paths)
    link_entry(directory.get_path() / relative_path, temporary_path / relative_path);
  link_directory(directory.get_path() / kInitialStateDirectory, temporary_path / kInitialStateDirectory);
  create_directory(PlantDirectory(temporary_path).get_state_directory());
  for (const auto& [file_name, read_content] : state_files) replace_file(temporary_path / file_name, read_content());
  Scenario stored_scenario = scenario;
  stored_scenario.initial_state.clear();
  replace_file(temporary_path / kScenarioName, format_scenario(stored_scenario));
  const std::chrono::duration<double> unix_time = std::chrono::system_clock::now().time_since_epoch();
  const json description{
      {"format_version", kFormatVersion}, {"plant_ms", to_ms(time_ns)}, {"unix_s", unix_time.count()}};
  replace_file(temporary_path / kDescriptionName, description.dump(1) + '\n');
  sync_directory_tree(temporary_path);
  rename(temporary_path, path);
  for (const fs::path& parent : {path.parent_path(), directory.get_state_directory()}) sync_directory(parent);
}

fs::path find_snapshot_checkpoint(const fs::path& path) {
  const CheckpointDirectory checkpoints(get_checkpoint_directory(path), {});
  const std::vector<TimeNs> times_ns = checkpoints.list_times();
  return times_ns.empty() ? fs::path() : checkpoints.get_file_path(times_ns.back());
}

bool is_foreign_snapshot(const fs::path& path) try {
  std::ignore = read_content_list(find_snapshot_checkpoint(path));
  return false;
} catch (const ForeignCheckpointError&) {
  return true;
} catch (const std::runtime_error&) {
  return false;
}

fs::path get_loadable_snapshot_path(const PlantDirectory& directory, const std::string& name) {
  const fs::path path = get_snapshot_path(directory, name);
  return is_foreign_snapshot(path) && exists(path / kMigratedSnapshotName) ? path / kMigratedSnapshotName : path;
}

Scenario load_snapshot_scenario(const std::string& name, const fs::path& path, const Scenario& plant_scenario) {
  Scenario scenario = load_scenario(path / kScenarioName);
  if (!has_same_plant(scenario, plant_scenario)) {
    throw InputError("the snapshot {} has other plant settings than the running plant; start that with those of {}",
                     name, (path / kScenarioName).string());
  }
  if (scenario.plugin_checksums != plant_scenario.plugin_checksums)
    throw InputError("the snapshot {} was saved with another build of a plug-in than the plant has loaded", name);
  return scenario;
}

Snapshot load_snapshot(const PlantDirectory& directory, const std::string& name, const Scenario& running_scenario,
                       RunOptions options) try {
  const fs::path path = get_loadable_snapshot_path(directory, name);
  if (!exists(path / kDescriptionName))
    throw InputError("there is no snapshot {}; {} names them", name, directory.format_command("snapshot list"));
  Snapshot snapshot{name, path, load_snapshot_scenario(name, path, running_scenario)};
  if (snapshot.scenario.plant.identifier != running_scenario.plant.identifier) {
    throw InputError(
        "another plant has saved the snapshot {}; use it in a plant that is restored from that one's backup", name);
  }
  snapshot.scenario.plant.has_used_disks = exists(path / kInitialStateDirectory);
  if (snapshot.scenario.plant.has_used_disks)
    snapshot.scenario.initial_state = directory.get_path() / kInitialStateDirectory;
  std::string causes;
  options.on_warning = [&](const std::string& line) { causes += line; };
  snapshot.restore_points =
      find_restore_points(path, snapshot.scenario.plant, kNever, RestorePurpose::kResume, options);
  if (snapshot.restore_points.empty()) {
    throw InputError("the snapshot {} cannot be used: {}", name,
                     causes.empty() ? "its checkpoint is missing" : causes.substr(0, causes.find('\n')));
  }
  const std::uintmax_t needed_bytes = estimate_ended_run_bytes(directory) + kReturnMarginBytes;
  if (const std::uintmax_t free_bytes = space(directory.get_state_directory()).available; free_bytes < needed_bytes) {
    throw InputError("a return needs {} MiB to keep the present run, but {} has only {} MiB free",
                     (needed_bytes >> 20) + 1, directory.get_path().string(), free_bytes >> 20);
  }
  return snapshot;
} catch (const std::system_error& error) {
  throw InputError("cannot return to the snapshot {}: {}", name, error.what());
}

BackupFiles capture_snapshot_files(const PlantDirectory& directory) {
  BackupFiles files;
  for (const char* name : kRecordStateNames) {
    if (std::optional<std::string> content = try_read_file(directory.get_path() / name))
      files[name] = [content = std::move(*content)] { return content; };
  }
  if (std::optional<std::string> content = try_read_file(directory.get_path() / "replay.toml"))
    files[kSnapshotEventsName] = [content = std::move(*content)] { return content; };
  return files;
}

void prepare_snapshot_return(const PlantDirectory& directory, const PlantDirectory& ended_run, const Snapshot& snapshot,
                             const json& audit_entry, DirectoryChange& change) {
  store_unarchived_records(directory, snapshot.scenario.plant);
  add_ended_run(directory, ended_run, change);
  add_snapshot_disks(directory, snapshot, change);
  const fs::path& path = snapshot.path;
  for (const char* name : kRecordStateNames) {
    change.remove_tree(name);
    if (is_present(path / name)) change.copy_file(path / name, name);
  }
  std::string acknowledgements;
  load_state_bytes(snapshot.restore_points.front()->checkpoint->get_section(kAuditSection), acknowledgements);
  const json unlogged_return{{"entry", audit_entry}, {"acknowledgements", json::parse(acknowledgements)}};
  change.write_file(get_unlogged_return_path(PlantDirectory({})), unlogged_return.dump(), kAuditFileMode);
  change.prepare();
}

void continue_from_snapshot(const PlantDirectory& directory, const PlantDirectory& ended_run, const Snapshot& snapshot,
                            RunOptions& options) {
  const fs::path& root = directory.get_path();
  finish_ended_run(directory, ended_run);
  clear_run_directory(root, ExistingRun::kKeepNodeData);
  const fs::path& path = snapshot.path;
  for (const std::string_view name :
       std::to_array<std::string_view>({"checkpoints", "history", kInitialStateDirectory}))
    link_directory(path / name, root / name);
  options.existing_run = ExistingRun::kClaimed;
  options.prepare_directory = nullptr;
  options.restore_points = snapshot.restore_points;
  options.checkpoints.inputs = read_file(get_run_inputs_path(root));
}

void log_snapshot_return(const PlantDirectory& directory, AuditLog& log, bool is_new_return) {
  const fs::path path = get_unlogged_return_path(directory);
  if (!exists(path)) return;
  json unlogged_return = json::parse(read_file(path));
  json& entry = unlogged_return["entry"];
  entry["result"] = "applied";
  // Lines are written in order, so a log without the entry has no newer acknowledgement that this would take back.
  const json stored =
      is_new_return || !log.get_open_error().empty() ? json::object() : find_audit_entry(directory, entry);
  if (!stored.contains("result") || stored["result"] != "applied") {
    // If the attempt's line was lost too, another entry can have its id.
    if (!is_new_return && stored.empty()) entry.erase("id");
    json changes = make_merge_patch(log.get_state().get_acknowledgements(), unlogged_return.at("acknowledgements"));
    log.append_entry(entry, {{"acknowledgements", std::move(changes)}});
  }
  // Until the entry is durable, the file is its only copy on a disk.
  if (!log.sync_lines().empty()) return;
  remove(path);
  sync_directory(path.parent_path());
}

}  // namespace peerex
