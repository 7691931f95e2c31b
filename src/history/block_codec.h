#pragma once

#include <cstddef>
#include <span>

#include "core/bytes.h"

// A block is up to kMaxBlockRowCount consecutive rows of one stream. docs/formats.md describes the encoding, and
// journal/history-encoding.md compares it with the alternatives.

namespace peerex {

inline constexpr std::size_t kMaxBlockRowCount = 512;
inline constexpr std::size_t kMaxRowBytes = 128;
inline constexpr std::size_t kMaxEncodedBlockBytes = kMaxBlockRowCount * kMaxRowBytes + 1024;

/// Requires 1 to kMaxBlockRowCount rows, and a `row_size` that is a multiple of 8 and at most kMaxRowBytes.
/// The result is valid until the calling thread encodes another block.
[[nodiscard]] ByteView encode_block(ByteView rows, std::size_t row_size);

/// Fills `rows`, which has the same requirements. Returns false if `block` does not encode exactly that many rows.
[[nodiscard]] bool decode_block(ByteView block, std::size_t row_size, std::span<std::byte> rows);

/// Returns the size of the block that begins `bytes`, or 0 if they begin with no whole block.
[[nodiscard]] std::size_t find_block_size(ByteView bytes);

}  // namespace peerex
