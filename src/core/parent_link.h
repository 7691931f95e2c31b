#pragma once

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

namespace peerex {

/// Makes a forked process end with its parent, or exits if `parent_id` has already ended.
/// SIGKILL also ends a stopped process, and needs no code to run in the parent.
inline void link_to_parent(pid_t parent_id) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent_id) _exit(EXIT_FAILURE);
}

}  // namespace peerex
