#pragma once

#include <functional>

#include "operator/gateway/front_end.h"

namespace peerex {

/// Runs `task` on a new thread while the event loop continues, or on the caller's thread if the system refuses one.
/// Rethrows its exception. Destroying the coroutine waits for the task.
[[nodiscard]] Awaitable<void> run_in_worker_thread(std::function<void()> task);

}  // namespace peerex
