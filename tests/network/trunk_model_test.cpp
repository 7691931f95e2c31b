#include <fmt/core.h>
#include <gtest/gtest.h>

#include "network/counters.h"
#include "tests/network/support/test_network.h"

namespace peerex {
namespace {

/// One result of the independent queueing model from which the design's latency targets were taken.
struct TrunkModelRow {
  bool is_staggered;
  bool has_preemption;
  double dump_rate_mbit_s;
  double expected_max_latency_us;
};

class TrunkModel : public testing::TestWithParam<TrunkModelRow> {};

TEST_P(TrunkModel, WorstControlLatencyAgreesWithin15Percent) {
  constexpr Cycle kCycleCount = 60;
  const TrunkModelRow& row = GetParam();
  TestNetwork network(fmt::format("timing = {{ stagger = {}, stack_delay_us = 0 }}\nnetwork.preemption = {}",
                                  row.is_staggered, row.has_preemption));
  const std::map<Topic, int> model_frame_bytes{
      {Topic::kSample, 150}, {Topic::kCommand, 120}, {Topic::kPeerState, 260}, {Topic::kRecordChunk, 1542}};
  std::erase_if(network.flows, [&](const Flow& flow) { return !model_frame_bytes.contains(flow.topic); });
  for (Flow& flow : network.flows) {
    flow.max_frame_bytes = model_frame_bytes.at(flow.topic);
    flow.burst_bytes = 2 * flow.max_frame_bytes;
    flow.rate_mbit_s = 1.25 * 8 * flow.max_frame_bytes / 1000;
  }
  for (Cycle cycle = 0; cycle < kCycleCount; ++cycle) network.add_control_cycle(cycle);
  Random random(1);
  if (row.dump_rate_mbit_s > 0) {
    network.add_even_load(Topic::kRecordChunk, row.dump_rate_mbit_s, kCycleCount * kMillisecond, random);
  }

  Lan lan(network.plant, network.flows, 0, 1);
  ASSERT_FALSE(run_lan(lan, network, kCycleCount * kMillisecond).empty());
  const double latency_us = to_us(lan.get_counters().find_max_latency(TrafficClass::kControl));
  EXPECT_NEAR(latency_us, row.expected_max_latency_us, 0.15 * row.expected_max_latency_us);
  RecordProperty("max_latency_us", fmt::format("{:.1f}", latency_us));
}

INSTANTIATE_TEST_SUITE_P(PriorityRows, TrunkModel,
                         testing::Values(TrunkModelRow{false, false, 0, 309.3}, TrunkModelRow{true, false, 0, 29.2},
                                         TrunkModelRow{false, false, 600, 320.9}, TrunkModelRow{true, false, 600, 54.5},
                                         TrunkModelRow{true, true, 600, 30.8}));

}  // namespace
}  // namespace peerex
