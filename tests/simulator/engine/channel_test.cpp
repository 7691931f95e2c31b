#include "simulator/engine/channel.h"

#include <gtest/gtest.h>

#include <thread>

namespace peerex {
namespace {

TEST(Channel, NoWatermarkIsOlderThanTheFirst) {
  constexpr TimeNs kEndNs = 1'000'000;
  // Watermarks in several cache lines make a torn read likely.
  using WideChannel = Channel<int, 64>;
  const WideChannel channel(4, 0);
  const std::jthread producer([&] {
    WideChannel::Writer writer(channel);
    for (TimeNs time_ns = 1; time_ns <= kEndNs; ++time_ns) {
      WideChannel::Watermarks watermarks;
      watermarks.fill(time_ns);
      std::ignore = writer.publish(watermarks);
    }
  });
  for (WideChannel::Watermarks watermarks{}; watermarks[0] < kEndNs;) {
    watermarks = channel.get_watermarks();
    ASSERT_GE(watermarks.back(), watermarks[0]);
  }
}

TEST(Channel, AWatermarkNeverOvertakesItsItems) {
  constexpr TimeNs kItemCount = 4000;
  const Channel<TimeNs, 1> channel(64, 0);
  Channel<TimeNs, 1>::Writer writer(channel);
  Channel<TimeNs, 1>::Reader reader(channel);
  const std::jthread producer([&] {
    for (TimeNs item = 1; item <= kItemCount; ++item) {
      writer.push(item);
      while (item % 100 == 0 && !writer.publish({item})) std::this_thread::yield();
    }
  });
  for (TimeNs watermark = 0, last_item = 0; watermark < kItemCount; std::this_thread::yield()) {
    watermark = channel.get_watermarks().front();
    reader.drain([&](std::span<const TimeNs> items) {
      for (const TimeNs item : items) EXPECT_EQ(item, ++last_item);
    });
    EXPECT_GE(last_item, watermark);
  }
}

}  // namespace
}  // namespace peerex
