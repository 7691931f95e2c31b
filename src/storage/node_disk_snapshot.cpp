#include <ranges>

#include "core/file_tree.h"
#include "storage/node_disk.h"

namespace peerex {

// The part of NodeDisk that reads the files of an earlier instant: the present ones, with the undo records applied in
// memory. It holds the mutex for one file at a time, so that the node's requests are executed in between.

namespace fs = std::filesystem;

std::shared_future<SavedFiles> NodeDisk::take_snapshot(std::shared_ptr<ContentStore> contents) {
  keeps_undo_records_ = true;
  const std::uint32_t number = queue_.counters->retired_count;
  auto read_files = [this, number, store = std::move(contents)]() mutable {
    const std::shared_ptr<void> release_records(nullptr, [this](void*) { keeps_undo_records_ = false; });
    // The result can outlast the store's use.
    return save_files(number, std::exchange(store, nullptr));
  };
  return snapshot_ = std::async(std::launch::deferred, std::move(read_files));
}

void NodeDisk::forget_saved_files() {
  const std::lock_guard lock(mutex_);
  unchanged_files_.clear();
}

SavedFiles NodeDisk::save_files(std::uint32_t number, const std::shared_ptr<ContentStore>& contents) {
  std::unique_lock lock(mutex_);
  contents_ = contents;
  const std::set<fs::path> paths = list_earlier_files(number);
  lock.unlock();
  SavedFiles files;
  for (const fs::path& path : paths) files.push_back(save_earlier_file(path, number, *contents));
  return files;
}

std::set<fs::path> NodeDisk::list_earlier_files(std::uint32_t number) const {
  std::set<fs::path> paths;
  if (verifier_ != nullptr) {
    for (const fs::path& path : verifier_->list_files()) paths.insert(path);
  } else {
    for (const fs::path& path : list_tree(directory_).files) paths.insert(directory_ / path);
  }
  for (const UndoRecord& record : std::views::reverse(undo_log_)) {
    if (is_request_before(record.request_number, number)) break;
    if (!record.file_size) paths.erase(record.path);
    if (record.file_size) paths.insert(record.path);
    if (!record.renamed_from.empty()) paths.insert(record.renamed_from);
  }
  return paths;
}

NodeDisk::FileHistory NodeDisk::trace_file(const fs::path& path, std::uint32_t number) const {
  FileHistory history{path};
  for (const UndoRecord& record : undo_log_) {
    if (is_request_before(record.request_number, number)) continue;
    if (record.renamed_from.native() == history.path.native()) {
      history.path = record.path;
    } else if (record.path.native() == history.path.native()) {
      history.changes.push_back(&record);
      // An empty file needs no content, whatever happens to it later.
      if (record.unlinked_content || record.file_size.value_or(0) == 0) return {{}, std::move(history.changes)};
    }
  }
  return history;
}

SavedFile NodeDisk::save_earlier_file(const fs::path& path, std::uint32_t number, ContentStore& contents) {
  const std::string relative_path = path.lexically_relative(directory_);
  const auto is_unchanged = [&](const FileHistory& history) { return history.path == path && history.changes.empty(); };
  std::unique_lock lock(mutex_);
  const FileHistory history = trace_file(path, number);
  if (const auto known = unchanged_files_.find(relative_path);
      known != unchanged_files_.end() && is_unchanged(history) && contents.has_content(known->second.id))
    return known->second;

  if (verifier_ != nullptr && !history.path.empty()) verifier_->verify_file(history.path);
  StateBytes content = history.path.empty() ? StateBytes() : read_file_bytes(history.path);
  for (const UndoRecord* record : std::views::reverse(history.changes)) {
    content.resize(record->file_size.value_or(0));
    if (record->unlinked_content) {
      std::memcpy(content.data(), record->unlinked_content.get(), content.size());
      if (verifier_ != nullptr) verifier_->verify_content(record->path, content, record->checksums);
    }
    if (!record->overwritten_bytes.empty())
      std::ranges::copy(std::as_bytes(std::span(record->overwritten_bytes)), &content[record->offset]);
  }
  lock.unlock();
  if (is_record_path(relative_path) && is_unchanged(history) && contents.reads_records()) {
    SavedFile file{relative_path, content.size(), compute_content_id(content)};
    contents.add_reference(file.id, path);
    return file;
  }
  SavedFile file = save_file(relative_path, content, contents);
  lock.lock();
  if (!file.is_inline() && is_unchanged(trace_file(path, number))) unchanged_files_[relative_path] = file;
  return file;
}

}  // namespace peerex
