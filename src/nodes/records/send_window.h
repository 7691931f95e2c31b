#pragma once

#include <optional>

#include "nodes/records/messages.h"

namespace peerex {

/// A source repeats its offer at this interval, which also tells a waiting archive that the source is reachable.
inline constexpr std::int64_t kOfferIntervalSteps = 100;

/// The most that one sensor sends, whatever its credit.
inline constexpr float kMaxSensorChunksPerCycle = 2;
inline constexpr std::uint16_t kRetransmissionTimeoutSteps = 15;
/// An archive sends each source one credit in a round.
inline constexpr std::int64_t kMinCreditRoundSteps = 10;
inline constexpr int kMaxCreditsPerStep = 8;
/// The most that an archive sends of one record.
inline constexpr float kMaxRepairChunksPerCycle = 3;

/// Returns kRetransmissionTimeoutSteps plus the whole cycles of the longest round trip over the links between `source`
/// and an archive.
[[nodiscard]] std::int64_t compute_retransmission_timeout_steps(const PlantConfig& plant, NodeId source);

/// Refills a token bucket for one step. Less than one token carries over, so an idle source cannot send a burst.
[[nodiscard]] inline float add_chunk_tokens(float tokens, float chunks_per_cycle) {
  return std::min(tokens, 0.999F) + chunks_per_cycle;
}

[[nodiscard]] inline ByteView get_chunk_bytes(std::span<const WaveformSample> samples, std::size_t chunk_index,
                                              std::size_t chunk_sample_count) {
  samples = samples.subspan(chunk_index * chunk_sample_count);
  return std::as_bytes(samples.first(std::min(samples.size(), chunk_sample_count)));
}

/// The source's side of one transfer to one archive: which chunks it may send, and how fast.
/// `step` counts the node's own steps, so a clock error has no effect.
class SendWindow {
 public:
  /// Chunks that the credit still lacks `timeout_steps` after they were sent become due again.
  void apply_credit(const RecordCredit& credit, std::int64_t step, std::int64_t timeout_steps);
  void close() { expiry_step_ = 0; }

  /// Returns the lowest due chunk below `end_chunk`.
  [[nodiscard]] std::optional<std::uint32_t> find_due_chunk(std::uint32_t end_chunk) const;
  /// Ignores a chunk outside the window.
  void mark_sent(const RecordKey& key, std::uint32_t chunk_index, std::int64_t step);

  [[nodiscard]] bool is_open(std::int64_t step) const { return step < expiry_step_; }
  [[nodiscard]] const RecordKey& get_key() const { return credit_.key; }
  [[nodiscard]] float get_chunks_per_cycle() const { return credit_.chunks_per_cycle; }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(expiry_step_, credit_, sent_mask_, sent_steps_);
  }

 private:
  std::int64_t expiry_step_ = 0;
  RecordCredit credit_;
  /// Aligned with credit_.received_mask.
  std::uint64_t sent_mask_ = 0;
  /// The low bits of the step, indexed by chunk_index % kWindowChunkCount.
  std::array<std::uint16_t, kWindowChunkCount> sent_steps_{};
};

}  // namespace peerex
