#pragma once

#include <cmath>
#include <complex>
#include <numbers>

namespace peerex {

using Phasor = std::complex<double>;

inline constexpr double kRadiansPerTurn = 2 * std::numbers::pi;

/// Unlike operator*, has no branch for infinite operands.
[[nodiscard]] inline Phasor multiply_phasors(Phasor left, Phasor right) {
  return {left.real() * right.real() - left.imag() * right.imag(),
          left.real() * right.imag() + left.imag() * right.real()};
}

[[nodiscard]] inline Phasor divide_phasors(Phasor dividend, Phasor divisor) {
  return multiply_phasors(dividend, std::conj(divisor)) / std::norm(divisor);
}

[[nodiscard]] inline double get_magnitude(Phasor phasor) { return std::sqrt(std::norm(phasor)); }

/// Adding and subtracting this rounds to an integer.
inline constexpr double kRoundingOffset = 0x1.8p52;

/// Returns `turns` minus the nearest integer. Requires |turns| < 2^51.
[[nodiscard]] inline double wrap_turns(double turns) { return turns - ((turns + kRoundingOffset) - kRoundingOffset); }

/// Sets the parts of exp(j 2 pi turns) within 1e-13. The C library's results depend on the CPU, and the history's
/// digest must not. `Number` is double, or a vector of them whose lanes each get the same result as a double.
template <typename Number>
inline void compute_unit_phasor(const Number& turns, Number& cosine, Number& sine) {
  const Number angle = (turns - ((turns + kRoundingOffset) - kRoundingOffset)) * (kRadiansPerTurn / 8);
  const Number square = angle * angle;
  sine = cosine = Number{} + 1;
#pragma GCC unroll 6
  for (int order = 12; order > 0; order -= 2) {
    sine = 1 - square * (1.0 / (order * (order + 1))) * sine;
    cosine = 1 - square * (1.0 / (order * (order - 1))) * cosine;
  }
  sine *= angle;
  for (int doubling = 0; doubling < 3; ++doubling) {
    const Number product = cosine * sine;
    cosine = cosine * cosine - sine * sine;
    sine = product + product;
  }
}

[[nodiscard]] inline Phasor make_unit_phasor(double turns) {
  double cosine = 0;
  double sine = 0;
  compute_unit_phasor(turns, cosine, sine);
  return {cosine, sine};
}

}  // namespace peerex
