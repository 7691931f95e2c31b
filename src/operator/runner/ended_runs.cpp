#include "operator/runner/ended_runs.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "core/error.h"
#include "core/file_tree.h"
#include "history/unavailable_files.h"
#include "operator/runner/earlier_runs.h"
#include "operator/runner/plant_volumes.h"
#include "simulator/runner/run_directory.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t kBlockBytes = 4096;

/// No node ever modifies such a file.
bool is_record_file(const fs::path& path) { return path.parent_path().filename() == "records"; }

dev_t read_device(const fs::path& path) {
  struct stat status {};
  check_system_call(stat(path.c_str(), &status), "cannot read the status of " + path.string());
  return status.st_dev;
}

/// The file system on which `ended_run` is created.
fs::path find_existing_parent(const PlantDirectory& ended_run) {
  const fs::path parent = ended_run.get_path().parent_path();
  return exists(parent) ? parent : parent.parent_path();
}

void add_ended_files(const fs::path& root, const fs::path& name, std::vector<fs::path>& names) {
  const fs::path path = root / name;
  // A return of release 0.4.0 has deleted the target; see repair_ended_runs().
  const bool is_deleted_record =
      is_record_file(name) && is_symlink(path) && !exists(path) && exists(read_symlink(path).parent_path());
  if (is_deleted_record || name.filename() == "lost+found" || !is_present(path)) return;
  if (is_regular_file(path)) names.push_back(name);
  if (!is_directory(path)) return;
  for (const fs::path& child : fs::directory_iterator(path)) add_ended_files(root, name / child.filename(), names);
}

}  // namespace

std::string read_saved_text(const SavedFile& file, const Checkpoint& checkpoint) {
  const StateBytes content = read_saved_file(file, *checkpoint.contents);
  return {reinterpret_cast<const char*>(content.data()), content.size()};
}

std::vector<fs::path> list_ended_run_files(const PlantDirectory& run) {
  std::vector<fs::path> names;
  for (const fs::path& name : {fs::path("nodes"), PlantDirectory({}).get_unarchived_index_path()})
    add_ended_files(run.get_path(), name, names);
  return names;
}

void add_ended_run(const PlantDirectory& directory, const PlantDirectory& ended_run, DirectoryChange& change) {
  const fs::path& root = directory.get_path();
  const fs::path destination = ended_run.get_path().lexically_relative(root);
  const std::vector<PlantDirectory> earlier_runs = directory.list_ended_runs();
  const dev_t device = read_device(find_existing_parent(ended_run));
  const FileTree tree = list_tree(root / "nodes");
  for (const fs::path& path : tree.directories) change.create_directory(destination / "nodes" / path);
  for (const fs::path& path : tree.files) {
    const fs::path name = "nodes" / path;
    if (!is_record_file(name)) {
      change.copy_file(root / name, destination / name);
      continue;
    }
    // The records of an archive on another file system are copied only once.
    const fs::path earlier_copy = earlier_runs.empty() ? fs::path() : earlier_runs.back().get_path() / name;
    const bool has_copy = read_device(root / name) != device && is_regular_file(symlink_status(earlier_copy)) &&
                          try_read_redundant_file(earlier_copy) == read_file(root / name);
    change.link_file(has_copy ? earlier_copy : root / name, destination / name);
  }
  const PlantDirectory names({});
  for (const fs::path& name : {names.get_request_ids_path(), names.get_unarchived_index_path()}) {
    if (is_present(root / name)) change.copy_file(root / name, destination / name);
  }
  change.write_file(destination / kEndedRunMarkerPath, "");
  for (const char* name : {"replay.toml", "report.json", "report.html", "junit.xml"}) {
    if (exists(root / name)) change.link_file(root / name, destination / name);
    change.remove_tree(name);
  }
  // It marks the directory as a run.
  change.write_file("replay.toml", "");
  change.link_tree(root / "history", destination / "history");
  for (const fs::path& path : list_run_files(root / "history")) change.remove_tree("history" / path.filename());
}

std::uintmax_t estimate_ended_run_bytes(const PlantDirectory& directory) {
  const fs::path& root = directory.get_path();
  const std::vector<PlantDirectory> earlier_runs = directory.list_ended_runs();
  const dev_t device = read_device(find_existing_parent(directory.get_next_ended_run()));
  std::uintmax_t byte_count = 0;
  for (const fs::path& path : list_tree(root / "nodes").files) {
    struct stat status {};
    // The nodes are running, so a file may have been deleted.
    if (stat((root / "nodes" / path).c_str(), &status) != 0) continue;
    const bool is_linked =
        is_record_file(path) &&
        (status.st_dev == device || (!earlier_runs.empty() && exists(earlier_runs.back().get_path() / "nodes" / path)));
    if (!is_linked) byte_count += status.st_size + kBlockBytes;
  }
  return byte_count;
}

void finish_ended_run(const PlantDirectory& directory, const PlantDirectory& ended_run) {
  for (const fs::path& path : fs::directory_iterator(directory.get_state_directory())) {
    if (!path.filename().native().starts_with("previous") || !is_symlink(path / "nodes") ||
        read_symlink(path / "nodes") != kEarlierRunNodesTarget)
      continue;
    std::ignore = open_file(path / kEarlierRunMarkerName, O_WRONLY | O_CREAT);
    remove(path / "nodes.tmp");
    create_directory_symlink(".." / ended_run.get_path().lexically_relative(directory.get_state_directory()) / "nodes",
                             path / "nodes.tmp");
    rename(path / "nodes.tmp", path / "nodes");
    sync_directory(path);
  }
  move_initial_state(directory, ended_run.get_path());
  record_volumes(directory, true);
}

void repair_ended_runs(const PlantDirectory& directory) {
  for (const PlantDirectory& run : directory.list_ended_runs()) {
    if (exists(run.get_path() / kEndedRunMarkerPath)) continue;
    DirectoryChange change(run.get_path());
    for (const fs::path& name : list_ended_run_files(run)) {
      if (is_symlink(run.get_path() / name)) change.copy_file(run.get_path() / name, name);
    }
    change.write_file(kEndedRunMarkerPath, "");
    change.commit();
  }
}

}  // namespace peerex
