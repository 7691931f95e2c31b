#pragma once

#include "cluster/remote/remote_protocol.h"
#include "storage/disk_error_log.h"

namespace peerex {

/// The content of each StepEntry that follows the steps' entries in a reply.
struct DiskReport {
  NodeId node = kNoNode;
  /// kOk reports `write_count`, and any other status a failed request.
  StorageStatus status = StorageStatus::kOk;
  /// See DiskErrorLog::has_reached_open_file_limit().
  bool has_reached_open_file_limit = false;
  std::uint32_t request_number = 0;
  TimeNs completion_ns = 0;
  std::uint64_t write_count = 0;
  /// Padded with null characters.
  std::array<char, 256> cause{};
};

/// One for each node in the reply to a command that joins a run.
struct JoinedDisk {
  std::uint64_t write_count = 0;
  NodeId node = kNoNode;
  std::uint16_t is_missing = 0;
  std::uint32_t padding = 0;
};

/// Tells the simulator what the real disk does to the nodes of another host, so that it can become an event: the
/// requests that fail, and a count of each archive's index writes. The count is stored beside the index, so it goes
/// backwards if the disk is replaced by an older one. Thread-safe.
class DiskReporter {
 public:
  /// Connects `environment`, which outlives the reporter, to it.
  DiskReporter(HostEnvironment& environment, bool counts_writes);

  /// Appends a DiskReport for each change since the last call.
  void append_reports(std::vector<std::byte>& reply);
  /// Returns 0 if the node has no readable count.
  [[nodiscard]] std::uint64_t read_write_count(NodeId node) const;

 private:
  void increment_write_count(NodeId node);

  const HostEnvironment& environment_;
  DiskErrorLog errors_{{}};
  std::mutex mutex_;
  std::map<NodeId, std::uint64_t> unreported_counts_;
};

}  // namespace peerex
