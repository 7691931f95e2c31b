#pragma once

#include "nodes/archive/catalog_entry.h"
#include "nodes/archive/row_buffer_pool.h"
#include "nodes/records/messages.h"

namespace peerex {

/// The archive's side of a transfer: puts chunks in order as COMTRADE rows, and hands them out half a window at a time.
class ReceiveWindow {
 public:
  static constexpr std::uint32_t kSegmentChunkCount = kWindowChunkCount / 2;

  /// The buffers of `pool` hold kSegmentChunkCount chunks.
  ReceiveWindow(RowBufferPool& pool, std::uint32_t chunk_sample_count)
      : chunk_sample_count_(chunk_sample_count), pool_(&pool) {}

  /// Starts a transfer of the rows that follow `stored_rows`, up to `end_row`. With an unset `extent`, the first
  /// chunk supplies both. If `stored_rows` does not end at a chunk boundary, the transfer starts at row 0.
  void start_transfer(const RecordExtent& extent, const RowSummary& stored_rows, std::uint32_t end_row);

  /// Returns false for a chunk that is a duplicate, lies outside the window, or does not fit the record.
  bool add_chunk(const RecordChunk& chunk, ByteView samples);

  /// Returns the next rows to write: a whole segment, the record's end or, with `is_closing`, all before a hole.
  [[nodiscard]] std::span<const ComtradeRow> get_ready_rows(bool is_closing) const;
  /// Moves the window past the result of get_ready_rows(), which is not empty, and returns its buffer.
  /// After rows of `is_closing`, add_chunk() is not allowed.
  RowBuffer consume_rows(std::span<const ComtradeRow> rows);

  [[nodiscard]] RecordCredit make_credit(const RecordKey& key, float chunks_per_cycle) const {
    return {key, received_mask_, first_chunk_, chunks_per_cycle};
  }
  [[nodiscard]] bool is_finished() const { return end_row_ > 0 && summary_.row_count == end_row_; }
  [[nodiscard]] const RecordExtent& get_extent() const { return extent_; }
  /// Covers the stored and the consumed rows.
  [[nodiscard]] const RowSummary& get_summary() const { return summary_; }

  /// Call it after that of the pool.
  template <typename Archive>
  void serialize(Archive& archive);

 private:
  struct Segment {
    /// Null until a chunk arrives.
    RowBuffer rows;
    /// Covers the record up to the segment's first missing chunk.
    RowSummary summary;
  };

  /// `offset` counts chunks from the start of the window. Requires that the chunk's segment has a buffer.
  [[nodiscard]] std::span<ComtradeRow> get_chunk_rows(std::uint32_t offset) const;

  std::uint64_t received_mask_ = 0;
  std::uint32_t first_chunk_ = 0;
  std::uint32_t chunk_sample_count_;
  std::uint32_t end_row_ = 0;
  RecordExtent extent_;
  RowSummary summary_;
  /// Covers the record up to the window's first missing chunk.
  RowSummary received_summary_;
  std::array<Segment, 2> segments_;
  RowBufferPool* pool_;
};

}  // namespace peerex
