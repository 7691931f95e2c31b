#include "storage/data_directory.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "core/error.h"
#include "core/file.h"
#include "core/parallel_tasks.h"

namespace peerex {

namespace fs = std::filesystem;

DataDirectory::DataDirectory(const HostEnvironment& environment, NodeId node)
    : path_(environment.run_directory / "nodes" / environment.plant.layout.get_node_name(node)) {}

std::vector<StoredFile> DataDirectory::list_files() const {
  std::vector<StoredFile> files;
  if (!fs::exists(path_)) return files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path_)) {
    if (entry.is_regular_file()) files.push_back({entry.path().lexically_relative(path_), entry.file_size()});
  }
  std::ranges::sort(files, {}, &StoredFile::path);
  return files;
}

std::optional<std::vector<std::byte>> DataDirectory::read_file(std::string_view path) const {
  if (!fs::is_regular_file(path_ / path)) return std::nullopt;
  const std::string content = peerex::read_file(path_ / path);
  const ByteView bytes = std::as_bytes(std::span(content));
  return std::vector(bytes.begin(), bytes.end());
}

void DataDirectory::replace_content(const InitialFiles& files) const {
  fs::remove_all(path_);
  fs::create_directories(path_);
  for (const auto& [relative_path, content] : files) {
    fs::path path = path_ / relative_path;
    fs::create_directories(path.parent_path());
    const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT);
    write_all(file, content);
    check_system_call(fdatasync(file.get()), "fdatasync");
    while (path != path_) sync_directory(path = path.parent_path());
  }
}

void create_node_directories(const HostEnvironment& environment) {
  // Concurrent syncs share the device's cache flushes.
  constexpr int kStoresPerThread = 4;
  const Layout& layout = environment.plant.layout;
  const bool is_new_plant = fs::create_directories(environment.run_directory / "nodes");
  std::vector<fs::path> empty_directories;
  std::vector<std::pair<DataDirectory, InitialFiles>> stores;
  for (int node = 0; node < layout.get_node_count(); ++node) {
    const DataDirectory directory(environment, node);
    if (!is_new_plant && fs::exists(directory.get_path())) continue;
    if (InitialFiles files = environment.get_initial_files(environment.plant, node); !files.empty()) {
      stores.emplace_back(directory, std::move(files));
    } else if (layout.get_role(node) != NodeRole::kBridge) {
      empty_directories.push_back(directory.get_path());
    }
  }
  // Each mkdir() locks the parent directory, so one task creates all directories that need no sync of their own.
  run_parallel_tasks(stores.size() + 1, static_cast<int>(stores.size() / kStoresPerThread) + 1, [&](std::size_t index) {
    if (index > 0) {
      stores[index - 1].first.replace_content(stores[index - 1].second);
      return;
    }
    for (const fs::path& path : empty_directories) fs::create_directory(path);
  });
  sync_directory(environment.run_directory / "nodes");
  sync_directory(environment.run_directory);
}

}  // namespace peerex
