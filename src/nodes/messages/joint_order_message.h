#pragma once

#include "control/joint_control.h"
#include "nodes/messages/setpoint_messages.h"

namespace peerex {

/// A gateway sends it to the controllers of each unit in a joint mode. It shares the flow of SetpointPoll, and gets no
/// reply.
struct JointOrderMessage {
  static constexpr Topic kTopic = Topic::kSetpointRequest;
  /// No poll has this number.
  static constexpr std::int64_t kPollNumber = -1;

  std::int64_t poll_number = kPollNumber;
  JointOrder order;
  /// The cycle of the receiving unit's statuses behind the order, so that its age depends on no gateway's clock.
  /// kNoCycle: the message only announces the target, to a unit outside joint control of which a controller lacks it.
  Cycle status_cycle = kNoCycle;
  /// The units whose statuses the gateway receives.
  std::int64_t unit_count = 0;
};
static_assert(sizeof(JointOrderMessage) >= sizeof(SetpointPoll));

}  // namespace peerex
