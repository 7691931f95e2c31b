#pragma once

#include <complex>

// The C library selects its transcendental functions by the CPU's features, and they differ in the last bit. Digests
// and verdicts use these instead.

namespace peerex {

/// Within 1e-15 of the true value. Requires value > 0.
[[nodiscard]] double compute_logarithm(double value);
/// Has a relative error of about 1e-15.
[[nodiscard]] double compute_exponential(double value);
/// Requires base > 0.
[[nodiscard]] inline double compute_power(double base, double exponent) {
  return compute_exponential(exponent * compute_logarithm(base));
}
/// Returns std::arg(value), correctly rounded. It takes about a microsecond.
[[nodiscard]] double compute_argument(std::complex<double> value);

}  // namespace peerex
