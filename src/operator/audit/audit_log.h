#pragma once

#include <set>

#include "core/state_archive_fwd.h"
#include "operator/audit/audit_state.h"
#include "operator/audit/audit_writer.h"

namespace peerex {

struct AuditLogLimits {
  /// A segment ends with the line that takes it past this size, not counting its header.
  std::size_t segment_bytes = 4 << 20;
  std::uint64_t segment_count = 256;
};

/// A plant's audit log. Its state and its newest segment are in memory, and an AuditWriter stores them.
class AuditLog {
 public:
  /// Requires the directory's lock. Throws std::system_error if the log cannot be read. `is_replicated`: the log must
  /// equal that of the other hosts, so it waits for the disk instead of dropping lines, and verifies closed segments.
  /// If the directory of any other log cannot be listed, its entries wait in memory; see get_open_error().
  explicit AuditLog(PlantDirectory directory, AuditLogLimits limits = {}, bool is_replicated = false);

  /// If the directory could not be listed and now can, reads the files and appends the waiting entries. These get new
  /// ids, so no caller may still hold one.
  void retry_open();

  /// Starts the writer, so call it first before any thread is pinned. Returns whether the files have every line; see
  /// AuditWriter::wait_until_written().
  bool write_lines(std::chrono::milliseconds timeout = std::chrono::hours(1));
  /// Returns the entry's id. If `entry` has one, it replaces that entry. `patch` changes the state.
  std::uint64_t append_entry(nlohmann::json entry, const nlohmann::json& patch = nullptr, std::size_t padding_size = 0);
  /// Stores the effects of dropped lines, once the writer has room again.
  void end_dropping();
  /// See AuditWriter::call_when_durable().
  void call_when_durable(AuditWriter::Callback callback);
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
  /// Returns the segments that no longer change, except the one that the next new segment deletes.
  [[nodiscard]] std::vector<std::uint64_t> list_closed_segments() const;
  /// Waits until those segments are durable, and throws std::runtime_error unless they are intact. Thread-safe.
  void confirm_closed_segments(std::span<const std::uint64_t> numbers);
  [[nodiscard]] SegmentVerifier& get_verifier() { return *verifier_; }

  /// Loading replaces the newest segment and deletes later ones. The closed segments are no part of the state.
  void save(StateWriter& archive) const;
  void load(StateReader& archive);

 private:
  void open_files();
  AuditWriter& get_writer();
  [[nodiscard]] bool is_buffer_full();
  void start_segment();

  PlantDirectory directory_;
  AuditLogLimits limits_;
  AuditState state_;
  std::uint64_t segment_number_ = 1;
  /// Of the newest segment, and how much of it the file has before the writer starts.
  std::string text_;
  std::size_t stored_size_ = 0;
  std::set<std::uint64_t> closed_numbers_;
  /// The entries that have lost a line since the newest header.
  std::size_t dropped_count_ = 0;
  std::string open_error_;
  /// The entries and patches since open_error_ was set, and the size of their lines, including dropped ones.
  std::vector<std::pair<nlohmann::json, nlohmann::json>> waiting_entries_;
  std::size_t waiting_size_ = 0;
  std::optional<SegmentVerifier> verifier_;
  std::optional<AuditWriter> writer_;
};

}  // namespace peerex
