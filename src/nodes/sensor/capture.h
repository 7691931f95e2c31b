#pragma once

#include <memory>
#include <string>

#include "nodes/records/record_disk.h"
#include "nodes/sensor/spool_format.h"

namespace peerex {

/// One slot of a sensor: a record's samples in memory, and their copy in the slot's spool file.
/// Uploads read the memory, so they do not depend on the disk. Allocates only in its constructor.
class Capture {
 public:
  /// What the archives have of the record; not stored.
  struct UploadState {
    /// Bit n: archive n has released the record.
    unsigned released_mask = 0;
    /// Chunks below this one have been sent at least once.
    std::uint32_t unsent_chunk = 0;
  };

  /// Continues the capture in the slot's spool file, if it has one.
  Capture(std::size_t slot_index, std::size_t sample_capacity, const BootDisk& disk);

  void open(const CaptureInfo& info);
  void close(RecordDisk& disk);
  /// Ends the provisional state. Requires get_info().contains(extent).
  void assign_trigger(Cycle trigger_cycle, const RecordExtent& extent);

  /// Appends those of `samples` that the buffer still lacks; samples[0] has the index `first_index`. Samples before
  /// them that the buffer lacks become kMissingSample, with `gap_reason`.
  void append_samples(std::int64_t first_index, std::span<const WaveformSample> samples, RecordLossReason gap_reason);
  /// Does nothing if the capture already has a reason.
  void set_gap_reason(RecordLossReason reason);

  /// Appends a segment to the spool file at the start, after each second of samples, and at the end.
  void spool_samples(std::span<const StorageCompletion> completions, RecordDisk& disk);

  [[nodiscard]] bool is_open() const { return info_.buffer_sample_count > 0; }
  [[nodiscard]] bool is_filled() const { return filled_count_ == info_.buffer_sample_count; }
  [[nodiscard]] const CaptureInfo& get_info() const { return info_; }
  /// Returns the samples of the record's extent that have been appended.
  [[nodiscard]] std::span<const WaveformSample> get_record_samples() const;
  [[nodiscard]] UploadState& get_upload_state() { return upload_; }

 private:
  struct SpoolPosition {
    std::uint32_t sample_count = 0;
    std::uint32_t file_size = 0;
  };

  void submit_segment(RecordDisk& disk);

  CaptureInfo info_;
  std::unique_ptr<WaveformSample[]> samples_;
  std::uint32_t filled_count_ = 0;
  UploadState upload_;
  SpoolPosition synced_;
  SpoolPosition submitted_;
  int pending_request_count_ = 0;
  bool has_write_failed_ = false;
  bool is_segment_due_ = false;
  std::string path_;
};

}  // namespace peerex
