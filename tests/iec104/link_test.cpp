#include "iec104/link.h"

#include <gmock/gmock.h>

namespace peerex::iec104 {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::size_t kFrameSize = 7;

class LinkTest : public testing::Test {
 protected:
  LinkTest() { EXPECT_THAT(exchange_frames({0x07, 0, 0, 0}), ElementsAre(0x68, 4, 0x0b, 0, 0, 0)); }

  Bytes exchange_frames(const Bytes& body) {
    std::ignore = link_.receive_frame(body, now_);
    return link_.take_output(now_);
  }

  Bytes acknowledge_frames(int count) {
    return exchange_frames({1, 0, static_cast<std::uint8_t>(2 * count), static_cast<std::uint8_t>(count >> 7)});
  }

  Bytes send_asdus(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) link_.queue_asdu({42});
    return link_.take_output(now_);
  }

  Link::Time now_;
  Link link_{now_};
};

TEST_F(LinkTest, SendsAtMostTwelveUnacknowledgedFrames) {
  EXPECT_EQ(send_asdus(20).size(), 12 * kFrameSize);
  EXPECT_THAT(acknowledge_frames(1), ElementsAre(0x68, 5, 24, 0, 0, 0, 42));
  EXPECT_EQ(acknowledge_frames(13).size(), 7 * kFrameSize);
  EXPECT_THROW(acknowledge_frames(21), ProtocolError);
}

TEST_F(LinkTest, SequenceNumbersWrapAround) {
  for (int index = 0; index < 33'000; ++index) {
    const auto low = static_cast<std::uint8_t>(2 * index);
    const auto high = static_cast<std::uint8_t>(index >> 7);
    ASSERT_THAT(send_asdus(1), ElementsAre(0x68, 5, low, high, low, high, 42));
    ASSERT_EQ(exchange_frames({low, high, low, high, 7}).size(), 6U);
  }
  EXPECT_THROW(exchange_frames({0, 0, 0, 0, 7}), ProtocolError);
}

TEST_F(LinkTest, ConfirmsAStopOnlyOnceAllIsAcknowledged) {
  std::ignore = send_asdus(2);
  EXPECT_THAT(exchange_frames({0x13, 0, 0, 0}), IsEmpty());
  EXPECT_THAT(acknowledge_frames(2), ElementsAre(0x68, 4, 0x23, 0, 0, 0));
  EXPECT_THAT(send_asdus(1), IsEmpty());
  EXPECT_THROW(exchange_frames({0, 0, 4, 0, 7}), ProtocolError);
}

TEST_F(LinkTest, SendsAfterAStartWhatWasQueuedBeforeAndDuringTheStop) {
  std::ignore = send_asdus(Link::kMaxUnacknowledgedCount + 2);
  EXPECT_THAT(exchange_frames({0x13, 0, 0, 0}), IsEmpty());
  EXPECT_THAT(acknowledge_frames(Link::kMaxUnacknowledgedCount), ElementsAre(0x68, 4, 0x23, 0, 0, 0));
  EXPECT_THAT(send_asdus(3), IsEmpty());
  EXPECT_EQ(exchange_frames({0x07, 0, 0, 0}).size(), 6 + 5 * kFrameSize);
}

TEST_F(LinkTest, EndsIfTheQueueOverflowsDuringAStop) {
  std::ignore = exchange_frames({0x13, 0, 0, 0});
  EXPECT_THAT(send_asdus(Link::kMaxQueuedCount), IsEmpty());
  EXPECT_THROW(send_asdus(1), ProtocolError);
}

TEST_F(LinkTest, TestsAnIdleClientAndEndsWithoutItsConfirmation) {
  EXPECT_THAT(link_.take_output(now_ += seconds(19)), IsEmpty());
  EXPECT_THAT(link_.take_output(now_ += seconds(2)), ElementsAre(0x68, 4, 0x43, 0, 0, 0));
  EXPECT_THAT(exchange_frames({0x83, 0, 0, 0}), IsEmpty());
  EXPECT_THAT(link_.take_output(now_ += seconds(21)), ElementsAre(0x68, 4, 0x43, 0, 0, 0));
  EXPECT_THAT(link_.take_output(now_ += seconds(14)), IsEmpty());
  EXPECT_THROW(std::ignore = link_.take_output(now_ + seconds(2)), ProtocolError);
}

TEST_F(LinkTest, EndsWithoutAnAcknowledgement) {
  std::ignore = send_asdus(1);
  now_ += seconds(14);
  EXPECT_THAT(exchange_frames({0x43, 0, 0, 0}), ElementsAre(0x68, 4, 0x83, 0, 0, 0));
  EXPECT_THROW(std::ignore = link_.take_output(now_ + seconds(2)), ProtocolError);
}

TEST_F(LinkTest, EndsInsteadOfDroppingAnAsdu) {
  std::ignore = send_asdus(Link::kMaxUnacknowledgedCount + Link::kMaxQueuedCount);
  EXPECT_THROW(send_asdus(1), ProtocolError);
}

}  // namespace
}  // namespace peerex::iec104
