#pragma once

#include <boost/circular_buffer.hpp>

#include "simulator/engine/scheduling_policy.h"
#include "simulator/engine/step_runner.h"
#include "simulator/engine/task_placement.h"
#include "simulator/engine/worker_pool.h"

namespace peerex {

/// Its watermarks are the first four members of NodeTask::Progress. A Delivery without a receiver announces a packet to
/// its unit's tracker.
using DeliveryChannel = Channel<Delivery, 4>;

/// One worker's share of the nodes and trackers. It receives their deliveries and decides which steps can run.
///
/// A step may run before the LANs have reached its latch instant, as soon as all its inputs are certain. The inputs are
/// the same either way, so the order in which threads advance never affects a run's result.
class alignas(64) NodeTask : public Task {
 public:
  /// The references outlive the task. A failed step interrupts `pool`.
  NodeTask(SimulatedPlant& plant, NodeExecutor& executor, WorkerPool& pool, const TaskPlacement& placement,
           int worker_index, const SchedulingPolicy& policy);

  bool poll() override;
  [[nodiscard]] bool is_finished() const override { return is_finished_; }
  /// True if the worker has no node and no tracker. Nothing then polls the task or uses its channels.
  [[nodiscard]] bool is_empty() const { return receivers_.empty(); }
  /// Must be called before each segment.
  void begin_segment() { is_finished_ = has_begun_ = false; }

  /// For a LanTask on the same thread. Deliveries for other workers are ignored.
  void receive_deliveries(std::span<const Delivery> deliveries, LanId lan);
  void track_packet(const Packet& packet);

  [[nodiscard]] PacketChannel::Writer& get_packet_channel(LanId lan) { return runner_.get_packet_channel(lan); }
  [[nodiscard]] const DeliveryChannel& get_delivery_channel(LanId lan) const { return delivery_channels_[lan]; }
  [[nodiscard]] StepRunner& get_runner() { return runner_; }

 private:
  /// What this worker has of a receiver.
  struct Receiver {
    /// Into due_frames_.
    std::uint16_t group_index = 0;
    std::uint8_t role_index = 0;
    /// The nodes of the receiver's unit and role that run on this worker.
    std::uint8_t inbox_mask = 0;
    /// kNoUnit unless this worker has the tracker.
    UnitId tracked_unit = kNoUnit;
  };

  /// The part of a node's state that decides whether its step can run.
  struct PendingStep {
    TimeNs latch_ns = kNever;
    NodeId node = kNoNode;
    UnitId unit = kNoUnit;
  };

  /// This worker's nodes of one role, by ascending latch instant.
  struct RoleQueue {
    NodeRole role = NodeRole::kController;
    TimeNs execution_ns = 0;
    /// A unit that keeps its schedule publishes no control frame for the role during this time before a latch.
    TimeNs quiet_time_ns = 0;
    boost::circular_buffer<PendingStep> steps{0};
  };

  /// How far both LANs and the physics have come.
  struct Progress {
    /// Every frame that arrives by this time has been delivered.
    TimeNs network_ns = kNever;
    /// The packets published before these times have been delivered or dropped.
    TimeNs control_resolved_ns = kNever;
    TimeNs background_resolved_ns = kNever;
    /// So have the copies that faults made of the control packets published before this time.
    TimeNs copies_resolved_ns = kNever;
    TimeNs physics_ns = 0;

    bool operator==(const Progress&) const = default;
  };

  void create_receivers(const TaskPlacement& placement, int worker_index);
  bool read_channels();
  [[nodiscard]] unsigned get_inbox_mask(const Delivery& delivery) const;
  /// Calls visit(node, receiver_index) for the delivery's receivers in inbox_mask.
  void visit_inboxes(const Delivery& delivery, unsigned inbox_mask, auto visit) const;
  void prefetch_receivers(const Delivery& delivery) const;
  void prefetch_entries(const Delivery& delivery, LanId lan) const;
  void receive_delivery(const Delivery& delivery, LanId lan);
  void queue_delivery(SimulatedNode& node, const Delivery& delivery, LanId lan) const;
  [[nodiscard]] bool is_ready(const RoleQueue& queue, const PendingStep& step) const;
  bool run_ready_steps();
  /// Reads the timers of the first step_count steps again, and restores the order.
  void update_queue(RoleQueue& queue, std::size_t step_count);
  bool publish_watermarks();

  SimulatedPlant& plant_;
  WorkerPool& pool_;
  SchedulingPolicy policy_;
  /// Indexed by NodeId; empty if the worker has no inbox and no tracker.
  std::vector<Receiver> receivers_;
  std::vector<DueFrames> due_frames_;
  std::vector<UnitId> flow_units_;
  std::vector<RoleQueue> queues_;
  std::vector<UnitId> tracked_units_;
  std::vector<NodeId> batch_;
  std::vector<PendingStep> moved_steps_;
  Progress progress_;
  bool has_begun_ = false;
  bool is_finished_ = false;
  /// Nothing can be done until the progress changes.
  bool is_blocked_ = false;
  std::array<DeliveryChannel::Reader, kLanCount> delivery_channels_;
  StepRunner runner_;
};

}  // namespace peerex
