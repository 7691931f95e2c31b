#pragma once

#include "core/random.h"
#include "physics/station.h"

namespace peerex {

/// Computes the converters' samples of one cycle from a unit's envelopes. It keeps the last block without its noise,
/// so a unit's sensors share that work if they read consecutively. No result depends on an earlier call.
/// Use one for each thread.
class WaveformSynthesiser {
 public:
  explicit WaveformSynthesiser(const PlantConfig& plant);

  /// Fills `block` with the samples of the cycle that ends at snapshot.time_ns.
  void synthesise_block(const UnitSnapshot& snapshot, float voltage_gain, float field_voltage_gain, float noise_rms_pu,
                        Random random, WaveformBlock& block);

  /// Returns the index of the first sample at or after `time_ns`.
  [[nodiscard]] std::int64_t find_sample_index(TimeNs time_ns) const;

  /// At the start and the end of an interval, across which they are interpolated linearly.
  using Envelopes = std::array<WaveformEnvelope, 2>;

 private:
  void update_signal(std::span<const EnvelopeStep> steps);
  /// Computes the samples [first_index, end_index) of signal_, which lie in an interval without a switching.
  void interpolate_signal(TimeNs start_ns, TimeNs end_ns, Envelopes envelopes, std::int64_t first_index,
                          std::int64_t end_index);

  TimeNs cycle_ns_;
  std::int64_t sample_rate_hz_;
  double turns_per_sample_;
  std::complex<float> sample_rotation_;

  TimeNs time_ns_ = kNever;
  Envelopes envelopes_;
  float voltage_gain_ = 1;
  float field_voltage_gain_ = 1;
  bool has_steps_ = false;
  std::int64_t first_sample_index_ = 0;
  std::size_t sample_count_ = 0;
  /// The samples that follow from the members above, in counts.
  alignas(32) std::array<std::array<float, kWaveformChannelCount>, kMaxWaveformSamplesPerCycle> signal_{};
};

}  // namespace peerex
