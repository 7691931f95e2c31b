#pragma once

#include <algorithm>
#include <limits>
#include <vector>

#include "history/stored_run.h"

namespace peerex {

inline constexpr std::int64_t kBucketCount = 400;
inline constexpr double kNoValue = std::numeric_limits<double>::quiet_NaN();

/// Divides a window into equal buckets of whole cycles.
class Buckets {
 public:
  Buckets(TimeInterval window, TimeNs width_ns)
      : start_ns_(window.start_ns),
        end_ns_(window.end_ns),
        width_ns_(width_ns),
        count_(std::max<std::int64_t>(ceil_div(window.get_duration_ns(), width_ns), 0)) {}
  Buckets(const StoredRun& run, TimeInterval window, std::int64_t max_count)
      : Buckets(window, compute_width_ns(window, max_count, from_us(run.get_plant().timing.cycle_us))) {}

  [[nodiscard]] TimeInterval get_window() const { return {start_ns_, end_ns_}; }
  [[nodiscard]] std::size_t get_count() const { return count_; }
  [[nodiscard]] std::size_t get_index(TimeNs time_ns) const { return (time_ns - start_ns_) / width_ns_; }
  [[nodiscard]] TimeNs get_start_ns(std::size_t index) const {
    return start_ns_ + static_cast<TimeNs>(index) * width_ns_;
  }
  [[nodiscard]] std::vector<double> make_empty_values() const { return std::vector(count_, kNoValue); }
  [[nodiscard]] std::vector<double> make_times_ms(TimeNs offset_ns) const {
    std::vector<double> times_ms(count_);
    for (std::int64_t index = 0; index < count_; ++index)
      times_ms[index] = to_ms(start_ns_ + index * width_ns_ + offset_ns);
    return times_ms;
  }
  [[nodiscard]] std::vector<double> make_centres_ms() const { return make_times_ms(width_ns_ / 2); }

 private:
  static TimeNs compute_width_ns(TimeInterval window, std::int64_t max_count, TimeNs cycle_ns) {
    return std::max<TimeNs>(ceil_div(window.get_duration_ns(), max_count * cycle_ns), 1) * cycle_ns;
  }

  TimeNs start_ns_;
  TimeNs end_ns_;
  TimeNs width_ns_;
  std::int64_t count_;
};

}  // namespace peerex
