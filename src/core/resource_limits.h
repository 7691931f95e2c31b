#pragma once

#include <sys/resource.h>

namespace peerex {

/// Raises the soft limit of this process's file descriptors to the hard limit.
inline void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace peerex
