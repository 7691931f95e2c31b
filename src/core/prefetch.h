#pragma once

#include "core/bytes.h"

namespace peerex {

inline constexpr std::size_t kCacheLineBytes = 64;

// GCC deletes calls of a function whose only effect is __builtin_prefetch(). The empty statement prevents that.
inline void prefetch_for_read(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

inline void prefetch_for_write(const void* address) {
  __builtin_prefetch(address, 1);
  asm volatile("");
}

inline void prefetch_bytes(ByteView bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes)
    prefetch_for_read(bytes.data() + offset);
  if (!bytes.empty()) prefetch_for_read(&bytes.back());
}

}  // namespace peerex
