#include "operator/distributed/disk_repair.h"

#include <fcntl.h>

#include "cluster/membership/host_calls.h"
#include "cluster/replication/checkpoint_manifest.h"
#include "core/state_archive.h"

namespace peerex {
namespace {

/// The reply is a chunk, which is empty at the file's end and if the file cannot be read.
struct FileRequest {
  std::string path;
  std::uint64_t offset = 0;
};

StateBytes read_requested_chunk(const PlantDirectory& directory, const FileRequest& request) try {
  const std::filesystem::path path = request.path;
  if (path.is_absolute() || std::ranges::count(path, "..") > 0) return {};
  return read_chunk(open_file(directory.get_path() / path, O_RDONLY | O_NONBLOCK), request.offset);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory && error.code() != std::errc::is_a_directory &&
      !is_medium_error(error))
    throw;
  return {};
}

std::optional<StateBytes> fetch_file(HostCaller& server, const std::string& path) {
  for (StateBytes content;;) {
    const std::optional<ByteView> reply = server.call_host(save_state_bytes(FileRequest{path, content.size()}));
    if (!reply) return std::nullopt;
    StateBytes chunk;
    load_state_bytes(*reply, chunk);
    if (chunk.empty()) return content;
    content.insert(content.end(), chunk.begin(), chunk.end());
  }
}

}  // namespace

DiskRepair::DiskRepair(const PlantDirectory& directory, HostNetwork& network)
    : directory_(directory), network_(network), thread_([this](const std::stop_token& stop) {
        const auto handle_call = [this](ByteView message, FileDescriptor&) {
          FileRequest request;
          load_state_bytes(message, request);
          return save_state_bytes(read_requested_chunk(directory_, request));
        };
        serve_calls(network_, HostProtocol::kDiskRepair, handle_call, stop);
      }) {}

bool DiskRepair::fetch_files(HostId host, DiskChecksums& damaged_files, const std::stop_token& stop) const {
  HostCaller server(network_, host, HostProtocol::kDiskRepair, stop);
  for (auto entry = damaged_files.begin(); entry != damaged_files.end();) {
    const auto& [name, checksum] = *entry;
    const std::optional<StateBytes> content = fetch_file(server, name);
    if (!content) return false;
    if (compute_content_id(*content) != checksum) {
      ++entry;
      continue;
    }
    const std::filesystem::path path = directory_.get_path() / name;
    create_directories(path.parent_path());
    replace_file(path, {reinterpret_cast<const char*>(content->data()), content->size()},
                 get_checkpoint_file_mode(name));
    entry = damaged_files.erase(entry);
  }
  return true;
}

}  // namespace peerex
