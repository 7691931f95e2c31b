#include "operator/runner/backup_content.h"

#include <fcntl.h>

#include <ranges>
#include <set>

#include "config/scenario.h"
#include "core/error.h"
#include "core/file_tree.h"
#include "nodes/archive/catalog.h"
#include "operator/plant/durable_files.h"
#include "operator/runner/cycle_marker.h"
#include "operator/runner/ended_runs.h"
#include "operator/runner/plant_volumes.h"
#include "operator/service/settled_records_file.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

void add_file(BackupFiles& files, const fs::path& root, const fs::path& name) {
  if (file_size(root / name) > kMaxBackupEntryBytes) {
    throw InputError("{} has over {} MiB, so the plant has not written it; move it out of the plant's directory",
                     (root / name).string(), kMaxBackupEntryBytes >> 20);
  }
  files[name] = [path = root / name] { return read_file(path); };
}

void add_tree(BackupFiles& files, const fs::path& root, const fs::path& name) {
  for (const fs::path& path : list_tree(root / name).files) add_file(files, root, name / path);
}

/// Adds the present content of a file that can only grow or be deleted, without reading it now.
void add_growing_file(BackupFiles& files, const PlantDirectory& directory, const fs::path& path) {
  const auto file = std::make_shared<FileDescriptor>(open_file(path, O_RDONLY));
  files[path.lexically_relative(directory.get_path())] = [file, size = file_size(path)] {
    return read_file(fmt::format("/proc/self/fd/{}", file->get())).substr(0, size);
  };
}

/// Adds the disks of the ended runs, and those of the nodes that only an earlier run's layout had.
void add_unused_disks(BackupFiles& files, const PlantDirectory& directory, const Layout& layout) {
  const fs::path& root = directory.get_path();
  for (const PlantDirectory& run : directory.list_ended_runs()) {
    const fs::path name = run.get_path().lexically_relative(root);
    for (const fs::path& path : list_ended_run_files(run)) add_file(files, root, name / path);
  }
  // A host that has joined a run from a later checkpoint has these disks only in the run's initial state.
  const bool uses_initial_state = exists(directory.get_host_path()) && exists(root / kInitialStateDirectory / "nodes");
  const fs::path source = uses_initial_state ? root / kInitialStateDirectory : root;
  if (!is_present(source / "nodes")) return;
  std::set<fs::path> skipped_names{"lost+found"};
  for (int node = 0; node < layout.get_node_count(); ++node) skipped_names.insert(layout.get_node_name(node));
  for (const fs::path& path : fs::directory_iterator(source / "nodes")) {
    if (skipped_names.contains(path.filename()) || !is_present(path)) continue;
    if (is_directory(path)) add_tree(files, source, "nodes" / path.filename());
    if (is_regular_file(path)) add_file(files, source, "nodes" / path.filename());
  }
}

/// The mount point of an absent volume is an empty directory, so only the plant's other files tell that data is
/// missing.
void reject_missing_disks(const BackupFiles& files, const PlantDirectory& directory, const Layout& layout) {
  const auto has_file = [&](const fs::path& name) {
    const std::string prefix = name / "";
    const auto file = files.lower_bound(prefix);
    return file != files.end() && file->first.starts_with(prefix);
  };
  const auto require_file = [&](const fs::path& name) {
    if (has_file(name)) return;
    throw InputError("{} lacks the plant's files; mount its volume or, if that is lost, start the plant first",
                     (directory.get_path() / name).string());
  };
  if (files.contains("operator/identity.json")) require_file("nodes");
  for (int unit = 0; unit < layout.unit_count; ++unit) {
    const auto get_disk_name = [&](int index) {
      return PlantDirectory({}).get_node_directory(layout, layout.get_node(NodeRole::kController, unit, index));
    };
    // A fault can have erased some of a unit's disks, and a unit that has never run has no directories.
    if (exists(directory.get_path() / get_disk_name(0)) &&
        std::ranges::none_of(std::views::iota(0, layout.controllers_per_unit), has_file, get_disk_name))
      require_file(get_disk_name(0));
  }
  if (exists(directory.get_audit_directory())) require_file(PlantDirectory({}).get_audit_directory());
  unsigned archive_mask = 0;
  for (const SettledRecord& record :
       read_settled_records(directory.get_settled_records_path(), get_widest_layout(layout)))
    archive_mask |= record.archive_mask;
  for (int index = 0; index < layout.archive_count; ++index) {
    if ((archive_mask >> index & 1) != 0)
      require_file(PlantDirectory({}).get_node_directory(layout, layout.get_node(NodeRole::kArchive, kNoUnit, index)));
  }
}

}  // namespace

BackupFiles capture_state_files(const PlantDirectory& directory, Cycle cycle_limit) {
  BackupFiles files{{fmt::format("operator/{}{}", kCycleMarkerPrefix, cycle_limit), [] { return std::string(); }}};
  std::vector<fs::path> paths = list_durable_state_files(directory);
  // Each host has its own; see UnrecordedAttempts.
  for (const fs::path& path : fs::directory_iterator(directory.get_state_directory())) {
    if (path.native().ends_with("_attempts.json")) paths.push_back(path);
  }
  for (const fs::path& path : paths) {
    if (path.parent_path() == directory.get_audit_directory()) {
      add_growing_file(files, directory, path);
    } else if (!path.filename().native().starts_with(kCycleMarkerPrefix)) {
      files[path.lexically_relative(directory.get_path())] = [content = read_file(path)] { return content; };
    }
  }
  return files;
}

void add_running_disks(BackupFiles& files, const PlantDirectory& directory, const Layout& layout,
                       const Checkpoint& checkpoint) {
  for (NodeId node = 0; const SavedFiles& disk : checkpoint.disks.get()) {
    const fs::path node_path = PlantDirectory({}).get_node_directory(layout, node++);
    for (const SavedFile& file : disk) files[node_path / file.path] = [&] { return read_saved_text(file, checkpoint); };
  }
  add_unused_disks(files, directory, layout);
  reject_absent_volumes(directory, true);
}

void back_up_stopped_plant(const PlantDirectory& directory, const fs::path& path) {
  std::ignore = directory.read_state();
  const FileDescriptor lock = directory.acquire_lock();
  const PlantState state = directory.read_state();
  const bool is_host = exists(directory.get_host_path());
  if (is_host &&
      (!state.has_finished || state.has_stopped_alone || exists(directory.get_path() / kLegacyAgreementPath))) {
    throw InputError("the host in {} may lack some of its plant's data; start the plant, and back it up while it runs",
                     directory.get_path().string());
  }
  const PlantConfig plant = load_scenario(directory.get_scenario_path()).plant;
  BackupFiles files =
      capture_state_files(directory, std::max(state.cycle_limit, read_marked_cycle_limit(directory, plant)));
  for (int node = 0; node < plant.layout.get_node_count(); ++node)
    add_tree(files, directory.get_path(), PlantDirectory({}).get_node_directory(plant.layout, node));
  add_unused_disks(files, directory, plant.layout);
  reject_absent_volumes(directory, false);
  reject_missing_disks(files, directory, plant.layout);
  BackupOutput output(path);
  write_backup(files, std::bind_front(&BackupOutput::append_bytes, &output));
  output.commit();
}

}  // namespace peerex
