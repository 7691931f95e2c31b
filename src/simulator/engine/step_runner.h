#pragma once

#include <array>
#include <vector>

#include "core/histogram.h"
#include "simulator/engine/channel.h"
#include "simulator/engine/deferred_outputs.h"
#include "simulator/engine/packet_arena.h"
#include "simulator/engine/step_prefetch.h"
#include "simulator/engine/task_placement.h"

namespace peerex {

/// Its watermarks are the times before which the worker's nodes have published all their frames, and fired.
using PacketChannel = Channel<PacketDescriptor, 2>;
inline constexpr std::size_t kPublishedWatermark = 0;

/// Runs steps on one worker: assembles their inputs, calls the executor, and records and publishes their outputs.
class StepRunner : StepSink {
 public:
  /// `plant` and `executor` outlive the runner.
  StepRunner(SimulatedPlant& plant, NodeExecutor& executor, const TaskPlacement& placement, int worker_index);

  /// Runs the next step of each node and advances its timer, unless the step fails.
  void run_steps(std::span<const NodeId> nodes);
  void publish_frames(NodeId node, TimeNs publish_ns, std::span<const FrameEnvelope> envelopes, ByteView payloads);
  /// The LANs have reached network_ns, and hold no packet published before the other two times.
  void reclaim_packets(TimeNs network_ns, TimeNs control_resolved_ns, TimeNs background_resolved_ns);

  [[nodiscard]] PacketChannel::Writer& get_packet_channel(LanId lan) { return packet_channels_[lan]; }
  /// The coordinating thread takes these two after each segment.
  [[nodiscard]] DeferredOutputs& get_deferred_outputs() { return deferred_; }
  [[nodiscard]] std::vector<std::pair<NodeId, ProcessChange>>& get_failures() { return failures_; }
  [[nodiscard]] const DurationHistogram& get_step_times(NodeRole role) const {
    return step_times_[static_cast<int>(role)];
  }

 private:
  void prepare_request(NodeId id, StepRequest& request, SensorReading& reading);
  void handle_output(const StepRequest& request, const StepOutput& output, TimeNs cpu_time_ns) override;
  void handle_failure(const StepRequest& request, ProcessChange change) override;

  SimulatedPlant& plant_;
  NodeExecutor& executor_;
  int worker_index_;
  UnitSet tracked_units_;
  PacketArena control_arena_;
  PacketArena background_arena_;
  std::vector<StepRequest> requests_;
  std::vector<SensorReading> readings_;
  WaveformSynthesiser synthesiser_{plant_.scenario.plant};
  std::vector<ReceivedFrame> frames_;
  StepEvidence evidence_;
  DeferredOutputs deferred_;
  std::vector<std::pair<NodeId, ProcessChange>> failures_;
  std::array<PacketChannel::Writer, kLanCount> packet_channels_;
  std::array<DurationHistogram, get_enum_names(NodeRole{}).size()> step_times_;
};

}  // namespace peerex
