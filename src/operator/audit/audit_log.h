#pragma once

#include "core/state_archive_fwd.h"
#include "operator/audit/audit_state.h"

namespace peerex {

struct AuditLogLimits {
  /// A segment ends with the line that takes it past this size, not counting its header.
  std::size_t segment_bytes = 4 << 20;
  std::uint64_t segment_count = 256;
};

/// Appends to a plant's audit log. It writes each line at once but syncs nothing. A line that the disk refuses stays in
/// memory until write_lines() succeeds.
class AuditLog {
 public:
  /// Requires the directory's lock. Throws std::system_error if the log cannot be read.
  explicit AuditLog(PlantDirectory directory, AuditLogLimits limits = {});

  /// Returns the entry's id. If `entry` has one, it replaces that entry. `patch` changes the state.
  std::uint64_t append_entry(nlohmann::json entry, const nlohmann::json& patch = nullptr, std::size_t padding_size = 0);
  /// Writes what the file lacks, and sets the result of get_write_error().
  void write_lines();
  /// Makes the next write_lines() write the whole segment, as is necessary after a failed sync.
  void discard_written_lines() { written_size_ = 0; }

  [[nodiscard]] const AuditState& get_state() const { return state_; }
  /// Empty if the file has every line.
  [[nodiscard]] const std::string& get_write_error() const { return write_error_; }
  [[nodiscard]] std::uint64_t get_segment_number() const { return segment_number_; }
  /// Returns the segments that no longer change, except the one that the next new segment deletes.
  [[nodiscard]] std::vector<std::filesystem::path> list_closed_segments() const;

  /// Loading replaces the newest segment and deletes later ones. The closed segments are no part of the state.
  void save(StateWriter& archive) const;
  void load(StateReader& archive);

 private:
  void start_segment();

  PlantDirectory directory_;
  AuditLogLimits limits_;
  AuditState state_;
  std::uint64_t segment_number_ = 1;
  /// Of the newest segment.
  std::string text_;
  std::size_t written_size_ = 0;
  std::size_t reserved_size_ = 0;
  FileDescriptor file_;
  std::string write_error_;
};

/// Makes the segments from `first_number` to `last_number` durable, with their names if `syncs_names`. Throws
/// std::system_error.
void sync_audit_segments(const PlantDirectory& directory, std::uint64_t first_number, std::uint64_t last_number,
                         bool syncs_names);

}  // namespace peerex
