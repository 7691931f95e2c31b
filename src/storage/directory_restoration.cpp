#include "storage/directory_restoration.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "core/error.h"
#include "core/file.h"
#include "core/file_tree.h"
#include "core/parallel_tasks.h"
#include "storage/data_directory.h"
#include "storage/file_verifier.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

/// Concurrent syncs share the device's cache flushes.
constexpr int kThreadCount = 32;

/// Deletes all but the directories and the regular files in `kept_paths`. The only symbolic link that it keeps and
/// follows is that of an archive's records, which can be on a volume. Of the files with one inode it keeps only the
/// first, because the archives' copies must be independent.
void remove_other_files(const fs::path& directory, const std::set<fs::path>& kept_paths,
                        std::set<std::pair<dev_t, ino_t>>& kept_inodes) {
  for (const fs::directory_entry& entry : std::vector<fs::directory_entry>(fs::directory_iterator(directory), {})) {
    if (entry.path().filename() == "lost+found") continue;
    struct stat status {};
    check_system_call(lstat(entry.path().c_str(), &status), "cannot read the status of " + entry.path().string());
    const bool is_subdirectory =
        S_ISDIR(status.st_mode) || (entry.path().filename() == "records" && entry.is_directory());
    if (is_subdirectory && !kept_paths.contains(entry)) {
      remove_other_files(entry, kept_paths, kept_inodes);
    } else if (!S_ISREG(status.st_mode) || !kept_paths.contains(entry) ||
               !kept_inodes.emplace(status.st_dev, status.st_ino).second) {
      fs::remove_all(entry);
    }
  }
}

/// `verifier` may be null.
void restore_file(const fs::path& path, const SavedFile& file, const ContentStore& contents, FileVerifier* verifier) {
  const bool has_size = exists(path) && file_size(path) == file.size;
  StateBytes content = has_size ? read_file_bytes(path) : StateBytes();
  if (!has_size || compute_content_id(content) != file.id) {
    content = read_saved_file(file, contents);
    fs::remove(path);
    write_all(open_file(path, O_WRONLY | O_CREAT | O_EXCL), content);
  }
  if (verifier != nullptr) verifier->set_file(path, content);
  sync_file(path);
}

}  // namespace

const std::vector<SavedFiles>& get_valid_disks(const Checkpoint& checkpoint, const Layout& layout) {
  const std::vector<SavedFiles>& disks = checkpoint.disks.get();
  if (std::ssize(disks) != layout.get_node_count()) throw StateError("the number of disks is not that of the nodes");
  for (const SavedFiles& files : disks) {
    if (!std::ranges::all_of(files, is_confined_path, &SavedFile::path))
      throw StateError("the path of a file is outside its node's directory");
  }
  return disks;
}

void restore_node_directories(const HostEnvironment& environment, const Checkpoint& checkpoint) {
  const Layout& layout = environment.plant.layout;
  const std::vector<SavedFiles>& disks = get_valid_disks(checkpoint, layout);
  std::vector<std::tuple<fs::path, const SavedFile*, NodeId>> files;
  std::set<fs::path> directories;
  std::set<std::pair<dev_t, ino_t>> kept_inodes;
  for (int node = 0; node < layout.get_node_count(); ++node) {
    const fs::path directory = DataDirectory(environment, node).get_path();
    std::set<fs::path> paths;
    for (const SavedFile& file : disks[node]) {
      const fs::path& path = std::get<0>(files.emplace_back(directory / file.path, &file, node));
      paths.insert(path);
      directories.insert(path.parent_path());
    }
    if (exists(directory)) remove_other_files(directory, paths, kept_inodes);
    if (layout.get_role(node) != NodeRole::kBridge) directories.insert(directory);
  }
  for (const fs::path& directory : directories) fs::create_directories(directory);
  run_parallel_tasks(files.size(), kThreadCount, [&](std::size_t index) {
    const auto& [path, file, node] = files[index];
    restore_file(path, *file, *checkpoint.contents, find_file_verifier(environment, node));
  });
  const fs::path nodes_directory = environment.run_directory / "nodes";
  std::vector<fs::path> changed_directories{environment.run_directory, nodes_directory};
  for (const fs::path& path : list_tree(nodes_directory).directories)
    changed_directories.push_back(nodes_directory / path);
  run_parallel_tasks(changed_directories.size(), kThreadCount,
                     [&](std::size_t index) { sync_directory(changed_directories[index]); });
}

}  // namespace peerex
