#include "checkpoint/live_content_store.h"

#include <fmt/core.h>

#include <ranges>

namespace peerex {

void LiveContentStore::add_reference(const ContentId& id, const std::filesystem::path& path) {
  const std::scoped_lock lock(mutex_);
  paths_.emplace(id, path);
}

void LiveContentStore::keep_deleted_record(ByteView content) {
  const ContentId id = compute_content_id(content);
  const std::scoped_lock lock(mutex_);
  if (memory_.has_content(id) || kept_bytes_ + content.size() > kMaxKeptBytes) return;
  kept_bytes_ += content.size();
  memory_.add_content(id, content);
}

StateBytes LiveContentStore::read_content(const ContentId& id) const {
  std::unique_lock lock(mutex_);
  const auto [first, last] = paths_.equal_range(id);
  const std::multimap<ContentId, std::string> paths(first, last);
  lock.unlock();
  std::string cause = fmt::format("the content {} is missing", format_content_id(id));
  for (const std::string& path : std::views::values(paths)) {
    try {
      if (StateBytes content = read_file_bytes(path); compute_content_id(content) == id) return content;
      cause = fmt::format("{} has changed since it was first read", path);
    } catch (const std::system_error& error) {
      cause = fmt::format("cannot read {} again: {}", path, error.code().message());
    }
  }
  // A record is kept before its file is deleted, so this comes last.
  if (!memory_.has_content(id)) throw StateError(cause);
  return memory_.read_content(id);
}

}  // namespace peerex
