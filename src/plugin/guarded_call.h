#pragma once

#include <array>
#include <atomic>
#include <string_view>

#include "core/plugin_failure.h"
#include "plugin/library.h"

namespace peerex {

/// The exit status of a process whose plug-in has failed. It is also the program's status for no verdict.
inline constexpr int kPluginFailureStatus = 3;

/// The arguments and results of one call of a plug-in.
struct PluginCall {
  peerex_regulator_input input{};
  bool is_reset = false;
  /// The argument of a reset, and the result of a step.
  double command = 0;
  /// The elements beyond the plug-in's own stay 0 unless it overruns them.
  std::array<double, kMaxPluginStateCount + 14> state{};
};

/// Names the plug-in and `caller_name` on standard error and in the failure log, and ends the process with
/// kPluginFailureStatus. Async-signal-safe.
[[noreturn]] void report_plugin_failure(const PluginLibrary& library, std::string_view caller_name,
                                        PluginFailure failure, std::string_view detail = {});

/// Calls the plug-in in this thread. If it crashes, hangs, calls exit() or gives an invalid result, calls
/// report_plugin_failure().
void call_plugin(const PluginLibrary& library, std::string_view caller_name, PluginCall& call);

/// For a child process with one thread of its own. Its first call of a plug-in stores the library in `marker`, which is
/// in memory that the parent shares. The marker is cleared if that thread or its watchdog ends the process, so a
/// process that ends with the marker set has failed in a thread or a signal handler of the plug-in.
void set_plugin_marker(std::atomic<const PluginLibrary*>& marker);

/// For the parent of such a process. Logs the failure like report_plugin_failure(), and returns true, if `wait_status`
/// is that of a crash or an exit.
[[nodiscard]] bool log_plugin_termination(const PluginLibrary& library, std::string_view caller_name, int wait_status);

/// Call it after fork() if the forking thread may have called a plug-in, because its watchdog is not inherited.
void discard_inherited_watchdog();

}  // namespace peerex
