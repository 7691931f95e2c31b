#pragma once

#include <functional>

#include "runtime/simulator/node_task.h"

namespace peerex {

/// Advances one LAN as far as every node's publications are known, and sends each delivery to the task that needs it.
class alignas(64) LanTask : public Task {
 public:
  /// `node_tasks` has one task for each worker. `before_window` is called with the start of each window.
  /// The references outlive the task.
  LanTask(SimulatedPlant& plant, LanId lan, std::deque<NodeTask>& node_tasks, const TaskPlacement& placement,
          TimeNs max_window_ns, std::function<void(TimeNs)> before_window);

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

  bool send_packets();
  void announce_packets(std::span<const PacketDescriptor> packets);
  void advance_lan(TimeNs limit_ns);
  void route_delivery(const Delivery& delivery);
  void publish_deliveries();

  SimulatedPlant& plant_;
  LanId id_;
  Lan& lan_;
  TimeNs max_window_ns_;
  std::function<void(TimeNs)> before_window_;
  /// The task on this thread is called directly.
  NodeTask& local_task_;
  std::vector<PacketChannel::Reader> inputs_;
  std::vector<DeliveryChannel::Writer> outputs_;
  /// Indexed by worker; nullptr for this one.
  std::vector<DeliveryChannel::Writer*> worker_outputs_;
  std::vector<Route> node_routes_;
  /// The worker whose tracker follows each flow; -1 if there is none, or if it is the worker of the flow's source.
  std::vector<std::int16_t> flow_trackers_;
  bool has_remote_trackers_ = false;
  int worker_index_;

  std::vector<Delivery> deliveries_;
  bool has_transient_deliveries_ = false;
  TimeNs now_ns_;
  TimeNs published_ns_;
  TimeNs control_resolved_ns_;
  TimeNs background_resolved_ns_;
  TimeNs copies_resolved_ns_;
  TimeNs next_background_search_ns_;
  std::int64_t window_count_ = 0;
};

}  // namespace peerex
