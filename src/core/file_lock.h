#pragma once

#include <chrono>

#include "core/file.h"

namespace peerex {

/// The node processes of a killed or interrupted run hold its locks until the last has exited.
inline constexpr std::chrono::seconds kLockTimeout{3};

enum class LockMode : std::uint8_t { kShared, kExclusive };

/// Locks `file` with flock(2). Returns false if another lock still conflicts after `timeout`.
[[nodiscard]] bool try_lock_file(const FileDescriptor& file, LockMode mode, std::chrono::milliseconds timeout);

}  // namespace peerex
