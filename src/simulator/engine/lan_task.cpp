#include "simulator/engine/lan_task.h"

#include <algorithm>

namespace peerex {

LanTask::LanTask(SimulatedPlant& plant, LanId lan, LanStage& stage, TimeNs max_window_ns)
    : plant_(plant),
      id_(lan),
      stage_(stage),
      max_window_ns_(max_window_ns),
      now_ns_(plant.start_ns),
      published_ns_(now_ns_),
      control_resolved_ns_(now_ns_),
      background_resolved_ns_(now_ns_),
      copies_resolved_ns_(now_ns_),
      next_background_search_ns_(now_ns_) {}

LanTask::LanTask(SimulatedPlant& plant, LanId lan, std::deque<NodeTask>& node_tasks, TimeNs max_window_ns)
    : LanTask(plant, lan, plant.lans[lan].get_up_stage(), max_window_ns) {
  connect_inputs(node_tasks);
  down_stage_output_.emplace(DownboundChannel(plant.nodes.size(), plant.start_ns));
}

LanTask::LanTask(SimulatedPlant& plant, LanId lan, std::deque<NodeTask>& node_tasks, const TaskPlacement& placement,
                 TimeNs max_window_ns, std::function<void(TimeNs)> before_window, const LanTask* up_task)
    : LanTask(plant, lan, plant.lans[lan].get_down_stage(), max_window_ns) {
  before_window_ = std::move(before_window);
  worker_index_ = placement.lan_workers[lan];
  local_task_ = &node_tasks[worker_index_];
  if (up_task != nullptr && up_task->down_stage_output_) {
    up_stage_input_.emplace(*up_task->down_stage_output_);
  } else {
    connect_inputs(node_tasks);
  }
  worker_outputs_.resize(node_tasks.size());
  outputs_.reserve(node_tasks.size());
  for (std::size_t worker = 0; worker < node_tasks.size(); ++worker) {
    NodeTask& task = node_tasks[worker];
    if (!task.is_empty()) worker_outputs_[worker] = &outputs_.emplace_back(task.get_delivery_channel(lan));
  }
  worker_outputs_[worker_index_] = nullptr;
  const std::vector<int>& workers = placement.node_workers;
  std::vector<int> last_nodes(node_tasks.size(), -1);
  for (std::size_t node = 0, next_node = 0; node < workers.size(); ++node) {
    while (next_node < workers.size() && workers[next_node] == workers[node]) ++next_node;
    const UnitId unit = plant.nodes[node].unit;
    const int tracker_worker = unit == kNoUnit ? workers[node] : placement.tracker_workers[unit];
    node_routes_.push_back({worker_outputs_[workers[node]], worker_outputs_[tracker_worker], next_node,
                            std::exchange(last_nodes[workers[node]], static_cast<int>(node))});
  }
  for (const Flow& flow : plant.flows) {
    const int tracker_worker = DeliveryTracker::is_tracked(flow.topic) ? placement.tracker_workers[flow.unit] : -1;
    flow_trackers_.push_back(static_cast<std::int16_t>(tracker_worker == workers[flow.source] ? -1 : tracker_worker));
    has_remote_trackers_ = has_remote_trackers_ || flow_trackers_.back() >= 0;
  }
}

void LanTask::connect_inputs(std::deque<NodeTask>& node_tasks) {
  for (NodeTask& task : node_tasks) {
    if (!task.is_empty()) inputs_.emplace_back(task.get_packet_channel(id_));
  }
}

bool LanTask::poll() {
  if (published_ns_ == now_ns_) {
    const TimeNs limit_ns = read_watermarks();
    const bool has_input = receive_frames() || send_packets();
    if (limit_ns <= now_ns_) return has_input;
    // The next window frees the packets of transient outputs, so their receivers must have copied them.
    if (has_transient_outputs_ && !are_outputs_drained()) return has_input;
    if (before_window_) before_window_(now_ns_);
    now_ns_ = limit_ns;
    ++window_count_;
    has_transient_outputs_ = false;
    if (down_stage_output_) {
      advance_up_stage(*down_stage_output_);
    } else {
      advance_down_stage();
    }
    update_resolved_times();
  }
  publish_outputs();
  return true;
}

TimeNs LanTask::read_watermarks() {
  TimeNs limit_ns = std::min(plant_.segment_end_ns, now_ns_ + max_window_ns_);
  for (const PacketChannel::Reader& input : inputs_)
    limit_ns = std::min(limit_ns, input.get_watermarks()[kPublishedWatermark]);
  if (!up_stage_input_) return limit_ns;
  const auto [up_time_ns, disturbance_end_ns, control_ns, background_ns, copies_ns] = up_stage_input_->get_watermarks();
  stage_.set_up_stage_state(disturbance_end_ns, control_ns);
  up_control_resolved_ns_ = control_ns;
  up_background_resolved_ns_ = background_ns;
  up_copies_resolved_ns_ = copies_ns;
  return std::min(limit_ns, up_time_ns);
}

bool LanTask::are_outputs_drained() const {
  return down_stage_output_ ? down_stage_output_->is_drained()
                            : std::ranges::all_of(outputs_, &DeliveryChannel::Writer::is_drained);
}

bool LanTask::receive_frames() {
  if (!up_stage_input_) return false;
  up_stage_input_->prefetch_items();
  return up_stage_input_->drain([&](std::span<const DownboundFrame> frames) { stage_.receive_frames(frames); });
}

bool LanTask::send_packets() {
  for (const PacketChannel::Reader& input : inputs_) input.prefetch_items();
  bool has_sent = false;
  for (PacketChannel::Reader& input : inputs_) {
    has_sent |= input.drain([&](std::span<const PacketDescriptor> packets) {
      stage_.send(packets);
      if (has_remote_trackers_) announce_packets(packets);
    });
  }
  return has_sent;
}

void LanTask::announce_packets(std::span<const PacketDescriptor> packets) {
  for (const PacketDescriptor& descriptor : packets) {
    const int tracker_worker = flow_trackers_[descriptor.envelope.flow];
    if (tracker_worker == worker_index_) {
      local_task_->track_packet(*descriptor.packet);
    } else if (tracker_worker >= 0) {
      worker_outputs_[tracker_worker]->push({.packet = descriptor.packet});
    }
  }
}

inline void LanTask::route_delivery(const Delivery& delivery) {
  if (delivery.is_transient) has_transient_outputs_ = true;
  DeliveryChannel::Writer* const tracker =
      delivery.traffic_class == TrafficClass::kControl ? node_routes_[delivery.receiver].tracker : nullptr;
  if (tracker != nullptr) tracker->push(delivery);
  const std::size_t end = delivery.receiver + delivery.receiver_count;
  for (std::size_t node = delivery.receiver; node < end; node = node_routes_[node].next_node) {
    const Route& route = node_routes_[node];
    if (route.inbox != nullptr && route.inbox != tracker && route.previous_node < delivery.receiver) {
      route.inbox->push(delivery);
    }
  }
}

void LanTask::advance_up_stage(DownboundChannel::Writer& output) {
  output.prefetch_free_slots(downbound_frames_.size());
  downbound_frames_.clear();
  stage_.advance_up(now_ns_, downbound_frames_);
  for (const DownboundFrame& item : downbound_frames_) {
    if (item.frame.is_copy) has_transient_outputs_ = true;
    output.push(item);
  }
}

void LanTask::advance_down_stage() {
  deliveries_.clear();
  for (const DeliveryChannel::Writer& output : outputs_) output.prefetch_free_slots();
  stage_.advance(now_ns_, deliveries_);
  if (worker_outputs_.size() > 1) {
    for (const Delivery& delivery : deliveries_) route_delivery(delivery);
  }
  local_task_->receive_deliveries(deliveries_, id_);
}

void LanTask::update_resolved_times() {
  control_resolved_ns_ = std::min(up_control_resolved_ns_, stage_.find_oldest_publish_time(TrafficClass::kControl));
  if (!stage_.holds_control_copies()) copies_resolved_ns_ = std::min(up_copies_resolved_ns_, control_resolved_ns_);
  // This search visits every queue, and only the reuse of memory depends on it.
  if (now_ns_ < next_background_search_ns_) return;
  next_background_search_ns_ = now_ns_ + 4 * plant_.cycle_ns;
  background_resolved_ns_ = std::min(up_background_resolved_ns_, now_ns_);
  for (std::size_t index = 1; index < kTrafficClassCount; ++index) {
    background_resolved_ns_ =
        std::min(background_resolved_ns_, stage_.find_oldest_publish_time(static_cast<TrafficClass>(index)));
  }
}

void LanTask::publish_outputs() {
  bool is_complete =
      !down_stage_output_ || down_stage_output_->publish({now_ns_, stage_.get_disturbance_end(), control_resolved_ns_,
                                                          background_resolved_ns_, copies_resolved_ns_});
  for (DeliveryChannel::Writer& output : outputs_)
    is_complete &= output.publish({now_ns_, control_resolved_ns_, background_resolved_ns_, copies_resolved_ns_});
  if (is_complete) {
    published_ns_ = now_ns_;
  } else {
    std::this_thread::yield();
  }
}

}  // namespace peerex
