#pragma once

#include <csignal>
#include <cstddef>
#include <span>

namespace peerex {

/// A store to a shared mapping of a file raises SIGBUS if the file system refuses it, as a full copy-on-write one does.
/// While a guard exists, the mapping instead becomes private, with its content, and the file keeps that instant's.
class MappingGuard {
 public:
  /// `mapping` starts at offset 0 of `file`. Both outlive the guard.
  MappingGuard(std::span<std::byte> mapping, int file);
  MappingGuard(const MappingGuard&) = delete;
  MappingGuard& operator=(const MappingGuard&) = delete;
  ~MappingGuard();

  [[nodiscard]] bool is_shared() const;

  struct Slot;

 private:
  /// Null if the process has too many guards.
  Slot* slot_ = nullptr;
};

/// Returns true if a guard has removed the cause of the signal. Any later handler of SIGBUS must then return.
[[nodiscard]] bool recover_from_bus_error(const siginfo_t& info);

}  // namespace peerex
