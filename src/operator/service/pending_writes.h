#pragma once

#include <deque>
#include <mutex>

#include "config/event.h"

namespace peerex {

/// When a write reached its gateway's port.
struct WriteArrival {
  /// Times are comparable only within one epoch of the hosts' log.
  std::uint64_t epoch = 0;
  /// Any constant can be added to all of them.
  TimeNs time_ns = 0;
};

/// The writes that have entered the plant and have no reply yet. A gateway counts only cycles, so it cannot tell that
/// the client of one may have given up and written again. This class tells it. It reads no clock, so every replica
/// gives the same notices.
class PendingWrites {
 public:
  explicit PendingWrites(int unit_count) : writes_(unit_count) {}

  /// Returns the notices that must enter the plant together with `write`, for the writes of its unit or of the
  /// station's target that arrived over kMinClientTimeout before it. With `sheds_queue`, those that still wait in a
  /// queue end. Otherwise a notice to the gateway of `write` is local, and has the station's mode of `write`.
  [[nodiscard]] std::vector<Event> add_write(const Event& write, WriteArrival arrival, bool sheds_queue);
  /// These two take what a gateway's step has read and answered. Any thread may call them.
  void add_request(NodeId gateway, const ClientRequest& request);
  void add_reply(const ClientReply& reply);

  template <typename Archive>
  void serialize(Archive& archive) {
    archive.transfer_fixed(writes_);
  }

 private:
  struct Write {
    WriteArrival arrival;
    std::string request_id;
    NodeId gateway = kNoNode;
    bool writes_target = false;
    /// 0 until the gateway's step has read it.
    std::uint64_t attempt_id = 0;
    /// These two tell whether it has had a notice for a write of the other gateway, and for one of its own.
    bool is_overtaken = false;
    bool has_local_notice = false;
  };

  std::mutex mutex_;
  /// By UnitId, oldest first.
  std::vector<std::deque<Write>> writes_;
};

}  // namespace peerex
