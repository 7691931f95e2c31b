#pragma once

#include <sys/resource.h>

#include <cstddef>

namespace peerex {

/// Raises the soft limit of this process's file descriptors to the hard limit.
inline void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

[[nodiscard]] inline std::size_t get_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

/// Returns how many connections of clients the simulator's process may hold. The other descriptors are for its files.
[[nodiscard]] inline std::size_t get_max_client_connection_count() { return get_open_file_limit() / 2; }

}  // namespace peerex
