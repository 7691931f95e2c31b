#pragma once

#include <sys/types.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "core/bytes.h"

namespace peerex {

struct PluginLibrary;

struct ChildDescription {
  /// `ps` shows the process as peerex:NAME.
  std::string name;
  /// The CPU to which the process is pinned, or -1.
  int cpu = -1;
};

struct SupervisorOptions {
  /// A child is identified by its index in this list.
  std::vector<ChildDescription> children;
  /// A JSON object that maps the name of each existing child to its process id. It is replaced within milliseconds of
  /// a change, and keeps its last content when the supervisor ends.
  std::filesystem::path process_table_path;
  /// The child's main function. It sees the caller's memory and open files as they were when the supervisor was
  /// constructed, and may start threads. If it returns or throws, the child has failed.
  std::function<void(std::size_t child_index, std::uint64_t argument)> run_child;
  /// Private memory of the caller that no child reads. The fork servers discard their copy.
  std::vector<ByteView> unused_memory{};
  /// Otherwise every further thread of a child that calls a plug-in is that plug-in's, and so is its failure.
  bool children_have_threads = false;
};

enum class ChildState : std::uint8_t {
  kAbsent,  ///< Never started, or ended by kill_child().
  kRunning,
  kStopped,
  kKilled,      ///< By a signal from outside, or by its plug-in's failure.
  kFailed,      ///< By its own error. The cause is on standard error.
  kForkFailed,  ///< The cause is on standard error.
};

/// In shared memory.
struct ChildStatus {
  std::atomic<ChildState> state;
  /// 0 before the fork and once the child is reaped, so that a reused process id never gets a signal.
  std::atomic<pid_t> process_id;
  /// SIGCONT signals that did not come from the supervisor.
  std::atomic<std::uint32_t> outside_continue_count;
  /// See set_plugin_marker().
  std::atomic<const PluginLibrary*> called_plugin;
  /// When SIGTERM last ended the child, or the clock's epoch.
  std::atomic<std::chrono::steady_clock::time_point> sigterm_time;
};

}  // namespace peerex
