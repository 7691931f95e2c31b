#include "operator/audit/audit_log.h"

#include <fmt/format.h>

#include "core/diagnostic.h"
#include "core/resource_limits.h"
#include "core/state_archive.h"
#include "operator/audit/audit_permissions.h"
#include "operator/audit/revoked_tokens.h"

namespace peerex {
namespace {

/// While the disk refuses lines, new entries are accepted until they take this many times a segment's size in memory.
constexpr std::size_t kMaxBufferedSegmentCount = 3;
/// The same for refused requests, so that they leave room for changes.
constexpr std::size_t kMaxRefusalSegmentCount = 2;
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
  // The gap in the ids shows the omitted refusals.
  state_.apply_lines(format_audit_line({{"id", id_offset + entry_count}}, nullptr));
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
  if (const AuditRetention retention = get_retention(); retention.has_copies())
    text_ += retention.find_missing_copies(read_audit_segment(directory_, segment_number_ - 1), text_);
  if (!is_replicated()) remove_revoked_users();
}

void AuditLog::remove_revoked_users() {
  const nlohmann::json users = state_.get_users();
  for (const auto& [name, user] : users.items()) {
    if (!is_token_marked(directory_, user.at("token_hash"))) continue;
    print_diagnostic("peerex: the audit log has lost its end, with the removal of the user {}, who stays removed\n",
                     name);
    const auto unix_time = std::chrono::system_clock::now().time_since_epoch();
    const std::string line = format_audit_line({{"id", state_.get_last_id() + 1},
                                                {"unix_ms", unix_time / std::chrono::milliseconds(1)},
                                                {"action", "user_remove"},
                                                {"target", name},
                                                {"old_value", user.at("role")},
                                                {"result", "applied"},
                                                {"reason", "the log had lost this removal"}},
                                               {{"users", {{name, nullptr}}}}, kRemovalBytes);
    state_.apply_lines(line);
    text_ += line;
  }
}

void AuditLog::revoke_token(std::string token_hash) {
  if (is_replicated()) return;
  call_when_durable([directory = directory_, token_hash = std::move(token_hash)](const std::string& write_error) {
    try {
      if (write_error.empty()) mark_revoked_token(directory, token_hash);
    } catch (const std::system_error& error) {
      print_diagnostic("peerex: warning: only the audit log has the removal of a user: {}\n", error.what());
    }
  });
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
  return writer_.emplace(directory_, get_retention().list_segments(), verifier_ ? &*verifier_ : nullptr,
                         segment_number_, text_, stored_size_);
}

bool AuditLog::write_lines(std::chrono::milliseconds timeout) {
  if (!open_error_.empty()) return false;
  return get_writer().wait_until_written(timeout);
}

bool AuditLog::has_room() { return is_buffer_below(kMaxBufferedSegmentCount); }

bool AuditLog::is_buffer_below(std::size_t segment_count) {
  const auto is_below = [&] {
    return (open_error_.empty() ? get_writer().get_unsynced_size() : waiting_size_) <=
           segment_count * limits_.segment_bytes;
  };
  // After a failure, the host of a replicated log stops.
  if (!is_below() && (is_replicated() || get_error().empty()))
    get_writer().wait_until_synced(is_replicated() ? std::chrono::hours(1) : kStallTimeout);
  return is_replicated() || is_below();
}

std::uint64_t AuditLog::append_entry(nlohmann::json entry, const nlohmann::json& patch, std::size_t padding_size) {
  const bool is_omitted = !entry.contains("id") && entry.value("result", "") == "refused" && patch.is_null() &&
                          !is_buffer_below(kMaxRefusalSegmentCount);
  if (open_error_.empty() && !is_omitted && text_.size() - text_.find('\n') > limits_.segment_bytes) start_segment();
  entry.emplace("id", state_.get_last_id() + 1);
  const std::string line = format_audit_line(entry, patch, padding_size);
  state_.apply_lines(line);
  // A gap in the ids shows the omission.
  if (is_omitted) return entry["id"];
  if (open_error_.empty()) {
    AuditWriter& writer = get_writer();
    text_ += line;
    writer.append_text(line, !patch.is_null());
  } else {
    waiting_size_ += line.size();
    waiting_entries_.emplace_back(entry, patch);
  }
  return entry["id"];
}

void AuditLog::start_segment() {
  AuditWriter& writer = get_writer();
  AuditRetention retention = get_retention();
  const std::string copies = retention.close_segment(text_, state_.get_last_id());
  state_.update_retention(retention.format_document());
  text_ = state_.format_header() + copies;
  const std::set<std::uint64_t> numbers = retention.list_segments();
  closed_numbers_.insert(segment_number_++);
  std::erase_if(closed_numbers_, [&](auto number) { return !numbers.contains(number); });
  writer.start_segment(text_, numbers);
}

void AuditLog::call_when_durable(AuditWriter::Callback callback) {
  if (!open_error_.empty()) return callback(open_error_);
  get_writer().call_when_durable(std::move(callback), get_max_client_connection_count() / 2);
}

std::string AuditLog::sync_lines() {
  if (!open_error_.empty()) return state_.get_last_id() > 0 ? describe_loss(state_.get_last_id(), open_error_) : "";
  const std::string error = get_writer().sync_text();
  const std::string text = get_writer().copy_unsynced_text();
  std::size_t damaged_count = 0;
  std::set<std::uint64_t> ids;
  for (const AuditLine& line : parse_audit_lines(text, damaged_count)) {
    if (!line.is_header()) ids.insert(line.id);
  }
  return ids.empty() ? "" : describe_loss(ids.size(), error);
}

std::string AuditLog::get_error() const {
  std::string error = get_write_error();
  if (!error.empty() || !writer_ || writer_->get_stall_duration() < kStallTimeout) return error;
  return fmt::format("the disk has not answered within {} s", kStallTimeout.count());
}

std::vector<std::uint64_t> AuditLog::list_closed_segments() const {
  std::vector<std::uint64_t> numbers;
  std::ranges::set_intersection(closed_numbers_, get_retention().list_stable_segments(), std::back_inserter(numbers));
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
