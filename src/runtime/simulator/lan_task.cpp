#include "runtime/simulator/lan_task.h"

namespace peerex {

LanTask::LanTask(SimulatedPlant& plant, LanId lan, std::deque<NodeTask>& node_tasks, const TaskPlacement& placement,
                 TimeNs max_window_ns, std::function<void(TimeNs)> before_window)
    : plant_(plant),
      id_(lan),
      lan_(plant.lans[lan]),
      max_window_ns_(max_window_ns),
      before_window_(std::move(before_window)),
      local_task_(node_tasks[placement.lan_workers[lan]]),
      worker_index_(placement.lan_workers[lan]),
      now_ns_(plant.start_ns),
      published_ns_(now_ns_),
      control_resolved_ns_(now_ns_),
      background_resolved_ns_(now_ns_),
      copies_resolved_ns_(now_ns_),
      next_background_search_ns_(now_ns_) {
  for (NodeTask& task : node_tasks) {
    inputs_.push_back(&task.get_packet_channel(lan));
    outputs_.push_back(&task.get_delivery_channel(lan));
  }
  for (std::size_t node = 0; node < plant.nodes.size(); ++node) {
    const UnitId unit = plant.nodes[node].unit;
    const int inbox_worker = placement.node_workers[node];
    const int tracker_worker = unit == kNoUnit ? inbox_worker : placement.tracker_workers[unit];
    node_routes_.push_back(
        {inbox_worker == worker_index_ ? nullptr : outputs_[inbox_worker],
         tracker_worker == worker_index_ || tracker_worker == inbox_worker ? nullptr : outputs_[tracker_worker]});
  }
  for (const Flow& flow : plant.flows) {
    flow_trackers_.push_back(
        static_cast<std::int16_t>(DeliveryTracker::is_tracked(flow.topic) ? placement.tracker_workers[flow.unit] : -1));
  }
}

bool LanTask::poll() {
  if (published_ns_ == now_ns_) {
    TimeNs limit_ns = std::min(plant_.segment_end_ns, now_ns_ + max_window_ns_);
    for (const PacketChannel* input : inputs_)
      limit_ns = std::min(limit_ns, input->get_watermarks()[kPublishedWatermark]);
    const bool has_sent = send_packets();
    if (limit_ns <= now_ns_) return has_sent;
    before_window_(now_ns_);
    advance_lan(limit_ns);
  }
  publish_deliveries();
  return true;
}

bool LanTask::send_packets() {
  packets_.clear();
  for (PacketChannel* input : inputs_) {
    input->drain(
        [&](std::span<Packet* const> packets) { packets_.insert(packets_.end(), packets.begin(), packets.end()); });
  }
  for (const Packet* packet : packets_) __builtin_prefetch(packet);
  for (Packet* packet : packets_) {
    lan_.send(*packet);
    const int tracker_worker = flow_trackers_[packet->envelope.flow];
    if (tracker_worker == worker_index_) {
      local_task_.track_packet(*packet);
    } else if (tracker_worker >= 0) {
      outputs_[tracker_worker]->push({.packet = packet});
    }
  }
  return !packets_.empty();
}

void LanTask::advance_lan(TimeNs limit_ns) {
  now_ns_ = limit_ns;
  ++window_count_;
  deliveries_.clear();
  lan_.advance(limit_ns, deliveries_);
  if (outputs_.size() > 1) {
    for (const Delivery& delivery : deliveries_) {
      const Route& route = node_routes_[delivery.receiver];
      if (route.inbox) route.inbox->push(delivery);
      if (route.tracker && delivery.traffic_class == TrafficClass::kControl) route.tracker->push(delivery);
    }
  }
  local_task_.receive_deliveries(deliveries_, id_);

  control_resolved_ns_ = lan_.find_oldest_publish_time(TrafficClass::kControl);
  if (!lan_.holds_control_copies()) copies_resolved_ns_ = control_resolved_ns_;
  // This search visits every queue, and only the reuse of memory depends on it.
  if (now_ns_ < next_background_search_ns_) return;
  next_background_search_ns_ = now_ns_ + 4 * plant_.cycle_ns;
  background_resolved_ns_ = now_ns_;
  for (std::size_t index = 1; index < kTrafficClassCount; ++index) {
    background_resolved_ns_ =
        std::min(background_resolved_ns_, lan_.find_oldest_publish_time(static_cast<TrafficClass>(index)));
  }
}

void LanTask::publish_deliveries() {
  bool is_complete = true;
  for (DeliveryChannel* output : outputs_)
    is_complete &= output->publish({now_ns_, control_resolved_ns_, background_resolved_ns_, copies_resolved_ns_});
  if (is_complete) {
    published_ns_ = now_ns_;
  } else {
    std::this_thread::yield();
  }
}

}  // namespace peerex
