#include "runtime/host/data_directory.h"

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
  constexpr int kNodesPerThread = 64;
  const int node_count = environment.plant.layout.get_node_count();
  fs::create_directories(environment.run_directory / "nodes");
  run_parallel_tasks(node_count, (node_count + kNodesPerThread - 1) / kNodesPerThread, [&](std::size_t node) {
    const DataDirectory directory(environment, node);
    if (!fs::exists(directory.get_path()))
      directory.replace_content(environment.get_initial_files(environment.plant, node));
  });
  sync_directory(environment.run_directory / "nodes");
  sync_directory(environment.run_directory);
}

}  // namespace peerex
