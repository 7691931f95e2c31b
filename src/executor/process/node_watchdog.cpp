#include "executor/process/node_watchdog.h"

#include "core/diagnostic.h"
#include "executor/process/process_executor.h"
#include "plugin/failure_log.h"

namespace peerex {
namespace {

/// The longest step is the first of an archive, which includes its boot.
constexpr TimeNs kMaxCpuTimeNs = 300 * kSecond;

}  // namespace

void NodeWatchdog::check_process() {
  const TimeNs cpu_time_ns = supervisor_.get_cpu_time_ns(node_);
  if (!first_cpu_time_ns_) first_cpu_time_ns_ = cpu_time_ns;
  if (cpu_time_ns - *first_cpu_time_ns_ > kMaxCpuTimeNs) {
    throw NodeProcessError(fmt::format("the process of node {} has computed for {} s without a reply",
                                       layout_.get_node_name(node_), kMaxCpuTimeNs / kSecond));
  }
  if (disk_counters_.synced_count != disk_counters_.started_count) detector_ = HangDetector();
  if (!detector_.is_hung(supervisor_.get_process_id(node_))) return;
  const std::string name = layout_.get_node_name(node_);
  const std::string cause = fmt::format("its process hung for {} s, and was killed", kHangTimeout.count());
  print_diagnostic("peerex: {}: {}\n", name, cause);
  add_plugin_failure(name, cause);
  supervisor_.kill_child(node_);
}

}  // namespace peerex
