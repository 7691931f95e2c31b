#include "nodes/sensor/spool_format.h"

#include <algorithm>

namespace peerex {
namespace {

std::uint32_t compute_header_crc(const SpoolHeader& header) {
  return compute_crc32c(get_bytes(header).subspan(sizeof header.header_crc));
}

bool is_valid_header(const SpoolHeader& header) {
  const CaptureInfo& info = header.info;
  return header.header_crc == compute_header_crc(header) && header.magic == SpoolHeader{}.magic &&
         header.version == kSpoolVersion && is_valid_counter(info.trigger_cycle) && is_valid(info.extent) &&
         is_valid_counter(info.buffer_first_index) && info.buffer_sample_count <= kMaxRecordSampleCount &&
         info.contains(info.extent) && is_valid(info.gap_reason);
}

}  // namespace

SpoolHeader seal_spool_header(SpoolHeader header) {
  header.header_crc = compute_header_crc(header);
  return header;
}

std::optional<SpoolContent> decode_spool(ByteView file) {
  SpoolContent content;
  while (file.size() - content.valid_size >= sizeof(SpoolHeader)) {
    const auto header = load_value<SpoolHeader>(file.data() + content.valid_size);
    const ByteView remainder = file.subspan(content.valid_size + sizeof header);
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
    content.valid_size += sizeof header + data_size;
  }
  return content.valid_size > 0 ? std::optional(std::move(content)) : std::nullopt;
}

}  // namespace peerex
