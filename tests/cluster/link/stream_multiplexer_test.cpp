#include "cluster/link/stream_multiplexer.h"

#include <gtest/gtest.h>

#include <random>

namespace peerex {
namespace {

using Message = std::vector<std::byte>;

struct SessionEnd {
  std::map<HostStreamId, std::vector<Message>> sent;
  std::map<HostStreamId, std::vector<Message>> received;
  bool is_full = false;
  StreamMultiplexer multiplexer{[this](HostStreamId stream, Message& message) {
    if (!is_full) received[stream].push_back(std::move(message));
    return !is_full;
  }};
  /// Chunks on their way to this end.
  std::deque<Message> input;

  void send_chunk(SessionEnd& other) {
    const StreamMultiplexer::Chunk* chunk = multiplexer.take_chunk();
    if (chunk == nullptr) return;
    Message& bytes = other.input.emplace_back(get_bytes(chunk->header).begin(), get_bytes(chunk->header).end());
    bytes.insert(bytes.end(), chunk->content.begin(), chunk->content.end());
  }

  void receive_chunk() {
    if (!multiplexer.try_unblock() || input.empty()) return;
    multiplexer.receive_chunk(input.front());
    input.pop_front();
  }
};

TEST(StreamMultiplexer, DeliversEveryMessageOnceAndInOrderWhileConnectionsBreakAndQueuesFill) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    std::array<SessionEnd, 2> ends;
    for (int step = 0; step < 6000; ++step) {
      const std::size_t index = random() % 2;
      SessionEnd& end = ends[index];
      const bool has_faults = step < 2000;
      end.is_full = has_faults && random() % 4 == 0;
      if (has_faults && random() % 4 == 0) {
        const HostStreamId stream = random() % 3;
        const Message message(random() % 4 * (random() % 16'001), static_cast<std::byte>(step));
        ASSERT_TRUE(end.multiplexer.queue_message(stream, message));
        end.sent[stream].push_back(message);
      }
      if (has_faults && random() % 50 == 0) {
        for (SessionEnd& broken_end : ends) {
          broken_end.input.clear();
          broken_end.multiplexer.restart_transmission();
        }
      }
      if (random() % 2 == 0) end.send_chunk(ends[1 - index]);
      if (random() % 2 == 0) end.receive_chunk();
    }
    for (std::size_t index = 0; index < ends.size(); ++index) {
      EXPECT_TRUE(ends[index].sent == ends[1 - index].received) << "seed " << seed;
      EXPECT_TRUE(ends[index].multiplexer.is_flushed());
    }
  }
}

TEST(StreamMultiplexer, SmallMessageOvertakesALargeOneOfAnotherStream) {
  SessionEnd sender;
  SessionEnd receiver;
  ASSERT_TRUE(sender.multiplexer.queue_message(1, Message(1 << 20)));
  while (sender.multiplexer.has_chunk()) sender.send_chunk(receiver);
  ASSERT_TRUE(sender.multiplexer.queue_message(2, Message(1)));
  sender.send_chunk(receiver);
  EXPECT_LE(receiver.input.size(), StreamMultiplexer::kTransferWindowSize / StreamMultiplexer::kMaxChunkSize + 2);
  while (!receiver.input.empty()) receiver.receive_chunk();
  EXPECT_EQ(receiver.received[2].size(), 1);
  EXPECT_TRUE(receiver.received[1].empty());
}

TEST(StreamMultiplexer, RefusesMoreThanTheLimitOfUnacknowledgedBytes) {
  SessionEnd sender;
  EXPECT_TRUE(sender.multiplexer.queue_message(1, Message(StreamMultiplexer::kMaxQueuedBytes)));
  EXPECT_FALSE(sender.multiplexer.queue_message(2, {}));
}

}  // namespace
}  // namespace peerex
