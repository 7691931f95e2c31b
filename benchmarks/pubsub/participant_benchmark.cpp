#include <benchmark/benchmark.h>

#include "tests/pubsub/test_station.h"

namespace peerex {
namespace {

constexpr int kStepCount = 256;

/// Replays the input of one node of a one-unit station from its boot. The time is for one received copy, and includes
/// the timers.
void receive_frames(benchmark::State& state, NodeId node) {
  TestStation station(make_test_plant(1));
  std::vector<TestStation::FramePointer> owners;
  std::vector<std::vector<ReceivedFrame>> steps(kStepCount);
  for (auto& frames : steps) {
    station.run_cycles(1);
    for (const auto& [frame, lan] : station.nodes[node].input_queue) {
      owners.push_back(frame);
      frames.push_back({frame->payload.data(), static_cast<std::uint16_t>(frame->payload.size()), lan});
    }
  }
  const auto batch = std::make_unique<FrameBatch>();
  while (state.KeepRunningBatch(std::ssize(owners))) {
    state.PauseTiming();
    station.boot_node(node);
    state.ResumeTiming();
    Participant& participant = *station.nodes[node].participant;
    Cycle cycle = station.cycle - kStepCount;
    for (const auto& frames : steps) {
      batch->clear();
      participant.begin_step(++cycle, frames, *batch);
    }
  }
}
BENCHMARK_CAPTURE(receive_frames, bridge, kBridge1);
BENCHMARK_CAPTURE(receive_frames, controller, kController1);

void run_step(benchmark::State& state, NodeId node) {
  TestStation station(make_test_plant(1));
  Participant& participant = *station.nodes[node].participant;
  const auto batch = std::make_unique<FrameBatch>();
  const std::vector<std::byte> sample(get_topic_spec(Topic::kSample).max_message_bytes);
  Cycle cycle = 0;
  while (state.KeepRunning()) {
    batch->clear();
    participant.begin_step(++cycle, {}, *batch);
    if (node == kSensor1) participant.write(Topic::kSample, sample, {}, {});
    participant.end_step();
    benchmark::ClobberMemory();
  }
}
BENCHMARK_CAPTURE(run_step, idle, kGateway1);
BENCHMARK_CAPTURE(run_step, publish_sample, kSensor1);

/// The lower limit on the cost of a frame.
void compute_checksum(benchmark::State& state) {
  const std::vector<std::byte> payload(state.range(0));
  while (state.KeepRunning()) benchmark::DoNotOptimize(compute_crc32c(payload));
}
BENCHMARK(compute_checksum)->Arg(52)->Arg(76)->Arg(284)->Arg(1496);

}  // namespace
}  // namespace peerex
