#pragma once

#include <mutex>
#include <vector>

#include "core/identifiers.h"
#include "core/shared_memory.h"
#include "executor/process/frame_socket.h"

namespace peerex {

/// An AF_UNIX socket pair for each node. It has no address, so no other program can send to it. The node's process
/// creates it and passes one end to the launcher, so that no fork inherits the ends of other nodes.
class SocketPairs {
 public:
  /// Call it before the fork. Raises the soft limit of open files to the hard one.
  SocketPairs(FrameSocketContext& context, std::size_t node_count);

  /// In the launcher, before each start of the node's process.
  void reset_node(NodeId node);
  /// In the node's process, once.
  [[nodiscard]] FrameSocket open_node_end(NodeId node) const;
  /// In a worker. Returns null if the node has not opened its end within kReplyPollInterval.
  [[nodiscard]] const FrameSocket* wait_for_worker_end(NodeId node) {
    return ends_[node].is_received.load(std::memory_order_acquire) || receive_ends(node) ? &*ends_[node].socket
                                                                                         : nullptr;
  }

 private:
  struct WorkerEnd {
    std::atomic<bool> is_received = false;
    std::optional<FrameSocket> socket;
  };

  /// Receives ends until that of `node` is among them, and returns false after a timeout.
  bool receive_ends(NodeId node);
  [[nodiscard]] std::uint32_t& get_boot_count(NodeId node) const {
    return boot_counts_.get_pointer<std::uint32_t>()[node];
  }

  FrameSocketContext& context_;
  SharedMemory boot_counts_;
  /// The ends travel from sender_ to receiver_.
  FileDescriptor sender_;
  FileDescriptor receiver_;
  std::mutex mutex_;
  std::vector<WorkerEnd> ends_;
};

}  // namespace peerex
