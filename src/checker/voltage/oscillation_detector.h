#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <utility>

#include "core/portable_math.h"
#include "core/time.h"

namespace peerex {

/// Finds an oscillation that does not decay in a series of samples. Stored as bytes.
class OscillationDetector {
 public:
  static constexpr TimeNs kMaxSwingNs = 2 * kSecond;
  static constexpr std::size_t kPeriodCount = 5;

  /// Ignores swings up to `min_swing` from peak to peak. Returns the size of a swing that is confirmed by this sample
  /// and is the last of an undamped series.
  std::optional<double> add_sample(TimeNs time_ns, double value, double min_swing, TimeNs max_swing_ns = kMaxSwingNs) {
    if (!has_sample_) extreme_ = value;
    has_sample_ = true;
    const double advance = direction_ * (value - extreme_);
    if (advance >= 0) extreme_ = value;
    if (!(-advance > min_swing)) return std::nullopt;
    if (time_ns - std::exchange(turn_ns_, time_ns) > max_swing_ns) {
      clear_swings();
    } else {
      std::shift_left(swings_.begin(), swings_.end(), 1);
      swings_.back() = std::abs(extreme_ - previous_extreme_);
      swing_count_ = std::min(swing_count_ + 1, swings_.size());
    }
    previous_extreme_ = std::exchange(extreme_, value);
    direction_ = -direction_;
    if (swing_count_ < swings_.size() || swings_.back() < kMaxRemainingRatio * swings_.front()) return std::nullopt;
    return swings_.back();
  }

  void clear_swings() { swing_count_ = 0; }

  /// Returns the last swing if the series is still in progress at `time_ns`, and its last one or two periods do not
  /// show that it decays.
  [[nodiscard]] std::optional<double> find_undecided_swing(TimeNs time_ns) const {
    if (swing_count_ < 3 || time_ns - turn_ns_ > kMaxSwingNs) return std::nullopt;
    const std::size_t period_count = swing_count_ < 5 ? 1 : 2;
    const double earlier_swing = swings_[swings_.size() - 1 - 2 * period_count];
    if (swings_.back() < compute_power(kMaxRemainingRatio, static_cast<double>(period_count)) * earlier_swing)
      return std::nullopt;
    return swings_.back();
  }

 private:
  /// Of a swing after kPeriodCount periods. It corresponds to a damping ratio of 0.3%.
  static constexpr double kMaxRemainingRatio = 0.9;

  bool has_sample_ = false;
  double direction_ = 1;
  double extreme_ = 0;
  double previous_extreme_ = 0;
  TimeNs turn_ns_ = -kNever;
  /// The last swing_count_ elements are the series, with the newest at the back.
  std::array<double, 2 * kPeriodCount + 1> swings_{};
  std::size_t swing_count_ = 0;
};

}  // namespace peerex
