#include "nodes/factory/factory.h"
#include "tests/support/plant_run.h"

namespace {
thread_local std::int64_t thread_allocation_count = 0;
}  // namespace

// The linker's --wrap sends operator new here. Unlike a replacement, that leaves the sanitizers' allocator in use.
void* call_operator_new(std::size_t size) asm("__real__Znwm");
void* count_allocation(std::size_t size) asm("__wrap__Znwm");

[[gnu::used]] void* count_allocation(std::size_t size) {
  ++thread_allocation_count;
  return call_operator_new(size);
}

namespace peerex {
namespace {

class CountingNode final : public Node {
 public:
  CountingNode(std::unique_ptr<Node> node, std::int64_t& allocation_count)
      : node_(std::move(node)), allocation_count_(allocation_count) {}

  void step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) override {
    thread_allocation_count = 0;
    node_->step(input, completions, output);
    allocation_count_ += thread_allocation_count;
  }

 private:
  std::unique_ptr<Node> node_;
  std::int64_t& allocation_count_;
};

TEST(ControlPath, StepsAllocateNothing) {
  std::map<NodeRole, std::int64_t> allocation_counts;
  RunOptions options;
  options.create_node = [&](const BootContext& context) {
    return std::make_unique<CountingNode>(create_node(context),
                                          allocation_counts[context.plant.layout.get_role(context.node)]);
  };
  const PlantRun run(R"(
    duration_ms = 1200
    plant.unit_count = 1
    operators = { client_count = 20, rate_per_s = 200 }
    event = [{ at_ms = 100, type = "grid_fault", duration_ms = 50, reactance_pu = 0.1 },
             { at_ms = 200, type = "disk_fault", target = "u01.c2", duration_ms = 50, mode = "full" },
             { at_ms = 300, type = "wrong_output", target = "u01.c3", duration_ms = 50, value_pu = 1 },
             { at_ms = 400, type = "sensor_fault", target = "u01.s1", duration_ms = 50, mode = "nan" },
             { at_ms = 1000, type = "crash", target = "u01.c1", duration_ms = 50, disk = "empty" }])",
                     options);
  EXPECT_TRUE(run.has_no_breach());
  EXPECT_EQ(allocation_counts[NodeRole::kController], 0);
  EXPECT_EQ(allocation_counts[NodeRole::kBridge], 0);
  // A gateway's request queues do allocate, which shows that the counter works.
  EXPECT_GT(allocation_counts[NodeRole::kGateway], 0);
}

}  // namespace
}  // namespace peerex
