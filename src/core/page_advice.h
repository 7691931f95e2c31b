#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <memory>

#include "core/bytes.h"

namespace peerex {

/// Best effort: calls madvise(2) for the pages that lie wholly inside `bytes`.
inline void advise_pages(ByteView bytes, int advice) {
  const auto page_size = static_cast<std::size_t>(getpagesize());
  void* start = const_cast<std::byte*>(bytes.data());
  std::size_t size = bytes.size();
  if (std::align(page_size, page_size, start, size) != nullptr) madvise(start, size - size % page_size, advice);
}

}  // namespace peerex
