#pragma once

#include "executor/inprocess/node_instance.h"
#include "executor/interface/step_codec.h"

namespace peerex {

/// Runs the encoded steps of one boot of a node, in the node's process.
class StepServer {
 public:
  StepServer(const HostEnvironment& environment, const DiskQueues& queues, NodeId node, std::uint64_t incarnation)
      : host_(environment, queues, node, incarnation) {
    frames_.reserve(kMaxControlFramesPerStep + kMaxBackgroundFramesPerStep);
  }

  /// Replaces the request at the start of `buffer` with the step's output.
  StepMessage run_step(std::span<std::byte> buffer, std::size_t request_size) {
    host_.prefetch_node();
    const TimeNs cpu_time_ns = host_.run_step(decode_request(buffer.first(request_size), frames_), output_);
    return encode_output(output_, cpu_time_ns, buffer);
  }

 private:
  std::vector<ReceivedFrame> frames_;
  NodeInstance host_;
  StepOutput output_;
};

}  // namespace peerex
