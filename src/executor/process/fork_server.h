#pragma once

#include <sys/types.h>

#include "executor/process/child_process.h"

// The processes behind ProcessSupervisor.

namespace peerex {

enum class ForkServerAction : std::uint32_t {
  kStart,
  kPublishTable,
  kKill,
  kPause,
  kResume,
  kSuspendStop,
  kRestoreStop
};

/// The server answers every command except kStart and kPublishTable with one byte, once the command has taken effect.
struct ForkServerCommand {
  ForkServerAction action;
  std::uint32_t child_index;
  std::uint64_t argument;
};

/// Serves commands from `socket` until its end of file, then kills and reaps its children and exits.
[[noreturn]] void run_fork_server(const SupervisorOptions& options, ChildStatus* statuses, int socket, pid_t parent_id);

}  // namespace peerex
