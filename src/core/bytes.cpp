#include "core/bytes.h"

#include <isa-l/crc.h>

#include <bit>

namespace peerex {

static_assert(std::endian::native == std::endian::little, "wire and file formats are little-endian");

std::uint32_t compute_crc32c(ByteView bytes, std::uint32_t previous_crc) {
  // ISA-L declares the buffer non-const but only reads it.
  auto* data = const_cast<unsigned char*>(reinterpret_cast<const unsigned char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous_crc);
}

}  // namespace peerex
