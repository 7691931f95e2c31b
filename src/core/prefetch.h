#pragma once

#include "core/bytes.h"

namespace peerex {

inline constexpr std::size_t kCacheLineBytes = 64;

inline void prefetch_for_write(const void* address) { __builtin_prefetch(address, 1); }

inline void prefetch_bytes(ByteView bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes)
    __builtin_prefetch(bytes.data() + offset);
  if (!bytes.empty()) __builtin_prefetch(&bytes.back());
}

}  // namespace peerex
