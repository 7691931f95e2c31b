#pragma once

#include "nodes/interface/node.h"
#include "pubsub/endpoints.h"

namespace peerex {

/// What every node embeds: its participant, its alarms and its status publication.
class NodeCore {
 public:
  explicit NodeCore(const BootContext& context);

  [[nodiscard]] Participant& get_participant() { return participant_; }
  [[nodiscard]] const Participant& get_participant() const { return participant_; }

  void begin_step(const StepInput& input, StepOutput& output);
  void end_step(StepOutput& output);
  void set_alarm(Alarm alarm, NodeId subject, bool is_present);
  [[nodiscard]] bool is_status_due() const;
  void set_status_detail(ByteView detail);
  void request_status();

 private:
  Participant participant_;
};

}  // namespace peerex
