#include "control/state_rounding.h"

#include <algorithm>
#include <bit>
#include <limits>

namespace peerex {
namespace {

constexpr int kDiscardedBitCount = std::numeric_limits<double>::digits - std::numeric_limits<float>::digits;
constexpr std::uint64_t kRetainedBitMask = ~std::uint64_t{0} << kDiscardedBitCount;
constexpr double kMinMagnitude = std::numeric_limits<float>::min();
constexpr double kMaxMagnitude = std::numeric_limits<float>::max();
/// 2^64 divided by the golden ratio. Its multiples are a low-discrepancy sequence, so the rounding errors of a ramp
/// cancel sooner than with random thresholds.
constexpr std::uint64_t kDitherIncrement = 0x9e3779b97f4a7c15;

}  // namespace

void round_state(RegulatorState& state, Cycle cycle) {
  const std::uint64_t dither = (static_cast<std::uint64_t>(cycle) * kDitherIncrement) >> (64 - kDiscardedBitCount);
  for (double& component : state) {
    const double magnitude = std::min(std::abs(component), kMaxMagnitude);
    const double bounded = std::copysign(magnitude < kMinMagnitude ? 0 : magnitude, component);
    component = std::bit_cast<double>((std::bit_cast<std::uint64_t>(bounded) + dither) & kRetainedBitMask);
  }
}

}  // namespace peerex
