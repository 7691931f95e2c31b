#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>

namespace peerex {

static_assert(std::endian::native == std::endian::little, "wire and file formats are little-endian");

using ByteView = std::span<const std::byte>;

template <typename Value>
[[nodiscard]] ByteView get_bytes(const Value& value) {
  static_assert(std::is_trivially_copyable_v<Value>);
  return std::as_bytes(std::span(&value, 1));
}

/// Both addresses are within one object.
[[nodiscard]] inline std::size_t get_byte_offset(const void* base, const void* address) {
  return static_cast<const std::byte*>(address) - static_cast<const std::byte*>(base);
}

/// Reads a value from memory of any alignment.
template <typename Value>
[[nodiscard]] Value load_value(const std::byte* source) {
  static_assert(std::is_trivially_copyable_v<Value>);
  Value value;
  std::memcpy(&value, source, sizeof value);
  return value;
}

/// `previous_crc` is the checksum of the bytes that precede `bytes`.
[[nodiscard]] std::uint32_t compute_crc32c(ByteView bytes, std::uint32_t previous_crc = 0);

}  // namespace peerex
