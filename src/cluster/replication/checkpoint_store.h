#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "cluster/replication/checkpoint_manifest.h"

namespace peerex {

/// One host's newest checkpoint of a station: a manifest, and files that are named by their checksums. Thread-safe.
/// Errors of the disk throw std::system_error.
class CheckpointStore {
 public:
  /// Returns the content of a file, or nullopt if it is not available.
  using FileSource = std::function<std::optional<StateBytes>(const CheckpointFile&)>;

  /// A stored checkpoint with another `identifier` counts as absent.
  CheckpointStore(std::filesystem::path path, std::uint64_t identifier);

  [[nodiscard]] std::shared_ptr<const CheckpointManifest> get_manifest() const;
  [[nodiscard]] std::optional<CheckpointInfo> find_checkpoint() const;
  /// Returns the log index of the checkpoint before the newest, or 0.
  [[nodiscard]] std::uint64_t get_previous_log_index() const;
  /// The files of the checkpoint before the newest remain too, for transfers that are in progress.
  [[nodiscard]] std::filesystem::path get_file_path(const ContentId& id) const;

  /// Returns the content of the checkpoint's file `path`, unverified, or nullopt if it has none.
  [[nodiscard]] std::optional<std::string> read_file(const std::filesystem::path& path) const;

  /// A checkpoint with a file that cannot be read counts as absent, but stays. This takes it back once all can be read.
  /// It tries at most once a second.
  void reload_unreadable_checkpoint();

  // See Replication.
  void add_checkpoint(CheckpointInfo info, const std::filesystem::path& directory,
                      const std::vector<std::string>& paths);
  [[nodiscard]] std::optional<CheckpointInfo> restore_checkpoint(const std::filesystem::path& directory);
  void discard_checkpoint();
  [[nodiscard]] std::optional<std::string> drop_damaged_checkpoint();

  /// Makes `manifest` this host's, unless it has a newer one, and takes the files that it lacks from `source`. Returns
  /// false if one is not available or has a wrong checksum; the others remain for the next attempt.
  [[nodiscard]] bool copy_checkpoint(const CheckpointManifest& manifest, const FileSource& source);

 private:
  // These require change_mutex_.
  void load_manifest();
  void schedule_reload(const std::system_error& error);
  void install_manifest(CheckpointManifest manifest);

  std::filesystem::path path_;
  std::uint64_t identifier_;
  /// Held for each change or use of the files.
  std::mutex change_mutex_;
  /// Set after a read error, while there is no manifest_.
  std::optional<std::chrono::steady_clock::time_point> reload_time_;
  /// A transfer replaces these files.
  std::set<ContentId> unreadable_ids_;
  mutable std::mutex manifest_mutex_;
  std::shared_ptr<const CheckpointManifest> manifest_;
  std::shared_ptr<const CheckpointManifest> previous_manifest_;
};

}  // namespace peerex
