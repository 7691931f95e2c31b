#include "core/portable_math.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#ifdef __x86_64__
// The C library declares it only for GCC. On arm64, long double has this format.
extern "C" __float128 atan2f128(__float128, __float128) noexcept;  // NOLINT(readability-redundant-declaration)
#endif

namespace peerex {

double compute_logarithm(double value) {
  int exponent = 0;
  const double mantissa = std::frexp(value, &exponent) * std::numbers::sqrt2;
  const double ratio = (mantissa - 1) / (mantissa + 1);
  double sum = 0;
  for (int order = 19; order > 0; order -= 2) sum = sum * ratio * ratio + 1.0 / order;
  return 2 * ratio * sum + (exponent - 0.5) * std::numbers::ln2;
}

double compute_exponential(double value) {
  const double exponent = std::round(std::clamp(value, -700.0, 700.0) / std::numbers::ln2);
  const double remainder = std::clamp(value - exponent * std::numbers::ln2, -1.0, 1.0);
  double sum = 1;
  for (int order = 13; order > 0; --order) sum = 1 + sum * remainder * (1.0 / order);
  return std::ldexp(sum, static_cast<int>(exponent));
}

// Quadruple precision is computed with integers.
double compute_argument(std::complex<double> value) {
#ifdef __x86_64__
  return static_cast<double>(atan2f128(value.imag(), value.real()));
#else
  return static_cast<double>(std::atan2(static_cast<long double>(value.imag()), value.real()));
#endif
}

}  // namespace peerex
