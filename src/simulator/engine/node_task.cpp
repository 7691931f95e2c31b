#include "simulator/engine/node_task.h"

#include <algorithm>

namespace peerex {
namespace {

constexpr std::size_t kRoleCount = get_enum_names(NodeRole{}).size();

TimeNs compute_quiet_time_ns(const PlantConfig& plant, NodeRole role) {
  if (role != NodeRole::kController && role != NodeRole::kBridge) return kNever;
  const auto get_schedule = [&](NodeRole any_role) {
    return get_node_schedule(plant, plant.layout.get_node(any_role, 0, 0));
  };
  const TimeNs skew_ns = 2 * from_us(plant.timing.clock_error_us);
  const TimeNs last_latch_ns = get_schedule(role).latch_offset_ns + skew_ns;
  TimeNs quiet_time_ns = kNever;
  for (const NodeRole source_role : {NodeRole::kController, NodeRole::kSensor, NodeRole::kBridge}) {
    const NodeSchedule source = get_schedule(source_role);
    const TimeNs distance_ns = floor_mod(last_latch_ns - source.latch_offset_ns - source.execution_ns, source.cycle_ns);
    quiet_time_ns = std::min(quiet_time_ns, distance_ns - 2 * skew_ns);
  }
  return quiet_time_ns;
}

DeliveryChannel::Reader make_delivery_channel(const SimulatedPlant& plant, const TaskPlacement& placement,
                                              int worker_index) {
  return DeliveryChannel::Reader(
      {static_cast<std::size_t>(256 + 16 * std::ranges::count(placement.node_workers, worker_index) +
                                48 * std::ranges::count(placement.tracker_workers, worker_index)),
       plant.start_ns});
}

}  // namespace

NodeTask::NodeTask(SimulatedPlant& plant, NodeExecutor& executor, WorkerPool& pool, const TaskPlacement& placement,
                   int worker_index, const SchedulingPolicy& policy)
    : plant_(plant),
      pool_(pool),
      policy_(policy),
      progress_{plant.start_ns},
      delivery_channels_{make_delivery_channel(plant, placement, worker_index),
                         make_delivery_channel(plant, placement, worker_index)},
      runner_(plant, executor, placement, worker_index) {
  const PlantConfig& config = plant.scenario.plant;
  for (int unit = 0; unit < config.layout.unit_count; ++unit) {
    if (placement.tracker_workers[unit] == worker_index) tracked_units_.push_back(unit);
  }
  for (std::size_t id = 0; id < plant.nodes.size(); ++id) {
    const SimulatedNode& node = plant.nodes[id];
    if (placement.node_workers[id] != worker_index) continue;
    auto queue = std::ranges::find(queues_, node.role, &RoleQueue::role);
    if (queue == queues_.end()) {
      queue = queues_.insert(
          queue, {node.role, get_node_schedule(config, id).execution_ns, compute_quiet_time_ns(config, node.role)});
    }
    queue->steps.set_capacity(queue->steps.size() + 1);
    queue->steps.push_back({kNever, static_cast<NodeId>(id), node.unit});
  }
  for (const Flow& flow : plant.flows) flow_units_.push_back(flow.unit);
  if (!queues_.empty() || !tracked_units_.empty()) create_receivers(placement, worker_index);
}

void NodeTask::create_receivers(const TaskPlacement& placement, int worker_index) {
  due_frames_.reserve(std::ranges::count(plant_.nodes, 0, &SimulatedNode::role_index));
  for (std::size_t id = 0; id < plant_.nodes.size(); ++id) {
    SimulatedNode& node = plant_.nodes[id];
    if (node.role_index == 0) due_frames_.emplace_back();
    const bool has_tracker = node.unit != kNoUnit && placement.tracker_workers[node.unit] == worker_index;
    const bool has_inbox = placement.node_workers[id] == worker_index;
    if (has_inbox) node.inbox.attach_due_frames(due_frames_.back(), node.role_index, plant_.background_poll_ns);
    receivers_.push_back(
        {static_cast<std::uint16_t>(due_frames_.size() - 1), node.role_index, 0, has_tracker ? node.unit : kNoUnit});
    const std::span group = std::span(receivers_).last(node.role_index + 1);
    const unsigned inbox_mask = group.front().inbox_mask | unsigned{has_inbox} << node.role_index;
    for (Receiver& receiver : group) receiver.inbox_mask = inbox_mask;
  }
}

bool NodeTask::poll() {
  if (!std::exchange(has_begun_, true)) {
    for (RoleQueue& queue : queues_) update_queue(queue, queue.steps.size());
    is_blocked_ = false;
  }
  if (!read_channels() && is_blocked_) return false;
  for (bool is_batch_full = true; is_batch_full;) {
    is_batch_full = run_ready_steps();
    if (!runner_.get_failures().empty()) {
      pool_.interrupt();
      return true;
    }
    is_blocked_ = publish_watermarks();
  }
  if (!is_blocked_) std::this_thread::yield();
  return true;
}

bool NodeTask::read_channels() {
  Progress progress{.physics_ns = plant_.physics.get_next_step_time_ns()};
  bool has_received = false;
  for (std::size_t lan = 0; lan < kLanCount; ++lan) {
    const auto [network_ns, control_resolved_ns, background_resolved_ns, copies_resolved_ns] =
        delivery_channels_[lan].get_watermarks();
    progress.network_ns = std::min(progress.network_ns, network_ns);
    progress.control_resolved_ns = std::min(progress.control_resolved_ns, control_resolved_ns);
    progress.background_resolved_ns = std::min(progress.background_resolved_ns, background_resolved_ns);
    progress.copies_resolved_ns = std::min(progress.copies_resolved_ns, copies_resolved_ns);
    has_received |= delivery_channels_[lan].drain([&](std::span<const Delivery> deliveries) {
      prefetch_bytes(std::as_bytes(deliveries));
      receive_deliveries(deliveries, lan);
    });
  }
  if (progress == progress_) return has_received;
  progress_ = progress;
  runner_.reclaim_packets(progress.network_ns, progress.control_resolved_ns, progress.background_resolved_ns);
  const TimeNs resolved_ns = std::min(progress.control_resolved_ns, plant_.end_ns + plant_.cycle_ns - 1);
  for (const UnitId unit : tracked_units_) plant_.trackers[unit].write_rows(resolved_ns);
  return true;
}

inline unsigned NodeTask::get_inbox_mask(const Delivery& delivery) const {
  const Receiver& receiver = receivers_[delivery.receiver];
  return ((1U << delivery.receiver_count) - 1) << receiver.role_index & receiver.inbox_mask;
}

inline void NodeTask::visit_inboxes(const Delivery& delivery, unsigned inbox_mask, auto visit) const {
  for (; inbox_mask != 0; inbox_mask &= inbox_mask - 1) {
    const std::size_t receiver_index = std::countr_zero(inbox_mask) - receivers_[delivery.receiver].role_index;
    visit(plant_.nodes[delivery.receiver + receiver_index], receiver_index);
  }
}

inline void NodeTask::prefetch_receivers(const Delivery& delivery) const {
  prefetch_for_read(delivery.packet);
  if (delivery.receiver == kNoNode) return;
  const Receiver& receiver = receivers_[delivery.receiver];
  if (delivery.traffic_class != TrafficClass::kControl) {
    return visit_inboxes(delivery, get_inbox_mask(delivery),
                         [](const SimulatedNode& node, std::size_t) { node.prefetch_state(); });
  }
  due_frames_[receiver.group_index].prefetch_counts();
  if (receiver.tracked_unit != kNoUnit) plant_.trackers[receiver.tracked_unit].prefetch_state();
}

inline void NodeTask::prefetch_entries(const Delivery& delivery, LanId lan) const {
  if (delivery.receiver == kNoNode) return;
  const Receiver& receiver = receivers_[delivery.receiver];
  if (delivery.traffic_class != TrafficClass::kControl) {
    visit_inboxes(delivery, get_inbox_mask(delivery),
                  [lan](const SimulatedNode& node, std::size_t) { node.inbox.prefetch_background_end(lan); });
  } else if (receiver.tracked_unit != kNoUnit && delivery.packet->tag != 0) {
    plant_.trackers[receiver.tracked_unit].prefetch_message(*delivery.packet);
  }
}

inline void NodeTask::receive_delivery(const Delivery& delivery, LanId lan) {
  if (delivery.receiver == kNoNode) return track_packet(*delivery.packet);
  const Receiver& receiver = receivers_[delivery.receiver];
  unsigned inbox_mask = get_inbox_mask(delivery);
  if (delivery.traffic_class == TrafficClass::kControl && !delivery.is_corrupt && !delivery.is_transient) {
    if (receiver.tracked_unit != kNoUnit && delivery.packet->tag != 0)
      plant_.trackers[receiver.tracked_unit].add_arrival(delivery, lan);
    if (inbox_mask == 0) return;
    inbox_mask = due_frames_[receiver.group_index].add_delivery(delivery, lan, receiver.role_index, inbox_mask);
  }
  visit_inboxes(delivery, inbox_mask, [&](SimulatedNode& node, std::size_t receiver_index) {
    queue_delivery(node, delivery.select_receiver(receiver_index), lan);
  });
}

void NodeTask::receive_deliveries(std::span<const Delivery> deliveries, LanId lan) {
  if (receivers_.empty()) return;
  // Each stage of prefetches reads what the preceding one has loaded.
  constexpr std::size_t kStageDistance = 8;
  for (std::size_t position = 0; position < deliveries.size() + 2 * kStageDistance; ++position) {
    if (position < deliveries.size()) prefetch_receivers(deliveries[position]);
    if (const std::size_t index = position - kStageDistance; index < deliveries.size())
      prefetch_entries(deliveries[index], lan);
    if (const std::size_t index = position - 2 * kStageDistance; index < deliveries.size())
      receive_delivery(deliveries[index], lan);
  }
}

void NodeTask::track_packet(const Packet& packet) {
  // Both LANs announce the packet. The simulator owns it, and only the tracker's thread uses its tag.
  if (packet.tag == 0) plant_.trackers[flow_units_[packet.envelope.flow]].add_message(const_cast<Packet&>(packet));
}

void NodeTask::queue_delivery(SimulatedNode& node, const Delivery& delivery, LanId lan) const {
  const bool is_running = !node.has_fault || node.condition.is_running();
  if (!is_running && node.condition.is_crashed && delivery.arrival_time_ns < plant_.segment_end_ns) return;
  const bool outlives_packet =
      delivery.is_transient || !is_running || delivery.arrival_time_ns > progress_.network_ns + plant_.cycle_ns;
  node.inbox.add_delivery(delivery, lan, outlives_packet);
  if (!is_running && !node.condition.is_crashed) node.inbox.discard_overflow(progress_.network_ns);
}

bool NodeTask::is_ready(const RoleQueue& queue, const PendingStep& step) const {
  if (step.latch_ns >= plant_.segment_end_ns) return false;
  if (step.latch_ns > progress_.network_ns) {
    if (!policy_.runs_steps_early ||
        step.latch_ns > progress_.network_ns + std::min(plant_.background_poll_ns, PhysicsCoupling::kLookaheadNs))
      return false;
    if (queue.quiet_time_ns != kNever &&
        std::max(step.latch_ns - queue.quiet_time_ns, plant_.irregular_until_ns[step.unit]) >=
            progress_.copies_resolved_ns) {
      return false;
    }
  }
  const bool needs_reading = queue.role == NodeRole::kSensor || queue.role == NodeRole::kBridge;
  return !needs_reading ||
         plant_.physics.get_reading_time_ns(queue.role, step.unit, step.latch_ns) < progress_.physics_ns;
}

bool NodeTask::run_ready_steps() {
  // Merges the queues by release instant, because the LANs wait for the earliest one.
  std::array<std::size_t, kRoleCount> visited_counts{};
  const TimeNs last_latch_ns =
      progress_.network_ns + std::min(plant_.background_poll_ns, PhysicsCoupling::kLookaheadNs);
  batch_.clear();
  while (batch_.size() < policy_.max_batch_size) {
    std::size_t earliest_index = kRoleCount;
    TimeNs earliest_ns = kNever;
    for (std::size_t index = 0; index < queues_.size(); ++index) {
      const RoleQueue& queue = queues_[index];
      if (visited_counts[index] == queue.steps.size()) continue;
      const TimeNs latch_ns = queue.steps[visited_counts[index]].latch_ns;
      if (latch_ns > last_latch_ns || latch_ns + queue.execution_ns >= earliest_ns) continue;
      earliest_index = index;
      earliest_ns = latch_ns + queue.execution_ns;
    }
    if (earliest_index == kRoleCount) break;
    // A unit's nodes of one role share their inputs, so they stay together.
    const RoleQueue& queue = queues_[earliest_index];
    std::size_t& position = visited_counts[earliest_index];
    for (const UnitId unit = queue.steps[position].unit;
         position < queue.steps.size() && queue.steps[position].unit == unit; ++position) {
      if (is_ready(queue, queue.steps[position])) batch_.push_back(queue.steps[position].node);
    }
  }
  if (batch_.empty()) return false;
  runner_.run_steps(batch_);
  for (std::size_t index = 0; index < queues_.size(); ++index) update_queue(queues_[index], visited_counts[index]);
  return batch_.size() >= policy_.max_batch_size;
}

void NodeTask::update_queue(RoleQueue& queue, std::size_t step_count) {
  moved_steps_.assign(queue.steps.begin(), queue.steps.begin() + static_cast<std::ptrdiff_t>(step_count));
  queue.steps.erase_begin(step_count);
  std::size_t kept_count = 0;
  for (PendingStep step : moved_steps_) {
    SimulatedNode& node = plant_.nodes[step.node];
    const TimeNs latch_ns = node.timer.get_latch_ns();
    node.inbox.set_due_time(latch_ns == kNever ? -kNever : std::min(latch_ns, plant_.segment_end_ns - 1));
    if (std::exchange(step.latch_ns, latch_ns) == latch_ns) {
      moved_steps_[kept_count++] = step;
      continue;
    }
    queue.steps.push_back(step);
    for (auto moved = queue.steps.end() - 1; moved != queue.steps.begin() && moved[-1].latch_ns > latch_ns; --moved) {
      std::iter_swap(moved, moved - 1);
    }
  }
  while (kept_count > 0) {
    queue.steps.push_front(moved_steps_[--kept_count]);
    for (auto kept = queue.steps.begin(); kept + 1 != queue.steps.end() && kept[1].latch_ns < kept->latch_ns; ++kept) {
      std::iter_swap(kept, kept + 1);
    }
  }
}

bool NodeTask::publish_watermarks() {
  // The LANs stay within a cycle of this task, which bounds its channels and the lifetime of packets.
  TimeNs published_ns = std::min(plant_.segment_end_ns, progress_.network_ns + plant_.cycle_ns);
  TimeNs fired_ns = plant_.segment_end_ns;
  TimeNs completed_ns = progress_.network_ns;
  for (const RoleQueue& queue : queues_) {
    const TimeNs latch_ns = queue.steps.front().latch_ns;
    completed_ns = std::min(completed_ns, latch_ns);
    published_ns = std::min(published_ns, latch_ns + queue.execution_ns);
    if (queue.role == NodeRole::kBridge) fired_ns = std::min(fired_ns, latch_ns + queue.execution_ns);
  }
  is_finished_ = completed_ns >= plant_.segment_end_ns;
  bool is_published = true;
  for (std::size_t lan = 0; lan < kLanCount; ++lan)
    is_published &= get_packet_channel(lan).publish({published_ns, fired_ns});
  return is_published;
}

}  // namespace peerex
