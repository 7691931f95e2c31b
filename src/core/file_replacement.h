#pragma once

#include "core/file.h"

// The two steps of replace_file(), for content that depends on the new file.

namespace peerex {

/// Returns an empty temporary file beside `path`.
[[nodiscard]] FileDescriptor create_replacement_file(const std::filesystem::path& path, unsigned mode = 0666);
/// Writes `content` to `file`, which create_replacement_file() has returned for `path`, syncs it and renames it.
void commit_replacement_file(const std::filesystem::path& path, const FileDescriptor& file, std::string_view content);

}  // namespace peerex
