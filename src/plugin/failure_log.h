#pragma once

#include <string>
#include <string_view>

#include "core/plugin_failure.h"

// Carries the cause of a plug-in's failure from the process that it ended to the process that records it.

namespace peerex {

struct PluginFailureEntry {
  PluginFailure failure = PluginFailure::kNone;
  std::string cause;
};

/// Call it before the processes fork. Further calls do nothing.
void create_plugin_failure_log();

/// Async-signal-safe. Does nothing for an empty `cause`, or before create_plugin_failure_log().
void add_plugin_failure(std::string_view caller_name, std::string_view cause,
                        PluginFailure failure = PluginFailure::kNone);

/// Removes and returns an entry that was added for `caller_name`, or returns an empty one.
[[nodiscard]] PluginFailureEntry take_plugin_failure(std::string_view caller_name);

}  // namespace peerex
