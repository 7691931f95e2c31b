#pragma once

#include <functional>
#include <optional>

#include "network/lan_stage.h"
#include "simulator/engine/node_task.h"

namespace peerex {

/// Connects the stages of a split LAN. Its watermarks are the up stage's time, its disturbance end and its three
/// resolved times.
using DownboundChannel = Channel<DownboundFrame, 5>;

/// Advances one LAN as far as every node's publications are known, and sends each delivery to the task that needs it.
/// A split LAN has two tasks: the up stage's takes the packets, and the down stage's sends the deliveries.
class alignas(2 * kCacheLineBytes) LanTask : public Task {
 public:
  /// Runs the down stage. `node_tasks` has one task for each worker. `before_window` is called with the start of each
  /// window. `up_task` is nullptr unless the LAN is split. The references outlive the task.
  LanTask(SimulatedPlant& plant, LanId lan, std::deque<NodeTask>& node_tasks, const TaskPlacement& placement,
          TimeNs max_window_ns, std::function<void(TimeNs)> before_window, const LanTask* up_task);
  /// Runs the up stage of a split LAN. Requires that each tracker is on the worker of its unit's nodes.
  LanTask(SimulatedPlant& plant, LanId lan, std::deque<NodeTask>& node_tasks, TimeNs max_window_ns);

  bool poll() override;
  [[nodiscard]] bool is_finished() const override { return published_ns_ >= plant_.segment_end_ns; }

  /// The LAN has delivered or dropped every control frame that was published before the result.
  [[nodiscard]] TimeNs get_control_resolved_ns() const { return control_resolved_ns_; }
  [[nodiscard]] std::int64_t get_window_count() const { return window_count_; }

 private:
  /// The channels of a node's inbox and of its unit's tracker; nullptr for the task on this thread.
  struct Route {
    DeliveryChannel::Writer* inbox = nullptr;
    DeliveryChannel::Writer* tracker = nullptr;
    /// The next node that has another inbox channel.
    std::size_t next_node = 0;
    /// The previous node that has the same inbox channel, or -1. A channel gets each delivery once, and whole.
    int previous_node = -1;
  };

  LanTask(SimulatedPlant& plant, LanId lan, LanStage& stage, TimeNs max_window_ns);
  void connect_inputs(std::deque<NodeTask>& node_tasks);

  /// Returns how far the stage can advance once it has taken its inputs.
  TimeNs read_watermarks();
  bool receive_frames();
  bool send_packets();
  void announce_packets(std::span<const PacketDescriptor> packets);
  [[nodiscard]] bool are_outputs_drained() const;
  void advance_up_stage(DownboundChannel::Writer& output);
  void advance_down_stage();
  void route_delivery(const Delivery& delivery);
  void update_resolved_times();
  void publish_outputs();

  SimulatedPlant& plant_;
  LanId id_;
  LanStage& stage_;
  TimeNs max_window_ns_;
  std::function<void(TimeNs)> before_window_;
  /// The task on this thread is called directly.
  NodeTask* local_task_ = nullptr;
  std::vector<PacketChannel::Reader> inputs_;
  std::vector<DeliveryChannel::Writer> outputs_;
  /// Indexed by worker; nullptr for this one.
  std::vector<DeliveryChannel::Writer*> worker_outputs_;
  std::vector<Route> node_routes_;
  /// The worker whose tracker follows each flow; -1 if there is none, or if it is the worker of the flow's source.
  std::vector<std::int16_t> flow_trackers_;
  bool has_remote_trackers_ = false;
  int worker_index_ = -1;
  std::optional<DownboundChannel::Reader> up_stage_input_;
  std::optional<DownboundChannel::Writer> down_stage_output_;
  /// The up stage's resolved times, if it has another task.
  TimeNs up_control_resolved_ns_ = kNever;
  TimeNs up_background_resolved_ns_ = kNever;
  TimeNs up_copies_resolved_ns_ = kNever;

  std::vector<Delivery> deliveries_;
  std::vector<DownboundFrame> downbound_frames_;
  bool has_transient_outputs_ = false;
  TimeNs now_ns_;
  TimeNs published_ns_;
  TimeNs control_resolved_ns_;
  TimeNs background_resolved_ns_;
  TimeNs copies_resolved_ns_;
  TimeNs next_background_search_ns_;
  std::int64_t window_count_ = 0;
};

}  // namespace peerex
