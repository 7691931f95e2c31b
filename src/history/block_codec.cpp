#include "history/block_codec.h"

#include <zstd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <memory>

#include "core/error.h"

namespace peerex {
namespace {

using Word = std::uint64_t;
using Residuals = std::array<Word, kMaxBlockRowCount>;
using Plane = std::array<std::byte, kMaxBlockRowCount>;
using Planes = std::array<Plane, sizeof(Word)>;

/// The planes are either noise or long runs, so slower levels gain little.
constexpr int kZstdLevel = -50;
/// The first value, the stride and the mask of the byte planes that follow.
constexpr std::size_t kColumnHeaderBytes = 2 * sizeof(Word) + 1;
constexpr std::size_t kMaxColumnsBytes = kMaxRowBytes / sizeof(Word) * (kColumnHeaderBytes + sizeof(Residuals));
static_assert(ZSTD_COMPRESSBOUND(kMaxColumnsBytes) <= kMaxEncodedBlockBytes);
static_assert(std::endian::native == std::endian::little);

struct Workspace {
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compressor{ZSTD_createCCtx(), &ZSTD_freeCCtx};
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> decompressor{ZSTD_createDCtx(), &ZSTD_freeDCtx};
  std::array<std::byte, kMaxColumnsBytes> columns;
  std::array<std::byte, kMaxEncodedBlockBytes> block;
};

Workspace& get_workspace() {
  thread_local const auto workspace = std::make_unique_for_overwrite<Workspace>();
  return *workspace;
}

Word encode_zigzag(Word value) { return (value << 1) ^ (0 - (value >> 63)); }
Word decode_zigzag(Word value) { return (value >> 1) ^ (0 - (value & 1)); }

// The compiler turns these two loops into vector shuffles, which handle all eight planes in one pass.

void split_planes(const Residuals& words, std::size_t row_count, Planes& __restrict planes) {
  const auto* const bytes = reinterpret_cast<const std::byte*>(words.data());
  for (std::size_t row = 0; row < row_count; ++row) {
    for (std::size_t plane = 0; plane < sizeof(Word); ++plane) planes[plane][row] = bytes[row * sizeof(Word) + plane];
  }
}

void join_planes(std::array<const std::byte*, sizeof(Word)> planes, std::size_t row_count,
                 Residuals& __restrict words) {
  auto* const bytes = reinterpret_cast<std::byte*>(words.data());
  for (std::size_t row = 0; row < row_count; ++row) {
    for (std::size_t plane = 0; plane < sizeof(Word); ++plane) bytes[row * sizeof(Word) + plane] = planes[plane][row];
  }
}

/// Returns the end of the encoded column.
std::byte* encode_column(const std::byte* column, std::size_t row_size, std::size_t row_count, std::byte* output) {
  const auto first = load_value<Word>(column);
  const Word stride = row_count > 1 ? load_value<Word>(column + row_size) - first : 0;
  Residuals residuals;
  Word used_bits = 0;
  Word previous = first - stride;
  for (std::size_t row = 0; row < row_count; ++row) {
    const auto value = load_value<Word>(column + row * row_size);
    residuals[row] = encode_zigzag(value - previous - stride);
    used_bits |= residuals[row];
    previous = value;
  }

  std::memcpy(output, &first, sizeof first);
  std::memcpy(output + sizeof first, &stride, sizeof stride);
  std::byte& plane_mask = output[kColumnHeaderBytes - 1] = std::byte{0};
  output += kColumnHeaderBytes;
  if (used_bits == 0) return output;
  Planes planes;
  split_planes(residuals, row_count, planes);
  for (unsigned plane = 0; plane < sizeof(Word); ++plane) {
    if ((used_bits >> 8 * plane & 0xff) == 0) continue;
    plane_mask |= std::byte{1} << plane;
    output = std::copy_n(planes[plane].data(), row_count, output);
  }
  return output;
}

/// Consumes one column from the front of `input`.
bool decode_column(ByteView& input, std::size_t row_size, std::size_t row_count, std::byte* column) {
  if (input.size() < kColumnHeaderBytes) return false;
  const auto stride = load_value<Word>(input.data() + sizeof(Word));
  Word value = load_value<Word>(input.data()) - stride;
  const auto plane_mask = std::to_integer<unsigned>(input[kColumnHeaderBytes - 1]);
  input = input.subspan(kColumnHeaderBytes);
  if (input.size() < std::popcount(plane_mask) * row_count) return false;

  if (plane_mask == 0) {
    for (std::size_t row = 0; row < row_count; ++row) {
      value += stride;
      std::memcpy(column + row * row_size, &value, sizeof value);
    }
    return true;
  }
  static constexpr Plane kZeroPlane{};
  std::array<const std::byte*, sizeof(Word)> planes{};
  for (unsigned plane = 0; plane < sizeof(Word); ++plane) {
    const bool is_stored = (plane_mask >> plane & 1) != 0;
    planes[plane] = is_stored ? input.data() : kZeroPlane.data();
    if (is_stored) input = input.subspan(row_count);
  }
  Residuals residuals;
  join_planes(planes, row_count, residuals);
  for (std::size_t row = 0; row < row_count; ++row) {
    value += stride + decode_zigzag(residuals[row]);
    std::memcpy(column + row * row_size, &value, sizeof value);
  }
  return true;
}

}  // namespace

ByteView encode_block(ByteView rows, std::size_t row_size) {
  Workspace& workspace = get_workspace();
  std::byte* end = workspace.columns.data();
  for (std::size_t offset = 0; offset < row_size; offset += sizeof(Word)) {
    end = encode_column(rows.data() + offset, row_size, rows.size() / row_size, end);
  }
  const std::size_t size = ZSTD_compressCCtx(workspace.compressor.get(), workspace.block.data(), workspace.block.size(),
                                             workspace.columns.data(), end - workspace.columns.data(), kZstdLevel);
  check_invariant(ZSTD_isError(size) == 0, "ZSTD_compressCCtx failed although the output holds ZSTD_COMPRESSBOUND");
  return {workspace.block.data(), size};
}

bool decode_block(ByteView block, std::size_t row_size, std::span<std::byte> rows) {
  Workspace& workspace = get_workspace();
  const std::size_t size = ZSTD_decompressDCtx(workspace.decompressor.get(), workspace.columns.data(),
                                               workspace.columns.size(), block.data(), block.size());
  if (ZSTD_isError(size) != 0) return false;
  ByteView input(workspace.columns.data(), size);
  for (std::size_t offset = 0; offset < row_size; offset += sizeof(Word)) {
    if (!decode_column(input, row_size, rows.size() / row_size, rows.data() + offset)) return false;
  }
  return input.empty();
}

std::size_t find_block_size(ByteView bytes) {
  const std::size_t size = ZSTD_findFrameCompressedSize(bytes.data(), bytes.size());
  return ZSTD_isError(size) != 0 ? 0 : size;
}

}  // namespace peerex
