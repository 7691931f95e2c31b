#pragma once

#include <array>
#include <cstdint>

#include "core/bytes.h"

// The analogue readings that the physical plant gives to nodes.

namespace peerex {

struct Measurement {
  double voltage_pu = 0;
  double active_power_pu = 0;
  double reactive_power_pu = 0;
  double field_current_pu = 0;
  double field_voltage_pu = 0;
  double speed_deviation_pu = 0;
  /// The generator breaker's auxiliary contact, 0 or 1. It is a number so that it is voted like the other fields.
  double breaker_closed = 1;

  [[nodiscard]] bool is_breaker_closed() const { return breaker_closed >= 0.5; }
};

inline constexpr std::size_t kWaveformChannelCount = 8;
inline constexpr std::size_t kMaxWaveformSamplesPerCycle = 32;

using WaveformSample = std::array<std::int16_t, kWaveformChannelCount>;

/// The converter's samples of the cycle that ends at the sampling instant.
/// Sample n is taken at plant time n / recorder.sample_rate_hz. A sensor that skips a cycle misses that block.
struct WaveformBlock {
  std::int64_t first_sample_index = 0;
  std::uint64_t sample_count = 0;
  std::array<WaveformSample, kMaxWaveformSamplesPerCycle> samples;

  [[nodiscard]] ByteView get_sample_bytes() const { return std::as_bytes(std::span(samples.data(), sample_count)); }
};

struct SensorReading {
  Measurement measurement;
  /// The protection's trip contacts, as in MachineObservation::trip_mask. The breaker's contact is in `measurement`.
  std::uint32_t trip_mask = 0;
  /// The out-of-step relay's contact: 1 while the rotor is in opposition to the grid with the breaker closed.
  std::uint32_t is_out_of_step = 0;
  WaveformBlock waveform;
};

struct BridgeReading {
  double bridge_current_pu = 0;
  /// Mean over the unit's conducting bridges.
  double mean_bridge_current_pu = 0;
};

}  // namespace peerex
