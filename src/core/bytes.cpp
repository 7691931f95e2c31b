#include "core/bytes.h"

#include <isa-l/crc.h>

#ifdef __SSE4_2__
#include <nmmintrin.h>
#endif

namespace peerex {
namespace {

#ifdef __SSE4_2__
/// Covers every control frame. ISA-L's vector kernels gain only on longer input; see journal/frame-cost.md.
constexpr std::size_t kMaxScalarCrcBytes = 320;

std::uint32_t update_scalar_crc(std::uint64_t crc, ByteView bytes) {
  const auto add_words = [&](std::size_t word_count) {
    for (std::size_t index = 0; index < word_count; ++index)
      crc = _mm_crc32_u64(crc, load_value<std::uint64_t>(&bytes[index * sizeof(std::uint64_t)]));
    bytes = bytes.subspan(word_count * sizeof(std::uint64_t));
  };
  while (bytes.size() >= 4 * sizeof(std::uint64_t)) add_words(4);
  if (bytes.size() >= 2 * sizeof(std::uint64_t)) add_words(2);
  if (bytes.size() >= sizeof(std::uint64_t)) add_words(1);
  if (bytes.size() >= sizeof(std::uint32_t)) {
    crc = _mm_crc32_u32(crc, load_value<std::uint32_t>(bytes.data()));
    bytes = bytes.subspan(sizeof(std::uint32_t));
  }
  for (const std::byte byte : bytes) crc = _mm_crc32_u8(crc, std::to_integer<std::uint8_t>(byte));
  return crc;
}
#endif

}  // namespace

std::uint32_t compute_crc32c(ByteView bytes, std::uint32_t previous_crc) {
#ifdef __SSE4_2__
  if (bytes.size() <= kMaxScalarCrcBytes) return ~update_scalar_crc(~previous_crc, bytes);
#endif
  // ISA-L declares the input without const, but only reads it.
  auto* const data = const_cast<unsigned char*>(reinterpret_cast<const unsigned char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous_crc);
}

}  // namespace peerex
