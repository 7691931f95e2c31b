#pragma once

#include <optional>
#include <vector>

#include "nodes/records/comtrade.h"

// A spool file is a sequence of segments, each a SpoolHeader and its samples. Segments are only appended, so a power
// loss cannot damage what was synced.

namespace peerex {

inline constexpr std::uint8_t kSpoolVersion = 2;

/// What a sensor must remember about one capture.
struct CaptureInfo {
  /// Tells a file's segments from those that an earlier capture left behind them.
  std::uint64_t capture_id = 0;
  Cycle trigger_cycle = 0;
  /// Lies within the buffer.
  RecordExtent extent;
  std::int64_t buffer_first_index = 0;
  std::uint32_t buffer_sample_count = 0;
  /// The cause of the buffer's first missing sample.
  RecordLossReason gap_reason = RecordLossReason::kNone;
  /// 1 while trigger_cycle is only proposed. The buffer then also covers every trigger that can replace it.
  std::uint8_t is_provisional = 0;
  std::array<std::uint8_t, 2> padding{};
  /// Unset in a capture of version 1, whose headers end before this member.
  RecordSettings settings;

  bool operator==(const CaptureInfo&) const = default;
  [[nodiscard]] std::int64_t get_buffer_end_index() const { return buffer_first_index + buffer_sample_count; }
  [[nodiscard]] bool contains(const RecordExtent& other) const {
    return other.first_sample_index >= buffer_first_index && other.get_end_index() <= get_buffer_end_index();
  }
};

[[nodiscard]] bool is_valid(const CaptureInfo& info);

struct SpoolHeader {
  /// CRC32C of the rest of the header.
  std::uint32_t header_crc = 0;
  std::array<char, 3> magic{'P', 'X', 'S'};
  std::uint8_t version = kSpoolVersion;
  std::uint32_t samples_crc = 0;
  std::uint32_t sample_count = 0;
  /// The samples in the file's earlier segments.
  std::uint64_t sample_offset = 0;
  CaptureInfo info;
};
static_assert(sizeof(SpoolHeader) == 136);

/// Sets header_crc.
[[nodiscard]] SpoolHeader seal_spool_header(SpoolHeader header);

struct SpoolContent {
  /// Of the last valid segment.
  CaptureInfo info;
  /// At most info.buffer_sample_count.
  std::vector<WaveformSample> samples;
  std::size_t valid_size = 0;
};

/// Reads the segments before the first invalid one. Returns nullopt if there is none. Accepts any bytes.
[[nodiscard]] std::optional<SpoolContent> decode_spool(ByteView file);

}  // namespace peerex
