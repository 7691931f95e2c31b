#include "nodes/archive/receive_window.h"

#include <bit>

#include "core/prefetch.h"
#include "core/state_archive.h"

namespace peerex {

void ReceiveWindow::start_transfer(const RecordExtent& extent, const RowSummary& stored_rows, std::uint32_t end_row) {
  extent_ = extent;
  end_row_ = end_row;
  summary_ = stored_rows.row_count % chunk_sample_count_ == 0 ? stored_rows : RowSummary{};
  received_summary_ = summary_;
  first_chunk_ = summary_.row_count / chunk_sample_count_;
  received_mask_ = 0;
}

bool ReceiveWindow::add_chunk(const RecordChunk& chunk, ByteView samples) {
  if (end_row_ == 0 && is_valid(chunk.extent)) {
    extent_ = chunk.extent;
    end_row_ = extent_.sample_count;
  }
  const std::uint32_t offset = chunk.chunk_index - first_chunk_;
  if (chunk.extent != extent_ || offset >= kWindowChunkCount || (received_mask_ >> offset & 1) != 0) return false;
  const std::uint32_t first_row = chunk.chunk_index * chunk_sample_count_;
  if (first_row >= end_row_ ||
      samples.size() != std::min(end_row_ - first_row, chunk_sample_count_) * sizeof(WaveformSample)) {
    return false;
  }
  RowBuffer& buffer = segments_[offset / kSegmentChunkCount].rows;
  if (!buffer) buffer = pool_->acquire_buffer();
  const std::span rows = get_chunk_rows(offset);
  prefetch_bytes(std::as_bytes(rows));
  encode_comtrade_rows(samples, first_row, extent_.sample_rate_hz, rows.data());
  // Rows are summarised as soon as they are in order, which is usually while they are still in the cache.
  std::uint32_t ordered_count = std::countr_one(received_mask_);
  received_mask_ |= std::uint64_t{1} << offset;
  for (; std::cmp_less(ordered_count, std::countr_one(received_mask_)); ++ordered_count) {
    received_summary_.add_rows(get_chunk_rows(ordered_count));
    segments_[ordered_count / kSegmentChunkCount].summary = received_summary_;
  }
  return true;
}

std::span<const ComtradeRow> ReceiveWindow::get_ready_rows(bool is_closing) const {
  const auto chunk_count = std::min<std::uint32_t>(std::countr_one(received_mask_), kSegmentChunkCount);
  const std::uint32_t remaining_count = end_row_ - summary_.row_count;
  const std::uint32_t row_count = std::min(chunk_count * chunk_sample_count_, remaining_count);
  if (row_count == 0 || (!is_closing && chunk_count < kSegmentChunkCount && row_count < remaining_count)) return {};
  return {segments_[0].rows.get(), row_count};
}

RowBuffer ReceiveWindow::consume_rows(std::span<const ComtradeRow> rows) {
  const auto chunk_count = static_cast<std::uint32_t>(ceil_div(std::ssize(rows), chunk_sample_count_));
  first_chunk_ += chunk_count;
  // A partial segment ends the transfer.
  received_mask_ = chunk_count == kSegmentChunkCount ? received_mask_ >> kSegmentChunkCount : 0;
  summary_ = segments_[0].summary;
  return std::exchange(segments_[0], std::exchange(segments_[1], {})).rows;
}

std::span<ComtradeRow> ReceiveWindow::get_chunk_rows(std::uint32_t offset) const {
  const std::uint32_t first_row = (first_chunk_ + offset) * chunk_sample_count_;
  return {segments_[offset / kSegmentChunkCount].rows.get() +
              std::size_t{offset % kSegmentChunkCount} * chunk_sample_count_,
          std::min(end_row_ - first_row, chunk_sample_count_)};
}

template <typename Archive>
void ReceiveWindow::serialize(Archive& archive) {
  archive(received_mask_, first_chunk_, end_row_, extent_, summary_, received_summary_);
  archive.require((end_row_ == 0 || is_valid(extent_)) && end_row_ <= extent_.sample_count &&
                      summary_.row_count <= end_row_ && first_chunk_ <= kMaxRecordSampleCount,
                  "a receive window is outside its record");
  for (Segment& segment : segments_) {
    pool_->transfer_owner(archive, segment.rows);
    archive(segment.summary);
  }
  for (std::uint64_t remaining = received_mask_; remaining != 0; remaining &= remaining - 1) {
    const std::uint32_t offset = std::countr_zero(remaining);
    archive.require(
        segments_[offset / kSegmentChunkCount].rows && (first_chunk_ + offset) * chunk_sample_count_ < end_row_,
        "a received chunk has no rows");
    archive.transfer_elements(get_chunk_rows(offset));
  }
}
PEEREX_INSTANTIATE_SERIALIZE(ReceiveWindow);

}  // namespace peerex
