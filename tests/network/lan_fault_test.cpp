#include <gmock/gmock.h>

#include "network/counters.h"
#include "tests/network/support/test_network.h"

namespace peerex {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

/// Three nodes, each with a control flow to the other two.
class LanFault : public testing::Test {
 protected:
  LanFault() {
    network.add_flow(0, {1, 2});
    network.add_flow(1, {0, 2});
    network.add_flow(2, {0, 1});
  }

  std::vector<Delivery> run_network(const std::vector<Event>& events, TimeNs end_ns = 20 * kMillisecond) {
    lan.emplace(network.plant, network.flows, 0, 1);
    return run_lan(*lan, network, end_ns, events, kMillisecond);
  }

  /// Returns "SOURCE>RECEIVER" for each pair that can communicate while the events are active.
  std::vector<std::string> list_connections(const std::vector<Event>& events) {
    network.packets.clear();
    for (const FlowId flow : {0, 1, 2}) network.add_packet(kMillisecond, {.flow = flow, .size = 125});
    std::vector<std::string> connections;
    for (const Delivery& delivery : run_network(events)) {
      connections.push_back(std::to_string(delivery.packet->envelope.flow) + ">" + std::to_string(delivery.receiver));
    }
    return connections;
  }

  TestNetwork network{3};
  std::optional<Lan> lan;
};

TEST_F(LanFault, IsolateAndLinkDownCutTheSelectedDirections) {
  for (const EventType type : {EventType::kIsolate, EventType::kLinkDown}) {
    EXPECT_THAT(list_connections({{.type = type}}), UnorderedElementsAre("1>2", "2>1"));
    EXPECT_THAT(list_connections({{.type = type, .direction = Direction::kIn}}),
                UnorderedElementsAre("0>1", "0>2", "1>2", "2>1"));
    EXPECT_THAT(list_connections({{.type = type, .direction = Direction::kOut}}),
                UnorderedElementsAre("1>0", "2>0", "1>2", "2>1"));
  }
}

TEST_F(LanFault, DownPortCountsDropsAndNoLoad) {
  std::ignore = list_connections({{.type = EventType::kLinkDown, .direction = Direction::kOut}});
  const LanCounters& counters = lan->get_counters();
  const PortId down_port = get_down_port(network.plant.topology[0], 0);
  EXPECT_TRUE(counters.is_port_down(get_up_port(0)));
  EXPECT_FALSE(counters.is_port_down(down_port));
  EXPECT_EQ(counters.get_port_totals(get_up_port(0), TrafficClass::kControl).byte_count, 0);
  EXPECT_EQ(counters.get_port_totals(get_up_port(0), TrafficClass::kControl).get_drop_count(), 1);
  EXPECT_EQ(counters.get_port_totals(down_port, TrafficClass::kControl).byte_count, 2 * 125);
}

TEST_F(LanFault, BothDirectionsOfARebootingSwitchAreDownUntilItReturns) {
  const Event reboot{.type = EventType::kSwitchReboot, .target = network.get_root()};
  const PortId down_port = get_down_port(network.plant.topology[0], 1);
  std::ignore = list_connections({reboot});
  EXPECT_TRUE(lan->get_counters().is_port_down(get_up_port(1)) && lan->get_counters().is_port_down(down_port));
  lan->set_active_events({});
  EXPECT_FALSE(lan->get_counters().is_port_down(get_up_port(1)) || lan->get_counters().is_port_down(down_port));
}

TEST_F(LanFault, IsolateFromAffectsOnlyTheListedNodes) {
  EXPECT_THAT(list_connections({{.type = EventType::kIsolate, .from = {1}}}),
              UnorderedElementsAre("0>2", "2>0", "1>2", "2>1"));
  EXPECT_THAT(list_connections({{.type = EventType::kIsolate, .direction = Direction::kOut, .from = {1}}}),
              UnorderedElementsAre("1>0", "0>2", "2>0", "1>2", "2>1"));
}

TEST_F(LanFault, LinkWorksAgainOnlyWhenItsLastEventEnds) {
  const Event ended{.type = EventType::kLinkDown, .duration_ns = kMillisecond};
  EXPECT_EQ(list_connections({ended, {.type = EventType::kLinkDown, .lan = 1}}).size(), 6);
  EXPECT_EQ(list_connections({ended, {.type = EventType::kLinkDown}}).size(), 2);
}

TEST_F(LanFault, SwitchRebootDiscardsQueuesAndForwardsAtOnceAfterwards) {
  network.flows[0].traffic_class = TrafficClass::kRecord;
  network.get_device(1).rate_mbit_s = 10;
  for (const TimeNs time_us : {0, 1, 2, 60, 200}) network.add_packet(time_us * 1000, {.flow = 0, .size = 125});
  const Event reboot{EventType::kSwitchReboot, 50'000, 150'000, network.get_root()};
  EXPECT_THAT(get_arrival_times(run_network({reboot}), 1), ElementsAre(101'000, 301'000));
}

TEST_F(LanFault, CrashDiscardsFramesThatTheSourceShaperHolds) {
  network.add_packet(0, {.shaper_delay_ns = 500'000, .flow = 0, .size = 125});
  network.add_packet(0, {.shaper_delay_ns = 600'000, .flow = 1, .size = 125});
  EXPECT_THAT(get_arrival_times(run_network({{EventType::kCrash, 1000, 1000}}), 2), ElementsAre(602'000));
}

TEST_F(LanFault, SwitchEliminatesControlDuplicatesExceptThoseOfTheLastLink) {
  network.plant.network.shaping = true;
  EXPECT_THAT(list_connections({{.type = EventType::kLinkNoise, .duplicate_ratio = 1}}),
              UnorderedElementsAre("0>1", "0>2", "1>0", "1>0", "1>2", "2>0", "2>0", "2>1"));
}

TEST_F(LanFault, NoiseLosesCorruptsAndDuplicatesAtItsRatios) {
  network.plant.network.policing = false;
  for (TimeNs index = 0; index < 4000; ++index) network.add_packet(index * 4000, {.destination = 1, .size = 125});
  const auto deliveries = run_network({{.type = EventType::kLinkNoise,
                                        .loss_ratio = 0.25,
                                        .corrupt_ratio = 0.1,
                                        .duplicate_ratio = 0.5,
                                        .duplicate_delay_us = 401}});
  const auto duplicate_count = std::ranges::count_if(deliveries, &Delivery::is_transient);
  EXPECT_NEAR(std::ssize(deliveries) - duplicate_count, 3000, 120);
  EXPECT_NEAR(duplicate_count, 3000 * 0.5 * 0.75, 120);
  EXPECT_NEAR(std::ranges::count_if(deliveries, &Delivery::is_corrupt), 412, 80);
  for (const Delivery& delivery : deliveries) {
    ASSERT_EQ(delivery.arrival_time_ns - delivery.packet->publish_time_ns, delivery.is_transient ? 404'000 : 2000);
    ASSERT_LT(delivery.corrupt_bit_index, 1000);
  }
}

TEST_F(LanFault, OverlappingNoiseEventsActIndependently) {
  for (TimeNs index = 0; index < 4000; ++index) network.add_packet(index * 4000, {.destination = 1, .size = 125});
  const auto deliveries = run_network({{.type = EventType::kLinkNoise, .loss_ratio = 0.5, .corrupt_ratio = 1},
                                       {.type = EventType::kLinkNoise, .loss_ratio = 0.25}});
  EXPECT_NEAR(std::ssize(deliveries), 4000 * 0.5 * 0.75, 120);
  EXPECT_TRUE(std::ranges::all_of(deliveries, &Delivery::is_corrupt));
}

TEST_F(LanFault, SlowerBabbleDoesNotReplaceAnActiveOne) {
  network.plant.network.shaping = false;
  network.flows[0].max_frame_bytes = 125;
  const auto deliveries = run_network({{.type = EventType::kBabble, .duration_ns = 35'000, .rate_mbit_s = 100},
                                       {.type = EventType::kBabble, .duration_ns = 35'000, .rate_mbit_s = 1}});
  EXPECT_THAT(get_arrival_times(deliveries, 1), ElementsAre(2000, 12'000, 22'000, 32'000));
}

TEST_F(LanFault, ReportsADelayedControlDuplicateUntilItIsDelivered) {
  network.plant.network.policing = false;
  network.add_packet(0, {.destination = 1, .size = 125});
  const std::vector<Event> events{
      {.type = EventType::kLinkNoise, .duration_ns = kMillisecond, .duplicate_ratio = 1, .duplicate_delay_us = 3000}};
  EXPECT_EQ(run_network(events, 2 * kMillisecond).size(), 1);
  EXPECT_TRUE(lan->holds_control_copies());
  EXPECT_EQ(run_network(events, 4 * kMillisecond).size(), 2);
  EXPECT_FALSE(lan->holds_control_copies());
}

TEST_F(LanFault, BabbleSendsFillerAndThenRepeatsTheNewestFrame) {
  network.plant.network.shaping = false;
  network.flows[0].max_frame_bytes = 125;
  const Packet& packet = network.add_packet(15'000, {.size = 125});
  auto deliveries = run_network({{.type = EventType::kBabble, .duration_ns = 35'000, .rate_mbit_s = 100}});
  std::erase_if(deliveries, [](const Delivery& delivery) { return delivery.receiver != 1; });
  ASSERT_THAT(get_arrival_times(deliveries, 1), ElementsAre(2000, 12'000, 17'000, 22'000, 32'000));
  EXPECT_TRUE(deliveries[1].is_corrupt && deliveries[1].is_transient);
  EXPECT_TRUE(!deliveries[4].is_corrupt && deliveries[4].is_transient);
  EXPECT_EQ(deliveries[4].packet, &packet);
}

TEST_F(LanFault, BabbleAboveTheLinkRateSaturatesTheLinkAndLeavesNoBacklog) {
  network.plant.network.shaping = false;
  network.flows[0].max_frame_bytes = 125;
  network.add_packet(1'002'000, {.size = 125});
  for (const TrafficClass traffic_class : {TrafficClass::kControl, TrafficClass::kStatus}) {
    network.flows[0].traffic_class = traffic_class;
    Event babble{.type = EventType::kBabble, .duration_ns = kMillisecond, .rate_mbit_s = 5000};
    babble.traffic_class = traffic_class;
    const std::vector<TimeNs> times_ns = get_arrival_times(run_network({babble}), 1);
    ASSERT_GT(times_ns.size(), 1000);
    EXPECT_EQ(times_ns.back(), 1'004'000);
  }
}

TEST_F(LanFault, PolicerHoldsBabbleToTheContractAndRejectsAForeignClass) {
  network.flows[0].max_frame_bytes = 125;
  network.flows[0].burst_bytes = 250;
  network.flows[0].rate_mbit_s = 1;
  Event babble{.type = EventType::kBabble, .duration_ns = 10'500'000, .rate_mbit_s = 1000};
  EXPECT_EQ(get_arrival_times(run_network({babble}), 1).size(), 2 + 10);
  babble.traffic_class = TrafficClass::kRecord;
  EXPECT_THAT(run_network({babble}), IsEmpty());
}

TEST_F(LanFault, SecondBurstOfABabblerAfterARebootDoesNotHoldItsGroupDownstream) {
  const DeviceId access_switch = network.add_switch(network.get_root());
  network.get_device(0).parent = network.get_device(1).parent = access_switch;
  network.flows[0].max_frame_bytes = 125;
  network.flows[0].burst_bytes = 250;
  network.flows[0].rate_mbit_s = 0.5;
  for (TimeNs index = 0; index < 100; ++index) network.add_packet(index * 100'000, {.flow = 1, .size = 125});
  const auto deliveries = run_network(
      {{.type = EventType::kBabble, .rate_mbit_s = 100}, {EventType::kSwitchReboot, 950'000, 10'000, access_switch}});
  EXPECT_EQ(std::ranges::count(deliveries, false, &Delivery::is_transient), 200);
  EXPECT_LT(lan->get_counters().find_max_latency(TrafficClass::kControl), 60'000);
}

TEST_F(LanFault, StarvedFrameExpiresAndReleasesItsPacket) {
  network.plant.network.max_queue_time_ms = 5;
  network.flows[0].traffic_class = TrafficClass::kStatus;
  network.add_packet(1000, {.size = 125});
  const std::vector<Event> events{{.type = EventType::kBabble, .rate_mbit_s = 1000}};
  EXPECT_THAT(run_network(events, 5 * kMillisecond), IsEmpty());
  EXPECT_EQ(lan->find_oldest_publish_time(TrafficClass::kStatus), 1000);
  EXPECT_EQ(lan->find_oldest_publish_time(TrafficClass::kControl), 5 * kMillisecond);
  EXPECT_THAT(run_network(events, 6 * kMillisecond), IsEmpty());
  EXPECT_EQ(lan->find_oldest_publish_time(TrafficClass::kStatus), 6 * kMillisecond);
}

}  // namespace
}  // namespace peerex
