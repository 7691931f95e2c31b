#pragma once

#include "nodes/common/alarm_messages.h"
#include "nodes/interface/node.h"

namespace peerex {

/// The time base of a gateway's versions, which no step or drift of any clock changes.
///
/// It is set once after a boot, when a controller's clock first agrees with the gateway's, and then follows the
/// free-running counter. A peer whose VersionClock is older passes it on, so one gateway's boot does not change it.
class VersionClock {
 public:
  /// `participant` outlives this object.
  VersionClock(const BootContext& context, Participant& participant);

  /// Call it once at the start of each step.
  void begin_step(const StepInput& input);
  /// Call it once in each step, after the write notices.
  void send_frames();
  /// Returns nullopt until the clock is set.
  [[nodiscard]] std::optional<Cycle> get_cycle() const;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(state_);
  }

 private:
  struct State {
    /// Of the previous step.
    std::optional<TimeNs> local_time_ns;
    /// By the free-running counter, since the clock was set.
    std::optional<TimeNs> age_ns;
    /// The gateway's own clock minus this one.
    TimeNs error_ns = 0;
    /// The peer has sent a frame since this gateway's last one, and its clock is unset or has an error.
    bool is_frame_requested = false;
  };

  void receive_frame(const AlarmMessage& message, const MessageInfo& info);
  [[nodiscard]] Cycle round_to_cycles(TimeNs time_ns) const { return floor_div(time_ns + cycle_ns_ / 2, cycle_ns_); }
  /// Returns whether the sender's clock agrees with this gateway's, and the frame has not been delayed.
  [[nodiscard]] bool is_simultaneous(const MessageInfo& info) const;

  Participant& participant_;
  Layout layout_;
  NodeId peer_;
  bool has_peer_;
  TimeNs cycle_ns_;
  Cycle max_transit_cycles_;
  State state_;
};

}  // namespace peerex
