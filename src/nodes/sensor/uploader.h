#pragma once

#include "nodes/records/send_window.h"
#include "nodes/sensor/recorder.h"

namespace peerex {

/// Sends a sensor's captures to the archives as their credits allow, and closes those that all archives released.
/// Chunks are multicast, so archives that ask for the same chunks share one stream.
class Uploader {
 public:
  Uploader(const BootContext& context, Participant& participant, Recorder& recorder);

  /// Call it in each step that has a credit or an open capture.
  void step();

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(offer_step_, offer_count_, next_archive_index_, chunk_tokens_);
    archive.transfer_fixed(windows_);
    archive.require(next_archive_index_ < windows_.size(), "an archive index is out of range");
  }

 private:
  void receive_credit(const RecordCredit& credit, NodeId archive);
  void send_chunks();
  /// Returns false if no chunk of the window is due, or the shaper refused it.
  bool send_chunk(const SendWindow& window);
  void send_offer();
  void write_offer(const Capture& capture);
  [[nodiscard]] bool has_earlier_settings(const Capture& capture) const;
  [[nodiscard]] RecordChunk make_message(const CaptureInfo& info, ChunkKind kind) const;

  Participant& participant_;
  Recorder& recorder_;
  /// Added to the step count; it spreads the offers of different sensors over their interval.
  std::int64_t step_offset_;
  std::int64_t step_count_ = 0;
  std::int64_t offer_step_ = 0;
  std::size_t offer_count_ = 0;
  std::size_t next_archive_index_ = 0;
  float chunk_tokens_ = 0;
  std::uint32_t chunk_sample_count_;
  UnitId unit_;
  std::uint16_t sensor_index_;
  NodeId first_archive_;
  std::unique_ptr<WaveformSample[]> chunk_scratch_;
  StaticVector<SendWindow, kMaxArchiveCount> windows_;
  std::int64_t retransmission_timeout_steps_;
  Cycle first_cycle_;
};

}  // namespace peerex
