#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "tests/pubsub/test_station.h"

namespace peerex {
namespace {

/// Returns whether the peers and bridges of kController1 accepted messages of `incarnation` last.
bool is_matched_by_control_readers(const TestStation& station, std::uint64_t incarnation) {
  const auto has_accepted = [&](const TestStation::TestNode& node) {
    return node.accepted_incarnations.at(kController1) == incarnation;
  };
  return std::all_of(&station.nodes[kController2], &station.nodes[kSensor1], has_accepted) &&
         std::all_of(&station.nodes[kBridge1], &station.nodes[kGateway1], has_accepted);
}

/// Returns whether each other node has matched exactly `incarnation_count` incarnations of kController1.
bool is_matched_everywhere(const TestStation& station, int incarnation_count) {
  return std::all_of(station.nodes.begin() + kController2, station.nodes.end(), [&](const TestStation::TestNode& node) {
    return node.match_counts.at(kController1) == incarnation_count;
  });
}

TEST(Discovery, SimultaneousBootTakesOneAnnouncementForEachPairAndLan) {
  for (const int unit_count : {1, 10, 40}) {
    TestStation station(make_test_plant(unit_count));
    station.run_cycles(4);
    EXPECT_EQ(station.count_missing_nodes(), 0);
    station.run_cycles(200);
    // A unit has 18 * 17 ordered pairs, and 2 * 18 * 4 with the services. The services have 4 * 3.
    EXPECT_EQ(station.get_copy_count(TrafficClass::kDiscovery), 2 * (unit_count * 450 + 12));
    EXPECT_EQ(station.count_raised(Alarm::kNodeDead), 0);
    EXPECT_LT(station.get_copy_count(TrafficClass::kStatus), station.get_copy_count(TrafficClass::kControl) / 25);
  }
}

TEST(Discovery, RestartInsideTheLeaseIsMatchedWithinFourCycles) {
  TestStation station(make_test_plant(1));
  station.run_cycles(50);
  const std::uint64_t incarnation = station.boot_node(kController1);
  station.run_cycles(4);
  EXPECT_TRUE(is_matched_everywhere(station, 2));
  EXPECT_TRUE(is_matched_by_control_readers(station, incarnation));
  EXPECT_EQ(station.get_accepted_count(kBridge1, Topic::kCommand), 4);
  EXPECT_EQ(station.get_accepted_count(kController1, Topic::kSample), 6);
  station.run_cycles(300);
  EXPECT_EQ(station.count_raised(Alarm::kNodeDead), 0);
}

TEST(Discovery, RestartWithAWrongClockIsMatched) {
  for (const Cycle offset_cycles : {-100'000, 100'000}) {
    TestStation station(make_test_plant(1));
    int incarnation_count = 1;
    for (const Cycle boot_offset_cycles : {offset_cycles, Cycle{0}}) {
      station.run_cycles(50);
      station.nodes[kController1].clock_offset_cycles = boot_offset_cycles;
      station.boot_node(kController1);
      station.run_cycles(6);
      EXPECT_TRUE(is_matched_everywhere(station, ++incarnation_count)) << boot_offset_cycles;
    }
    EXPECT_EQ(station.count_raised(Alarm::kNodeDead), 0);
  }
}

TEST(Discovery, ReplayedFramesOfOldIncarnationsDoNotDisturbTheNewOne) {
  TestStation station(make_test_plant(1));
  std::vector<TestStation::FramePointer> old_frames;
  std::uint64_t incarnation = 0;
  for (int count = 1; count <= 60; ++count) {
    station.run_cycles(1);
    std::ranges::copy_if(station.sent_frames, std::back_inserter(old_frames),
                         [](const auto& frame) { return frame->get_header().source == kController1; });
    if (count % 20 == 0) incarnation = station.boot_node(kController1);
  }
  station.run_cycles(4);
  for (int count = 0; count < 50; ++count) {
    for (const auto& frame : old_frames) station.deliver_frame(frame);
    station.run_cycles(1);
    ASSERT_TRUE(is_matched_everywhere(station, 4));
    ASSERT_TRUE(is_matched_by_control_readers(station, incarnation));
    ASSERT_EQ(station.get_accepted_count(kBridge1, Topic::kCommand), 4);
  }
}

TEST(Discovery, RepeatedAnnouncementsGetNoReply) {
  TestStation station(make_test_plant(1));
  station.run_cycles(1);
  const auto join = station.sent_frames.front();
  ASSERT_EQ(join->get_header().topic, Topic::kAnnouncement);
  station.run_cycles(50);
  const int copy_count = station.get_copy_count(TrafficClass::kDiscovery);
  station.deliver_frame(join);
  station.run_cycles(50);
  EXPECT_EQ(station.get_copy_count(TrafficClass::kDiscovery), copy_count + 2 * 21);
}

TEST(Discovery, EachIncompatiblePolicyPreventsTheMatch) {
  const std::vector<std::function<void(Qos&)>> stricter_requests{
      [](Qos& qos) { qos.reliability = Reliability::kReliable; },
      [](Qos& qos) { qos.durability = Durability::kTransientLocal; },
      [](Qos& qos) { --qos.deadline_cycles; },
      [](Qos& qos) { --qos.liveliness_lease_cycles; },
      [](Qos& qos) { --qos.latency_budget_pct; },
  };
  for (const auto& make_stricter : stricter_requests) {
    TopicTable topics = kTopicTable;
    make_stricter(topics[static_cast<std::size_t>(Topic::kSample)].qos);
    TestStation station(make_test_plant(1));
    station.boot_node(kController1, topics);
    station.run_cycles(5);
    EXPECT_TRUE(station.nodes[kController1].has_condition(Alarm::kIncompatibleQos, kSensor1));
    EXPECT_EQ(station.get_accepted_count(kController1, Topic::kSample), 0);
    EXPECT_EQ(station.get_accepted_count(kController1, Topic::kPeerState), 3);
    EXPECT_EQ(station.get_accepted_count(kController2, Topic::kSample), 6);
  }
}

TEST(Discovery, NodeBeyondTheTableRaisesAnAlarm) {
  TestStation larger_station(make_test_plant(2));
  larger_station.run_cycles(1);
  TestStation station(make_test_plant(1));
  station.nodes[kGateway1].input_queue.emplace_back(larger_station.sent_frames.back(), 0);
  station.run_cycles(1);
  EXPECT_TRUE(station.nodes[kGateway1].has_condition(Alarm::kCapacityExceeded, kGateway1));
}

TEST(Discovery, ReturnOfALanCausesOnePlantWideRound) {
  TestStation station(make_test_plant(40, DiscoveryScope::kPlant));
  station.run_cycles(60);
  ASSERT_EQ(station.count_missing_nodes(), 0);
  station.is_dropped = [](NodeId, NodeId, LanId lan) { return lan == 1; };
  station.run_cycles(250);
  station.is_dropped = nullptr;
  station.announcement_count = station.max_step_announcement_count = 0;
  station.run_cycles(50);
  EXPECT_EQ(station.count_missing_nodes(), 0);
  EXPECT_GE(station.announcement_count, 724 * 723);
  station.run_cycles(200);
  EXPECT_LE(station.announcement_count, 1.05 * 724 * 723);
  EXPECT_LE(station.max_step_announcement_count, 64);
  EXPECT_EQ(station.count_raised(Alarm::kNodeDead), 0);
  EXPECT_EQ(station.count_conditions(), 0);
}

TEST(Discovery, RepairOfALostRoundFitsATrunk) {
  TestStation station(make_test_plant(40, DiscoveryScope::kPlant));
  station.is_dropped = [&](NodeId source, NodeId receiver, LanId) {
    return std::max(source, receiver) < 720 && source / 18 != receiver / 18;
  };
  station.run_cycles(35);
  station.is_dropped = nullptr;
  for (int count = 0; station.count_missing_nodes() != 0; ++count) {
    ASSERT_LT(count, 1000);
    station.run_cycles(1);
    std::size_t byte_count = 0;
    for (const auto& frame : station.sent_frames) {
      if (frame->get_header().topic != Topic::kAnnouncement) continue;
      byte_count += frame->payload.size() + station.plant.network.frame_overhead_bytes;
    }
    // Half of a cycle at 1 Gbit/s.
    ASSERT_LE(byte_count, 62'500) << count;
  }
}

TEST(Discovery, RestartBehindAFailedTrunkCausesNoStorm) {
  TestStation station(make_test_plant(4, DiscoveryScope::kPlant));
  station.run_cycles(60);
  const auto is_field_node = [&](NodeId node) {
    const NodeRole role = station.plant.layout.get_role(node);
    return role == NodeRole::kSensor || role == NodeRole::kBridge;
  };
  station.is_dropped = [&](NodeId source, NodeId receiver, LanId lan) {
    return lan == 0 && is_field_node(source) != is_field_node(receiver);
  };
  station.run_cycles(250);
  station.announcement_count = 0;
  station.boot_node(kBridge1);
  station.run_cycles(500);
  EXPECT_LE(station.announcement_count, 5 * station.nodes.size());
}

TEST(Discovery, ReplySupersedesTheIncarnationThatItsReceiverHolds) {
  TestStation station(make_test_plant(1));
  station.run_cycles(60);
  constexpr NodeId kEndController = kController1 + 4;
  // Each controller misses one more restart of the bridge than the next.
  for (NodeId last = kController1; last < kEndController - 1; ++last) {
    station.is_dropped = [=](NodeId source, NodeId receiver, LanId) {
      return source == kBridge1 && receiver >= kController1 && receiver <= last;
    };
    station.boot_node(kBridge1);
    station.run_cycles(30);
  }
  station.is_dropped = [](NodeId source, NodeId receiver, LanId) {
    return receiver == kBridge1 && (source < kController1 || source >= kEndController);
  };
  station.nodes[kBridge1].clock_offset_cycles = -500;
  for (auto& node : station.nodes) node.match_counts.clear();
  station.boot_node(kBridge1);
  station.run_cycles(8);
  for (NodeId node = kController1; node < kEndController; ++node)
    EXPECT_EQ(station.nodes[node].match_counts[kBridge1], 1) << node;
}

RC_GTEST_PROP(Discovery, ConvergesAfterRandomLossRestartsAndClockSteps, (std::uint64_t seed)) {
  static const PlantConfig plant = make_test_plant(1);
  Random random(seed);
  TestStation station(plant);
  std::map<NodeId, std::uint64_t> incarnations;
  const double loss_ratio = random.draw_real();
  station.is_dropped = [&](NodeId, NodeId, LanId) { return random.draw_real() < loss_ratio; };
  for (int count = 0; count < 20; ++count) {
    const auto node = static_cast<NodeId>(random.draw_integer(0, std::ssize(station.nodes) - 1));
    station.nodes[node].clock_offset_cycles = random.draw_integer(-1, 1) * 500;
    incarnations[node] = station.boot_node(node);
    station.run_cycles(static_cast<int>(random.draw_integer(0, 20)));
  }
  station.is_dropped = nullptr;
  for (auto& node : station.nodes) node.clock_offset_cycles = 0;

  station.run_cycles(16);
  RC_ASSERT(station.get_accepted_count(kController1, Topic::kSample) == 6);
  RC_ASSERT(station.get_accepted_count(kBridge1, Topic::kCommand) == 4);
  station.run_cycles(200);
  incarnations.erase(kController1);
  for (const auto& [node, incarnation] : incarnations) {
    RC_ASSERT(station.nodes[kController1].accepted_incarnations.at(node) == incarnation);
  }
  RC_ASSERT(station.count_conditions() == 0);
}

}  // namespace
}  // namespace peerex
