#include "history/recovery.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <set>

#include "core/command_text.h"
#include "core/error.h"
#include "core/file_lock.h"
#include "history/buffer_recovery.h"
#include "history/checksum.h"
#include "history/evidence_error.h"
#include "history/manifest.h"

namespace peerex {
namespace {

/// Includes a segment of which only the index log exists.
std::set<std::filesystem::path> list_segments(const std::filesystem::path& directory) {
  std::set<std::filesystem::path> paths;
  for (std::filesystem::path path : std::filesystem::directory_iterator(directory)) {
    if (path.extension() == kIndexLogExtension) path.replace_extension();
    if (path.extension() == ".segment") paths.insert(path);
  }
  return paths;
}

/// A log of format version 1 is one start_ns and then the entries, with no checksums.
std::vector<IndexRecord> migrate_index_log(ByteView log) {
  std::vector<IndexRecord> records;
  for (std::size_t offset = sizeof(TimeNs); offset + sizeof(BlockEntry) <= log.size(); offset += sizeof(BlockEntry)) {
    const auto entry = load_value<BlockEntry>(&log[offset]);
    if (is_valid_entry(entry))
      records.push_back({.entry = entry, .start_ns = load_value<TimeNs>(log.data()), .format_version = 1});
  }
  return records;
}

/// Omits the damaged records, and those of zeros, which belong to blocks whose write had not returned.
std::vector<IndexRecord> read_index_log(const std::filesystem::path& path) {
  const std::string content = exists(path) ? read_file(path) : "";
  const ByteView log = std::as_bytes(std::span(content));
  std::vector<IndexRecord> records;
  for (std::size_t offset = 0; offset + sizeof(IndexRecord) <= log.size(); offset += sizeof(IndexRecord)) {
    const auto record = load_value<IndexRecord>(&log[offset]);
    // Every format version from 2 on has this layout.
    if (record.format_version >= 2 && record.format_version <= kRecoveryFormatVersion &&
        record.crc32c == compute_index_record_crc(record))
      records.push_back(record);
  }
  return records.empty() ? migrate_index_log(log) : records;
}

/// Returns the blocks of a closed segment in their written order, from the index that ends it, or none.
std::vector<IndexRecord> read_closed_index(ByteView segment) {
  std::vector<IndexRecord> records;
  std::size_t block_bytes = 0;
  std::size_t offset = segment.size();
  while (offset >= block_bytes + sizeof(BlockEntry)) {
    offset -= sizeof(BlockEntry);
    const auto entry = load_value<BlockEntry>(&segment[offset]);
    if (!is_valid_entry(entry)) return {};
    block_bytes += entry.size;
    records.push_back({entry});
  }
  if (offset != block_bytes) return {};
  std::ranges::sort(records, {}, [](const IndexRecord& record) { return record.entry.offset; });
  return records;
}

std::uint64_t parse_segment_number(const std::filesystem::path& path) {
  const std::string name = path.filename();
  return std::strtoull(name.c_str() + name.find('-') + 1, nullptr, 10);
}

/// Returns an upper bound of IndexRecord::start_ns. The earlier segments were closed before this one got its first
/// block of a machine's rows, and no stream is ahead of another by a whole block.
TimeNs estimate_start_ns(std::span<const IndexRecord> records) {
  TimeNs end_ns = 0;
  int machine_block_count = 0;
  for (const IndexRecord& record : records) {
    end_ns = std::max(end_ns, std::min(record.entry.last_time_ns, kNever - 1) + 1);
    if (record.entry.stream == get_stream_id<MachineObservation>(0) && ++machine_block_count == 2) break;
  }
  return end_ns;
}

/// A checkpoint keeps its segments without their index logs, so they precede all that have one. Returns the blocks of
/// each such segment. Erases from `paths` those that a gap follows, because retention has passed them.
std::map<std::filesystem::path, std::vector<IndexRecord>> index_checkpoint_segments(
    std::set<std::filesystem::path>& paths) {
  std::map<std::filesystem::path, std::vector<IndexRecord>> indexes;
  for (auto path = paths.begin(); path != paths.end(); ++path) {
    if (!indexes.empty() && parse_segment_number(*path) != parse_segment_number(*std::prev(path)) + 1) {
      paths.erase(paths.begin(), path);
      indexes.clear();
    }
    if (exists(get_index_log_path(*path))) break;
    const std::string content = read_file(*path);
    std::vector<IndexRecord> records = read_closed_index(std::as_bytes(std::span(content)));
    if (records.empty()) break;
    const TimeNs start_ns = parse_segment_number(*path) == 0 ? 0 : estimate_start_ns(records);
    for (IndexRecord& record : records) record.start_ns = start_ns;
    indexes[*path] = std::move(records);
  }
  return indexes;
}

/// Waits for a killed writer's processes to exit. A writer that finishes meanwhile deletes the file.
bool is_abandoned(const std::filesystem::path& buffer_path) {
  const FileDescriptor file = open_file(buffer_path, O_RDONLY);
  struct stat status {};
  return try_lock_file(file, LockMode::kShared, kLockTimeout) && fstat(file.get(), &status) == 0 && status.st_nlink > 0;
}

bool is_event_block(const BlockEntry& entry) { return entry.stream == get_stream_id<EventRow>(0); }

class HistoryRecovery {
 public:
  explicit HistoryRecovery(const std::filesystem::path& buffer_path) { buffers_.emplace(buffer_path, history_.damage); }

  HistoryRecovery(const std::filesystem::path& directory, WriteProgress progress) : progress_(std::move(progress)) {
    history_.format_version = kRecoveryFormatVersion;
    history_.complete_until_ns = progress_->complete_until_ns;
    history_.window.start_ns = progress_->content.retained_from_ns;
    history_.kept_intervals = progress_->content.kept_intervals;
    for (const SegmentInfo& info : progress_->content.segments) {
      try {
        RecoveredSegment segment = open_closed_segment(directory, info);
        std::erase_if(segment.index, is_event_block);
        add_segment(std::move(segment));
      } catch (const std::runtime_error& error) {
        history_.damage.emplace_back(error.what());
      }
    }
  }

  /// Takes either the event stream's blocks or all others, because finish() copies the events to the main segments.
  void add_segments(const std::filesystem::path& directory, bool selects_events) {
    std::set<std::filesystem::path> paths = list_segments(directory);
    std::map<std::filesystem::path, std::vector<IndexRecord>> indexes;
    if (buffers_ && !selects_events) indexes = index_checkpoint_segments(paths);
    for (const std::filesystem::path& path : paths) {
      if (progress_ && !selects_events && path.filename() < progress_->next_file_name) continue;
      std::vector<IndexRecord> records = read_index_log(get_index_log_path(path));
      if (indexes.contains(path)) records = std::move(indexes[path]);
      if (!records.empty()) history_.format_version = records[0].format_version;
      const std::string content = exists(path) ? read_file(path) : "";
      if (buffers_) {
        for (const IndexRecord& record : records)
          has_last_block_ |= static_cast<std::uint32_t>(record.entry.checksum) == buffers_->get_last_block_checksum();
        report_unindexed_blocks(get_index_log_path(path), std::as_bytes(std::span(content)), records);
      }
      remove_damaged_blocks(path, std::as_bytes(std::span(content)), records);
      if (records.empty()) continue;
      if (history_.segments.empty() && !progress_) history_.window.start_ns = records[0].start_ns;
      RecoveredSegment segment{path.filename(), std::make_shared<FileDescriptor>(open_file(path, O_RDONLY))};
      for (const IndexRecord& record : records) {
        if (is_event_block(record.entry) == selects_events) segment.index.push_back(record.entry);
      }
      add_segment(std::move(segment));
    }
  }

  RecoveredHistory take_history() {
    if (buffers_) {
      if (buffers_->get_format_version() != 0) history_.format_version = buffers_->get_format_version();
      history_.lacks_newest_blocks = buffers_->get_last_block_checksum() != 0 && !has_last_block_;
      history_.segments.push_back(buffers_->make_segment(last_entries_));
    }
    for (const RecoveredSegment& segment : history_.segments) {
      for (const BlockEntry& entry : segment.index) {
        history_.window.end_ns = std::max(history_.window.end_ns, std::min(entry.last_time_ns, kNever - 1) + 1);
        history_.row_count += static_cast<std::int64_t>(entry.row_count);
      }
    }
    return std::move(history_);
  }

 private:
  void add_segment(RecoveredSegment segment) {
    for (const BlockEntry& entry : segment.index) {
      last_entries_[entry.stream] = entry;
      history_.written_end_ns = std::max(history_.written_end_ns, entry.last_time_ns);
    }
    history_.segments.push_back(std::move(segment));
  }

  /// The writer logs a block before it frees the block's rows, so every block is in the log or in the buffers.
  void report_unindexed_blocks(const std::filesystem::path& log_path, ByteView segment,
                               std::span<const IndexRecord> records) {
    std::map<std::uint64_t, std::size_t> block_sizes;
    for (const IndexRecord& record : records) block_sizes[record.entry.offset] = record.entry.size;
    int block_count = 0;
    for (std::size_t offset = 0, size = 1; offset < segment.size() && size != 0; offset += size) {
      const bool is_indexed = block_sizes.contains(offset);
      size = is_indexed ? block_sizes[offset] : find_block_size(segment.subspan(offset));
      if (!is_indexed && size != 0 && !buffers_->has_block(compute_block_checksum(segment.subspan(offset, size))))
        ++block_count;
    }
    if (block_count == 0) return;
    history_.damage.push_back(
        fmt::format("{} is {}. Missing: {} of its segment's {} blocks, each with up to {} rows of one stream",
                    log_path.string(), exists(log_path) ? "truncated or damaged" : "missing", block_count,
                    block_count + records.size(), kMaxBlockRowCount));
  }

  void remove_damaged_blocks(const std::filesystem::path& path, ByteView segment, std::vector<IndexRecord>& records) {
    BlockEntry missing{.first_time_ns = kNever};
    bool is_truncated = false;
    std::erase_if(records, [&](const IndexRecord& record) {
      const BlockEntry& entry = record.entry;
      is_truncated = entry.offset > segment.size() || entry.size > segment.size() - entry.offset;
      if (!is_truncated && compute_block_checksum(segment.subspan(entry.offset, entry.size)) == entry.checksum)
        return false;
      missing.row_count += entry.row_count;
      missing.first_time_ns = std::min(missing.first_time_ns, entry.first_time_ns);
      missing.last_time_ns = std::max(missing.last_time_ns, entry.last_time_ns);
      return true;
    });
    if (missing.row_count == 0) return;
    const char* const cause = is_truncated ? "is truncated" : "has blocks that do not match their checksums";
    history_.damage.push_back(fmt::format("{} {}. Missing: {} rows between {:.3f} and {:.3f} ms", path.string(),
                                          exists(path) ? cause : "is missing", missing.row_count,
                                          to_ms(missing.first_time_ns), to_ms(missing.last_time_ns)));
  }

  RecoveredHistory history_{.window = {0, 0}};
  /// One of these two is set.
  std::optional<BufferRecovery> buffers_;
  std::optional<WriteProgress> progress_;
  std::map<StreamId, BlockEntry> last_entries_;
  bool has_last_block_ = false;
};

}  // namespace

std::filesystem::path get_recovery_directory(const std::filesystem::path& run_directory) {
  return get_history_directory(run_directory) / "unfinished";
}

std::filesystem::path get_row_buffer_path(const std::filesystem::path& run_directory) {
  return get_recovery_directory(run_directory) / "buffers";
}

bool has_unfinished_history(const std::filesystem::path& run_directory) {
  return exists(get_row_buffer_path(run_directory)) ||
         (exists(get_recovery_directory(run_directory)) &&
          !exists(get_history_directory(run_directory) / "manifest.json"));
}

void remove_recovery_files(const std::filesystem::path& run_directory) {
  // The buffer file marks the history as unfinished, so it is deleted first.
  remove(get_row_buffer_path(run_directory));
  remove_all(get_recovery_directory(run_directory));
  for (const std::filesystem::path& path : list_segments(get_history_directory(run_directory)))
    remove(get_index_log_path(path));
}

RecoveredHistory recover_history(const std::filesystem::path& run_directory) try {
  const std::filesystem::path buffer_path = get_row_buffer_path(run_directory);
  if (exists(buffer_path) && !is_abandoned(buffer_path)) {
    throw EvidenceError("the plant in {} is still running; {} stops it", run_directory.string(),
                        format_plant_command("down", run_directory));
  }
  std::optional<WriteProgress> progress = read_write_progress(get_history_directory(run_directory));
  HistoryRecovery recovery = progress ? HistoryRecovery(get_history_directory(run_directory), std::move(*progress))
                                      : HistoryRecovery(buffer_path);
  recovery.add_segments(get_history_directory(run_directory), false);
  recovery.add_segments(get_recovery_directory(run_directory), true);
  return recovery.take_history();
} catch (const std::system_error& error) {
  throw EvidenceError("{}", error.what());
}

}  // namespace peerex
