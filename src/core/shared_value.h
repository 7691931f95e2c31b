#pragma once

#include <sys/mman.h>

#include <memory>

#include "core/error.h"
#include "core/file.h"

namespace peerex {

/// Returns a value-initialized object in memory that this process shares with the children that it forks later.
template <typename Value>
  requires std::is_trivially_destructible_v<Value>
[[nodiscard]] std::shared_ptr<Value> make_process_shared() {
  void* const memory = mmap(nullptr, sizeof(Value), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "mmap");
  return {new (memory) Value(), [](Value* value) { munmap(value, sizeof(Value)); }};
}

}  // namespace peerex
