#pragma once

#include <vector>

#include "simulator/timeline/step_evidence.h"

namespace peerex {

struct DeferredFrames {
  NodeId node = kNoNode;
  TimeNs publish_ns = 0;
  std::vector<FrameEnvelope> envelopes;
  std::vector<std::byte> payloads;
};

/// Outputs of steps that have run, but that an event could still drop or delay. Each node's are in step order.
struct DeferredOutputs {
  std::vector<StepEvidence> evidence;
  std::vector<DeferredFrames> frames;
};

}  // namespace peerex
