#pragma once

#include <array>
#include <string>

#include "core/bytes.h"

// XXH3 checksums. They detect damage and editing, but they have no key, so they do not prove authorship.

namespace peerex {

/// The sum of the 128-bit hashes of a set of streams, which therefore does not depend on their order.
struct HistoryDigest {
  std::array<std::uint64_t, 2> words{};

  void add(const HistoryDigest& other) { words = {words[0] + other.words[0], words[1] + other.words[1]}; }
  /// Returns 32 hexadecimal digits.
  [[nodiscard]] std::string format_text() const;
};

/// Hashes the rows of one stream. The result does not depend on how they are divided among add_bytes() calls.
class StreamHasher {
 public:
  StreamHasher();
  void add_bytes(ByteView bytes);
  [[nodiscard]] HistoryDigest get_digest() const;

  template <typename Archive>
  void serialize(Archive& archive);

 private:
  /// An XXH3_state_t, whose header only the source file includes.
  alignas(64) std::array<std::byte, 576> state_{};
};

[[nodiscard]] std::uint64_t compute_block_checksum(ByteView bytes);
/// Returns the 32 hexadecimal digits that xxh128sum prints.
[[nodiscard]] std::string compute_checksum_text(ByteView bytes);
[[nodiscard]] std::string compute_checksum_text(std::string_view text);

}  // namespace peerex
