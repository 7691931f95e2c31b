#pragma once

#include <boost/circular_buffer.hpp>

#include "nodes/common/alarm_messages.h"
#include "nodes/interface/node.h"

namespace peerex {

/// Numbers a node's alarm changes, sends them to the gateways once, and keeps the newest for the gateways' requests.
/// It holds no state about a gateway: the status tells each how many events there are.
class AlarmPublisher {
 public:
  /// `participant` outlives this object. At most `active_capacity` alarms are active together.
  AlarmPublisher(const BootContext& context, Participant& participant, std::size_t active_capacity);

  /// `latch_time_ns` is that of the step that reports `change`.
  void add_change(TimeNs latch_time_ns, const AlarmChange& change);
  /// Returns whether unsent events remain.
  [[nodiscard]] bool send_new_events();
  void answer_requests();

  /// Fills `events` with a message of `kind` from `first_sequence` on, and returns its header.
  AlarmMessage list_events(AlarmMessageKind kind, std::uint64_t first_sequence, AlarmItems<AlarmEvent>& events) const;
  [[nodiscard]] std::uint64_t get_event_count() const { return event_count_; }
  [[nodiscard]] std::size_t get_active_count() const { return active_events_.size(); }

  template <typename Archive>
  void serialize(Archive& archive);

 private:
  /// Sends a bounded number of frames, and returns the end of what they cover.
  std::uint64_t send_events(AlarmMessageKind kind, std::uint64_t first_sequence, NodeId destination, int frame_count);

  Participant& participant_;
  NodeId node_;
  bool is_service_;
  /// The other gateway for a gateway, whose flow reaches every node; otherwise kNoNode.
  NodeId destination_ = kNoNode;
  TimeNs execution_ns_;
  std::uint64_t event_count_ = 0;
  std::uint64_t sent_count_ = 0;
  /// The events before it do not wait for this node's slot.
  std::uint64_t urgent_count_ = 0;
  boost::circular_buffer<AlarmEvent> recent_events_;
  /// The event that raised each active alarm, in the order of their sequences.
  std::vector<AlarmEvent> active_events_;
};

}  // namespace peerex
