#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <type_traits>

namespace peerex {

/// Like syscall(2), but inline, and an error is returned as -errno. A node starts each step with an empty TLB, and the
/// way through the C library touches several more pages (journal/lockstep-speed.md).
template <typename... Arguments>
long invoke_system_call(long number, Arguments... arguments) {
  [[maybe_unused]] const auto to_word = []<typename Value>(Value value) -> long {
    if constexpr (std::is_pointer_v<Value>) {
      return reinterpret_cast<long>(value);
    } else {
      return static_cast<long>(value);
    }
  };
  const std::array<long, 6> words{to_word(arguments)...};
  const auto [first, second, third, fourth, fifth, sixth] = words;
#ifdef __x86_64__
  asm volatile("mov %4, %%r10; mov %5, %%r8; mov %6, %%r9; syscall"
               : "+a"(number)
               : "D"(first), "S"(second), "d"(third), "rme"(fourth), "rme"(fifth), "rme"(sixth)
               : "rcx", "r8", "r9", "r10", "r11", "memory");
  return number;
#else
  const long result = syscall(number, first, second, third, fourth, fifth, sixth);
  return result < 0 ? -errno : result;
#endif
}

}  // namespace peerex
