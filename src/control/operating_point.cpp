#include "control/operating_point.h"

#include <algorithm>
#include <cmath>

namespace peerex {
namespace {

/// About five standard deviations of the median of six reference sensors. It bounds a mean's lag in a transient.
constexpr double kSteadyTolerancePu = 0.0012;
constexpr int kMaxSampleCount = 16;

}  // namespace

bool OperatingPointFilter::Mean::is_steady(const Measurement& measurement) const {
  return sample_count > 0 && std::abs(measurement.*quantity - value_pu) <= kSteadyTolerancePu;
}

bool OperatingPointFilter::is_steady(const Measurement& measurement) const {
  return std::ranges::all_of(means_, [&](const Mean& mean) {
    return mean.is_steady(measurement) || (std::isnan(mean.value_pu) && std::isnan(measurement.*mean.quantity));
  });
}

void OperatingPointFilter::add_measurement(const Measurement& measurement) {
  const bool was_steady = is_steady(measurement);
  for (Mean& mean : means_) {
    const double sample_pu = measurement.*mean.quantity;
    if (was_steady) {
      mean.sample_count = std::min(mean.sample_count + 1, kMaxSampleCount);
      mean.value_pu += (sample_pu - mean.value_pu) / mean.sample_count;
    } else {
      mean = {mean.quantity, sample_pu, 1};
    }
  }
}

Measurement OperatingPointFilter::smooth_measurement(Measurement newest) const {
  if (!is_steady(newest)) return newest;
  for (const Mean& mean : means_) newest.*mean.quantity = mean.value_pu;
  return newest;
}

}  // namespace peerex
