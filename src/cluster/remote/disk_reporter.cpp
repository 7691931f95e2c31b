#include "cluster/remote/disk_reporter.h"

#include <fcntl.h>
#include <unistd.h>

#include "core/error.h"
#include "core/file.h"
#include "nodes/archive/catalog.h"
#include "storage/data_directory.h"

namespace peerex {
namespace {

std::filesystem::path get_count_path(const HostEnvironment& environment, NodeId node) {
  return DataDirectory(environment, node).get_path() / "write_count";
}

}  // namespace

DiskReporter::DiskReporter(HostEnvironment& environment, bool counts_writes) : environment_(environment) {
  environment.disk_errors = &errors_;
  if (!counts_writes) return;
  environment.before_writes = [this](NodeId node, std::string_view path, std::span<const FileWrite>) {
    if (path == kIndexPath) increment_write_count(node);
    return nullptr;
  };
}

void DiskReporter::append_reports(std::vector<std::byte>& reply) {
  for (const Event& event : errors_.take_events()) {
    const bool is_full = event.disk_fault_mode == DiskFaultMode::kFull;
    for (const auto& [completion_ns, number] : event.failed_requests) {
      DiskReport report{.node = static_cast<NodeId>(event.target),
                        .status = is_full ? StorageStatus::kNoSpace : StorageStatus::kIoError,
                        .has_reached_open_file_limit = errors_.has_reached_open_file_limit(),
                        .request_number = number,
                        .completion_ns = completion_ns};
      event.cause.copy(report.cause.data(), report.cause.size());
      append_step_entry(reply, {}, get_bytes(report));
    }
  }
  const std::scoped_lock lock(mutex_);
  for (const auto& [node, count] : std::exchange(unreported_counts_, {}))
    append_step_entry(reply, {}, get_bytes(DiskReport{.node = node, .write_count = count}));
}

std::uint64_t DiskReporter::read_write_count(NodeId node) const try {
  return std::strtoull(read_file(get_count_path(environment_, node)).c_str(), nullptr, 10);
} catch (const std::system_error&) {
  return 0;
}

void DiskReporter::increment_write_count(NodeId node) try {
  const std::uint64_t count = read_write_count(node) + 1;
  const std::string text = fmt::format("{:020}\n", count);
  const std::filesystem::path path = get_count_path(environment_, node);
  const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT);
  write_at(file, 0, std::as_bytes(std::span(text)));
  check_system_call(fdatasync(file.get()), "fdatasync");
  if (count == 1) sync_directory(path.parent_path());
  const std::scoped_lock lock(mutex_);
  unreported_counts_[node] = count;
} catch (const std::system_error&) {
  // The simulator keeps the last durable count. The node's own write reports the state of the disk.
  return;
}

}  // namespace peerex
