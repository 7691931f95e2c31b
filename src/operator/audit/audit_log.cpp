#include "operator/audit/audit_log.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "core/diagnostic.h"
#include "core/error.h"
#include "core/state_archive.h"
#include "operator/audit/audit_permissions.h"

namespace peerex {
namespace {

/// The file has between one and two times this much space ahead of its end, for when the disk is full.
constexpr std::size_t kReserveBytes = 128 << 10;
/// While the disk refuses writes, the newest segment grows in memory to this many times its size.
constexpr std::size_t kMaxBufferedSegmentCount = 4;

}  // namespace

AuditLog::AuditLog(PlantDirectory directory, AuditLogLimits limits)
    : directory_(std::move(directory)), limits_(limits) {
  restrict_audit_permissions(directory_);
  state_.read_changes(directory_);
  if (state_.get_damaged_count() > 0) {
    print_diagnostic("peerex: {} lines in {} are damaged, and are skipped\n", state_.get_damaged_count(),
                     directory_.get_audit_directory().string());
  }
  if (!state_.get_doubtful_users().empty()) {
    print_diagnostic("peerex: the damaged lines may have removed these users, whose tokens are therefore invalid: {}\n",
                     fmt::join(state_.get_doubtful_users(), ", "));
  }
  if (const std::vector<std::uint64_t> numbers = list_audit_segments(directory_); !numbers.empty())
    segment_number_ = numbers.back();
  text_ = read_audit_segment(directory_, segment_number_);
  const std::size_t file_size = text_.size();
  terminate_damaged_audit_line(text_);
  // A write that was interrupted has left no newline.
  text_.resize(text_.rfind('\n') + 1);
  written_size_ = std::min(text_.size(), file_size);
  if (text_.empty()) text_ = state_.format_header();
}

std::uint64_t AuditLog::append_entry(nlohmann::json entry, const nlohmann::json& patch, std::size_t padding_size) {
  const std::size_t size = text_.size() - text_.find('\n');
  const bool is_full = size > limits_.segment_bytes;
  if (is_full) write_lines();
  const bool starts_segment = is_full && write_error_.empty();
  if (starts_segment) start_segment();
  entry.emplace("id", state_.get_last_id() + 1);
  const std::string line = format_audit_line(entry, patch, padding_size);
  state_.apply_lines(line);
  // The next header has the effects of a discarded line, and a gap in the ids shows the loss.
  if (starts_segment || size <= kMaxBufferedSegmentCount * limits_.segment_bytes) text_ += line;
  write_lines();
  return entry["id"];
}

void AuditLog::start_segment() {
  ++segment_number_;
  text_ = state_.format_header();
  written_size_ = 0;
  file_ = {};
}

void AuditLog::write_lines() try {
  if (file_.get() < 0) {
    create_directories(directory_.get_audit_directory());
    for (const std::uint64_t number : list_audit_segments(directory_)) {
      if (number + limits_.segment_count <= segment_number_) remove(get_audit_segment_path(directory_, number));
    }
    FileDescriptor file =
        open_file(get_audit_segment_path(directory_, segment_number_), O_WRONLY | O_CREAT, kAuditFileMode);
    if (const auto size = static_cast<off_t>(written_size_); lseek(file.get(), 0, SEEK_END) > size)
      check_system_call(ftruncate(file.get(), size), "cannot truncate the audit log");
    file_ = std::move(file);
    reserved_size_ = 0;
  }
  if (reserved_size_ < text_.size() + kReserveBytes) {
    reserved_size_ = text_.size() + 2 * kReserveBytes;
    std::ignore = fallocate(file_.get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(reserved_size_));
  }
  write_at(file_, written_size_, std::as_bytes(std::span(text_)).subspan(written_size_), "cannot write the audit log");
  written_size_ = text_.size();
  write_error_.clear();
} catch (const std::system_error& error) {
  write_error_ = error.what();
}

std::vector<std::filesystem::path> AuditLog::list_closed_segments() const {
  std::vector<std::filesystem::path> paths;
  for (const std::uint64_t number : list_audit_segments(directory_)) {
    if (number < segment_number_ && number + limits_.segment_count > segment_number_ + 1)
      paths.push_back(get_audit_segment_path(directory_, number));
  }
  return paths;
}

void AuditLog::save(StateWriter& archive) const { archive(segment_number_, text_, state_.format_header()); }

void AuditLog::load(StateReader& archive) {
  std::string header;
  archive(segment_number_, text_, header);
  archive.require(segment_number_ > 0 && text_.ends_with('\n'), "the audit log has no segment");
  state_ = {};
  state_.apply_lines(header);
  file_ = {};
  written_size_ = 0;
  // A checkpoint in which this segment is closed can share its file.
  for (const std::uint64_t number : list_audit_segments(directory_)) {
    if (number >= segment_number_) remove(get_audit_segment_path(directory_, number));
  }
}

void sync_audit_segments(const PlantDirectory& directory, std::uint64_t first_number, std::uint64_t last_number,
                         bool syncs_names) {
  for (std::uint64_t number = first_number; number <= last_number; ++number) {
    if (const auto path = get_audit_segment_path(directory, number); exists(path)) sync_file(path);
  }
  if (!syncs_names) return;
  for (const auto& path : {directory.get_audit_directory(), directory.get_state_directory()}) sync_directory(path);
}

}  // namespace peerex
