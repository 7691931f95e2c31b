#pragma once

#include <array>
#include <string_view>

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
  std::array<double, kMaxPluginStateCount> state{};
};

/// Calls the plug-in in this thread. If it crashes, hangs, calls exit() or gives an invalid result, names it and
/// `caller_name` on standard error and in the failure log, and ends the process with kPluginFailureStatus.
void call_plugin(const PluginLibrary& library, std::string_view caller_name, PluginCall& call);

/// Call it after fork() if the forking thread may have called a plug-in, because its watchdog is not inherited.
void discard_inherited_watchdog();

}  // namespace peerex
