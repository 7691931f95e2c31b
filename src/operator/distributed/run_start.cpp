#include "operator/distributed/run_start.h"

#include <nlohmann/json.hpp>
#include <set>

#include "checkpoint/checkpoint_format.h"
#include "core/directory_change.h"
#include "core/error.h"
#include "core/file_tree.h"
#include "history/checksum.h"
#include "history/run_origin.h"
#include "operator/audit/audit_format.h"
#include "operator/distributed/host_directory.h"
#include "operator/plant/durable_files.h"
#include "operator/runner/cycle_marker.h"
#include "operator/runner/earlier_runs.h"
#include "operator/runner/initial_state.h"
#include "operator/runner/plant_run.h"
#include "operator/runner/setpoint_stores.h"
#include "simulator/runner/restore_point.h"
#include "storage/unreadable_files.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr int kFormatVersion = 1;

PlantDirectory get_initial_state(const PlantDirectory& directory) {
  return PlantDirectory(directory.get_path() / kInitialStateDirectory);
}

fs::path get_start_path(const PlantDirectory& directory) {
  return get_initial_state(directory).get_state_directory() / "run_start.json";
}

fs::path get_end_path(const PlantDirectory& directory) { return directory.get_state_directory() / "run_end.json"; }

json parse_document(const fs::path& path, const std::string& text) try {
  json document = json::parse(text);
  if (document.at("format_version") != kFormatVersion) {
    throw InputError("{}: expected format_version {}, got {}", path.string(), kFormatVersion,
                     document["format_version"].dump());
  }
  return document;
} catch (const json::exception& error) {
  throw InputError("{}: {}", path.string(), error.what());
}

json read_document(const fs::path& path) { return parse_document(path, read_file(path)); }

json read_start_document(const CheckpointStore& store) {
  const fs::path path = get_start_path(PlantDirectory({}));
  return parse_document(path, store.read_file(path).value_or(""));
}

Verdict parse_verdict(const json& name) { return parse_enum<Verdict>(name.get<std::string>()).value(); }

/// Covers what has_same_plant() ignores. The first element has the events, and the second is that of the stored
/// scenario, which has neither them nor generated requests.
std::array<std::string, 2> compute_traffic_checksums(const Scenario& scenario) {
  const OperatorsConfig& operators = scenario.operators;
  const auto format_traffic = [&](double rate_per_s) {
    return json{scenario.seed,           operators.client_count, rate_per_s,
                operators.zipf_exponent, operators.step_pu,      operators.units}
        .dump();
  };
  std::string events;
  for (const Event& event : scenario.events) events += format_event(event, scenario.plant);
  return {compute_checksum_text(format_traffic(operators.rate_per_s) + events),
          compute_checksum_text(format_traffic(0))};
}

void copy_inherited_files(const PlantDirectory& source, const PlantDirectory& destination) {
  create_directories(destination.get_state_directory());
  for (const char* name : kInheritedFileNames) {
    remove(destination.get_state_directory() / name);
    if (const fs::path path = source.get_state_directory() / name; exists(path))
      copy_file(path, destination.get_state_directory() / name);
  }
}

RunStart decode_run_start(const json& document) {
  return {document.at("number"), document.at("log_index"), parse_verdict(document.at("earlier_verdict")),
          parse_scenario(document.at("scenario").get<std::string>())};
}

/// Throws InputError if `scenario` is not that of the run, or if other code has begun it. That code would compute
/// another history from the same inputs.
RunStart validate_run_start(const json& document, const Scenario& scenario) {
  RunStart start = decode_run_start(document);
  if (!has_same_plant(start.scenario, scenario))
    throw InputError("run {} has another plant than this host's scenario", start.number);
  if (std::ranges::count(document.at("traffic_checksums"), json(compute_traffic_checksums(scenario).front())) == 0)
    throw InputError("run {} has other events, operators or another seed than this host's scenario", start.number);
  if (start.scenario.plugin_checksums != scenario.plugin_checksums)
    throw InputError("run {} has begun with another build of a plug-in", start.number);
  // Release 0.4.0 stored no checksum.
  if (document.value("program_checksum", "") != get_program_checksum())
    throw InputError("another build of peerex has begun run {}", start.number);
  return start;
}

[[noreturn]] void reject_unusable_checkpoint(const RunStart& start) {
  throw InputError("the checkpoint of run {} is damaged, or another build of peerex has saved it", start.number);
}

void validate_checkpoint(const CheckpointStore& store, const Scenario& scenario) {
  const RunStart start = validate_run_start(read_start_document(store), scenario);
  const std::shared_ptr<const CheckpointManifest> manifest = store.get_manifest();
  for (const CheckpointFile& file : manifest->files) {
    try {
      if (file.path.ends_with(".checkpoint")) std::ignore = read_content_list(store.get_file_path(file.id));
    } catch (const ForeignCheckpointError&) {
      reject_unusable_checkpoint(start);
    }
  }
}

/// Adds the ended runs of the initial state to the directory's. Most records are in each later run too, so the runs
/// share the file of a record, but the archives do not.
void load_ended_runs(const PlantDirectory& directory) {
  const fs::path source = get_initial_state(directory).get_path() / kEndedRunsPath;
  const fs::path destination = directory.get_path() / kEndedRunsPath;
  const std::vector<fs::path> paths = list_tree(source).files;
  if (paths.empty()) return;
  // By the path within a run: the last one that has a file of its own.
  std::map<fs::path, fs::path> copied_paths;
  std::vector<std::pair<fs::path, fs::path>> links;
  DirectoryChange copies(directory.get_path());
  for (const fs::path& path : paths) {
    const std::string content = read_file(source / path);
    fs::path& copied_path = copied_paths[path.lexically_relative(*path.begin())];
    const bool is_current = try_read_redundant_file(destination / path) == content;
    if (!copied_path.empty() && read_file(source / copied_path) == content) {
      if (!is_current) links.emplace_back(copied_path, path);
      continue;
    }
    copied_path = path;
    if (!is_current) copies.copy_file(source / path, kEndedRunsPath / path);
  }
  copies.commit();
  DirectoryChange change(directory.get_path());
  for (const auto& [target, path] : links) change.link_file(destination / target, kEndedRunsPath / path);
  change.commit();
}

/// With `loads_all`, gives the directory exactly the disks of its initial state. Otherwise it gives only those of the
/// nodes that `plant` lacks, which no later checkpoint has.
void load_initial_files(const PlantDirectory& directory, const PlantConfig& plant, bool loads_all) {
  const PlantDirectory initial_state = get_initial_state(directory);
  load_ended_runs(directory);
  DirectoryChange change(directory.get_path());
  if (loads_all) {
    load_initial_disks(directory, plant, change);
  } else {
    std::set<fs::path> names;
    for (const fs::path& path : list_run_files(initial_state.get_path() / "nodes")) names.insert(path.filename());
    for (int node = 0; node < plant.layout.get_node_count(); ++node) names.erase(plant.layout.get_node_name(node));
    for (const fs::path& name : names) {
      change.remove_tree("nodes" / name);
      change.copy_tree(initial_state.get_path() / "nodes" / name, "nodes" / name);
    }
  }
  if (const fs::path path = initial_state.get_request_ids_path(); exists(path))
    change.copy_file(path, path.lexically_relative(initial_state.get_path()));
  change.commit();
}

}  // namespace

bool has_replicated_run(const PlantDirectory& directory) { return exists(get_end_path(directory)); }

std::optional<RunEnd> read_run_end(const PlantDirectory& directory) {
  if (!has_replicated_run(directory)) return RunEnd();
  const json document = read_document(get_end_path(directory));
  if (!document.contains("number")) return std::nullopt;
  RunEnd end{document["number"], document.at("log_index"), parse_verdict(document.at("verdict")),
             document.at("is_reported")};
  if (document.contains("files_checksum")) end.files_checksum = document["files_checksum"].get<ContentId>();
  return end;
}

std::uint64_t read_run_number(const PlantDirectory& directory) try {
  const std::optional<RunEnd> end = read_run_end(directory);
  return end ? end->number : read_document(get_start_path(directory)).at("number").get<std::uint64_t>();
} catch (const std::exception&) {
  // A host restores these files from its checkpoint.
  return 0;
}

void write_run_end(const PlantDirectory& directory, const RunEnd& end) {
  const fs::path nodes_path = directory.get_path() / "nodes";
  const FileTree tree = list_tree(nodes_path);
  for (const fs::path& path : tree.files) sync_file(nodes_path / path);
  for (const fs::path& path : tree.directories) sync_directory(nodes_path / path);
  sync_directory(nodes_path);
  for (const fs::path& path : list_durable_state_files(directory)) sync_file(path);
  if (exists(directory.get_audit_directory())) sync_directory(directory.get_audit_directory());
  sync_directory(directory.get_state_directory());
  json document{{"format_version", kFormatVersion},
                {"number", end.number},
                {"log_index", end.log_index},
                {"verdict", get_name(end.verdict)},
                {"is_reported", end.is_reported}};
  if (end.files_checksum) document["files_checksum"] = *end.files_checksum;
  replace_file_durably(get_end_path(directory), document.dump(1) + '\n');
}

void prepare_run_start(const PlantDirectory& directory, const PlantDirectory& source, RunStart start, Cycle cycle_limit,
                       Replication& replication, const RunOptions& options) {
  Scenario& scenario = start.scenario;
  const auto traffic_checksums = compute_traffic_checksums(scenario);
  keep_previous_run(directory, false);
  clear_run_directory(directory.get_path(), ExistingRun::kKeepNodeData);
  // After ENOSPC, the host needs the space of the partial copy to follow another host.
  const std::shared_ptr<void> remove_partial_copy(nullptr, [&, count = std::uncaught_exceptions()](void*) {
    std::error_code error;
    if (std::uncaught_exceptions() > count) remove_all(get_initial_state(directory).get_path(), error);
  });
  scenario.plant.identifier = find_plant_identifier(source, scenario.plant.layout);
  prepare_scenario(source, std::max(cycle_limit, read_marked_cycle_limit(source, scenario.plant)), scenario, options);
  if (scenario.plant.has_used_disks) copy_node_disks(source, get_initial_state(directory));
  scenario.initial_state.clear();
  copy_inherited_files(source, get_initial_state(directory));
  copy_audit_log(source, get_initial_state(directory));
  for (const fs::path& path : list_tree(source.get_path() / kEndedRunsPath).files) {
    const fs::path link = get_initial_state(directory).get_path() / kEndedRunsPath / path;
    create_directories(link.parent_path());
    link_or_copy_file(source.get_path() / kEndedRunsPath / path, link);
  }
  // A checkpoint has only files, but an empty directory tells a lost disk from that of a new node.
  std::vector<std::string> node_names;
  for (const fs::path& path : list_run_files(source.get_path() / "nodes")) node_names.push_back(path.filename());
  const json document{{"format_version", kFormatVersion},       {"number", start.number},
                      {"log_index", start.log_index},           {"earlier_verdict", get_name(start.earlier_verdict)},
                      {"node_directories", node_names},         {"scenario", format_scenario(scenario)},
                      {"traffic_checksums", traffic_checksums}, {"program_checksum", get_program_checksum()}};
  replace_file(get_start_path(directory), document.dump(1) + '\n');
  sync_directory_tree(get_initial_state(directory).get_path());
  replication.add_checkpoint(0, {start.log_index, -kNever}, directory.get_path(), list_start_files(directory));
}

std::vector<std::string> list_start_files(const PlantDirectory& directory) {
  std::vector<std::string> paths;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(get_initial_state(directory).get_path())) {
    if (entry.is_regular_file()) paths.push_back(entry.path().lexically_relative(directory.get_path()));
  }
  return paths;
}

RunStart read_run_start(const CheckpointStore& store) { return decode_run_start(read_start_document(store)); }

std::pair<RunStart, CheckpointInfo> restore_run(const PlantDirectory& directory, const Scenario& scenario,
                                                Replication& replication, RunOptions& options) {
  const fs::path& path = directory.get_path();
  validate_checkpoint(replication.get_checkpoint_store(0), scenario);
  if (read_run_end(directory)) {
    keep_previous_run(directory, false);
    replace_file_durably(get_end_path(directory), json{{"format_version", kFormatVersion}}.dump(1) + '\n');
  }
  clear_run_directory(path, ExistingRun::kKeepNodeData);
  // The checkpoint replaces every node's files, so all of them are moved aside if one directory cannot be read.
  if (exists(path / "nodes")) {
    std::ignore = read_or_quarantine(path, path / "nodes", [&] { std::ignore = list_tree(path / "nodes"); });
  }
  const CheckpointInfo info = replication.restore_checkpoint(0, path).value();
  // A later checkpoint may have arrived meanwhile.
  const json document = read_document(get_start_path(directory));
  RunStart start = validate_run_start(document, scenario);

  const PlantDirectory initial_state = get_initial_state(directory);
  for (const std::string name : document.at("node_directories"))
    create_directories(initial_state.get_path() / "nodes" / fs::path(name).filename());
  start.scenario.plant.has_used_disks = exists(initial_state.get_path() / "nodes");
  if (start.scenario.plant.has_used_disks) start.scenario.initial_state = initial_state.get_path();
  select_initial_setpoints(read_stored_setpoints(initial_state, start.scenario.plant), start.scenario, options);
  copy_inherited_files(initial_state, directory);
  load_initial_files(directory, start.scenario.plant, info.time_ns == -kNever);
  if (info.time_ns == -kNever) {
    copy_audit_log(initial_state, directory);
    return {std::move(start), info};
  }
  options.restore_points = find_restore_points(path, start.scenario.plant, kNever, RestorePurpose::kResume, options);
  if (options.restore_points.empty()) reject_unusable_checkpoint(start);
  return {std::move(start), info};
}

}  // namespace peerex
