#include "pubsub/flow_table.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "tests/pubsub/test_station.h"

namespace peerex {
namespace {

TEST(FlowTable, LargestStationSatisfiesTheContract) {
  const PlantConfig plant = make_test_plant(kMaxUnitsPerStation, DiscoveryScope::kPlant);
  const FlowTable flows = build_flow_table(plant);
  EXPECT_LE(flows.size(), std::numeric_limits<FlowId>::max());
  EXPECT_TRUE(std::ranges::is_sorted(flows, {},
                                     [](const Flow& flow) { return std::tuple(flow.source, flow.topic, flow.unit); }));
  for (const Flow& flow : flows) {
    EXPECT_LE(std::ranges::equal_range(flows, flow.source, {}, &Flow::source).size(), UINT8_MAX);
    EXPECT_TRUE(std::ranges::is_sorted(flow.subscribers));
    EXPECT_FALSE(std::ranges::binary_search(flow.subscribers, flow.source));
    EXPECT_GE(flow.burst_bytes, flow.max_frame_bytes);
    if (flow.traffic_class == TrafficClass::kStatus || flow.traffic_class == TrafficClass::kDiscovery) {
      EXPECT_LE(flow.max_frame_bytes, 300) << get_name(flow.topic);
    }
    if (flow.traffic_class == TrafficClass::kControl) {
      for (const NodeId subscriber : flow.subscribers) EXPECT_EQ(plant.layout.get_unit(subscriber), flow.unit);
    }
  }
}

RC_GTEST_PROP(SourceShaper, NoIntervalExceedsTheTokenBucket, ()) {
  const double rate_mbit_s = *rc::gen::inRange(1, 9000) / 10.0;
  const int burst_bytes = *rc::gen::inRange(1542, 10'000);
  const auto frame_sizes = *rc::gen::container<std::vector<int>>(rc::gen::inRange(74, 1543));
  SourceShaper shaper(rate_mbit_s, burst_bytes);
  std::vector<std::pair<TimeNs, int>> departures;
  TimeNs time_ns = 0;
  for (const int frame_bytes : frame_sizes) {
    time_ns += *rc::gen::element<TimeNs>(0, 0, 0, kMillisecond);
    const auto delay_ns = shaper.reserve_tokens(time_ns, frame_bytes, kMillisecond);
    if (!delay_ns) continue;
    RC_ASSERT(*delay_ns <= kMillisecond);
    departures.emplace_back(time_ns + *delay_ns, frame_bytes);
  }
  for (std::size_t first = 0; first < departures.size(); ++first) {
    double byte_count = 0;
    for (std::size_t last = first; last < departures.size(); ++last) {
      byte_count += departures[last].second;
      // Departure times are whole nanoseconds.
      RC_ASSERT(byte_count <=
                burst_bytes + to_us(departures[last].first - departures[first].first + 1) * rate_mbit_s / 8);
    }
  }
}

/// Returns the wire rate of a sensor that writes record chunks until it is refused, in each of 100 cycles.
double measure_greedy_rate_mbit_s(TestStation& station) {
  const std::vector<std::byte> chunk(kFullFrameMessageBytes);
  int byte_count = 0;
  station.step_hook = [&](NodeId node, Participant& participant) {
    // The shaper must not gain tokens from these clock steps.
    station.nodes[kSensor1].clock_offset_cycles = station.cycle % 2 * 1000;
    while (node == kSensor1 && participant.write(Topic::kRecordChunk, chunk, {}, {.lans = 0})) byte_count += 1542;
  };
  station.run_cycles(100);
  return byte_count * 8 / 100e3;
}

TEST(SourceShaper, LimitsAWriterToItsFlowRateUnlessShapingIsOff) {
  PlantConfig plant = make_test_plant(1);
  TestStation shaped_station(plant);
  const double rate_mbit_s = std::ranges::find(shaped_station.flows, Topic::kRecordChunk, &Flow::topic)->rate_mbit_s;
  EXPECT_NEAR(measure_greedy_rate_mbit_s(shaped_station), rate_mbit_s, 0.02 * rate_mbit_s);

  plant.network.shaping = false;
  TestStation unshaped_station(plant);
  EXPECT_GT(measure_greedy_rate_mbit_s(unshaped_station), 1000);
}

}  // namespace
}  // namespace peerex
