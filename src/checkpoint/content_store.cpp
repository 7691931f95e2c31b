#include "checkpoint/content_store.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>

#include "core/error.h"
#include "core/file.h"

namespace peerex {

namespace fs = std::filesystem;

namespace {

/// The free space that contents leave to the nodes and the history.
constexpr std::uintmax_t kReservedFraction = 16;
constexpr std::uintmax_t kMaxReservedBytes = 512 << 20;

}  // namespace

ContentId compute_content_id(ByteView content) {
  const XXH128_hash_t hash = XXH3_128bits(content.data(), content.size());
  return {hash.high64, hash.low64};
}

std::string format_content_id(const ContentId& id) { return fmt::format("{:016x}{:016x}", id[0], id[1]); }

StateBytes read_file_bytes(const fs::path& path, std::size_t max_size) {
  StateBytes bytes(std::min<std::size_t>(file_size(path), max_size));
  const FileDescriptor file = open_file(path, O_RDONLY);
  const std::string operation = "cannot read " + path.string();
  for (std::size_t offset = 0; offset < bytes.size();) {
    const std::size_t size =
        check_system_call(TEMP_FAILURE_RETRY(read(file.get(), &bytes[offset], bytes.size() - offset)), operation);
    if (size == 0) bytes.resize(offset);
    offset += size;
  }
  return bytes;
}

bool MemoryContentStore::has_content(const ContentId& id) const {
  const std::scoped_lock lock(mutex_);
  return contents_.contains(id);
}

void MemoryContentStore::add_content(const ContentId& id, ByteView content) {
  const std::scoped_lock lock(mutex_);
  contents_.try_emplace(id, content.begin(), content.end());
}

StateBytes MemoryContentStore::read_content(const ContentId& id) const {
  const std::scoped_lock lock(mutex_);
  const auto found = contents_.find(id);
  if (found == contents_.end()) throw StateError(fmt::format("the content {} is missing", format_content_id(id)));
  return found->second;
}

bool DirectoryContentStore::has_content(const ContentId& id) const {
  std::error_code error;
  const bool has_file = exists(path_ / format_content_id(id), error);
  const std::scoped_lock lock(mutex_);
  return has_file && intact_ids_.contains(id);
}

void DirectoryContentStore::add_content(const ContentId& id, ByteView content) {
  const fs::path path = path_ / format_content_id(id);
  std::unique_lock lock(mutex_);
  create_durable_directories(path_);
  // A second thread with the same content need not wait: a failure of this one fails the checkpoint of both.
  if ((intact_ids_.contains(id) && exists(path)) || !writing_ids_.insert(id).second) return;
  lock.unlock();
  const std::shared_ptr<void> end_write(nullptr, [&](void*) {
    const std::scoped_lock end_lock(mutex_);
    writing_ids_.erase(id);
  });
  const std::string_view text(reinterpret_cast<const char*>(content.data()), content.size());
  if (try_read_redundant_file(path) != text) {
    const fs::space_info disk = space(path_);
    if (disk.available < content.size() + std::min(disk.capacity / kReservedFraction, kMaxReservedBytes))
      throw fs::filesystem_error("cannot write", path, std::make_error_code(std::errc::no_space_on_device));
    replace_file(path, text);
  }
  const std::scoped_lock insert_lock(mutex_);
  intact_ids_.insert(id);
}

StateBytes DirectoryContentStore::read_content(const ContentId& id) const {
  const fs::path path = path_ / format_content_id(id);
  StateBytes content;
  std::string defect;
  try {
    content = read_file_bytes(path);
    if (compute_content_id(content) != id) defect = fmt::format("{} has a wrong checksum", path.string());
  } catch (const std::system_error& error) {
    defect = fmt::format("cannot read {}: {}", path.string(), error.code().message());
  }
  const std::scoped_lock lock(mutex_);
  intact_ids_.erase(id);
  if (!defect.empty()) throw StateError(defect);
  intact_ids_.insert(id);
  return content;
}

void DirectoryContentStore::forget_contents() {
  const std::scoped_lock lock(mutex_);
  intact_ids_.clear();
}

void DirectoryContentStore::sync_contents() const {
  if (exists(path_)) sync_directory(path_);
}

void DirectoryContentStore::retain_contents(const std::set<ContentId>& kept_ids) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(intact_ids_, [&](const ContentId& id) { return !kept_ids.contains(id); });
  if (!exists(path_)) return;
  std::set<fs::path> kept_names;
  for (const ContentId& id : kept_ids) kept_names.insert(format_content_id(id));
  for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(path_), {})) {
    const std::string stem = path.stem();
    const bool is_content = stem.size() == 2 * sizeof(ContentId) && std::ranges::all_of(stem, isxdigit) &&
                            (!path.has_extension() || path.extension() == ".tmp");
    if (is_content && !kept_names.contains(path.filename())) fs::remove(path);
  }
}

}  // namespace peerex
