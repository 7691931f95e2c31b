#pragma once

#include <array>
#include <vector>

#include "core/histogram.h"
#include "runtime/simulator/deferred_outputs.h"
#include "runtime/simulator/packet_arena.h"
#include "runtime/simulator/simulated_plant.h"

namespace peerex {

/// A packet on its way to the LANs and to its unit's tracker.
struct Publication {
  Packet* packet;
  /// kNoUnit if the deadline promise does not cover it.
  UnitId tracked_unit;
  LanMask lans;
  bool is_sender_babbling;
};

/// What one LAN delivered in the last window.
struct alignas(64) LanOutput {
  std::vector<Delivery> deliveries;
  /// Bounds on the publish times of the packets that the LAN still holds.
  TimeNs oldest_control_ns = -kNever;
  TimeNs oldest_background_ns = -kNever;
};

/// The packets that the LANs were given in the last window, and the result.
struct NetworkWindow {
  std::vector<Publication> publications;
  std::array<LanOutput, kLanCount> lans;
};

/// One thread's share of the nodes: gives them their inputs, runs their steps and collects their outputs.
class alignas(64) NodeWorker : StepSink {
 public:
  struct Failure {
    Activation activation;
    ProcessChange change;
  };

  /// What the coordinating thread takes after each window.
  struct Outputs {
    std::vector<Publication> publications;
    std::vector<StepEvidence> deferred_evidence;
    std::vector<DeferredFrames> deferred_frames;
    std::vector<Failure> failures;
  };

  /// `plant` and `executor` outlive the worker.
  NodeWorker(SimulatedPlant& plant, NodeExecutor& executor, const WorkerAssignment& assignment, int worker_index);

  /// Passes the window's deliveries to this worker's inboxes and trackers.
  void receive_window(const NetworkWindow& window);
  void run_steps(std::span<const Activation> activations);
  void publish_frames(NodeId node, TimeNs publish_ns, std::span<const FrameEnvelope> envelopes, ByteView payloads);

  [[nodiscard]] Outputs& get_outputs() { return outputs_; }
  [[nodiscard]] const DurationHistogram& get_step_times(NodeRole role) const {
    return step_times_[static_cast<int>(role)];
  }

 private:
  /// Bits of duties_: this worker has the node's inbox, or its unit's tracker.
  static constexpr std::uint8_t kInboxDuty = 1;
  static constexpr std::uint8_t kTrackerDuty = 2;

  void deliver_frame(const Delivery& delivery, LanId lan);
  void run_batch();
  void handle_output(const StepRequest& request, const StepOutput& output, TimeNs cpu_time_ns) override;
  void handle_failure(const StepRequest& request, ProcessChange change) override;

  SimulatedPlant& plant_;
  NodeExecutor& executor_;
  int worker_index_;
  std::vector<std::uint8_t> duties_;
  std::vector<UnitId> node_units_;
  std::vector<std::uint8_t> tracks_unit_;
  PacketArena control_arena_;
  PacketArena background_arena_;

  std::span<const Activation> batch_;
  std::vector<StepRequest> requests_;
  std::vector<SensorReading> readings_;
  std::vector<ReceivedFrame> frames_;
  StepEvidence evidence_;

  alignas(64) Outputs outputs_;
  std::array<DurationHistogram, get_enum_names(NodeRole{}).size()> step_times_;
};

}  // namespace peerex
