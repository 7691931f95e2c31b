#pragma once

#include <array>
#include <cstdint>

#include "core/time.h"

namespace peerex {

/// Counts durations in logarithmic buckets, 32 for each power of two. Trivially copyable, and never allocates.
class DurationHistogram {
 public:
  /// A negative duration counts as 0.
  void add(TimeNs duration_ns);
  void merge(const DurationHistogram& other);

  [[nodiscard]] std::uint64_t get_count() const { return count_; }
  [[nodiscard]] TimeNs get_maximum() const { return maximum_ns_; }
  /// Returns an upper bound of the quantile that is at most 3.2% too high, or 0 if the histogram is empty.
  [[nodiscard]] TimeNs get_quantile(double fraction) const;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(count_, maximum_ns_, buckets_);
  }

 private:
  static constexpr int kMantissaBits = 5;

  std::uint64_t count_ = 0;
  TimeNs maximum_ns_ = 0;
  std::array<std::uint64_t, (64 - kMantissaBits) << kMantissaBits> buckets_{};
};

}  // namespace peerex
