#include <gmock/gmock.h>

#include "network/lan.h"

namespace peerex {
namespace {

TEST(LatencyRecord, MarksASecondArrivalWithTheLongestLatency) {
  LatencyRecord record;
  record.set_latencies(0, 2, 40);
  record.set_latencies(1, 2, 50);
  EXPECT_THAT(std::span(record.latencies_ns).first(4),
              testing::ElementsAre(40, LatencyRecord::encode_latency(kNever), 50, LatencyRecord::kLost));
}

}  // namespace
}  // namespace peerex
