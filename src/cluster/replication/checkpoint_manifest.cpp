#include "cluster/replication/checkpoint_manifest.h"

#include <algorithm>

#include "core/file.h"
#include "core/state_archive.h"
#include "history/checksum.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

/// The file is this many digits of checksum, and a CheckpointManifest.
constexpr std::size_t kChecksumSize = 32;

}  // namespace

const CheckpointFile* CheckpointManifest::find_file(std::string_view path) const {
  const auto file = std::ranges::find(files, path, &CheckpointFile::path);
  return file != files.end() ? &*file : nullptr;
}

bool CheckpointManifest::has_confined_paths() const {
  return std::ranges::all_of(files, [](const CheckpointFile& file) {
    const fs::path path = file.path;
    return path.is_relative() && path.has_filename() && std::ranges::count(path, "..") == 0;
  });
}

unsigned get_checkpoint_file_mode(std::string_view path) {
  return path.ends_with(".checkpoint") || path.find("operator/audit/") != std::string_view::npos ? 0600 : 0666;
}

std::optional<CheckpointManifest> read_checkpoint_manifest(const fs::path& store_directory) {
  const std::string text = try_read_file(store_directory / kCheckpointManifestName).value_or("");
  const ByteView content = std::as_bytes(std::span(text)).subspan(std::min(kChecksumSize, text.size()));
  if (!text.starts_with(compute_checksum_text(content))) return std::nullopt;
  CheckpointManifest manifest;
  load_state_bytes(content, manifest);
  if (!manifest.has_confined_paths()) return std::nullopt;
  return manifest;
}

void write_checkpoint_manifest(const fs::path& store_directory, const CheckpointManifest& manifest) {
  sync_directory(store_directory);
  const StateBytes content = save_state_bytes(manifest);
  replace_file_durably(
      store_directory / kCheckpointManifestName,
      compute_checksum_text(content).append(reinterpret_cast<const char*>(content.data()), content.size()));
}

}  // namespace peerex
