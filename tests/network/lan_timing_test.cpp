#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "network/counters.h"
#include "network/statistics.h"
#include "tests/network/support/test_network.h"

// Closed-form cases. At 1 Gbit/s a byte takes 8 ns, so 125 bytes take 1 us.

namespace peerex {
namespace {

using testing::ElementsAre;

class LanTiming : public testing::Test {
 protected:
  static constexpr NodeId kReceiver = 3;

  std::vector<TimeNs> run_network() {
    lan.emplace(network.plant, network.flows, 0, 1);
    deliveries = run_lan(*lan, network, kSecond);
    return get_arrival_times(deliveries, kReceiver);
  }

  [[nodiscard]] std::vector<std::uint32_t> get_delivered_tags() const {
    std::vector<std::uint32_t> tags;
    tags.reserve(deliveries.size());
    for (const Delivery& delivery : deliveries) tags.push_back(delivery.packet->tag);
    return tags;
  }

  [[nodiscard]] std::uint64_t get_drop_count(PortId port, TrafficClass traffic_class, DropReason reason) const {
    return lan->get_counters().get_port_totals(port, traffic_class).drop_counts[static_cast<std::size_t>(reason)];
  }

  /// Adds a flow from node 0 whose bucket holds two 125-byte frames and gains one every 100 us.
  FlowId add_metered_flow() {
    const FlowId flow = network.add_flow(0, {kReceiver});
    network.flows[flow].max_frame_bytes = 125;
    network.flows[flow].burst_bytes = 250;
    network.flows[flow].rate_mbit_s = 10;
    return flow;
  }

  /// The record frame occupies the receiver's port from 12,336 to 24,672 ns.
  void add_blocked_control_frame(TimeNs offer_time_ns) {
    network.add_packet(0, {.flow = network.add_flow(0, {kReceiver}, TrafficClass::kRecord), .size = 1542});
    network.add_packet(offer_time_ns - 1000, {.flow = network.add_flow(1, {kReceiver}), .size = 125});
  }

  TestNetwork network{4};
  NetworkConfig& config = network.plant.network;
  std::optional<Lan> lan;
  std::vector<Delivery> deliveries;
};

TEST_F(LanTiming, FramesArePaddedTo64Bytes) {
  config.frame_overhead_bytes = 42;
  const FlowId flow = network.add_flow(0, {kReceiver});
  network.add_packet(0, {.flow = flow, .size = 32});
  network.add_packet(kMillisecond, {.flow = flow, .size = 42});
  network.add_packet(2 * kMillisecond, {.flow = flow, .size = 43});
  EXPECT_THAT(run_network(),
              ElementsAre(2 * 8 * 84, kMillisecond + TimeNs{2} * 8 * 84, 2 * kMillisecond + TimeNs{2} * 8 * 85));
  EXPECT_EQ(lan->get_counters().get_port_totals(get_up_port(0), TrafficClass::kControl).byte_count, 84 + 84 + 85);
}

TEST_F(LanTiming, OneHopAddsBothStacksBothLinksAndTheSwitch) {
  network.plant.timing.stack_delay_us = 10;
  config.switch_delay_us = 3;
  config.frame_overhead_bytes = 42;
  network.get_device(0).delay_ns = 250;
  network.get_device(kReceiver).delay_ns = 100;
  network.get_device(kReceiver).rate_mbit_s = 100;
  network.add_packet(5, {.shaper_delay_ns = 70, .flow = network.add_flow(0, {kReceiver}), .size = 108});
  EXPECT_THAT(run_network(), ElementsAre(5 + 70 + 10'000 + 150 * 8 + 250 + 3000 + 150 * 80 + 100 + 10'000));
}

TEST_F(LanTiming, OneFullFrameBlocksControl) {
  add_blocked_control_frame(12'337);
  EXPECT_THAT(run_network(), ElementsAre(24'672, 25'672));
}

TEST_F(LanTiming, PreemptionWaitsForTheMinimumFragmentAndCostsItsOverhead) {
  config.preemption = true;
  add_blocked_control_frame(12'337);
  EXPECT_THAT(run_network(), ElementsAre(12'336 + (68 + 16) * 8 + 1000, 24'672 + 1000 + 24 * 8));
  EXPECT_THAT(get_delivered_tags(), ElementsAre(1, 0));
}

TEST_F(LanTiming, PreemptionLeavesAShortRemainderIntact) {
  config.preemption = true;
  add_blocked_control_frame(24'672 - 75 * 8);
  EXPECT_THAT(run_network(), ElementsAre(24'672, 25'672));
}

TEST_F(LanTiming, FanInSerialisesInIngressOrder) {
  for (NodeId source = 0; source < 3; ++source) network.add_flow(source, {kReceiver});
  for (const FlowId flow : {2, 0, 1}) network.add_packet(0, {.flow = flow, .size = 125});
  EXPECT_THAT(run_network(), ElementsAre(2000, 3000, 4000));
  EXPECT_THAT(get_delivered_tags(), ElementsAre(1, 2, 0));
  const PortClassTotals totals =
      lan->get_counters().get_port_totals(get_down_port(network.plant.topology[0], kReceiver), TrafficClass::kControl);
  EXPECT_EQ(totals.frame_count, 3);
  EXPECT_EQ(totals.byte_count, 375);
  EXPECT_EQ(totals.max_backlog_bytes, 375);
  EXPECT_EQ(lan->get_counters().find_max_latency(TrafficClass::kControl), 4000);
}

TEST_F(LanTiming, QueuedFramesLeaveByPriorityOrInArrivalOrder) {
  for (const int class_index : {4, 4, 3, 2, 1, 0}) {
    const FlowId flow = network.add_flow(0, {kReceiver}, static_cast<TrafficClass>(class_index));
    network.add_packet(flow, {.flow = flow, .size = 125});
  }
  run_network();
  EXPECT_THAT(get_delivered_tags(), ElementsAre(0, 5, 4, 3, 2, 1));
  config.priority_queues = false;
  run_network();
  EXPECT_THAT(get_delivered_tags(), ElementsAre(0, 1, 2, 3, 4, 5));
}

TEST_F(LanTiming, ShaperPassesTheBurstAndThenTheCommittedRateUpToTheMaximumResidence) {
  config.policing = false;
  config.control_max_residence_us = 250;
  const FlowId flow = add_metered_flow();
  for (int count = 0; count < 6; ++count) network.add_packet(0, {.flow = flow, .size = 125});
  EXPECT_THAT(run_network(), ElementsAre(2000, 3000, 102'000, 202'000));
  EXPECT_EQ(get_drop_count(get_up_port(0), TrafficClass::kControl, DropReason::kMaxResidence), 2);
}

TEST_F(LanTiming, HeldFrameDelaysOnlyItsShaperGroup) {
  config.control_max_residence_us = 250;
  config.policing = false;
  const FlowId flow = add_metered_flow();
  for (int count = 0; count < 3; ++count) network.add_packet(0, {.flow = flow, .size = 125});
  network.add_packet(10'000, {.flow = network.add_flow(0, {kReceiver}), .size = 125});
  network.add_packet(20'000, {.flow = network.add_flow(0, {kReceiver}, TrafficClass::kStatus), .size = 125});
  network.add_packet(30'000, {.flow = network.add_flow(1, {kReceiver}), .size = 125});
  EXPECT_THAT(run_network(), ElementsAre(2000, 3000, 22'000, 32'000, 102'000, 103'000));
  EXPECT_THAT(get_delivered_tags(), ElementsAre(0, 1, 4, 5, 2, 3));
}

TEST_F(LanTiming, PolicerDropsExcessAndOversizeFrames) {
  const FlowId flow = add_metered_flow();
  for (int count = 0; count < 6; ++count) network.add_packet(0, {.flow = flow, .size = 125});
  network.add_packet(100'000, {.flow = flow, .size = 125});
  network.add_packet(900'000, {.flow = flow, .size = 126});
  EXPECT_THAT(run_network(), ElementsAre(2000, 3000, 102'000));
  EXPECT_EQ(get_drop_count(get_up_port(0), TrafficClass::kControl, DropReason::kPoliced), 5);
}

TEST_F(LanTiming, FullQueueDropsTheNewestFramesOfItsClassOnly) {
  config.queue_capacity_bytes = 2048;
  const FlowId flow = network.add_flow(0, {kReceiver}, TrafficClass::kRecord);
  for (int count = 0; count < 5; ++count) network.add_packet(0, {.flow = flow, .size = 1000});
  network.add_packet(0, {.flow = network.add_flow(0, {kReceiver}, TrafficClass::kStatus), .size = 1000});
  run_network();
  EXPECT_THAT(get_delivered_tags(), ElementsAre(0, 5, 1, 2));
  EXPECT_EQ(get_drop_count(get_up_port(0), TrafficClass::kRecord, DropReason::kQueueFull), 2);
}

TEST_F(LanTiming, CountersCarryPast16BitsAndTheLoadSeriesStaysBounded) {
  const FlowId flow = network.add_flow(0, {kReceiver});
  for (TimeNs index = 0; index < 140'000; ++index) network.add_packet(index / 2 * 100'000, {.flow = flow, .size = 625});
  lan.emplace(network.plant, network.flows, 0, 1);
  ASSERT_EQ(run_lan(*lan, network, 7 * kSecond, {}, kMillisecond).size(), 140'000);
  const nlohmann::json statistics = make_lan_statistics(*lan);
  EXPECT_EQ(statistics["ports"][0]["queue_delay_histogram"], nlohmann::json({70'000, 0, 0, 70'000}));
  EXPECT_EQ(statistics["queue_delay_bucket_lower_us"][3], 4);
  EXPECT_EQ(statistics["load"]["interval_ms"], 40);
  EXPECT_EQ(statistics["load"]["ports"][0]["mbit_s"]["control"], nlohmann::json(std::vector(175, 100.0)));
}

TEST_F(LanTiming, TapSeesArrivalsAtTheEndOfItsLinkUntilItIsRemoved) {
  network.get_device(0).delay_ns = 250;
  const FlowId flow = network.add_flow(0, {kReceiver});
  lan.emplace(network.plant, network.flows, 0, 1);
  for (const TimeNs time_ns : {0, 20'000}) lan->send(network.add_packet(time_ns, {.flow = flow, .size = 125}));
  std::vector<TimeNs> times_ns;
  lan->set_link_tap(0, [&](const Delivery& delivery, TimeNs) { times_ns.push_back(delivery.arrival_time_ns); });
  lan->advance(10'000, deliveries);
  lan->set_link_tap(0, nullptr);
  lan->advance(30'000, deliveries);
  EXPECT_THAT(times_ns, ElementsAre(1250));
  EXPECT_EQ(deliveries.size(), 2);
}

TEST_F(LanTiming, SharedRecordPeakExcludesRetransmissionsAndPortsWithoutControl) {
  const FlowId shared_flow = network.add_flow(0, {kReceiver}, TrafficClass::kRecord);
  network.add_packet(0, {.flow = network.add_flow(0, {kReceiver}), .size = 125});
  const FlowId unshared_flow = network.add_flow(1, {2}, TrafficClass::kRecord);
  for (TimeNs index = 1; index <= 3000; ++index) {
    network.add_packet(index * 100'000, {.flow = shared_flow, .size = 1250, .is_retransmission = index % 2 == 0});
    network.add_packet(index * 100'000, {.flow = unshared_flow, .size = 1250});
  }
  run_network();
  EXPECT_DOUBLE_EQ(lan->get_counters().get_shared_record_peak().get_rate_mbit_s(), 50);
}

}  // namespace
}  // namespace peerex
