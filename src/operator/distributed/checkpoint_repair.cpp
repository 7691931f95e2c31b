#include "operator/distributed/checkpoint_repair.h"

#include "history/checksum.h"
#include "simulator/runner/restore_point.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

/// A second name of inputs.toml, which is the mark of its repair.
constexpr const char* kRepairedInputsPath = "operator/repaired_inputs.toml";

/// A checkpoint's header has the checksum of its inputs as text, in every release.
bool is_saved_with_inputs(const fs::path& store_directory, const CheckpointManifest& manifest, std::string_view text) {
  return std::ranges::any_of(manifest.files, [&](const CheckpointFile& file) {
    return file.path.ends_with(".checkpoint") &&
           try_read_file(store_directory / format_content_id(file.id)).value_or("").find(compute_checksum_text(text)) !=
               std::string::npos;
  });
}

}  // namespace

void repair_checkpoint(const PlantDirectory& directory) try {
  const fs::path store_directory = directory.get_state_directory() / "replication/replica-s1";
  std::optional<CheckpointManifest> manifest = read_checkpoint_manifest(store_directory);
  if (!manifest) return;
  const auto store_file = [&](const CheckpointFile& file, const std::string& content) {
    replace_file(store_directory / format_content_id(file.id), content, get_checkpoint_file_mode(file.path));
  };
  for (const CheckpointFile& file : manifest->files) {
    if (exists(store_directory / format_content_id(file.id))) continue;
    const std::optional<std::string> content = try_read_file(directory.get_path() / file.path);
    if (content && compute_content_id(std::as_bytes(std::span(*content))) == file.id) store_file(file, *content);
  }
  const auto inputs = std::ranges::find(manifest->files, get_run_inputs_path({}).string(), &CheckpointFile::path);
  const std::optional<std::string> text = try_read_file(get_run_inputs_path(directory.get_path()));
  if (inputs == manifest->files.end() || !text) return;
  const ContentId id = compute_content_id(std::as_bytes(std::span(*text)));
  if (id == inputs->id || !is_saved_with_inputs(store_directory, *manifest, *text)) return;
  *inputs = {inputs->path, id, text->size()};
  store_file(*inputs, *text);
  manifest->files.push_back({kRepairedInputsPath, id, text->size()});
  write_checkpoint_manifest(store_directory, *manifest);
} catch (const std::system_error& error) {
  if (!is_medium_error(error)) throw;
}

bool has_repaired_inputs(const CheckpointManifest& manifest) {
  return manifest.find_file(kRepairedInputsPath) != nullptr;
}

}  // namespace peerex
