#pragma once

#include <chrono>

// A paused gateway's process is stopped. When it continues, its servers can run before its next step does.

namespace peerex {

/// Call it once, on the step thread, after the servers' thread has started. SIGCONT is then handled on that thread,
/// and so before it serves another request.
void install_resume_handler();

/// Returns when this process last received SIGCONT, or the clock's epoch.
[[nodiscard]] std::chrono::steady_clock::time_point get_resume_time();

/// On the servers' thread, prevents a send that a stop of the process has separated from the decision to send.
class SendGuard {
 public:
  SendGuard() = default;
  SendGuard(SendGuard&&) = delete;
  ~SendGuard();

  /// Shuts `socket` down for sending if SIGCONT has arrived since `decision_time`, or arrives while a guard exists.
  static void watch_socket(int socket, std::chrono::steady_clock::time_point decision_time);
};

}  // namespace peerex
