#include "runtime/simulator/node_worker.h"

#include "nodes/factory/factory.h"

namespace peerex {
namespace {

/// Keeps a batch's requests and readings within the level-1 cache.
constexpr std::size_t kMaxBatchSize = 32;

}  // namespace

NodeWorker::NodeWorker(SimulatedPlant& plant, NodeExecutor& executor, const WorkerAssignment& assignment,
                       int worker_index)
    : plant_(plant),
      executor_(executor),
      worker_index_(worker_index),
      requests_(kMaxBatchSize),
      readings_(kMaxBatchSize) {
  const Layout& layout = plant.scenario.plant.layout;
  for (int unit = 0; unit < layout.unit_count; ++unit) {
    tracks_unit_.push_back(assignment.node_workers[layout.get_node(NodeRole::kController, unit, 0)] == worker_index);
  }
  for (int node = 0; node < layout.get_node_count(); ++node) {
    const UnitId unit = node_units_.emplace_back(layout.get_unit(node));
    duties_.push_back((assignment.node_workers[node] == worker_index ? kInboxDuty : 0) |
                      (unit != kNoUnit && tracks_unit_[unit] ? kTrackerDuty : 0));
  }
}

void NodeWorker::receive_window(const NetworkWindow& window) {
  for (const Publication& publication : window.publications) {
    const UnitId unit = publication.tracked_unit;
    if (unit != kNoUnit && tracks_unit_[unit])
      plant_.trackers[unit].add_message(*publication.packet, publication.is_sender_babbling);
  }
  for (std::size_t lan = 0; lan < kLanCount; ++lan) {
    for (const Delivery& delivery : window.lans[lan].deliveries) {
      const std::uint8_t duties = duties_[delivery.receiver];
      if (duties == 0) continue;
      if (duties & kInboxDuty) deliver_frame(delivery, lan);
      if ((duties & kTrackerDuty) && delivery.traffic_class == TrafficClass::kControl && !delivery.is_corrupt &&
          !delivery.is_transient && delivery.packet->tag != 0) {
        plant_.trackers[node_units_[delivery.receiver]].add_arrival(delivery, lan);
      }
    }
  }

  const Progress& progress = plant_.progress;
  const TimeNs resolved_ns = std::min(progress.control_resolved_ns, plant_.end_ns + plant_.cycle_ns - 1);
  for (std::size_t unit = 0; unit < tracks_unit_.size(); ++unit) {
    if (tracks_unit_[unit]) plant_.trackers[unit].write_rows(resolved_ns);
  }
  // An inbox refers to a packet that arrives at most a cycle from now, until the first step that polls it has run.
  const TimeNs retention_ns = 3 * plant_.cycle_ns + kBackgroundPollLeadNs;
  control_arena_.reclaim_blocks(progress.control_resolved_ns, progress.network_ns, retention_ns);
  background_arena_.reclaim_blocks(std::min(window.lans[0].oldest_background_ns, window.lans[1].oldest_background_ns),
                                   progress.network_ns, retention_ns);
}

void NodeWorker::deliver_frame(const Delivery& delivery, LanId lan) {
  SimulatedNode& node = plant_.nodes[delivery.receiver];
  const TimeNs now_ns = plant_.progress.network_ns;
  if (delivery.arrival_time_ns < (node.condition.is_crashed ? now_ns : node.boot_time_ns)) return;
  const bool outlives_packet =
      delivery.is_transient || !node.condition.is_running() || delivery.arrival_time_ns > now_ns + plant_.cycle_ns;
  node.inbox.add_delivery(delivery, lan, outlives_packet);
  if (node.condition.is_paused) node.inbox.discard_overflow(now_ns);
}

void NodeWorker::run_steps(std::span<const Activation> activations) {
  while (!activations.empty()) {
    batch_ = activations.first(std::min(activations.size(), kMaxBatchSize));
    activations = activations.subspan(batch_.size());
    run_batch();
  }
}

void NodeWorker::run_batch() {
  std::array<std::size_t, kMaxBatchSize + 1> frame_offsets{};
  frames_.clear();
  for (std::size_t index = 0; index < batch_.size(); ++index) {
    plant_.nodes[batch_[index].node].inbox.collect_frames(batch_[index].latch_ns, frames_);
    frame_offsets[index + 1] = frames_.size();
  }
  for (std::size_t index = 0; index < batch_.size(); ++index) {
    const Activation& activation = batch_[index];
    SimulatedNode& node = plant_.nodes[activation.node];
    requests_[index] = {activation.node,
                        activation.latch_ns,
                        node.condition.disk,
                        {.local_time_ns = activation.local_time_ns,
                         .cycle = activation.cycle,
                         .frames = {frames_.data() + frame_offsets[index], frames_.data() + frame_offsets[index + 1]},
                         .client_requests = {node.client_requests.data(),
                                             std::min(node.client_requests.size(), kMaxClientRequestsPerStep)},
                         .manual_trigger = node.manual_trigger}};
    if (node.role != NodeRole::kSensor && node.role != NodeRole::kBridge) continue;

    const std::int64_t step = plant_.physics.get_reading_step(node.role, node.unit, activation.latch_ns);
    const UnitSnapshot& snapshot = plant_.physics.get_snapshot(step, node.unit);
    StepInput& input = requests_[index].input;
    if (node.role == NodeRole::kBridge) {
      input.bridge_reading = snapshot.bridges[node.role_index];
    } else {
      node.transducer->read(snapshot, readings_[index]);
      input.sensor_reading = &readings_[index];
    }
  }
  executor_.run_steps(worker_index_, std::span(requests_).first(batch_.size()), *this);
}

void NodeWorker::handle_output(const StepRequest& request, const StepOutput& output, TimeNs cpu_time_ns) {
  const Activation& activation = batch_[&request - requests_.data()];
  SimulatedNode& node = plant_.nodes[request.node];
  node.inbox.consume_frames(activation.latch_ns);
  node.manual_trigger = false;
  if (const std::ptrdiff_t request_count = std::ssize(request.input.client_requests)) {
    node.client_requests.erase(node.client_requests.begin(), node.client_requests.begin() + request_count);
  }
  if (cpu_time_ns > 0 && activation.latch_ns >= 0) step_times_[static_cast<int>(node.role)].add(cpu_time_ns);

  evidence_.node = request.node;
  evidence_.latch_ns = activation.latch_ns;
  evidence_.release_ns = activation.release_ns;
  evidence_.collect_rows(request.input, output, plant_.flows);
  const bool precedes_events = activation.release_ns < plant_.progress.event_limit_ns;
  if (precedes_events) {
    plant_.apply_evidence(evidence_);
  } else {
    outputs_.deferred_evidence.push_back(evidence_);
  }

  const std::span envelopes = output.frames.get_envelopes();
  const ByteView payloads = output.frames.get_payloads();
  if (envelopes.empty()) return;
  if (precedes_events && node.condition.output_delay_ns == 0) {
    publish_frames(request.node, activation.release_ns, envelopes, payloads);
  } else {
    outputs_.deferred_frames.push_back({request.node,
                                        activation.release_ns + node.condition.output_delay_ns,
                                        {envelopes.begin(), envelopes.end()},
                                        {payloads.begin(), payloads.end()}});
  }
}

void NodeWorker::handle_failure(const StepRequest& request, ProcessChange change) {
  outputs_.failures.push_back({batch_[&request - requests_.data()], change});
}

void NodeWorker::publish_frames(NodeId node, TimeNs publish_ns, std::span<const FrameEnvelope> envelopes,
                                ByteView payloads) {
  const NodeCondition& condition = plant_.nodes[node].condition;
  const std::byte* payload = payloads.data();
  for (const FrameEnvelope& envelope : envelopes) {
    const Flow& flow = plant_.flows[envelope.flow];
    PacketArena& arena = flow.traffic_class == TrafficClass::kControl ? control_arena_ : background_arena_;
    Packet& packet = arena.create_packet(publish_ns, envelope, payload);
    payload += envelope.size;
    if (condition.wrong_command && flow.topic == Topic::kCommand) {
      overwrite_command_value({reinterpret_cast<std::byte*>(&packet + 1), envelope.size}, *condition.wrong_command);
    }
    outputs_.publications.push_back(
        {&packet, DeliveryTracker::is_tracked(flow.topic) ? flow.unit : kNoUnit, envelope.lans, condition.is_babbling});
  }
}

}  // namespace peerex
