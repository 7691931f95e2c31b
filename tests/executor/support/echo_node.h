#pragma once

#include <gtest/gtest.h>

#include <chrono>
#include <thread>

#include "core/random.h"
#include "tests/executor/support/executor_fixture.h"

namespace peerex {

/// Returns false if `condition` does not hold within a timeout that only a hang exceeds.
inline bool wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return true;
}

/// Returns a factory of nodes that report their step count and a checksum of all their input, and repeat as many of
/// their frames as fit. `before_step` runs first, in the node's process.
inline NodeFactory make_echo_nodes(const std::function<void(const StepInput&, StorageQueue&)>& before_step = {}) {
  return [=](const BootContext& context) {
    return std::make_unique<FunctionNode>(
        [=, &storage = context.storage, step_count = 0](const StepInput& input, auto, StepOutput& output) mutable {
          if (before_step) before_step(input, storage);
          output.firing = {.cycle = ++step_count, .command_cycle = 0};
          if (input.sensor_reading != nullptr) output.firing->command = input.sensor_reading->measurement.voltage_pu;
          for (const ClientRequest& request : input.client_requests) {
            output.notifications.emplace_back(ClientReply{request.attempt_id});
          }
          for (const ReceivedFrame& frame : input.frames) {
            output.firing->command_cycle += compute_crc32c(frame.get_payload());
            std::byte* payload = output.frames.add_frame({.flow = frame.lan, .size = frame.size});
            if (payload != nullptr) std::copy_n(frame.data, frame.size, payload);
          }
        });
  };
}

/// Runs step number `step_number` of echo nodes 0 to node_count - 1 in one batch, with `frame_count` frames each.
inline void expect_echoes(NodeExecutor& executor, NodeId node_count, int step_number, std::size_t frame_count) {
  constexpr std::uint16_t kFrameSize = 1499;
  Random random(step_number);
  std::vector<std::byte> payloads(frame_count * kFrameSize);
  for (std::byte& value : payloads) value = static_cast<std::byte>(random.draw_bits());
  std::vector<ReceivedFrame> frames;
  Cycle checksum = 0;
  for (std::size_t index = 0; index < frame_count; ++index) {
    frames.push_back({&payloads[index * kFrameSize], kFrameSize, 1});
    checksum += compute_crc32c(frames.back().get_payload());
  }
  const SensorReading reading{.measurement = {.voltage_pu = 1.25}};
  const ClientRequest client_request{.attempt_id = 42};
  const StepInput input{.frames = frames, .sensor_reading = &reading, .client_requests = {&client_request, 1}};
  std::vector<StepRequest> requests(node_count);
  for (NodeId node = 0; node < node_count; ++node) requests[node] = {.node = node, .input = input};

  RecordingSink sink;
  executor.run_steps(0, requests, sink);
  ASSERT_EQ(sink.outputs.size(), node_count);
  payloads.resize(std::min(frame_count, FrameBatch::kMaxPayloadBytes / kFrameSize) * kFrameSize);
  for (const auto& [node, output] : sink.outputs) {
    EXPECT_EQ(output.firing->cycle, step_number);
    EXPECT_EQ(output.firing->command_cycle, checksum);
    EXPECT_EQ(output.firing->command, 1.25);
    EXPECT_EQ(std::get<ClientReply>(output.notifications.at(0)).attempt_id, 42);
    EXPECT_TRUE(std::ranges::equal(output.frames.get_payloads(), payloads));
    for (const FrameEnvelope& envelope : output.frames.get_envelopes()) EXPECT_EQ(envelope.flow, 1);
  }
}

}  // namespace peerex
