#pragma once

#include <array>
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

/// Call it after fork() if the forking thread may have called a plug-in, because its watchdog is not inherited.
void discard_inherited_watchdog();

}  // namespace peerex
