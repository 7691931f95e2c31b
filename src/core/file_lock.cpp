#include "core/file_lock.h"

#include <sys/file.h>

#include <thread>

namespace peerex {

bool try_lock_file(const FileDescriptor& file, LockMode mode, std::chrono::milliseconds timeout) {
  constexpr std::chrono::milliseconds kRetryInterval{10};
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (flock(file.get(), (mode == LockMode::kShared ? LOCK_SH : LOCK_EX) | LOCK_NB) != 0) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kRetryInterval);
  }
  return true;
}

}  // namespace peerex
