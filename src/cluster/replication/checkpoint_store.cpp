#include "cluster/replication/checkpoint_store.h"

#include <algorithm>

#include "core/diagnostic.h"
#include "core/file.h"
#include "core/file_tree.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kReloadInterval{1};

std::string_view view_text(ByteView bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

bool is_same_file(const fs::path& path, const fs::path& other) {
  std::error_code error;
  return equivalent(path, other, error);
}

void replace_link(const fs::path& target, const fs::path& path) {
  remove(path);
  link_or_copy_file(target, path);
}

}  // namespace

CheckpointStore::CheckpointStore(fs::path path, std::uint64_t identifier)
    : path_(std::move(path)), identifier_(identifier) {
  load_manifest();
}

void CheckpointStore::load_manifest() try {
  std::optional<CheckpointManifest> manifest = read_checkpoint_manifest(path_);
  const auto has_file = [&](const CheckpointFile& file) { return exists(get_file_path(file.id)); };
  if (manifest && manifest->identifier == identifier_ && std::ranges::all_of(manifest->files, has_file)) {
    for (const ContentId& id : unreadable_ids_) std::ignore = try_read_file(get_file_path(id));
    const std::scoped_lock lock(manifest_mutex_);
    manifest_ = std::make_shared<CheckpointManifest>(std::move(*manifest));
    unreadable_ids_.clear();
  }
  reload_time_.reset();
} catch (const std::system_error& error) {
  schedule_reload(error);
}

void CheckpointStore::schedule_reload(const std::system_error& error) {
  if (!reload_time_) print_diagnostic("peerex: warning: {}; the file is kept, and will be read again\n", error.what());
  reload_time_ = std::chrono::steady_clock::now() + kReloadInterval;
}

void CheckpointStore::reload_unreadable_checkpoint() {
  const std::scoped_lock lock(change_mutex_);
  if (reload_time_ && *reload_time_ <= std::chrono::steady_clock::now()) load_manifest();
}

std::shared_ptr<const CheckpointManifest> CheckpointStore::get_manifest() const {
  const std::scoped_lock lock(manifest_mutex_);
  return manifest_;
}

std::optional<CheckpointInfo> CheckpointStore::find_checkpoint() const {
  const auto manifest = get_manifest();
  return manifest ? std::optional(manifest->info) : std::nullopt;
}

std::uint64_t CheckpointStore::get_previous_log_index() const {
  const std::scoped_lock lock(manifest_mutex_);
  return previous_manifest_ ? previous_manifest_->info.log_index : 0;
}

fs::path CheckpointStore::get_file_path(const ContentId& id) const { return path_ / format_content_id(id); }

std::optional<std::string> CheckpointStore::read_file(const fs::path& path) const {
  const auto manifest = get_manifest();
  const CheckpointFile* const file = manifest ? manifest->find_file(path.native()) : nullptr;
  return file != nullptr ? std::optional(peerex::read_file(get_file_path(file->id))) : std::nullopt;
}

void CheckpointStore::add_checkpoint(CheckpointInfo info, const fs::path& directory,
                                     const std::vector<std::string>& paths) {
  const std::scoped_lock lock(change_mutex_);
  if (info <= find_checkpoint()) return;
  create_durable_directories(path_);
  std::map<std::string, CheckpointFile> known_files;
  if (const auto previous = get_manifest()) {
    for (const CheckpointFile& file : previous->files) known_files[file.path] = file;
  }
  CheckpointManifest manifest{identifier_, info};
  for (const std::string& path : paths) {
    CheckpointFile& file = manifest.files.emplace_back(known_files[path]);
    if (is_same_file(directory / path, get_file_path(file.id))) continue;
    const fs::path link_path = path_ / "link.tmp";
    replace_link(directory / path, link_path);
    if (!is_same_file(directory / path, link_path)) sync_file(link_path);
    const StateBytes content = read_file_bytes(link_path);
    file = {path, compute_content_id(content), content.size()};
    // Earlier runs keep links to the stored file, so replacing it at each start would keep one copy for each run.
    const bool is_stored =
        info.time_ns == -kNever && try_read_redundant_file(get_file_path(file.id)) == view_text(content);
    if (!is_stored) rename(link_path, get_file_path(file.id));
  }
  install_manifest(std::move(manifest));
}

bool CheckpointStore::copy_checkpoint(const CheckpointManifest& manifest, const FileSource& source) {
  const std::scoped_lock lock(change_mutex_);
  if (manifest.identifier != identifier_ || !manifest.has_confined_paths()) return false;
  if (manifest.info <= find_checkpoint()) return true;
  create_durable_directories(path_);
  for (const CheckpointFile& file : manifest.files) {
    if (!unreadable_ids_.contains(file.id) && exists(get_file_path(file.id))) continue;
    const std::optional<StateBytes> content = source(file);
    if (!content || compute_content_id(*content) != file.id) return false;
    replace_file(get_file_path(file.id), view_text(*content), get_checkpoint_file_mode(file.path));
    unreadable_ids_.erase(file.id);
  }
  install_manifest(manifest);
  return true;
}

std::optional<CheckpointInfo> CheckpointStore::restore_checkpoint(const fs::path& directory) {
  const std::scoped_lock lock(change_mutex_);
  const auto manifest = get_manifest();
  if (!manifest) return std::nullopt;
  std::set<fs::path> directories;
  for (const CheckpointFile& file : manifest->files) {
    const fs::path path = directory / file.path;
    if (directories.insert(path.parent_path()).second) create_durable_directories(path.parent_path());
    replace_link(get_file_path(file.id), path);
    if (!is_same_file(path, get_file_path(file.id))) sync_file(path);
    if (get_checkpoint_file_mode(file.path) == 0600) permissions(path, fs::perms::owner_read | fs::perms::owner_write);
  }
  for (const fs::path& path : directories) sync_directory(path);
  return manifest->info;
}

void CheckpointStore::discard_checkpoint() {
  const std::scoped_lock lock(change_mutex_);
  {
    const std::scoped_lock manifest_lock(manifest_mutex_);
    manifest_ = previous_manifest_ = nullptr;
  }
  reload_time_.reset();
  remove_all(path_);
}

std::optional<std::string> CheckpointStore::drop_damaged_checkpoint() {
  const std::scoped_lock lock(change_mutex_);
  const auto manifest = get_manifest();
  if (!manifest) return std::nullopt;
  std::optional<std::string> damaged_path;
  for (const CheckpointFile& file : manifest->files) {
    try {
      const std::optional<std::string> content = try_read_file(get_file_path(file.id));
      if (content && compute_content_id(std::as_bytes(std::span(*content))) == file.id) continue;
      remove(get_file_path(file.id));
    } catch (const std::system_error& error) {
      unreadable_ids_.insert(file.id);
      schedule_reload(error);
    }
    damaged_path = file.path;
  }
  const std::scoped_lock manifest_lock(manifest_mutex_);
  if (damaged_path) manifest_ = previous_manifest_ = nullptr;
  return damaged_path;
}

void CheckpointStore::install_manifest(CheckpointManifest manifest) {
  write_checkpoint_manifest(path_, manifest);
  reload_time_.reset();
  unreadable_ids_.clear();
  std::set<fs::path> kept_paths{path_ / kCheckpointManifestName};
  {
    const std::scoped_lock lock(manifest_mutex_);
    previous_manifest_ = std::exchange(manifest_, std::make_shared<CheckpointManifest>(std::move(manifest)));
  }
  for (const auto& kept_manifest : {manifest_, previous_manifest_ ? previous_manifest_ : manifest_}) {
    for (const CheckpointFile& file : kept_manifest->files) kept_paths.insert(get_file_path(file.id));
  }
  for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(path_), {})) {
    if (!kept_paths.contains(path)) remove(path);
  }
}

}  // namespace peerex
