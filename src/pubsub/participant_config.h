#pragma once

#include <algorithm>

#include "core/observations.h"
#include "pubsub/flow_table.h"
#include "pubsub/topic_table.h"

namespace peerex {

/// Counts a participant's own steps from 0. Every timer uses it, so neither a pause nor a clock step expires one.
using StepIndex = std::int64_t;
inline constexpr StepIndex kNoStep = kNever;

/// Returns the longest normal time from a write of a class other than control to the step that receives it: the writer
/// executes, the frame waits for the reader's poll, and then for up to one cycle for its step.
[[nodiscard]] inline int get_transit_cycles(const TimingConfig& timing) {
  const double execution_us =
      std::max({timing.sensor_execution_us, timing.controller_execution_us, timing.bridge_execution_us});
  return 1 + static_cast<int>(ceil_div(from_us(execution_us + timing.background_poll_us), from_us(timing.cycle_us)));
}

/// Receives the alarm conditions that a participant detects.
class AlarmSink {
 public:
  virtual ~AlarmSink() = default;
  /// The condition holds until the next call with the same alarm, subject and LAN.
  virtual void set_condition(const AlarmChange& condition) = 0;
};

/// `alarms` and `topics` outlive the participant.
struct ParticipantConfig {
  const PlantConfig& plant;
  const FlowTable& flows;
  NodeId node;
  std::uint64_t incarnation;
  AlarmSink& alarms;
  /// The QoS that this participant offers and requests.
  const TopicTable& topics = kTopicTable;
};

}  // namespace peerex
