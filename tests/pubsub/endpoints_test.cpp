#include "pubsub/endpoints.h"

#include <gmock/gmock.h>

#include "tests/pubsub/test_station.h"

namespace peerex {
namespace {

using TestSample = TestMessage<Topic::kSample>;

class EndpointsTest : public testing::Test {
 protected:
  EndpointsTest() { station.run_cycles(20); }

  /// Runs one cycle in which kController1 does not receive the sample of kSensor1, and returns that frame.
  TestStation::FramePointer withhold_sample() {
    station.is_dropped = [](NodeId source, NodeId receiver, LanId) {
      return source == kSensor1 && receiver == kController1;
    };
    station.run_cycles(1);
    station.is_dropped = nullptr;
    return *std::ranges::find_if(station.sent_frames, [](const auto& frame) {
      return frame->get_header().source == kSensor1 && frame->get_header().topic == Topic::kSample;
    });
  }

  TestStation station{make_test_plant(2)};
};

TEST_F(EndpointsTest, ComplementaryLossLosesNothing) {
  station.is_dropped = [&](NodeId source, NodeId, LanId lan) {
    return (mix_bits(station.cycle * 64 + source) & 1) == lan;
  };
  for (int count = 0; count < 500; ++count) {
    station.run_cycles(1);
    ASSERT_EQ(station.get_accepted_count(kController1, Topic::kSample), 6);
    ASSERT_EQ(station.get_accepted_count(kBridge1, Topic::kCommand), 4);
  }
  EXPECT_EQ(station.count_raised(Alarm::kNodeDead), 0);
}

TEST_F(EndpointsTest, AcceptsAnOvertakenFrameOnce) {
  const auto frame = withhold_sample();
  for (const int expected_count : {7, 6}) {
    station.run_cycles(1);
    station.deliver_frame(frame);
    station.run_cycles(1);
    EXPECT_EQ(station.get_accepted_count(kController1, Topic::kSample), expected_count);
  }
}

TEST_F(EndpointsTest, LifespanDiscardsOldAndFutureMessages) {
  const auto frame = withhold_sample();
  station.run_cycles(get_topic_spec(Topic::kSample).qos.lifespan_cycles);
  station.deliver_frame(frame);
  station.nodes[kSensor1].clock_offset_cycles = 100;
  station.run_cycles(1);
  EXPECT_EQ(station.get_accepted_count(kController1, Topic::kSample), 6);
  station.run_cycles(1);
  EXPECT_EQ(station.get_accepted_count(kController1, Topic::kSample), 5);
}

TEST_F(EndpointsTest, KeyedWriterReachesOnlyThatUnit) {
  using Request = TestMessage<Topic::kSetpointRequest>;
  const NodeId gateway = *station.plant.layout.find_node("gateway2");
  std::vector<std::string> receptions;
  station.step_hook = [&](NodeId node, Participant& participant) {
    if (node == gateway) Writer<Request>(participant).write_with_tail({42}, get_bytes(NodeId{9}), {.unit = 1});
    Reader<Request>(participant).for_each([&](const Request& request, const MessageInfo& info) {
      EXPECT_EQ(info.source, gateway);
      receptions.push_back(
          fmt::format("{} {} {}", station.plant.layout.get_node_name(node), request.value, info.tail.size()));
    });
  };
  station.run_cycles(2);
  EXPECT_THAT(receptions, testing::ElementsAre("u02.c1 42 2", "u02.c2 42 2", "u02.c3 42 2", "u02.c4 42 2"));
}

TEST_F(EndpointsTest, HistoryCacheKeepsTheNewestMessageUntilItExpires) {
  CachingReader<TestSample, 6> reader(*station.nodes[kController1].participant, kSensor1);
  station.step_hook = [&](NodeId node, Participant&) {
    if (node == kController1) reader.update_cache();
  };
  const Cycle withheld_cycle = station.cycle;
  const auto frame = withhold_sample();
  station.run_cycles(1);
  station.deliver_frame(frame);
  station.nodes[kSensor1].publishes_control = false;
  station.run_cycles(1);
  EXPECT_EQ(reader.find_message(0)->message.value, withheld_cycle + 1);

  station.run_cycles(4);
  EXPECT_EQ(reader.find_message(0), nullptr);
  EXPECT_NE(reader.find_message(1), nullptr);
}

TEST_F(EndpointsTest, TooManyFramesInAStepRaiseAnAlarm) {
  const auto frame = withhold_sample();
  station.nodes[kController1].input_queue.assign(Participant::kMaxFramesPerStep + 1, {frame, 0});
  station.run_cycles(1);
  EXPECT_TRUE(station.nodes[kController1].has_condition(Alarm::kCapacityExceeded, kController1));
}

}  // namespace
}  // namespace peerex
