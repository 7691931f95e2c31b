#pragma once

#include <algorithm>
#include <cstdlib>

#include "core/bytes.h"
#include "core/state_archive_fwd.h"

// Random bytes end at a state's first length or checksum. So these fuzzers' input is a list of changes to a valid
// state.

namespace peerex {

struct StatePatch {
  /// Modulo the size of the state, so a negative one counts from its end.
  std::int32_t offset;
  /// Bits 0 to 2: the number of bytes minus 1. Bit 3: the bytes are added to those of the state, and do not replace
  /// them.
  std::uint32_t flags;
  std::array<std::uint8_t, 8> bytes;
};

/// `patches` is an array of StatePatch.
[[nodiscard]] inline StateBytes apply_patches(StateBytes state, ByteView patches) {
  for (; patches.size() >= sizeof(StatePatch) && !state.empty(); patches = patches.subspan(sizeof(StatePatch))) {
    const auto patch = load_value<StatePatch>(patches.data());
    const std::ptrdiff_t size = std::ssize(state);
    const std::span target = std::span(state).subspan((patch.offset % size + size) % size);
    for (std::size_t index = 0; index < std::min<std::size_t>((patch.flags & 7) + 1, target.size()); ++index) {
      const int base = (patch.flags & 8) != 0 ? std::to_integer<int>(target[index]) : 0;
      target[index] = static_cast<std::byte>(base + patch.bytes[index]);
    }
  }
  return state;
}

/// With PEEREX_FUZZ_STEPS set, a state that loads is also run. Build with -fno-sanitize=signed-integer-overflow for
/// that: loading validates what addresses memory, and accepts any value of a counter.
[[nodiscard]] inline bool are_steps_fuzzed() { return std::getenv("PEEREX_FUZZ_STEPS") != nullptr; }

}  // namespace peerex
