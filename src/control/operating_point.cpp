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

void OperatingPointFilter::add_measurement(const Measurement& measurement) {
  for (Mean& mean : means_) {
    const double sample_pu = measurement.*mean.quantity;
    if (mean.is_steady(measurement)) {
      mean.sample_count = std::min(mean.sample_count + 1, kMaxSampleCount);
      mean.value_pu += (sample_pu - mean.value_pu) / mean.sample_count;
    } else {
      mean = {mean.quantity, sample_pu, 1};
    }
  }
}

Measurement OperatingPointFilter::smooth_measurement(Measurement newest) const {
  for (const Mean& mean : means_) {
    if (mean.is_steady(newest)) newest.*mean.quantity = mean.value_pu;
  }
  return newest;
}

}  // namespace peerex
