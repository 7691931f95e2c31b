#pragma once

#include "config/scenario.h"
#include "core/temporary_directory.h"
#include "storage/data_directory.h"

namespace peerex {

/// A node whose step is a function.
class FunctionNode final : public Node {
 public:
  using Step = std::function<void(const StepInput&, std::span<const StorageCompletion>, StepOutput&)>;

  explicit FunctionNode(Step step) : step_(std::move(step)) {}
  void step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) override {
    step_(input, completions, output);
  }

 private:
  Step step_;
};

inline ByteView to_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }
inline std::string to_text(ByteView bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

/// A plant in a temporary run directory, for tests of executors without the simulator. Each controller starts with
/// the file "store", whose content is "initial".
struct ExecutorFixture {
  explicit ExecutorFixture(NodeFactory create_node, int unit_count = 1)
      : plant(parse_scenario("plant.unit_count = " + std::to_string(unit_count)).plant),
        environment{plant, flows, run_directory.get_path(), std::move(create_node), get_initial_files},
        assignment{{-1}, std::vector<int>(plant.layout.get_node_count())} {
    create_node_directories(environment);
  }

  static InitialFiles get_initial_files(const PlantConfig& plant, NodeId node) {
    if (plant.layout.get_role(node) != NodeRole::kController) return {};
    const ByteView content = to_bytes("initial");
    return {{"store", {content.begin(), content.end()}}};
  }

  [[nodiscard]] std::map<std::string, std::string> read_files(NodeId node) const {
    const DataDirectory directory(environment, node);
    std::map<std::string, std::string> files;
    for (const StoredFile& file : directory.list_files()) files[file.path] = to_text(*directory.read_file(file.path));
    return files;
  }

  TemporaryDirectory run_directory;
  PlantConfig plant;
  FlowTable flows;
  HostEnvironment environment;
  WorkerAssignment assignment;
};

struct RecordingSink final : StepSink {
  void handle_output(const StepRequest& request, const StepOutput& output, TimeNs cpu_time_ns) override {
    outputs[request.node] = output;
    timed_step_count += cpu_time_ns > 0 ? 1 : 0;
  }
  void handle_failure(const StepRequest& request, ProcessChange change) override { failures[request.node] = change; }

  std::map<NodeId, StepOutput> outputs;
  std::map<NodeId, ProcessChange> failures;
  int timed_step_count = 0;
};

inline RecordingSink run_step(NodeExecutor& executor, const StepRequest& request) {
  RecordingSink sink;
  executor.run_steps(0, {&request, 1}, sink);
  return sink;
}

}  // namespace peerex
