#pragma once

#include "core/random.h"
#include "physics/station.h"

namespace peerex {

/// Computes the converters' samples of one cycle from a unit's envelopes. It keeps the last block without its noise,
/// so a unit's sensors share that work if they read consecutively. No result depends on an earlier call.
/// Use one for each thread.
class WaveformSynthesiser {
 public:
  /// At the start and the end of a cycle, across which they are interpolated linearly.
  using Envelopes = std::array<WaveformEnvelope, 2>;

  explicit WaveformSynthesiser(const PlantConfig& plant);

  /// Fills `block` with the samples of the cycle that ends at `time_ns`.
  void synthesise_block(TimeNs time_ns, const Envelopes& envelopes, float noise_rms_pu, Random random,
                        WaveformBlock& block);

 private:
  void update_signal();

  TimeNs cycle_ns_;
  std::int64_t sample_rate_hz_;
  double turns_per_sample_;
  std::complex<float> sample_rotation_;

  TimeNs time_ns_ = kNever;
  Envelopes envelopes_;
  std::int64_t first_sample_index_ = 0;
  std::size_t sample_count_ = 0;
  /// The samples that follow from time_ns_ and envelopes_, in counts.
  alignas(32) std::array<std::array<float, kWaveformChannelCount>, kMaxWaveformSamplesPerCycle> signal_{};
};

}  // namespace peerex
