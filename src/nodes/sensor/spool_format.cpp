#include "nodes/sensor/spool_format.h"

#include <algorithm>

namespace peerex {
namespace {

constexpr std::size_t kLegacyHeaderBytes = sizeof(SpoolHeader) - sizeof(RecordSettings);

std::size_t get_header_size(const SpoolHeader& header) {
  return header.version == 1 ? kLegacyHeaderBytes : sizeof header;
}

std::uint32_t compute_header_crc(const SpoolHeader& header) {
  return compute_crc32c(get_bytes(header).first(get_header_size(header)).subspan(sizeof header.header_crc));
}

/// Returns nullopt if `bytes` is shorter than a header of its version.
std::optional<SpoolHeader> load_header(ByteView bytes) {
  std::array<std::byte, sizeof(SpoolHeader)> padded_bytes{};
  std::ranges::copy(bytes.first(std::min(bytes.size(), padded_bytes.size())), padded_bytes.begin());
  auto header = load_value<SpoolHeader>(padded_bytes.data());
  if (header.version == 1) header.info.settings = {};
  return bytes.size() >= get_header_size(header) ? std::optional(header) : std::nullopt;
}

bool is_valid_header(const SpoolHeader& header) {
  return header.header_crc == compute_header_crc(header) && header.magic == SpoolHeader{}.magic &&
         header.version >= 1 && header.version <= kSpoolVersion && is_valid(header.info);
}

}  // namespace

bool is_valid(const CaptureInfo& info) {
  return is_valid(info.settings) && is_valid_counter(info.trigger_cycle) && is_valid(info.extent) &&
         is_valid_counter(info.buffer_first_index) && info.buffer_sample_count <= kMaxRecordSampleCount &&
         info.contains(info.extent) && is_valid(info.gap_reason);
}

SpoolHeader seal_spool_header(SpoolHeader header) {
  header.header_crc = compute_header_crc(header);
  return header;
}

std::optional<SpoolContent> decode_spool(ByteView file) {
  SpoolContent content;
  while (const std::optional<SpoolHeader> loaded_header = load_header(file.subspan(content.valid_size))) {
    const SpoolHeader& header = *loaded_header;
    const ByteView remainder = file.subspan(content.valid_size + get_header_size(header));
    const std::size_t data_size = header.sample_count * sizeof(WaveformSample);
    const bool is_next_segment = header.sample_offset == content.samples.size() &&
                                 (content.valid_size == 0 || header.info.capture_id == content.info.capture_id);
    if (!is_valid_header(header) || !is_next_segment || data_size > remainder.size() ||
        header.sample_offset + header.sample_count > header.info.buffer_sample_count ||
        header.samples_crc != compute_crc32c(remainder.first(data_size))) {
      break;
    }
    content.samples.resize(header.sample_offset + header.sample_count);
    std::ranges::copy(remainder.first(data_size),
                      std::as_writable_bytes(std::span(content.samples).subspan(header.sample_offset)).begin());
    content.info = header.info;
    content.valid_size += get_header_size(header) + data_size;
  }
  return content.valid_size > 0 ? std::optional(std::move(content)) : std::nullopt;
}

}  // namespace peerex
