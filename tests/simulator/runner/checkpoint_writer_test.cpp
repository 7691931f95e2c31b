#include "simulator/runner/checkpoint_writer.h"

#include <gtest/gtest.h>

namespace peerex {
namespace {

using namespace std::chrono_literals;

TEST(CheckpointInterval, FollowsTheLastCheckpointUpToItsLimit) {
  EXPECT_EQ(compute_checkpoint_interval({}, 10ms, 100ms), 15s);
  EXPECT_EQ(compute_checkpoint_interval({}, 1s, 100ms), 50s);
  EXPECT_EQ(compute_checkpoint_interval({}, 1h, 100ms), 10min);
  EXPECT_EQ(compute_checkpoint_interval({.max_wall_interval = 60s}, 10ms, 20s), 60s);
}

}  // namespace
}  // namespace peerex
