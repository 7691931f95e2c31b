#include "simulator/engine/inbox.h"

#include <gmock/gmock.h>

#include "simulator/engine/packet_arena.h"
#include "tests/support/plant_run.h"

namespace peerex {
namespace {

using testing::ElementsAre;

constexpr TimeNs kBackgroundPollNs = 350 * kMicrosecond;

class InboxTest : public testing::Test {
 protected:
  InboxTest() {
    inbox_.attach_due_frames(due_frames_, 0, kBackgroundPollNs);
    sibling_.attach_due_frames(due_frames_, 1, kBackgroundPollNs);
  }

  Delivery make_delivery(std::uint8_t value, TimeNs arrival_time_ns, TrafficClass traffic_class) {
    const std::byte payload{value};
    return {&arena_.create_packet(0, {.size = 1}, &payload), arrival_time_ns, 0, traffic_class};
  }

  std::vector<int> run_step(TimeNs latch_ns) { return run_step(inbox_, latch_ns); }

  static std::vector<int> run_step(Inbox& inbox, TimeNs latch_ns) {
    std::vector<int> values;
    std::vector<ReceivedFrame> buffer(Inbox::kMaxFrameCount);
    for (const ReceivedFrame& frame : inbox.collect_frames(latch_ns, buffer.data()))
      values.push_back(std::to_integer<int>(*frame.data));
    inbox.consume_frames(latch_ns);
    return values;
  }

  PacketArena arena_;
  DueFrames due_frames_;
  Inbox inbox_;
  Inbox sibling_;
};

TEST_F(InboxTest, PollsBackgroundFramesBeforeTheLatch) {
  const TimeNs poll_ns = kMillisecond - kBackgroundPollNs;
  inbox_.add_delivery(make_delivery(1, poll_ns, TrafficClass::kStatus), 0, false);
  inbox_.add_delivery(make_delivery(2, poll_ns + 1, TrafficClass::kStatus), 0, false);
  inbox_.add_delivery(make_delivery(3, kMillisecond, TrafficClass::kControl), 1, false);
  inbox_.add_delivery(make_delivery(4, kMillisecond + 1, TrafficClass::kControl), 1, false);
  EXPECT_THAT(run_step(kMillisecond), ElementsAre(3, 1));
  EXPECT_THAT(run_step(2 * kMillisecond), ElementsAre(4, 2));
}

TEST_F(InboxTest, EachNodeGetsASharedFrameOnceAndOnlyIfItIsDue) {
  const auto offer_frame = [&](std::uint8_t value, TimeNs arrival_time_ns) {
    Delivery delivery = make_delivery(value, arrival_time_ns, TrafficClass::kControl);
    delivery.receiver_count = 2;
    return due_frames_.add_delivery(delivery, 0, 0, 0b11);
  };
  inbox_.set_due_time(10);
  sibling_.set_due_time(30);
  EXPECT_EQ(offer_frame(1, 10), 0);
  EXPECT_EQ(offer_frame(2, 11), 0b01);
  EXPECT_THAT(run_step(10), ElementsAre(1));
  inbox_.set_due_time(40);
  EXPECT_EQ(offer_frame(3, 20), 0);
  inbox_.add_delivery(make_delivery(4, 21, TrafficClass::kControl), 0, false);
  EXPECT_EQ(offer_frame(5, 22), 0b01);
  inbox_.copy_payloads();
  EXPECT_THAT(run_step(sibling_, 30), ElementsAre(1, 2, 3, 5));
  EXPECT_THAT(run_step(40), ElementsAre(3, 4));
}

TEST_F(InboxTest, CorruptsOnlyItsOwnCopy) {
  Delivery delivery = make_delivery(0, 0, TrafficClass::kControl);
  inbox_.add_delivery(delivery, 0, false);
  delivery.is_corrupt = true;
  delivery.corrupt_bit_index = 3;
  inbox_.add_delivery(delivery, 1, false);
  EXPECT_THAT(run_step(0), ElementsAre(0, 8));
}

TEST_F(InboxTest, OverflowDropsTheLowestClassFirst) {
  for (TimeNs time_ns = 0; time_ns < 5000; ++time_ns) {
    const bool is_setpoint = time_ns == 3000;
    inbox_.add_delivery(
        make_delivery(is_setpoint, time_ns, is_setpoint ? TrafficClass::kSetpoint : TrafficClass::kRecord), 0, false);
    inbox_.discard_overflow(kMillisecond);
  }
  const std::vector<int> values = run_step(kMillisecond);
  ASSERT_EQ(values.size(), kMaxBackgroundFramesPerStep / kLanCount);
  EXPECT_EQ(values.back(), 1);
  EXPECT_THAT(run_step(2 * kMillisecond), ElementsAre());
}

TEST(InboxOverflow, BabbledRecordFramesCauseNoFalseDeath) {
  EXPECT_TRUE(PlantRun(R"(
    duration_ms = 350
    plant.unit_count = 2
    event = [{ at_ms = 170, type = "babble", target = "archive1", traffic_class = "record", rate_mbit_s = 870 }])")
                  .has_passed());
}

}  // namespace
}  // namespace peerex
