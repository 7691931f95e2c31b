#pragma once

#include <array>

#include "core/signals.h"

namespace peerex {

/// Averages the measurements before a start without state. The regulator's slow filters would otherwise keep the noise
/// of one sample for seconds (journal/twin-deviation.md).
class OperatingPointFilter {
 public:
  void add_measurement(const Measurement& measurement);

  /// Returns `newest` with voltage, power, field current and speed replaced by their means since the last change of
  /// any. A small grid event hardly moves the active power, but the reactive power shows it.
  [[nodiscard]] Measurement smooth_measurement(Measurement newest) const;

  template <typename Archive>
  void serialize(Archive& archive) {
    for (Mean& mean : means_) archive(mean.value_pu, mean.sample_count);
  }

 private:
  struct Mean {
    double Measurement::*quantity;
    double value_pu = 0;
    int sample_count = 0;

    [[nodiscard]] bool is_steady(const Measurement& measurement) const;
  };

  [[nodiscard]] bool is_steady(const Measurement& measurement) const;

  std::array<Mean, 5> means_{{{&Measurement::voltage_pu},
                              {&Measurement::active_power_pu},
                              {&Measurement::reactive_power_pu},
                              {&Measurement::field_current_pu},
                              {&Measurement::speed_deviation_pu}}};
};

}  // namespace peerex
