#include "storage/data_directory.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>

#include "core/error.h"
#include "core/file.h"
#include "core/file_tree.h"
#include "core/parallel_tasks.h"
#include "storage/unreadable_files.h"

namespace peerex {

namespace fs = std::filesystem;

namespace {

/// A hint that ext4 should put each subdirectory in a block group of its own. Without a journal it scans a group's
/// recently deleted inodes for each new file, which stalls a run that follows a deletion (journal/paced-lag.md).
void spread_subdirectories(const fs::path& path) {
  const FileDescriptor directory = open_file(path, O_RDONLY | O_DIRECTORY);
  int flags = 0;
  if (ioctl(directory.get(), FS_IOC_GETFLAGS, &flags) != 0) return;
  flags |= FS_TOPDIR_FL;
  ioctl(directory.get(), FS_IOC_SETFLAGS, &flags);
}

}  // namespace

DataDirectory::DataDirectory(const HostEnvironment& environment, NodeId node)
    : path_(environment.run_directory / "nodes" / environment.plant.layout.get_node_name(node)) {}

std::vector<StoredFile> DataDirectory::list_files() const {
  std::vector<StoredFile> files;
  add_files(path_, files);
  std::ranges::sort(files, {}, &StoredFile::path);
  return files;
}

void DataDirectory::add_files(const fs::path& path, std::vector<StoredFile>& files) const {
  if (path.filename() == "lost+found") return;
  std::vector<fs::path> children;
  try_read(path, [&] {
    const fs::file_status status = fs::status(path);
    if (is_regular_file(status)) files.push_back({path.lexically_relative(path_), file_size(path)});
    if (is_directory(status)) children = std::vector<fs::path>(fs::directory_iterator(path), {});
  });
  for (const fs::path& child : children) add_files(child, files);
}

std::optional<std::vector<std::byte>> DataDirectory::read_file(std::string_view path) const {
  std::optional<std::vector<std::byte>> file;
  try_read(path_ / path, [&] {
    if (!fs::is_regular_file(path_ / path)) return;
    const std::string content = peerex::read_file(path_ / path);
    const ByteView bytes = std::as_bytes(std::span(content));
    file.emplace(bytes.begin(), bytes.end());
  });
  return file;
}

void DataDirectory::try_read(const fs::path& path, const std::function<void()>& read) const {
  has_unreadable_file_ |= !read_or_quarantine(path_.parent_path().parent_path(), path, read);
}

void DataDirectory::replace_content(const InitialFiles& files) const {
  clear_directory(path_);
  write_files(files);
  sync_files(files);
}

void DataDirectory::write_files(const InitialFiles& files) const {
  fs::create_directories(path_);
  for (const auto& [relative_path, content] : files) {
    const fs::path path = path_ / relative_path;
    fs::create_directories(path.parent_path());
    write_all(open_file(path, O_WRONLY | O_CREAT), content);
  }
}

void DataDirectory::sync_files(const InitialFiles& files) const {
  for (const auto& [relative_path, content] : files) {
    fs::path path = path_ / relative_path;
    check_system_call(fdatasync(open_file(path, O_WRONLY).get()), "fdatasync");
    while (path != path_) sync_directory(path = path.parent_path());
  }
}

NewNodeDirectories::NewNodeDirectories(const HostEnvironment& environment) : run_directory_(environment.run_directory) {
  const Layout& layout = environment.plant.layout;
  const bool is_new_plant = fs::create_directories(run_directory_ / "nodes");
  for (int node = 0; node < layout.get_node_count(); ++node) {
    const DataDirectory directory(environment, node);
    if (!is_new_plant && fs::exists(directory.get_path())) continue;
    if (InitialFiles files = environment.get_initial_files(environment.plant, node); !files.empty()) {
      directory.write_files(files);
      stores_.emplace_back(directory, std::move(files));
    } else if (layout.get_role(node) != NodeRole::kBridge) {
      empty_directories_.push_back(directory.get_path());
    }
  }
  // It slows each mkdir(), so it applies only to the empty directories, which receive the records.
  if (is_new_plant) spread_subdirectories(run_directory_ / "nodes");
}

void NewNodeDirectories::finish() const {
  // Concurrent syncs share the device's cache flushes.
  constexpr int kStoresPerThread = 10;
  const int thread_count = static_cast<int>(stores_.size() / kStoresPerThread) + 1;
  // Each mkdir() locks the parent directory, so one task creates all directories that need no sync of their own.
  run_parallel_tasks(stores_.size() + 1, thread_count, [&](std::size_t index) {
    if (index > 0) {
      stores_[index - 1].first.sync_files(stores_[index - 1].second);
      return;
    }
    for (const fs::path& path : empty_directories_) fs::create_directory(path);
  });
  sync_directory(run_directory_ / "nodes");
  sync_directory(run_directory_);
}

void create_node_directories(const HostEnvironment& environment) { NewNodeDirectories(environment).finish(); }

}  // namespace peerex
