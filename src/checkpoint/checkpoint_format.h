#pragma once

#include "checkpoint/checkpoint.h"
#include "core/error.h"

// A checkpoint as bytes, for a file or another host; docs/checkpoints.md has the format. The bytes are untrusted.

namespace peerex {

/// An intact checkpoint belongs to another program or to other inputs.
class ForeignCheckpointError : public InputError {
 public:
  using InputError::InputError;
};

/// The most that the sections of one checkpoint may hold together, uncompressed.
inline constexpr std::uint64_t kMaxCheckpointBytes = std::uint64_t{4} << 30;

/// Waits for checkpoint.disks. The result omits the contents that are in the store.
[[nodiscard]] StateBytes encode_checkpoint(const Checkpoint& checkpoint, int job_count = 1);

/// Verifies every checksum. The caller sets `contents` of the result. Throws StateError for damaged bytes, and
/// ForeignCheckpointError if another program wrote them.
[[nodiscard]] Checkpoint decode_checkpoint(ByteView bytes, int job_count = 1);

/// Likewise for a checkpoint of any program, of which only the time, the disks and sections of a fixed format are
/// usable.
[[nodiscard]] Checkpoint decode_any_checkpoint(ByteView bytes);

/// Returns Checkpoint::list_contents() from the header of a file. Throws as decode_checkpoint() and read_file_bytes().
[[nodiscard]] std::map<ContentId, std::uint64_t> read_content_list(const std::filesystem::path& path);

}  // namespace peerex
