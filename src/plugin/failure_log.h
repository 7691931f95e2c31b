#pragma once

#include <string>
#include <string_view>

// Carries the cause of a plug-in's failure from the process that it ended to the simulator on the same host.

namespace peerex {

/// Call it before the processes fork. Further calls do nothing.
void create_plugin_failure_log();

/// Async-signal-safe. Requires create_plugin_failure_log().
void add_plugin_failure(std::string_view caller_name, std::string_view cause);

/// Removes and returns a cause that was added for `caller_name`, or returns an empty string.
[[nodiscard]] std::string take_plugin_failure(std::string_view caller_name);

}  // namespace peerex
