#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <string_view>

// Finds and ends a process that no longer runs, although its parent has had no notice of a stop.

namespace peerex {

/// Longer than the default timeout after which other hosts take a stalled plant over.
inline constexpr std::chrono::seconds kHangTimeout{8};

/// The states of proc_pid_stat(5) that count as blocked. Waits for a core (R) or for a file system (D, or S in one of
/// its calls) never do, so an overloaded machine changes no result.
inline constexpr std::string_view kSleepingOrStoppedStates = "STt";
inline constexpr std::string_view kTracingStopStates = "t";

/// Watches one process during one wait for it.
class HangDetector {
 public:
  explicit HangDetector(std::string_view blocked_states = kSleepingOrStoppedStates) : blocked_states_(blocked_states) {}

  /// Call it at intervals of well under a second. Returns true once the main thread of `process_id` has been blocked,
  /// without waking, for kHangTimeout. Time for which the caller itself did not run does not count.
  [[nodiscard]] bool is_hung(pid_t process_id);

 private:
  using Clock = std::chrono::steady_clock;

  std::string_view blocked_states_;
  Clock::time_point sample_time_ = Clock::now();
  Clock::duration blocked_duration_{};
  std::uint64_t switch_count_ = 0;
};

/// Returns once a child that has been sent SIGKILL has ended. While a debugger is attached, the child cannot be reaped,
/// and stays a zombie that a later waitpid() reports.
void reap_killed_child(pid_t process_id);

}  // namespace peerex
