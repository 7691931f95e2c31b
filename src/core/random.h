#pragma once

#include <cstdint>
#include <string_view>

namespace peerex {

/// The SplitMix64 finaliser: a bijection whose output bits each depend on every input bit.
[[nodiscard]] constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

/// Derives the seed of an independent stream, so that one consumer's draws never shift another's.
[[nodiscard]] constexpr std::uint64_t derive_seed(std::uint64_t seed, std::string_view purpose,
                                                  std::uint64_t index = 0) {
  for (const char character : purpose) seed = mix_bits(seed + static_cast<unsigned char>(character));
  return mix_bits(seed + index);
}

/// SplitMix64. Unlike the distributions of <random>, its results are the same with every standard library.
class Random {
 public:
  explicit constexpr Random(std::uint64_t seed) : state_(seed) {}

  constexpr std::uint64_t draw_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }

  /// Uniform in [minimum, maximum).
  constexpr double draw_real(double minimum = 0, double maximum = 1) {
    return minimum + (maximum - minimum) * (static_cast<double>(draw_bits() >> 11) * 0x1p-53);
  }

  /// Uniform in [minimum, maximum].
  constexpr std::int64_t draw_integer(std::int64_t minimum, std::int64_t maximum) {
    return minimum + static_cast<std::int64_t>(draw_bits() % static_cast<std::uint64_t>(maximum - minimum + 1));
  }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(state_);
  }

 private:
  std::uint64_t state_;
};

}  // namespace peerex
