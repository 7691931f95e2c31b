#pragma once

#include <cstdint>

#include "core/signals.h"

namespace peerex {

/// Carries a controller's measurement to a joining peer in 54 bits. See journal/rejoin-by-recomputation.md.
///
/// Each controller rounds its measurement to multiples of noise_rms_pu / 32, and publishes each analogue quantity
/// modulo 512 of those. A receiver supplies the high bits from its own measurement of that cycle. So it gets the
/// sender's exact values if its own are within 8 * noise_rms_pu of them, which right sensors always are.
class MeasurementCodec {
 public:
  explicit MeasurementCodec(double noise_rms_pu);

  /// Rounds `measurement` in place, which adds 0.004% to the noise of one sensor, and returns its code.
  [[nodiscard]] std::uint64_t round_and_encode(Measurement& measurement) const;
  /// Returns the rounded measurement with `code` that is nearest to `own`. The breaker contact and NaNs are `own`'s.
  [[nodiscard]] Measurement decode_measurement(std::uint64_t code, Measurement own) const;

 private:
  double resolution_pu_;
  double inverse_resolution_;
};

}  // namespace peerex
