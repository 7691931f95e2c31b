#include <gtest/gtest.h>

#include "tests/pubsub/test_station.h"

namespace peerex {
namespace {

class LivelinessTest : public testing::Test {
 protected:
  LivelinessTest() { station.run_cycles(100); }

  [[nodiscard]] bool is_declared_dead(NodeId observer, NodeId subject) const {
    return station.nodes[observer].has_condition(Alarm::kNodeDead, subject);
  }

  void repeat_frames(std::span<const TestStation::FramePointer> frames, int cycle_count) {
    for (int count = 0; count < cycle_count; ++count) {
      for (const auto& frame : frames) station.deliver_frame(frame);
      station.run_cycles(1);
    }
  }

  TestStation station{make_test_plant(1)};
};

TEST_F(LivelinessTest, EachDeadControllerIsDeclaredWithin20Cycles) {
  for (const NodeId controller : {3, 2, 1, 0}) {
    station.nodes[controller].participant.reset();
    station.run_cycles(20);
    EXPECT_TRUE(is_declared_dead(kBridge1, controller)) << controller;
    EXPECT_TRUE(controller == kController1 || is_declared_dead(kController1, controller));
  }
  station.run_cycles(200);
  EXPECT_TRUE(is_declared_dead(kSensor1, kController1));
  EXPECT_TRUE(is_declared_dead(kGateway1, kController1));
  EXPECT_EQ(station.count_raised(Alarm::kObserverIsolated), 0);
  EXPECT_EQ(station.count_raised(Alarm::kPathDown), 0);

  for (const NodeId controller : {0, 1, 2, 3}) station.boot_node(controller);
  station.run_cycles(3);
  EXPECT_EQ(station.count_conditions(), 0);
}

TEST_F(LivelinessTest, RepeatedFramesDoNotKeepADeadNodeAlive) {
  const auto last_frames = station.sent_frames;
  station.nodes[kController1].participant.reset();
  repeat_frames(last_frames, 20);
  EXPECT_TRUE(is_declared_dead(kController2, kController1));
}

TEST_F(LivelinessTest, FramesOfOldIncarnationsDoNotKeepADeadNodeAlive) {
  const auto old_frames = station.sent_frames;
  for (int count = 0; count < 2; ++count) {
    station.boot_node(kController1);
    station.run_cycles(10);
  }
  station.nodes[kController1].participant.reset();
  repeat_frames(old_frames, 20);
  EXPECT_TRUE(is_declared_dead(kController2, kController1));
}

TEST_F(LivelinessTest, NodeWithoutControlMessagesStaysAliveWithoutProbes) {
  for (auto& node : station.nodes) node.publishes_control = false;
  station.announcement_count = 0;
  station.run_cycles(400);
  EXPECT_EQ(station.count_raised(Alarm::kNodeDead) + station.count_raised(Alarm::kObserverIsolated), 0);
  EXPECT_EQ(station.announcement_count, 0);
}

TEST_F(LivelinessTest, NodeThatNeverAnnouncedIsDeclaredDead) {
  station.nodes[kController2].participant.reset();
  station.boot_node(kController1);
  station.run_cycles(10);
  EXPECT_FALSE(is_declared_dead(kController1, kController2));
  station.run_cycles(10);
  EXPECT_TRUE(is_declared_dead(kController1, kController2));
}

TEST_F(LivelinessTest, PausedObserverDeclaresNobodyDead) {
  station.nodes[kController1].is_paused = true;
  station.run_cycles(500);
  station.nodes[kController1].input_queue.resize(256);
  station.nodes[kController1].is_paused = false;
  station.run_cycles(300);
  EXPECT_TRUE(station.nodes[kController1].raise_counts.empty());
  EXPECT_EQ(station.count_conditions(), 0);
}

TEST_F(LivelinessTest, ClockStepsRaiseNothing) {
  for (const Cycle offset_cycles : {5000, -5000, 0}) {
    station.nodes[kController1].clock_offset_cycles = offset_cycles;
    station.run_cycles(200);
  }
  for (const auto& node : station.nodes) EXPECT_TRUE(node.raise_counts.empty());
}

TEST_F(LivelinessTest, OneWayLinkFailureRaisesPathDownOnce) {
  station.is_dropped = [](NodeId source, NodeId, LanId lan) { return source == kSensor1 && lan == 1; };
  station.run_cycles(20);
  EXPECT_TRUE(station.nodes[kController1].has_condition(Alarm::kPathDown, kSensor1, 1));
  station.run_cycles(1000);
  // Four controllers, two gateways and two archives.
  EXPECT_EQ(station.count_conditions(), 8);
  station.is_dropped = nullptr;
  station.run_cycles(60);
  EXPECT_EQ(station.count_conditions(), 0);
  EXPECT_EQ(station.count_raised(Alarm::kPathDown), 8);
}

TEST_F(LivelinessTest, AlarmsAreStableBeyondTheRangeOfAStepStamp) {
  for (NodeId node = kController2 + 1; node < kGateway1; ++node) station.nodes[node].participant.reset();
  station.is_dropped = [](NodeId, NodeId, LanId lan) { return lan == 1; };
  station.run_cycles(500);
  const auto conditions = station.nodes[kController1].conditions;
  const auto raise_counts = station.nodes[kController1].raise_counts;
  ASSERT_TRUE(station.nodes[kController1].has_condition(Alarm::kPathDown, kController2, 1));
  station.run_cycles(66'000);
  EXPECT_EQ(station.nodes[kController1].conditions, conditions);
  EXPECT_EQ(station.nodes[kController1].raise_counts, raise_counts);
}

TEST_F(LivelinessTest, IsolatedObserverSuspectsItself) {
  for (const NodeId observer : {kController1, kSensor1, kBridge1, kGateway1, kArchive1}) {
    station.nodes[observer].raise_counts.clear();
    station.is_dropped = [&](NodeId, NodeId receiver, LanId) { return receiver == observer; };
    station.run_cycles(400);
    station.is_dropped = nullptr;
    station.run_cycles(400);
    EXPECT_EQ(station.nodes[observer].raise_counts, (std::map<Alarm, int>{{Alarm::kObserverIsolated, 1}})) << observer;
    EXPECT_EQ(station.count_conditions(), 0);
  }
}

TEST_F(LivelinessTest, NoDeathFollowsAnOutageOfAnyLengthOrDirection) {
  for (const NodeId target : {kController1, kSensor1, kBridge1, kGateway1, kArchive1}) {
    for (const Direction direction : {Direction::kIn, Direction::kOut, Direction::kBoth}) {
      for (int outage_cycles = 1; outage_cycles < 240; outage_cycles += outage_cycles < 44 ? 1 : 7) {
        SCOPED_TRACE(fmt::format("node {} {} {} cycles", target, get_name(direction), outage_cycles));
        station.is_dropped = [&](NodeId source, NodeId receiver, LanId) {
          return (source == target && direction != Direction::kIn) ||
                 (receiver == target && direction != Direction::kOut);
        };
        station.run_cycles(outage_cycles);
        station.is_dropped = nullptr;
        // The last probe may have been lost just before the end of the outage.
        station.run_cycles(2);
        const int death_count = station.count_raised(Alarm::kNodeDead);
        station.run_cycles(70);
        ASSERT_EQ(station.count_raised(Alarm::kNodeDead), death_count);
        ASSERT_EQ(station.count_conditions(), 0);
        ASSERT_EQ(station.count_missing_nodes(), 0);
        ASSERT_EQ(station.get_accepted_count(kController1, Topic::kSample), 6);
        ASSERT_EQ(station.get_accepted_count(kBridge1, Topic::kCommand), 4);
      }
    }
  }
  EXPECT_EQ(station.count_raised(Alarm::kPathDown), 0);
}

TEST_F(LivelinessTest, RestartedNodeThatCannotHearQueriesStaysAlive) {
  station.is_dropped = [](NodeId source, NodeId receiver, LanId) {
    return source == kArchive1 || receiver == kArchive1;
  };
  station.boot_node(kArchive1);
  station.run_cycles(1000);
  const int death_count = station.count_raised(Alarm::kNodeDead);
  station.is_dropped = [](NodeId, NodeId receiver, LanId) { return receiver == kArchive1; };
  station.run_cycles(kHeartbeatPeriodCycles + 1);
  EXPECT_FALSE(is_declared_dead(kSensor1, kArchive1));
  station.run_cycles(400);
  EXPECT_EQ(station.count_raised(Alarm::kNodeDead), death_count);
}

TEST_F(LivelinessTest, ObserverThatCannotSendDefersDeclarationsOfLongLeases) {
  station.is_dropped = [](NodeId source, NodeId, LanId) { return source == kGateway1; };
  station.nodes[kBridge1].participant.reset();
  station.run_cycles(400);
  EXPECT_FALSE(is_declared_dead(kGateway1, kBridge1));
  station.is_dropped = nullptr;
  // The probing takes a round trip and four cycles, and starts once a reply has confirmed a probe.
  station.run_cycles(4 + 2 * get_transit_cycles(station.plant.timing) + 3);
  EXPECT_TRUE(is_declared_dead(kGateway1, kBridge1));
}

TEST_F(LivelinessTest, RepliesToOtherNodesDoNotConfirmProbes) {
  station.is_dropped = [](NodeId source, NodeId, LanId) { return source == kGateway1; };
  station.nodes[kSensor1].participant.reset();
  for (int count = 0; count < 50; ++count) {
    // Every other node answers these joins with a multicast.
    for (NodeId bridge = kBridge1; bridge < kGateway1; ++bridge) station.boot_node(bridge);
    station.run_cycles(7);
  }
  EXPECT_EQ(station.nodes[kGateway1].raise_counts[Alarm::kNodeDead], 0);
}

TEST_F(LivelinessTest, MulticastReplyConfirmsTheProbesThatItAnswers) {
  // The six sensors suspect the archive together, and probe the same other nodes in the same steps.
  station.nodes[kArchive1].participant.reset();
  station.run_cycles(180);
  for (NodeId sensor = kSensor1; sensor < kBridge1; ++sensor) EXPECT_TRUE(is_declared_dead(sensor, kArchive1));
}

TEST_F(LivelinessTest, ResumedObserverWaitsForOneMoreStatusPeriod) {
  station.nodes[kBridge1].participant.reset();
  station.boot_node(kGateway1);
  station.run_cycles(160);
  station.nodes[kGateway1].is_paused = true;
  station.run_cycles(100);
  station.nodes[kGateway1].is_paused = false;
  station.run_cycles(kStatusPeriodCycles + 2);
  EXPECT_FALSE(is_declared_dead(kGateway1, kBridge1));
  station.run_cycles(20);
  EXPECT_TRUE(is_declared_dead(kGateway1, kBridge1));
}

TEST_F(LivelinessTest, ObserverWithAWrongClockRateDefersDeclarations) {
  station.nodes[kBridge1].step_interval_error_ns = 2 * kMicrosecond;
  station.nodes[kBridge1 + 1].step_interval_error_ns = -2 * kMicrosecond;
  station.nodes[kBridge1 + 2].step_interval_error_ns = kMicrosecond / 5;
  station.nodes[kController1].participant.reset();
  station.run_cycles(20);
  EXPECT_FALSE(is_declared_dead(kBridge1, kController1));
  EXPECT_FALSE(is_declared_dead(kBridge1 + 1, kController1));
  EXPECT_TRUE(is_declared_dead(kBridge1 + 2, kController1));
  station.nodes[kBridge1].step_interval_error_ns = 0;
  station.run_cycles(20);
  EXPECT_TRUE(is_declared_dead(kBridge1, kController1));
}

TEST(Liveliness, LastProbesOfAnyNumberOfObserversAreAnsweredInTime) {
  for (const NodeId observer_count : {1, 4, 5, 8, 9, 36}) {
    TestStation station(make_test_plant(2));
    station.run_cycles(100);
    for (int outage_cycles = 120; outage_cycles < 180; ++outage_cycles) {
      station.is_dropped = [&](NodeId source, NodeId receiver, LanId) {
        return std::max(source, receiver) == station.nodes.size() - 1 && std::min(source, receiver) < observer_count;
      };
      station.run_cycles(outage_cycles);
      station.is_dropped = nullptr;
      station.run_cycles(2);
      const int death_count = station.count_raised(Alarm::kNodeDead);
      station.run_cycles(5 * kHeartbeatPeriodCycles - outage_cycles - 2);
      ASSERT_EQ(station.count_raised(Alarm::kNodeDead), death_count) << observer_count << " " << outage_cycles;
    }
  }
}

TEST(Liveliness, ExpiryOf720NodesIsSpreadOverSteps) {
  TestStation station(make_test_plant(40));
  station.run_cycles(60);
  for (NodeId node = 0; node < 720; ++node) station.nodes[node].participant.reset();
  station.max_step_frame_count = 0;
  const int& death_count = station.nodes[720].raise_counts[Alarm::kNodeDead];
  for (int count = 0; count < 1000; ++count) {
    const int previous_count = death_count;
    station.run_cycles(1);
    ASSERT_LE(death_count - previous_count, 16);
  }
  EXPECT_EQ(death_count, 720);
  EXPECT_LE(station.max_step_frame_count, 20);
  EXPECT_FALSE(station.nodes[720].has_condition(Alarm::kNodeDead, 721));
  EXPECT_FALSE(station.nodes[720].has_condition(Alarm::kObserverIsolated, 720));
}

}  // namespace
}  // namespace peerex
