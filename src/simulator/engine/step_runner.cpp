#include "simulator/engine/step_runner.h"

#include "core/uninitialised.h"
#include "nodes/factory/factory.h"
#include "pubsub/topic_table.h"
#include "pubsub/wire.h"

namespace peerex {
namespace {

PacketChannel::Writer make_packet_channel(const SimulatedPlant& plant, int worker_count) {
  return PacketChannel::Writer({256 + 4 * plant.nodes.size() / worker_count, plant.start_ns});
}

}  // namespace

StepRunner::StepRunner(SimulatedPlant& plant, NodeExecutor& executor, int worker_index, int worker_count)
    : plant_(plant),
      executor_(executor),
      worker_index_(worker_index),
      packet_channels_{make_packet_channel(plant, worker_count), make_packet_channel(plant, worker_count)} {}

void StepRunner::run_steps(std::span<const ReadyStep> steps) {
  executor_.run_steps(worker_index_, make_requests(steps), *this);
}

std::span<const StepRequest> StepRunner::make_lasting_requests(std::span<const ReadyStep> steps) {
  const std::span requests = make_requests(steps);
  requests_.swap(lasting_requests_);
  readings_.swap(lasting_readings_);
  return requests;
}

template <bool kIsSecond>
[[gnu::always_inline]] inline ReceivedFrame* StepRunner::fill_request(NodeId id, StepRequest& request,
                                                                      ReceivedFrame* frames) {
  SimulatedNode& node = plant_.nodes[id];
  const TimeNs offset_ns = kIsSecond ? plant_.cycle_ns : 0;
  const TimeNs first_latch_ns = node.timer.get_latch_ns();
  const TimeNs latch_ns = first_latch_ns + offset_ns;
  request.node = id;
  request.true_time_ns = latch_ns;
  request.disk_condition = {};
  if (node.has_fault) [[unlikely]]
    request.disk_condition = node.condition.disk;
  StepInput& input = request.input;
  input.local_time_ns = node.timer.get_local_latch_ns() + offset_ns;
  input.cycle = node.timer.get_cycle() + Cycle{kIsSecond};
  input.step_interval_ns = kIsSecond ? offset_ns : node.timer.get_step_interval_ns();
  input.manual_trigger = node.manual_trigger && !kIsSecond;
  input.is_firing_cancelled = node.is_firing_cancelled && !kIsSecond;
  input.frames = node.inbox.collect_frames(latch_ns, frames, kIsSecond ? first_latch_ns : -kNever);
  input.sensor_reading = nullptr;
  input.bridge_reading = {};
  input.client_requests = {};
  // The cache misses of what a step writes overlap with the batch's other requests.
  if (node.role == NodeRole::kBridge) {
    plant_.physics.prefetch_firing(node.unit, node.role_index, latch_ns);
    input.bridge_reading = plant_.physics.get_bridge_readings(node.unit, latch_ns)[node.role_index];
    if (!kIsSecond) plant_.history.prefetch_row<Firing>(id);
  } else if (node.role == NodeRole::kSensor) {
    if (!kIsSecond) plant_.history.prefetch_row<WaveformChecksum>(id);
    SensorReading& reading = readings_[&request - requests_.data()];
    node.transducer.read(plant_.physics.get_sensor_snapshot(node.unit, latch_ns), synthesisers_[kIsSecond], reading);
    input.sensor_reading = &reading;
  } else if (node.role == NodeRole::kController) {
    plant_.history.prefetch_row<ControllerObservation>(id);
  } else if (node.role == NodeRole::kGateway) {
    input.client_requests = {node.client_requests.data(),
                             std::min(node.client_requests.size(), kMaxClientRequestsPerStep)};
    input.request_wait_cycles = count_wait_cycles(latch_ns - node.first_request_ns, plant_.cycle_ns);
  }
  return frames + input.frames.size();
}

std::span<const StepRequest> StepRunner::make_requests(std::span<const ReadyStep> steps) {
  if (requests_.size() < 2 * steps.size()) {
    requests_.resize(2 * steps.size());
    readings_.resize(requests_.size());
    frames_.resize(std::max(frames_.size(), (steps.size() + 1) * Inbox::kMaxFrameCount + 1));
  }
  const std::unique_lock lock = plant_.nodes[steps.front().node].group->lock_unit();
  for (const ReadyStep& step : steps) {
    const SimulatedNode& node = plant_.nodes[step.node];
    node.inbox.prefetch_queues(node.timer.get_latch_ns() + (step.is_pair ? plant_.cycle_ns : 0));
    prefetch_for_read(&node.transducer);
  }
  StepRequest* request = requests_.data();
  ReceivedFrame* frames = frames_.data();
  for (const ReadyStep& step : steps) {
    const ReceivedFrame* const first_frame = frames;
    frames = fill_request<false>(step.node, *request++, frames);
    if (!step.is_pair) continue;
    ReceivedFrame* const frames_end = fill_request<true>(step.node, *request, frames);
    if (frames_end - first_frame > std::ptrdiff_t{Inbox::kMaxFrameCount}) continue;
    frames = frames_end;
    ++request;
  }
  return {requests_.data(), request};
}

[[gnu::always_inline]] inline void StepRunner::write_rows(const StepRequest& request, const StepOutput& output,
                                                          TimeNs release_ns) {
  StepRows rows{request.node, request.true_time_ns,
                release_ns,   get_pointer(output.firing),
                nullptr,      get_pointer(output.discovery),
                nullptr,      {output.notifications.data(), output.notifications.size()}};
  Uninitialised<ControllerObservation> controller;
  if (output.controller) {
    controller.construct_value([&] {
      ControllerObservation row = *output.controller;
      row.command_published = has_command(output.frames, plant_.flow_topics);
      return row;
    });
    rows.controller = &controller.get_value();
  }
  WaveformChecksum waveform;
  if (const SensorReading* const reading = request.input.sensor_reading) {
    waveform = make_waveform_checksum(reading->waveform);
    rows.waveform = &waveform;
  }
  plant_.apply_rows(rows);
}

[[gnu::noinline]] void StepRunner::defer_rows(const StepRequest& request, const StepOutput& output, TimeNs release_ns) {
  deferred_.evidence.push_back({request.node, request.true_time_ns, release_ns});
  deferred_.evidence.back().collect_rows(request.input, output, plant_.flow_topics);
}

[[gnu::noinline]] void StepRunner::defer_frames(NodeId node, TimeNs publish_ns, bool is_regular, bool is_delayed,
                                                const FrameBatch& frames) {
  const std::span envelopes = frames.get_envelopes();
  const ByteView payloads = frames.get_payloads();
  deferred_.frames.push_back({node,
                              publish_ns,
                              is_regular,
                              {envelopes.begin(), envelopes.end()},
                              {payloads.begin(), payloads.end()},
                              is_delayed});
}

void StepRunner::handle_output(const StepRequest& request, const StepOutput& output, TimeNs cpu_time_ns) {
  SimulatedNode& node = plant_.nodes[request.node];
  const std::unique_lock lock = node.group->lock_unit();
  const TimeNs release_ns = node.timer.get_release_ns();
  const bool is_control_slot = node.timer.is_control_slot();
  node.timer.finish_step();
  node.inbox.consume_frames(request.true_time_ns);
  node.manual_trigger = false;
  node.is_firing_cancelled = false;
  if (const std::ptrdiff_t request_count = std::ssize(request.input.client_requests)) {
    if (plant_.on_client_request) {
      for (const ClientRequest& client_request : std::span(node.client_requests).first(request_count))
        plant_.on_client_request(request.node, client_request);
    }
    node.client_requests.erase(node.client_requests.begin(), node.client_requests.begin() + request_count);
  }
  if (cpu_time_ns > 0 && request.true_time_ns >= 0) step_times_[static_cast<int>(node.role)].add(cpu_time_ns);

  if (release_ns < plant_.segment_end_ns) [[likely]] {
    write_rows(request, output, release_ns);
  } else {
    defer_rows(request, output, release_ns);
  }

  const FrameBatch& frames = output.frames;
  if (frames.get_envelopes().empty()) return;
  const TimeNs publish_ns = release_ns + (node.has_fault ? node.condition.output_delay_ns : 0);
  if (publish_ns < plant_.segment_end_ns) [[likely]] {
    publish_frames(request.node, publish_ns, is_control_slot, frames.get_envelopes(), frames.get_payloads(),
                   frames.is_sealed());
  } else {
    defer_frames(request.node, publish_ns, is_control_slot, publish_ns != release_ns, frames);
  }
}

void StepRunner::handle_failure(const StepRequest& request, ProcessChange change) {
  // The second step of a pair fails with the first.
  if (std::ranges::count(failures_, request.node, &std::pair<NodeId, ProcessChange>::first) == 0)
    failures_.emplace_back(request.node, change);
}

void StepRunner::publish_frames(NodeId node, TimeNs publish_ns, bool is_regular,
                                std::span<const FrameEnvelope> envelopes, ByteView payloads, bool is_sealed) {
  const SimulatedNode& sender = plant_.nodes[node];
  const std::byte* payload = payloads.data();
  TopicMask published_topics = 0;
  for (const FrameEnvelope& envelope : envelopes) {
    const Topic topic = plant_.flow_topics[envelope.flow];
    const bool is_control = get_topic_spec(topic).qos.transport_priority == TrafficClass::kControl;
    Packet& packet = (is_control ? control_arena_ : background_arena_).create_packet(publish_ns, envelope, payload);
    payload += envelope.size;
    if (sender.has_fault && sender.condition.wrong_command && topic == Topic::kCommand) {
      overwrite_command_value({reinterpret_cast<std::byte*>(&packet + 1), envelope.size},
                              *sender.condition.wrong_command);
    }
    packet.is_validated = is_sealed;
    ControlPredictor::LatencyRecords records{};
    if (is_control) {
      const bool is_first =
          (std::exchange(published_topics, published_topics | get_topic_bit(topic)) & get_topic_bit(topic)) == 0;
      records = sender.group->get_predictor().add_packet(packet, sender, is_regular && is_first);
    }
#pragma GCC unroll 2
    for (std::size_t lan = 0; lan < kLanCount; ++lan) {
      if ((envelope.lans >> lan & 1) == 0) continue;
      PacketDescriptor& descriptor = packet_channels_[lan].add_item();
      descriptor.packet = &packet;
      descriptor.publish_time_ns = publish_ns;
      descriptor.envelope = envelope;
      descriptor.record = records[lan];
    }
  }
}

void StepRunner::reclaim_packets(TimeNs network_ns, TimeNs control_resolved_ns, TimeNs background_resolved_ns) {
  // An inbox refers to a packet that arrives within the LANs' lead, until the first step that polls it has run.
  const TimeNs retention_ns = plant_.get_max_network_lead_ns() + 2 * plant_.cycle_ns;
  control_arena_.reclaim_blocks(control_resolved_ns - plant_.get_max_resolution_lag_ns(), network_ns, retention_ns);
  background_arena_.reclaim_blocks(background_resolved_ns, network_ns, retention_ns + plant_.background_poll_ns);
}

}  // namespace peerex
