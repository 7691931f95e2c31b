#pragma once

#include "executor/inprocess/node_instance.h"
#include "executor/interface/step_codec.h"

namespace peerex {

/// Runs the encoded steps of one boot of a node, in the node's process.
class StepServer {
 public:
  /// Without an incarnation the node does not boot, and load_state() must precede the first step.
  StepServer(const HostEnvironment& environment, const DiskQueues& queues, NodeId node,
             std::optional<std::uint64_t> incarnation)
      : environment_(environment), queues_(queues), node_(node) {
    if (incarnation) instance_.emplace(environment, queues, node, *incarnation);
  }

  [[nodiscard]] StateBytes save_state() { return instance_->save_state(); }
  void load_state(ByteView state) { instance_.emplace(environment_, queues_, node_, state); }

  /// Replaces the requests at the start of `buffer` with the steps' outputs.
  StepMessage run_steps(std::span<std::byte> buffer, std::size_t message_size) {
    instance_->prefetch_node();
    std::array<TimeNs, kMaxStepsPerActivation> cpu_times_ns{};
    std::size_t step_count = 0;
    for (StepDecoder decoder(buffer.first(message_size)); decoder.has_step(); ++step_count)
      cpu_times_ns.at(step_count) = instance_->run_step(decoder.decode_request(frames_), outputs_[step_count]);
    return encode_outputs(std::span(outputs_).first(step_count), cpu_times_ns, buffer);
  }

 private:
  std::vector<ReceivedFrame> frames_;
  std::optional<NodeInstance> instance_;
  std::array<StepOutput, kMaxStepsPerActivation> outputs_;
  const HostEnvironment& environment_;
  const DiskQueues& queues_;
  NodeId node_;
};

}  // namespace peerex
