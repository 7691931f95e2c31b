#pragma once

#include "executor/inprocess/node_instance.h"
#include "executor/interface/step_codec.h"

namespace peerex {

/// Runs the encoded steps of one boot of a node, in the node's process.
class StepServer {
 public:
  StepServer(const HostEnvironment& environment, const DiskQueues& queues, NodeId node, std::uint64_t incarnation)
      : instance_(environment, queues, node, incarnation) {}

  /// Replaces the requests at the start of `buffer` with the steps' outputs.
  StepMessage run_steps(std::span<std::byte> buffer, std::size_t message_size) {
    instance_.prefetch_node();
    std::array<TimeNs, kMaxStepsPerActivation> cpu_times_ns{};
    std::size_t step_count = 0;
    for (StepDecoder decoder(buffer.first(message_size)); decoder.has_step(); ++step_count)
      cpu_times_ns.at(step_count) = instance_.run_step(decoder.decode_request(frames_), outputs_[step_count]);
    return encode_outputs(std::span(outputs_).first(step_count), cpu_times_ns, buffer);
  }

 private:
  std::vector<ReceivedFrame> frames_;
  NodeInstance instance_;
  std::array<StepOutput, kMaxStepsPerActivation> outputs_;
};

}  // namespace peerex
