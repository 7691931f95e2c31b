#pragma once

#include <set>

#include "core/state_archive_fwd.h"
#include "operator/audit/audit_retention.h"
#include "operator/audit/audit_state.h"
#include "operator/audit/audit_writer.h"

namespace peerex {

/// A plant's audit log. Its state and its newest segment are in memory, and an AuditWriter stores them.
class AuditLog {
 public:
  /// Requires the directory's lock. Throws std::system_error if the log cannot be read. `is_replicated`: the log must
  /// equal that of the other hosts, so it always waits for the disk to make room, and verifies closed segments.
  /// If the directory of any other log cannot be listed, its entries wait in memory; see get_open_error().
  explicit AuditLog(PlantDirectory directory, AuditLogLimits limits = {}, bool is_replicated = false);

  /// If the directory could not be listed and now can, reads the files and appends the waiting entries. These get new
  /// ids, so no caller may still hold one.
  void retry_open();

  /// Starts the writer, so call it first before any thread is pinned. Returns whether the files have every line; see
  /// AuditWriter::wait_until_written().
  bool write_lines(std::chrono::milliseconds timeout = std::chrono::hours(1));
  /// Returns the entry's id. If `entry` has one, it replaces that entry. `patch` changes the state. A new
  /// entry that is refused is omitted once the lines that the disk refuses fill two thirds of the buffer.
  std::uint64_t append_entry(nlohmann::json entry, const nlohmann::json& patch = nullptr, std::size_t padding_size = 0);
  /// Returns false if the disk fails and the buffer is full. A request that would need a new entry must then be
  /// refused.
  [[nodiscard]] bool has_room();
  /// See AuditWriter::call_when_durable().
  void call_when_durable(AuditWriter::Callback callback);
  /// Call it after the lines that remove a user. Once they are durable, a log that is not replicated also marks the
  /// token outside its files; see revoked_tokens.h.
  void revoke_token(std::string token_hash);
  /// Makes every line durable. Returns a sentence on the entries that are not, or an empty string.
  [[nodiscard]] std::string sync_lines();

  [[nodiscard]] const AuditState& get_state() const { return state_; }
  [[nodiscard]] bool is_replicated() const { return verifier_.has_value(); }
  /// Empty unless lines are only in memory because the disk refuses them.
  [[nodiscard]] std::string get_write_error() const { return writer_ ? writer_->get_error() : open_error_; }
  /// Unless this is empty, the state lacks what the files have, and no file is written.
  [[nodiscard]] const std::string& get_open_error() const { return open_error_; }
  /// As get_write_error(), and also describes a disk that does not answer.
  [[nodiscard]] std::string get_error() const;
  [[nodiscard]] std::uint64_t get_segment_number() const { return segment_number_; }

  // These require a replicated log whose writer has started.
  /// Returns the segments that no longer change, except those that the next new segment can delete.
  [[nodiscard]] std::vector<std::uint64_t> list_closed_segments() const;
  /// Waits until those segments are durable, and throws std::runtime_error unless they are intact. Thread-safe.
  void confirm_closed_segments(std::span<const std::uint64_t> numbers);
  [[nodiscard]] SegmentVerifier& get_verifier() { return *verifier_; }

  /// Loading replaces the newest segment and deletes later ones. The closed segments are no part of the state.
  void save(StateWriter& archive) const;
  void load(StateReader& archive);

 private:
  void open_files();
  /// Logs again each removal that the files have lost.
  void remove_revoked_users();
  AuditWriter& get_writer();
  /// Waits for a disk that is only slow.
  [[nodiscard]] bool is_buffer_below(std::size_t segment_count);
  [[nodiscard]] AuditRetention get_retention() const { return {state_.get_retention(), segment_number_, limits_}; }
  void start_segment();

  PlantDirectory directory_;
  AuditLogLimits limits_;
  AuditState state_;
  std::uint64_t segment_number_ = 1;
  /// Of the newest segment, and how much of it the file has before the writer starts.
  std::string text_;
  std::size_t stored_size_ = 0;
  std::set<std::uint64_t> closed_numbers_;
  std::string open_error_;
  /// The entries and patches since open_error_ was set, and the size of their lines.
  std::vector<std::pair<nlohmann::json, nlohmann::json>> waiting_entries_;
  std::size_t waiting_size_ = 0;
  std::optional<SegmentVerifier> verifier_;
  std::optional<AuditWriter> writer_;
};

}  // namespace peerex
