#include "history/buffer_recovery.h"

#include <fmt/core.h>

#include <algorithm>

#include "history/row_buffers.h"

namespace peerex {
namespace {

/// `lanes` holds at least the first row of each lane.
bool is_consistent(const RowBufferHeader& header, ByteView lanes) {
  const std::size_t row_size = get_row_size(header.streams[0]);
  for (std::size_t lane = 0; lane < kBufferLaneCount; ++lane) {
    const StreamId stream = header.streams[lane];
    const bool is_valid_stream =
        get_row_size(stream) == row_size && (header.format_version == 1 || header.inverted_streams[lane] == ~stream);
    const bool is_unused = load_value<TimeNs>(&lanes[lane * row_size]) == kUnusedRowTimeNs;
    if (lane < header.stream_count ? !is_valid_stream : !is_unused) return false;
  }
  // In earlier versions these bytes are padding, so a checksum there shows a damaged format_version.
  return header.stream_count <= kBufferLaneCount &&
         (header.format_version >= kRowChecksumFormatVersion || header.row_crc32cs == RowBufferHeader().row_crc32cs);
}

}  // namespace

BufferRecovery::BufferRecovery(std::filesystem::path path, std::vector<std::string>& damage)
    : path_(std::move(path)), damage_(damage), file_(create_memory_file()) {
  const std::string content = exists(path_) ? read_file(path_) : "";
  ByteView unread = std::as_bytes(std::span(content));
  const std::optional<std::string> cause = exists(path_) ? add_buffers(unread) : "is missing";
  if (!cause) return;
  damage_.push_back(fmt::format("{} {}. Missing: up to {} newest rows of each stream that it held from offset {} on",
                                path_.string(), *cause, kMaxBlockRowCount, content.size() - unread.size()));
}

std::optional<std::string> BufferRecovery::add_buffers(ByteView& buffers) {
  std::uint64_t initialised_size = 1;
  for (std::size_t offset = 0;;) {
    const auto header =
        buffers.size() < sizeof(RowBufferHeader) ? RowBufferHeader() : load_value<RowBufferHeader>(buffers.data());
    if (header.stream_count == 0 && offset >= initialised_size) return std::nullopt;
    format_version_ = std::max(format_version_, header.format_version);
    if (offset == 0) {
      initialised_size = header.initialised_size;
      last_block_checksum_ = header.last_block_checksum;
    }
    if (header.format_version > kRecoveryFormatVersion) {
      return fmt::format("has a buffer of format version {}; this program reads versions 1 to {}",
                         header.format_version, kRecoveryFormatVersion);
    }
    const std::size_t row_size = get_row_size(header.streams[0]);
    const std::size_t size = RowBufferHeader::get_buffer_size(row_size);
    if (buffers.size() < size) return "is truncated";
    const ByteView lanes = buffers.first(size).subspan(sizeof header);
    if (header.stream_count == 0 || !is_consistent(header, lanes)) return "has a damaged buffer header";
    for (std::size_t lane = 0; lane < header.stream_count; ++lane)
      add_lane(
          header.streams[lane], gather_rows(lanes.subspan(lane * row_size), row_size),
          header.format_version >= kRowChecksumFormatVersion ? std::optional(header.row_crc32cs[lane]) : std::nullopt);
    buffers = buffers.subspan(size);
    offset += size;
  }
}

void BufferRecovery::add_lane(StreamId stream, ByteView rows, std::optional<std::uint32_t> expected_crc32c) {
  const std::size_t row_size = get_row_size(stream);
  Lane& lane = lanes_.emplace_back(Lane{{.stream = stream}});
  std::size_t used_size = 0;
  TimeNs previous_ns = 0;
  for (std::size_t offset = 0; offset < rows.size(); offset += row_size) {
    const auto time_ns = load_value<TimeNs>(&rows[offset]);
    if (offset == used_size && time_ns >= std::exchange(previous_ns, time_ns)) {
      used_size += row_size;
    } else if (time_ns != kUnusedRowTimeNs) {
      lane.stray_time_ns = time_ns;
    }
  }
  if (used_size != 0 && expected_crc32c && compute_crc32c(rows.first(used_size)) != expected_crc32c) {
    // The writer may have died between its last row and the checksum, before append() returned.
    used_size -= row_size;
    lane.is_altered = compute_crc32c(rows.first(used_size)) != expected_crc32c;
  }
  if (used_size == 0 || lane.is_altered) return;
  const ByteView block = encode_block(rows.first(used_size), row_size);
  lane.entry = describe_block(stream, rows.first(used_size), block);
  lane.entry.offset = std::exchange(file_size_, file_size_ + block.size());
  write_all(*file_, block);
}

bool BufferRecovery::has_block(std::uint64_t checksum) const {
  return std::ranges::any_of(lanes_, [&](const Lane& lane) { return lane.entry.checksum == checksum; });
}

RecoveredSegment BufferRecovery::make_segment(const std::map<StreamId, BlockEntry>& last_entries) {
  RecoveredSegment segment{path_.parent_path().filename() / path_.filename(), file_};
  int damaged_count = 0;
  for (const auto& [entry, stray_time_ns, is_altered] : lanes_) {
    if (is_altered) {
      ++damaged_count;
      continue;
    }
    const BlockEntry last_entry = last_entries.contains(entry.stream) ? last_entries.at(entry.stream) : BlockEntry();
    // The writer may have died between writing these rows as a block and marking all of them unused.
    if (entry.row_count == 0 ? stray_time_ns == last_entry.last_time_ns && last_entry.row_count != 0
                             : entry.checksum == last_entry.checksum)
      continue;
    const bool is_ascending = entry.row_count == 0 || entry.first_time_ns >= last_entry.last_time_ns;
    if (stray_time_ns || !is_ascending) ++damaged_count;
    if (entry.row_count != 0 && is_ascending) segment.index.push_back(entry);
  }
  if (damaged_count != 0) {
    damage_.push_back(
        fmt::format("{} has times out of order, or rows that do not match their checksum. Missing: up to {} newest "
                    "rows of {} streams",
                    path_.string(), kMaxBlockRowCount, damaged_count));
  }
  return segment;
}

}  // namespace peerex
