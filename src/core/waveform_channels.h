#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "core/signals.h"
#include "core/time.h"

namespace peerex {

/// Samples saturate at plus and minus this count.
inline constexpr std::int16_t kMaxWaveformCount = 32767;
/// The sample of a failed input. COMTRADE's binary format marks missing data with the same value.
inline constexpr std::int16_t kMissingWaveformCount = -32768;

struct WaveformChannel {
  std::string_view name;
  /// Empty for the field's quantities.
  std::string_view phase;
  std::string_view circuit;
  std::string_view unit;
  /// The value of one count, in `unit`.
  double scale;
};

/// In the order of WaveformSample. A stator channel's RMS value is 1 at rated voltage or current.
inline constexpr std::array<WaveformChannel, kWaveformChannelCount> kWaveformChannels{{
    {"Va", "A", "stator", "pu", 0.0001},
    {"Vb", "B", "stator", "pu", 0.0001},
    {"Vc", "C", "stator", "pu", 0.0001},
    {"Ia", "A", "stator", "pu", 0.0004},
    {"Ib", "B", "stator", "pu", 0.0004},
    {"Ic", "C", "stator", "pu", 0.0004},
    {"Efd", "", "field", "pu", 0.0004},
    {"Ifd", "", "field", "pu", 0.0004},
}};
/// The channel whose scale a unit with a high ceiling multiplies by a power of 2.
inline constexpr std::size_t kFieldVoltageChannel = 6;

/// Returns first_sample_index + sample_count of the WaveformBlock whose sampling instant is `time_ns`.
[[nodiscard]] constexpr std::int64_t get_waveform_end_index(TimeNs time_ns, std::int64_t sample_rate_hz) {
  // time_ns * sample_rate_hz would overflow after eight days.
  return floor_div(time_ns, kSecond) * sample_rate_hz + floor_mod(time_ns, kSecond) * sample_rate_hz / kSecond + 1;
}

}  // namespace peerex
