#include "simulator/engine/step_runner.h"

#include "nodes/factory/factory.h"
#include "pubsub/topic_table.h"

namespace peerex {
namespace {

PacketChannel::Writer make_packet_channel(const SimulatedPlant& plant, const TaskPlacement& placement,
                                          int worker_index) {
  return PacketChannel::Writer(
      {static_cast<std::size_t>(128 + std::ranges::count(placement.node_workers, worker_index)), plant.start_ns});
}

}  // namespace

StepRunner::StepRunner(SimulatedPlant& plant, NodeExecutor& executor, const TaskPlacement& placement, int worker_index)
    : plant_(plant),
      executor_(executor),
      worker_index_(worker_index),
      packet_channels_{make_packet_channel(plant, placement, worker_index),
                       make_packet_channel(plant, placement, worker_index)} {
  for (std::size_t unit = 0; unit < placement.tracker_workers.size(); ++unit)
    tracked_units_[unit] = placement.tracker_workers[unit] == worker_index;
}

void StepRunner::run_steps(std::span<const NodeId> nodes) {
  if (requests_.size() < nodes.size()) {
    requests_.resize(nodes.size());
    readings_.resize(nodes.size());
    frames_.resize(nodes.size() * Inbox::kMaxFrameCount);
  }
  prefetch_steps(plant_, nodes, tracked_units_);
  ReceivedFrame* next_frame = frames_.data();
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    StepRequest& request = requests_[index];
    prepare_request(nodes[index], request, readings_[index]);
    request.input.frames = plant_.nodes[request.node].inbox.collect_frames(request.true_time_ns, next_frame);
    next_frame += request.input.frames.size();
  }
  executor_.run_steps(worker_index_, std::span(requests_).first(nodes.size()), *this);
}

void StepRunner::prepare_request(NodeId id, StepRequest& request, SensorReading& reading) {
  SimulatedNode& node = plant_.nodes[id];
  request.node = id;
  request.true_time_ns = node.timer.get_latch_ns();
  request.disk_condition = node.has_fault ? node.condition.disk : DiskCondition{};
  StepInput& input = request.input;
  input.local_time_ns = node.timer.get_local_latch_ns();
  input.cycle = node.timer.get_cycle();
  input.step_interval_ns = node.timer.measure_step_interval_ns();
  input.manual_trigger = node.manual_trigger;
  input.is_firing_cancelled = node.is_firing_cancelled;
  input.sensor_reading = nullptr;
  input.bridge_reading = {};
  input.client_requests = {};
  if (node.role == NodeRole::kBridge) {
    input.bridge_reading =
        plant_.physics.get_snapshot(node.role, node.unit, request.true_time_ns).bridges[node.role_index];
  } else if (node.role == NodeRole::kSensor) {
    node.transducer.read(plant_.physics.get_snapshot(node.role, node.unit, request.true_time_ns), synthesiser_,
                         reading);
    input.sensor_reading = &reading;
  } else if (node.role == NodeRole::kGateway) {
    input.client_requests = {node.client_requests.data(),
                             std::min(node.client_requests.size(), kMaxClientRequestsPerStep)};
    input.request_wait_cycles = count_wait_cycles(request.true_time_ns - node.first_request_ns, plant_.cycle_ns);
  }
}

void StepRunner::handle_output(const StepRequest& request, const StepOutput& output, TimeNs cpu_time_ns) {
  SimulatedNode& node = plant_.nodes[request.node];
  const TimeNs release_ns = node.timer.get_release_ns();
  node.timer.advance();
  node.inbox.consume_frames(request.true_time_ns);
  node.manual_trigger = false;
  node.is_firing_cancelled = false;
  if (const std::ptrdiff_t request_count = std::ssize(request.input.client_requests)) {
    node.client_requests.erase(node.client_requests.begin(), node.client_requests.begin() + request_count);
  }
  if (cpu_time_ns > 0 && request.true_time_ns >= 0) step_times_[static_cast<int>(node.role)].add(cpu_time_ns);

  evidence_.node = request.node;
  evidence_.latch_ns = request.true_time_ns;
  evidence_.release_ns = release_ns;
  evidence_.collect_rows(request.input, output, plant_.flow_topics);
  if (release_ns < plant_.segment_end_ns) {
    plant_.apply_evidence(evidence_);
  } else {
    deferred_.evidence.push_back(evidence_);
  }

  const std::span envelopes = output.frames.get_envelopes();
  if (envelopes.empty()) return;
  const ByteView payloads = output.frames.get_payloads();
  const TimeNs publish_ns = release_ns + (node.has_fault ? node.condition.output_delay_ns : 0);
  if (publish_ns < plant_.segment_end_ns) {
    publish_frames(request.node, publish_ns, envelopes, payloads);
  } else {
    deferred_.frames.push_back(
        {request.node, publish_ns, {envelopes.begin(), envelopes.end()}, {payloads.begin(), payloads.end()}});
  }
}

void StepRunner::handle_failure(const StepRequest& request, ProcessChange change) {
  failures_.emplace_back(request.node, change);
}

void StepRunner::publish_frames(NodeId node, TimeNs publish_ns, std::span<const FrameEnvelope> envelopes,
                                ByteView payloads) {
  const SimulatedNode& sender = plant_.nodes[node];
  const std::byte* payload = payloads.data();
  for (const FrameEnvelope& envelope : envelopes) {
    const Topic topic = plant_.flow_topics[envelope.flow];
    const bool is_control = get_topic_spec(topic).qos.transport_priority == TrafficClass::kControl;
    Packet& packet = (is_control ? control_arena_ : background_arena_).create_packet(publish_ns, envelope, payload);
    payload += envelope.size;
    if (sender.has_fault && sender.condition.wrong_command && topic == Topic::kCommand) {
      overwrite_command_value({reinterpret_cast<std::byte*>(&packet + 1), envelope.size},
                              *sender.condition.wrong_command);
    }
    // The LANs announce the packet to a tracker on another worker.
    if (DeliveryTracker::is_tracked(topic) && tracked_units_[sender.unit]) {
      plant_.trackers[sender.unit].add_message(packet);
    }
    for (std::size_t lan = 0; lan < kLanCount; ++lan) {
      if (envelope.lans >> lan & 1) packet_channels_[lan].push({&packet, publish_ns, envelope});
    }
  }
}

void StepRunner::reclaim_packets(TimeNs network_ns, TimeNs control_resolved_ns, TimeNs background_resolved_ns) {
  // An inbox refers to a packet that arrives at most a cycle from now, until the first step that polls it has run.
  const TimeNs retention_ns = 4 * plant_.cycle_ns + plant_.background_poll_ns;
  control_arena_.reclaim_blocks(control_resolved_ns, network_ns, retention_ns);
  background_arena_.reclaim_blocks(background_resolved_ns, network_ns, retention_ns);
}

}  // namespace peerex
