#include <gtest/gtest.h>

#include "nodes/interface/node.h"

namespace peerex {
namespace {

struct CountingNode final : Node {
  void step(const StepInput&, std::span<const StorageCompletion>, StepOutput&) override { ++step_count; }

  int step_count = 0;
};

TEST(NodePoolDeathTest, AddressSanitizerDetectsUseAfterFree) {
#ifndef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "needs the preset sanitize";
#endif
  auto node = std::make_unique<CountingNode>();
  volatile int* const step_count = &node->step_count;
  *step_count = 1;
  node.reset();
  EXPECT_DEATH(*step_count = 2, "use-after-poison");
}

}  // namespace
}  // namespace peerex
