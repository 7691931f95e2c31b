#pragma once

#include <optional>

#include "checkpoint/content_store.h"
#include "cluster/replication/checkpoint_info.h"

namespace peerex {

/// In the directory of a CheckpointStore. The name has the format's version.
inline constexpr const char* kCheckpointManifestName = "manifest-1";

struct CheckpointFile {
  /// Relative to the station's directory.
  std::string path;
  ContentId id{};
  std::uint64_t size = 0;
};

struct CheckpointManifest {
  /// See SharedState.
  std::uint64_t identifier = 0;
  CheckpointInfo info;
  std::vector<CheckpointFile> files;

  /// Returns null if there is none.
  [[nodiscard]] const CheckpointFile* find_file(std::string_view path) const;
  /// Returns whether no path leads out of the station's directory.
  [[nodiscard]] bool has_confined_paths() const;
};

/// Returns the mode of a new copy of `path`. Only its owner may read an audit log, which a checkpoint's file has too.
[[nodiscard]] unsigned get_checkpoint_file_mode(std::string_view path);

/// Returns nullopt if the file is missing or damaged. Throws std::system_error.
[[nodiscard]] std::optional<CheckpointManifest> read_checkpoint_manifest(const std::filesystem::path& store_directory);
/// First makes the names of the store's files durable.
void write_checkpoint_manifest(const std::filesystem::path& store_directory, const CheckpointManifest& manifest);

}  // namespace peerex
