#include "runtime/simulator/channel.h"

#include <gtest/gtest.h>

#include <thread>

namespace peerex {
namespace {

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
