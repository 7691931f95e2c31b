#include "cluster/link/reliable_link.h"

#include <gtest/gtest.h>

#include "core/random.h"
#include "tests/executor/support/executor_fixture.h"

namespace peerex {
namespace {

using Messages = std::vector<std::pair<HostStreamId, std::string>>;

constexpr TimeNs kClockOffsetNs = 1234 * kMillisecond;

/// Two links joined by a simulated network whose one-way delay is 1 to 3 ms. The clock of link 1 is ahead.
class LinkPair : public testing::Test {
 protected:
  ReliableLink make_link(int index) {
    const auto transmit = [this, index](ByteView packet, bool) {
      if (random_.draw_real() < loss_ratio_) return;
      in_flight_.emplace(now_ns_ + random_.draw_integer(kMillisecond, 3 * kMillisecond),
                         std::pair(1 - index, to_text(packet)));
    };
    const auto deliver = [this, index](HostStreamId stream, std::vector<std::byte>& content) {
      if (is_accepting_) received_[index].emplace_back(stream, to_text(content));
      return is_accepting_;
    };
    return {{transmit, deliver}, 50 * kMillisecond};
  }

  [[nodiscard]] TimeNs get_clock_ns(int index) const { return now_ns_ + index * kClockOffsetNs; }

  void advance_time(TimeNs duration_ns) {
    for (const TimeNs end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; now_ns_ += 100 * kMicrosecond) {
      for (; !in_flight_.empty() && in_flight_.begin()->first <= now_ns_; in_flight_.erase(in_flight_.begin())) {
        const auto& [index, packet] = in_flight_.begin()->second;
        links_[index].receive_packet(to_bytes(packet), get_clock_ns(index));
      }
      for (const int index : {0, 1}) links_[index].update(get_clock_ns(index));
    }
  }

  Messages send_messages(int index) {
    constexpr std::size_t kFragmentSize = ReliableLink::kMaxFragmentSize;
    Messages messages;
    for (const std::size_t size : {0UL, 1UL, kFragmentSize, kFragmentSize + 1, 300'000UL, 7UL}) {
      std::string content(size, 0);
      for (char& character : content) character = static_cast<char>(random_.draw_bits());
      EXPECT_TRUE(links_[index].send_message(messages.size(), to_bytes(content), get_clock_ns(index)));
      messages.emplace_back(messages.size(), content);
    }
    return messages;
  }

  Random random_{1};
  double loss_ratio_ = 0;
  bool is_accepting_ = true;
  TimeNs now_ns_ = kSecond;
  std::multimap<TimeNs, std::pair<int, std::string>> in_flight_;
  std::array<Messages, 2> received_;
  std::array<ReliableLink, 2> links_{make_link(0), make_link(1)};
};

TEST_F(LinkPair, DeliversInOrderDespiteLossReorderingAndAPartition) {
  loss_ratio_ = 0.3;
  const std::array expected{send_messages(1), send_messages(0)};
  advance_time(20 * kMillisecond);
  loss_ratio_ = 1;
  advance_time(kSecond);
  loss_ratio_ = 0.3;
  advance_time(5 * kSecond);
  EXPECT_TRUE(received_ == expected);
  EXPECT_TRUE(links_[0].is_flushed() && links_[1].is_flushed());
}

TEST_F(LinkPair, FullReceiverDelaysMessagesAndDropsDatagrams) {
  is_accepting_ = false;
  Messages expected = send_messages(0);
  links_[0].send_datagram(9, to_bytes("dropped"), now_ns_);
  advance_time(kSecond);
  EXPECT_FALSE(links_[0].is_flushed());
  is_accepting_ = true;
  advance_time(kSecond);
  links_[0].send_datagram(9, to_bytes("delivered"), now_ns_);
  advance_time(kSecond);
  expected.emplace_back(9, "delivered");
  EXPECT_TRUE(received_[1] == expected);
}

TEST_F(LinkPair, RefusesAMessageBeyondTheQueueLimit) {
  EXPECT_FALSE(links_[0].send_message(0, std::vector<std::byte>(ReliableLink::kMaxQueuedBytes + 1), now_ns_));
  EXPECT_TRUE(links_[0].is_flushed());
}

TEST_F(LinkPair, EstimatesTheClockOffsetFromHeartbeats) {
  advance_time(3 * kSecond);
  EXPECT_NEAR(to_ms(links_[0].get_clock_sample().offset_ns), to_ms(kClockOffsetNs), 0.4);
  EXPECT_NEAR(to_ms(links_[1].get_clock_sample().offset_ns), -to_ms(kClockOffsetNs), 0.4);
  EXPECT_NEAR(to_ms(links_[0].get_clock_sample().round_trip_ns), 2.5, 0.5);
}

}  // namespace
}  // namespace peerex
