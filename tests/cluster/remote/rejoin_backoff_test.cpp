#include "cluster/remote/rejoin_backoff.h"

#include <gtest/gtest.h>

namespace peerex {
namespace {

TEST(RejoinBackoff, DoublesFromTheSecondStallAndResetsAfterAHealthyInterval) {
  RejoinBackoff backoff;
  RejoinBackoff::Clock::time_point now;
  for (const int delay_s : {0, 30, 60, 120, 240, 300, 300}) {
    backoff.record_stall(now);
    now += std::chrono::seconds(delay_s);
    EXPECT_FALSE(backoff.allows_rejoin(now - std::chrono::seconds(1)));
    EXPECT_TRUE(backoff.allows_rejoin(now));
  }
  backoff.record_stall(now += RejoinBackoff::kMaxDelay);
  EXPECT_TRUE(backoff.allows_rejoin(now));
}

}  // namespace
}  // namespace peerex
