#include "core/histogram.h"

#include <algorithm>
#include <bit>

namespace peerex {

void DurationHistogram::add(TimeNs duration_ns) {
  const auto value = static_cast<std::uint64_t>(std::max<TimeNs>(duration_ns, 0));
  const std::uint64_t shift = std::bit_width(value >> (kMantissaBits + 1));
  ++buckets_[(shift << kMantissaBits) + (value >> shift)];
  ++count_;
  maximum_ns_ = std::max(maximum_ns_, duration_ns);
}

void DurationHistogram::merge(const DurationHistogram& other) {
  for (std::size_t index = 0; index < buckets_.size(); ++index) buckets_[index] += other.buckets_[index];
  count_ += other.count_;
  maximum_ns_ = std::max(maximum_ns_, other.maximum_ns_);
}

TimeNs DurationHistogram::get_quantile(double fraction) const {
  const auto rank = static_cast<std::uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  std::uint64_t index = 0;
  for (std::uint64_t total = buckets_[0]; total < rank; total += buckets_[index]) ++index;
  const std::uint64_t shift = std::max<std::uint64_t>(index >> kMantissaBits, 1) - 1;
  const std::uint64_t mantissa = index - (shift << kMantissaBits);
  return std::min(static_cast<TimeNs>(((mantissa + 1) << shift) - 1), maximum_ns_);
}

}  // namespace peerex
