#include <deque>

#include "core/error.h"
#include "core/state_archive.h"
#include "nodes/factory/factory.h"
#include "simulator/runner/memory_run.h"
#include "tests/fuzz/busy_scenario.h"
#include "tests/fuzz/state_patches.h"

namespace peerex {
namespace {

constexpr std::size_t kRecordedStepCount = 30;

/// A StepInput that owns what it points to.
struct RecordedStep {
  StepInput input;
  std::vector<std::pair<StateBytes, LanId>> frames;
  SensorReading sensor_reading;
  std::vector<ClientRequest> client_requests;
};

struct SavedNode {
  NodeId node = kNoNode;
  std::uint64_t incarnation = 0;
  StateBytes state;
  std::vector<RecordedStep> next_steps;
};

class RecordingNode final : public Node {
 public:
  RecordingNode(const BootContext& context, std::deque<SavedNode>& saved_nodes)
      : identity_{context.node, context.incarnation}, saved_nodes_(saved_nodes), node_(create_node(context)) {}

  void step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) override {
    if (std::ranges::count(kBusyTimesMs, input.local_time_ns / kMillisecond) != 0) {
      StateWriter writer(recent_saves_.emplace_back(&saved_nodes_.emplace_back(identity_))->state);
      node_->save_state(writer);
    }
    std::erase_if(recent_saves_, [](const SavedNode* saved) { return saved->next_steps.size() == kRecordedStepCount; });
    for (SavedNode* saved : recent_saves_) {
      RecordedStep& step = saved->next_steps.emplace_back(RecordedStep{input});
      for (const ReceivedFrame& frame : input.frames)
        step.frames.emplace_back(StateBytes(frame.data, frame.data + frame.size), frame.lan);
      if (input.sensor_reading != nullptr) step.sensor_reading = *input.sensor_reading;
      step.client_requests.assign(input.client_requests.begin(), input.client_requests.end());
    }
    node_->step(input, completions, output);
  }

 private:
  SavedNode identity_;
  std::deque<SavedNode>& saved_nodes_;
  std::vector<SavedNode*> recent_saves_;
  std::unique_ptr<Node> node_;
};

/// Returns the first node of each role at each of kBusyTimesMs.
std::deque<SavedNode> record_nodes() {
  std::deque<SavedNode> saved_nodes;
  RunOptions options;
  options.create_node = [&](const BootContext& context) -> std::unique_ptr<Node> {
    if (context.plant.layout.get_role_index(context.node) != 0) return create_node(context);
    return std::make_unique<RecordingNode>(context, saved_nodes);
  };
  const MemoryRun run(get_busy_scenario(), options);
  return saved_nodes;
}

/// Completes each request in the next step.
struct InstantStorage final : StorageQueue {
  bool submit(const StorageRequest& request) override {
    check_invariant(is_confined_path(request.path) && is_confined_path(request.new_path), "a path is confined");
    std::ignore = compute_crc32c(request.data);
    completions.push_back({request.tag});
    return true;
  }

  std::vector<StorageCompletion> completions;
};

void run_steps(Node& node, std::span<const RecordedStep> steps, InstantStorage& storage) {
  static StepOutput output;
  for (const RecordedStep& step : steps) {
    std::vector<ReceivedFrame> frames;
    frames.reserve(step.frames.size());
    for (const auto& [payload, lan] : step.frames)
      frames.push_back({payload.data(), static_cast<std::uint16_t>(payload.size()), lan});
    StepInput input = step.input;
    input.frames = frames;
    input.sensor_reading = &step.sensor_reading;
    input.client_requests = step.client_requests;
    output.clear();
    node.step(input, std::exchange(storage.completions, {}), output);
  }
}

}  // namespace
}  // namespace peerex

/// The input is the index of a saved node, and patches to its state. The node either loads that or throws StateError.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace peerex;
  static const std::deque<SavedNode> saved_nodes = record_nodes();
  static const FlowTable flows = build_flow_table(get_busy_scenario().plant);
  if (size == 0) return 0;
  const SavedNode& saved = saved_nodes[data[0] % saved_nodes.size()];
  const StateBytes state = apply_patches(saved.state, std::as_bytes(std::span(data, size)).subspan(1));

  InstantStorage storage;
  const std::unique_ptr<Node> node =
      create_node({get_busy_scenario().plant, flows, saved.node, saved.incarnation, EmptyDisk(), storage});
  try {
    read_state_bytes(state, [&](StateReader& reader) { node->load_state(reader); });
  } catch (const StateError&) {
    if (state == saved.state) throw;
    return 0;
  }
  StateBytes saved_again;
  StateWriter writer(saved_again);
  node->save_state(writer);
  if (are_steps_fuzzed()) run_steps(*node, saved.next_steps, storage);
  return 0;
}
