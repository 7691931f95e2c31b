#pragma once

#include <thread>

namespace peerex {

/// A thread that wakes every quarter of a millisecond on one CPU, and does nothing.
///
/// Once Linux has given that CPU to another program, it decides again only at a wake-up or at its next tick, up to
/// 4 ms later. Every worker would wait for each of those slices. With this thread they are short, and each program
/// still gets its fair share.
class PreemptionTimer {
 public:
  explicit PreemptionTimer(int cpu);

 private:
  std::jthread thread_;
};

}  // namespace peerex
