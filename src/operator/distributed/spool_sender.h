#pragma once

#include <list>
#include <semaphore>
#include <set>

#include "executor/interface/node_executor.h"
#include "nodes/records/record.h"
#include "operator/distributed/spool_replication.h"

namespace peerex {

/// Stores each new segment of a spool on other hosts before the simulator's host writes it, so that a sensor has
/// spooled nothing that a takeover can lose. Thread-safe.
class SpoolSender {
 public:
  struct Run {
    std::uint64_t number = 0;
    Cycle first_cycle = 0;
    /// Returns the hosts that can take a replica now, in the order of preference.
    std::function<std::vector<HostId>()> list_hosts;
    std::size_t replica_count = 0;
  };

  /// The arguments outlive the object.
  SpoolSender(const Layout& layout, const SpoolReplication& spools) : layout_(layout), spools_(spools) {}

  /// Sets the run that this host simulates, or none. No sensor may be running.
  void set_run(std::optional<Run> run);
  [[nodiscard]] bool has_run() const;

  /// The WriteHook of the run.
  [[nodiscard]] std::shared_ptr<void> send_segment(NodeId node, std::string_view path,
                                                   std::span<const FileWrite> writes);
  /// Returns the replicas of the segments that this host has not written yet.
  [[nodiscard]] std::vector<SpoolFile> list_pending_replicas() const;
  /// Returns whether a sensor of this host has captured the record in the present run, and no other host has its spool.
  [[nodiscard]] bool is_unreplicated(const RecordKey& key) const;

 private:
  /// Segments have at most 1 MiB of samples, and those in flight must fit into a session's send queue.
  static constexpr int kMaxSegmentCount = 16;
  /// A record that is older than this many replicated ones of its sensor counts as replicated.
  static constexpr std::size_t kMaxReplicatedCycleCount = 1024;

  /// Moves failed_hosts_ to the end, because each attempt can stall the plant for a whole call timeout.
  [[nodiscard]] std::vector<HostId> order_hosts(std::vector<HostId> hosts) const;

  const Layout& layout_;
  const SpoolReplication& spools_;
  std::counting_semaphore<kMaxSegmentCount> send_permits_{kMaxSegmentCount};
  /// Guards the members below it.
  mutable std::mutex mutex_;
  std::optional<Run> run_;
  std::list<SpoolFile> pending_replicas_;
  /// For each sensor, the newest triggers whose whole spools another host has stored.
  std::map<NodeId, std::set<Cycle>> replicated_cycles_;
  /// The hosts that have not stored the last segment that they were sent.
  std::set<HostId> failed_hosts_;
};

}  // namespace peerex
