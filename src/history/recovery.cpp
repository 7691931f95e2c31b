#include "history/recovery.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <algorithm>
#include <map>
#include <set>

#include "core/error.h"
#include "history/evidence_error.h"
#include "history/manifest.h"
#include "history/row_buffers.h"

namespace peerex {
namespace {

std::set<std::filesystem::path> list_index_logs(const std::filesystem::path& directory) {
  std::set<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() == kIndexLogExtension) paths.insert(entry.path());
  }
  return paths;
}

/// Returns the leading rows of `buffer` whose times are at least 0 and ascending.
ByteView find_used_rows(ByteView buffer, std::size_t row_size) {
  std::size_t size = 0;
  for (TimeNs previous_ns = 0; size < buffer.size(); size += row_size) {
    const auto time_ns = load_value<TimeNs>(&buffer[size]);
    if (time_ns < std::exchange(previous_ns, time_ns)) break;
  }
  return buffer.first(size);
}

class HistoryRecovery {
 public:
  /// Takes either the event stream's blocks or all others, because finish() copies the events to the main segments.
  void add_segments(const std::filesystem::path& directory, bool selects_events) {
    for (std::filesystem::path path : list_index_logs(directory)) {
      const std::string text = read_file(path);
      const ByteView log = std::as_bytes(std::span(text));
      if (log.size() < sizeof(TimeNs)) continue;
      if (history_.segments.empty()) history_.window.start_ns = load_value<TimeNs>(log.data());
      path.replace_extension();
      history_.segments.push_back({path.filename(), std::make_shared<FileDescriptor>(open_file(path, O_RDONLY))});
      for (ByteView rest = log.subspan(sizeof(TimeNs)); rest.size() >= sizeof(BlockEntry);
           rest = rest.subspan(sizeof(BlockEntry))) {
        const auto entry = load_value<BlockEntry>(rest.data());
        // An entry of zeros belongs to a block whose write had not returned.
        if (entry.row_count != 0 && (entry.stream == get_stream_id<EventRow>(0)) == selects_events) add_entry(entry);
      }
    }
  }

  /// Encodes the buffered rows into one more segment, in memory.
  void add_buffers(ByteView buffers) {
    const auto file = std::make_shared<FileDescriptor>(check_system_call(memfd_create("rows", 0), "memfd_create"));
    history_.segments.push_back({"buffered rows", file});
    while (buffers.size() >= sizeof(RowBufferHeader)) {
      const auto header = load_value<RowBufferHeader>(buffers.data());
      if (header.stream_count == 0) break;
      if (header.format_version != RowBufferHeader::kFormatVersion) {
        throw EvidenceError("the buffered rows have format version {}; this program reads version {}",
                            header.format_version, RowBufferHeader::kFormatVersion);
      }
      const std::size_t size = RowBufferHeader::get_buffer_size(get_row_size(header.streams[0]));
      if (buffers.size() < size || header.stream_count > kBufferLaneCount)
        throw EvidenceError("the buffered rows of stream {} are truncated or damaged", header.streams[0]);
      add_buffer(header, buffers.first(size).subspan(sizeof header), *file);
      buffers = buffers.subspan(size);
    }
  }

  RecoveredHistory take_history() { return std::move(history_); }

 private:
  void add_buffer(const RowBufferHeader& header, ByteView lanes, const FileDescriptor& file) {
    const std::size_t row_size = get_row_size(header.streams[0]);
    for (std::size_t lane = 0; lane < header.stream_count; ++lane) {
      const StreamId stream = header.streams[lane];
      if (get_row_size(stream) != row_size)
        throw EvidenceError("stream {} shares a buffer with another row type", stream);
      const ByteView rows = find_used_rows(gather_rows(lanes.subspan(lane * row_size), row_size), row_size);
      if (rows.empty()) continue;

      const ByteView block = encode_block(rows, row_size);
      BlockEntry entry = describe_block(stream, rows, block);
      // The writer may have died between writing these rows as a block and marking them unused.
      const BlockEntry& last_entry = last_entries_[stream];
      if (entry.checksum == last_entry.checksum || entry.first_time_ns < last_entry.last_time_ns) continue;
      entry.offset = std::exchange(file_size_, file_size_ + block.size());
      write_all(file, block);
      add_entry(entry);
    }
  }

  void add_entry(const BlockEntry& entry) {
    history_.segments.back().index.push_back(entry);
    history_.window.end_ns = std::max(history_.window.end_ns, std::min(entry.last_time_ns, kNever - 1) + 1);
    history_.row_count += static_cast<std::int64_t>(std::min<std::uint64_t>(entry.row_count, kMaxBlockRowCount));
    last_entries_[entry.stream] = entry;
  }

  RecoveredHistory history_{.window = {0, 0}};
  std::map<StreamId, BlockEntry> last_entries_;
  /// Of the segment in memory.
  std::uint64_t file_size_ = 0;
};

}  // namespace

std::filesystem::path get_recovery_directory(const std::filesystem::path& run_directory) {
  return get_history_directory(run_directory) / "unfinished";
}

std::filesystem::path get_row_buffer_path(const std::filesystem::path& run_directory) {
  return get_recovery_directory(run_directory) / "buffers";
}

void remove_recovery_files(const std::filesystem::path& run_directory) {
  // The buffer file marks the history as unfinished, so it is deleted first.
  remove(get_row_buffer_path(run_directory));
  remove_all(get_recovery_directory(run_directory));
  for (const std::filesystem::path& path : list_index_logs(get_history_directory(run_directory))) remove(path);
}

RecoveredHistory recover_history(const std::filesystem::path& run_directory) try {
  const std::filesystem::path buffer_path = get_row_buffer_path(run_directory);
  if (flock(open_file(buffer_path, O_RDONLY).get(), LOCK_SH | LOCK_NB) != 0) {
    throw EvidenceError("the plant in {} is still running; `peerex down` stops it", run_directory.string());
  }
  HistoryRecovery recovery;
  recovery.add_segments(get_history_directory(run_directory), false);
  recovery.add_segments(get_recovery_directory(run_directory), true);
  const std::string buffers = read_file(buffer_path);
  recovery.add_buffers(std::as_bytes(std::span(buffers)));
  return recovery.take_history();
} catch (const std::system_error& error) {
  throw EvidenceError("{}", error.what());
}

}  // namespace peerex
