#pragma once

#include <cstddef>
#include <cstdint>

namespace peerex {

/// Requests, for writing, the cache lines that hold the first LineCount * 64 bytes from `address` onwards. The range
/// need not be valid memory.
template <std::size_t LineCount = 1>
[[gnu::always_inline]] inline void prefetch_lines(const void* address) {
  for (std::size_t line = 0; line < LineCount; ++line) {
    __builtin_prefetch(static_cast<const char*>(address) + 64 * line, 1);
  }
}

}  // namespace peerex
