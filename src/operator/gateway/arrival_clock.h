#pragma once

#include <chrono>
#include <cstdint>
#include <deque>

namespace peerex {

/// Bounds when each request of a TCP connection reached the kernel, which can be long before this process reads it.
/// The kernel keeps only the time of the newest data, so the earlier requests are dated by samples of its byte count.
class ArrivalClock {
 public:
  using Time = std::chrono::steady_clock::time_point;

  /// Requires that nothing has been sent on `socket`.
  explicit ArrivalClock(int socket);

  /// Call it periodically. The period is the error of get_arrival_time() for a request that other data follows.
  void sample_byte_count();
  /// Returns a time that is not after the arrival of the last byte of the request that has just been read.
  /// `buffered_byte_count` bytes beyond that request have also been read from the socket.
  [[nodiscard]] Time get_arrival_time(std::size_t buffered_byte_count);

 private:
  /// At `time`, at most `byte_count` bytes had arrived.
  struct Sample {
    Time time;
    std::uint64_t byte_count = 0;
  };

  int socket_;
  /// By increasing byte_count. The first precedes the end of every request that is still to be read.
  std::deque<Sample> samples_;
};

}  // namespace peerex
