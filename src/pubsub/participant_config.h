#pragma once

#include "core/observations.h"
#include "pubsub/flow_table.h"
#include "pubsub/topic_table.h"

namespace peerex {

/// Counts a participant's own steps from 0. Every timer uses it, so neither a pause nor a clock step expires one.
using StepIndex = std::int64_t;
inline constexpr StepIndex kNoStep = kNever;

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
