#include "operator/audit/audit_log.h"

#include <fmt/format.h>

#include "core/diagnostic.h"
#include "core/resource_limits.h"
#include "core/state_archive.h"
#include "operator/audit/audit_permissions.h"

namespace peerex {
namespace {

/// While the disk refuses lines, they take up to this many times a segment's size in memory.
constexpr std::size_t kMaxBufferedSegmentCount = 3;
constexpr std::chrono::seconds kStallTimeout{3};

std::string describe_loss(std::size_t entry_count, const std::string& error) {
  return fmt::format(
      "{} entries of the audit log could not be stored, with any change of a user or acknowledgement among them: {}",
      entry_count, error);
}

}  // namespace

AuditLog::AuditLog(PlantDirectory directory, AuditLogLimits limits, bool is_replicated)
    : directory_(std::move(directory)), limits_(limits) {
  if (is_replicated) verifier_.emplace(directory_);
  open_files();
  if (open_error_.empty()) return;
  print_diagnostic("peerex: warning: the audit log is only in memory, and has no users: {}\n", open_error_);
}

void AuditLog::retry_open() {
  if (open_error_.empty()) return;
  const std::uint64_t entry_count = state_.get_last_id();
  try {
    open_files();
  } catch (const std::runtime_error& error) {
    open_error_ = error.what();
  }
  if (!open_error_.empty()) {
    // sync_lines() reports the number of entries.
    state_ = {};
    state_.apply_lines(format_audit_line({{"id", entry_count}}, nullptr));
    return;
  }
  const std::uint64_t id_offset = state_.get_last_id();
  for (auto& [entry, patch] : std::exchange(waiting_entries_, {})) {
    entry["id"] = entry["id"].get<std::uint64_t>() + id_offset;
    append_entry(std::move(entry), patch);
  }
  if (state_.get_last_id() == id_offset + entry_count) return;
  // The gap in the ids shows the dropped entries.
  state_.apply_lines(format_audit_line({{"id", id_offset + entry_count}}, nullptr));
  start_segment();
}

void AuditLog::open_files() {
  try {
    std::ignore = list_audit_segments(directory_);
  } catch (const std::filesystem::filesystem_error& error) {
    if (is_replicated()) throw;
    open_error_ = error.what();
    return;
  }
  open_error_.clear();
  state_ = {};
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
  stored_size_ = std::min(text_.size(), file_size);
  if (text_.empty()) text_ = state_.format_header();
}

AuditWriter& AuditLog::get_writer() {
  if (writer_) return *writer_;
  if (verifier_) {
    // The checkpoint from which they come has been verified.
    for (const std::uint64_t number : list_audit_segments(directory_)) {
      if (number >= segment_number_) break;
      closed_numbers_.insert(number);
      verifier_->add_segment(number, read_audit_segment(directory_, number));
    }
  }
  return writer_.emplace(directory_, limits_.segment_count, verifier_ ? &*verifier_ : nullptr, segment_number_, text_,
                         stored_size_);
}

bool AuditLog::write_lines(std::chrono::milliseconds timeout) {
  if (!open_error_.empty()) return false;
  end_dropping();
  return get_writer().wait_until_written(timeout) && dropped_count_ == 0;
}

bool AuditLog::is_buffer_full() {
  return get_writer().get_unsynced_size() > kMaxBufferedSegmentCount * limits_.segment_bytes;
}

std::uint64_t AuditLog::append_entry(nlohmann::json entry, const nlohmann::json& patch, std::size_t padding_size) {
  if (!open_error_.empty()) {
    entry.emplace("id", state_.get_last_id() + 1);
    waiting_size_ += state_.apply_lines(format_audit_line(entry, patch));
    if (waiting_size_ <= kMaxBufferedSegmentCount * limits_.segment_bytes) waiting_entries_.emplace_back(entry, patch);
    return entry["id"];
  }
  // A disk that is only slow loses nothing. After a failure, the host of a replicated log stops.
  if (is_buffer_full() && (is_replicated() || get_error().empty()))
    get_writer().wait_until_synced(is_replicated() ? std::chrono::hours(1) : kStallTimeout);
  const bool drops_line = !is_replicated() && is_buffer_full();
  if (!drops_line && (dropped_count_ > 0 || text_.size() - text_.find('\n') > limits_.segment_bytes)) start_segment();
  const bool is_new = entry.emplace("id", state_.get_last_id() + 1).second;
  const std::string line = format_audit_line(entry, patch, padding_size);
  state_.apply_lines(line);
  if (drops_line) {
    // The next header has the line's effects, and a gap in the ids shows the loss.
    if (is_new || dropped_count_ == 0) ++dropped_count_;
  } else {
    text_ += line;
    get_writer().append_text(segment_number_, line, !patch.is_null());
  }
  return entry["id"];
}

void AuditLog::end_dropping() {
  if (dropped_count_ > 0 && !is_buffer_full()) start_segment();
}

void AuditLog::start_segment() {
  closed_numbers_.insert(segment_number_++);
  std::erase_if(closed_numbers_, [this](auto number) { return number + limits_.segment_count <= segment_number_; });
  text_ = state_.format_header();
  get_writer().append_text(segment_number_, text_, std::exchange(dropped_count_, 0) > 0);
}

void AuditLog::call_when_durable(AuditWriter::Callback callback) {
  if (!open_error_.empty()) return callback(open_error_);
  end_dropping();
  if (dropped_count_ > 0) return callback("the audit log's buffer is full: " + get_error());
  get_writer().call_when_durable(std::move(callback), get_max_client_connection_count() / 2);
}

std::string AuditLog::sync_lines() {
  if (!open_error_.empty()) return state_.get_last_id() > 0 ? describe_loss(state_.get_last_id(), open_error_) : "";
  std::string error = get_writer().sync_text();
  if (error.empty() && dropped_count_ > 0) {
    end_dropping();
    error = get_writer().sync_text();
  }
  const std::string text = get_writer().copy_unsynced_text();
  std::size_t damaged_count = 0;
  std::set<std::uint64_t> ids;
  for (const AuditLine& line : parse_audit_lines(text, damaged_count)) {
    if (!line.is_header()) ids.insert(line.id);
  }
  if (ids.empty() && dropped_count_ == 0) return {};
  return describe_loss(ids.size() + dropped_count_, error);
}

std::string AuditLog::get_error() const {
  std::string error = get_write_error();
  if (!error.empty() || !writer_ || writer_->get_stall_duration() < kStallTimeout) return error;
  return fmt::format("the disk has not answered within {} s", kStallTimeout.count());
}

std::vector<std::uint64_t> AuditLog::list_closed_segments() const {
  std::vector<std::uint64_t> numbers;
  std::ranges::copy_if(closed_numbers_, std::back_inserter(numbers),
                       [this](auto number) { return number + limits_.segment_count > segment_number_ + 1; });
  return numbers;
}

void AuditLog::confirm_closed_segments(std::span<const std::uint64_t> numbers) {
  if (numbers.empty()) return;
  if (const std::string error = writer_->wait_until_closed(numbers.back()); !error.empty())
    throw std::runtime_error(error);
  verifier_->verify_changed_segments(numbers);
  if (const std::string damage = verifier_->get_damage(); !damage.empty()) throw std::runtime_error(damage);
}

void AuditLog::save(StateWriter& archive) const { archive(segment_number_, text_, state_.format_header()); }

void AuditLog::load(StateReader& archive) {
  std::string header;
  archive(segment_number_, text_, header);
  archive.require(segment_number_ > 0 && text_.ends_with('\n'), "the audit log has no segment");
  state_ = {};
  state_.apply_lines(header);
  writer_.reset();
  stored_size_ = 0;
  // A checkpoint in which this segment is closed can share its file.
  for (const std::uint64_t number : list_audit_segments(directory_)) {
    if (number >= segment_number_) remove(get_audit_segment_path(directory_, number));
  }
}

}  // namespace peerex
