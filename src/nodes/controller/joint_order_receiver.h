#pragma once

#include "nodes/messages/joint_order_message.h"
#include "pubsub/endpoints.h"

namespace peerex {

/// Selects the order that a controller in a joint mode follows: the newest from the gateway that hears the most units,
/// of those that have the newest target.
class JointOrderReceiver {
 public:
  /// Without a newer order, the unit then holds its voltage.
  static constexpr Cycle kLifespanCycles = 500;

  /// Adds this step's messages. Returns nullptr without a current order. The result is valid until the next call.
  /// `known_target` is the station's newest target that the controller knows.
  [[nodiscard]] const JointOrder* read_order(const Participant& participant, Setpoint known_target) {
    const auto is_current = [cycle = participant.get_cycle()](const JointOrderMessage& message) {
      return message.status_cycle <= cycle && message.status_cycle >= cycle - kLifespanCycles;
    };
    Reader<JointOrderMessage>(participant).for_each([&](const JointOrderMessage& message, const MessageInfo&) {
      if (message.poll_number != JointOrderMessage::kPollNumber || !is_current(message)) return;
      const Setpoint& target = message.order.target;
      raise_station_target(known_target, target);
      // A gateway that has missed a target learns it from this controller's status.
      if (!have_equal_content(target, known_target)) return;
      if (!is_current(message_) || !have_equal_content(message_.order.target, target) ||
          get_rank(message) >= get_rank(message_))
        message_ = message;
    });
    return is_current(message_) ? &message_.order : nullptr;
  }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(message_);
  }

 private:
  /// A gateway that lacks a unit takes over once two orders of the other are missing.
  [[nodiscard]] static Cycle get_rank(const JointOrderMessage& message) {
    return message.status_cycle + message.unit_count * 3 * kStatusPeriodCycles;
  }

  JointOrderMessage message_;
};

}  // namespace peerex
