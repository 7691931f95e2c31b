#pragma once

#include "nodes/common/alarm_set.h"
#include "nodes/common/status.h"
#include "nodes/interface/node.h"
#include "pubsub/endpoints.h"

namespace peerex {

/// What every node embeds: its participant, its alarms and its status publication.
/// A node's step calls begin_step() first and end_step() last.
class NodeCore {
 public:
  explicit NodeCore(const BootContext& context);

  [[nodiscard]] Participant& get_participant() { return participant_; }
  [[nodiscard]] const Participant& get_participant() const { return participant_; }
  [[nodiscard]] const AlarmSet& get_alarms() const { return alarms_; }

  /// An ordinary step touches the bytes from the start of this object up to this address.
  [[nodiscard]] const std::byte* get_hot_end() const { return participant_.get_hot_end(); }

  void begin_step(const StepInput& input, StepOutput& output) {
    participant_.check_step_interval(input.step_interval_ns);
    participant_.begin_step(input.cycle, input.frames, output.frames);
    if (is_status_due()) [[unlikely]] {
      participant_.prefetch_flow(Topic::kStatus);
      prefetch_for_write(&periodic_status_step_);
      prefetch_bytes(std::as_bytes(std::span(&status_detail_, 1)));
    }
  }

  void end_step(StepOutput& output) {
    const bool has_alarm_changes = alarms_.report_changes(output);
    if (is_status_due()) {
      publish_status();
    } else if (has_alarm_changes) {
      request_status();
    }
    participant_.end_step();
    if (const auto observation = participant_.get_discovery_observation()) output.discovery = observation;
  }

  /// The condition holds until the next call with the same alarm and subject. See get_alarm_delays().
  void set_alarm(Alarm alarm, NodeId subject, bool is_present) {
    alarms_.set_condition({.subject = subject, .alarm = alarm, .active = is_present});
  }

  /// Returns whether end_step() will publish the status, so that the node can bring the detail up to date.
  [[nodiscard]] bool is_status_due() const { return participant_.get_step() >= status_step_; }

  /// Sets the role-specific part of the status, of at most kMaxStatusDetailBytes.
  void set_status_detail(ByteView detail);

  /// Publishes the status ahead of its period: in the next step, or as soon as the status rate limit allows.
  void request_status();

 private:
  void publish_status();

  AlarmSet alarms_;
  StepIndex status_step_;
  Participant participant_;
  StepIndex periodic_status_step_;
  StepIndex last_status_step_ = 0;
  StaticVector<std::byte, kMaxStatusDetailBytes> status_detail_;
};

}  // namespace peerex
