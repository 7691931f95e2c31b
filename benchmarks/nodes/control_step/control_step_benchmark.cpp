// Replays the recorded inputs of one node, so that a step is timed with its publish-subscribe work and nothing else.

#include <benchmark/benchmark.h>

#include "nodes/factory/factory.h"
#include "tests/support/plant_run.h"

namespace peerex {
namespace {

struct RecordedStep {
  StepInput input;
  std::vector<ReceivedFrame> frames;
  std::vector<StorageCompletion> completions;
  /// By their address in the run: the two LANs' copies of a frame may share their bytes.
  std::map<const std::byte*, std::vector<std::byte>> payloads;
};

struct Recording final : BootDisk, StorageQueue {
  [[nodiscard]] std::vector<StoredFile> list_files() const override { return {}; }
  [[nodiscard]] std::optional<std::vector<std::byte>> read_file(std::string_view /*path*/) const override {
    return store;
  }
  bool submit(const StorageRequest& /*request*/) override { return true; }

  std::uint64_t incarnation = 0;
  std::optional<std::vector<std::byte>> store;
  std::vector<RecordedStep> steps;
};

class RecordingNode final : public Node {
 public:
  RecordingNode(const BootContext& context, Recording& recording) : node_(create_node(context)), recording_(recording) {
    recording.incarnation = context.incarnation;
    recording.store = context.disk.read_file(kSetpointStorePath);
  }

  void step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) override {
    RecordedStep recorded{input, {input.frames.begin(), input.frames.end()}, {completions.begin(), completions.end()}};
    for (ReceivedFrame& frame : recorded.frames) {
      frame.data = recorded.payloads.try_emplace(frame.data, frame.data, frame.data + frame.size).first->second.data();
    }
    recorded.input.frames = recorded.frames;
    recording_.steps.push_back(std::move(recorded));
    node_->step(input, completions, output);
  }

 private:
  std::unique_ptr<Node> node_;
  Recording& recording_;
};

void replay_steps(benchmark::State& state, NodeRole role) {
  const Scenario scenario = parse_scenario("duration_ms = 1000\nplant.unit_count = 1");
  const NodeId node_id = scenario.plant.layout.get_node(role, 0, 0);
  Recording recording;
  RunOptions options;
  options.create_node = [&](const BootContext& context) {
    return context.node == node_id ? std::make_unique<RecordingNode>(context, recording) : create_node(context);
  };
  const PlantRun run(scenario, options);

  const FlowTable flows = build_flow_table(scenario.plant);
  const auto output = std::make_unique<StepOutput>();
  while (state.KeepRunningBatch(std::ssize(recording.steps))) {
    state.PauseTiming();
    const auto node = create_node({scenario.plant, flows, node_id, recording.incarnation, recording, recording});
    state.ResumeTiming();
    for (const RecordedStep& step : recording.steps) {
      output->clear();
      node->step(step.input, step.completions, *output);
    }
  }
}

BENCHMARK_CAPTURE(replay_steps, controller, NodeRole::kController);
BENCHMARK_CAPTURE(replay_steps, bridge, NodeRole::kBridge);

}  // namespace
}  // namespace peerex
