#pragma once

#include <nlohmann/json.hpp>

#include "operator/plant/plant_directory.h"

// The files of the audit log; see docs/audit.md.

namespace peerex {

/// The members of an entry, in the order of a line's fields.
inline constexpr auto kAuditColumns = std::to_array<std::string_view>(
    {"id", "unix_ms", "plant_ms", "user", "client", "protocol", "gateway", "action", "target", "old_mode", "old_value",
     "new_mode", "new_value", "result", "reason", "request_id", "version"});

[[nodiscard]] constexpr std::size_t get_audit_column_index(std::string_view name) {
  return std::ranges::find(kAuditColumns, name) - kAuditColumns.begin();
}

/// Each is a JSON value, or empty for null.
using AuditFields = std::array<std::string_view, kAuditColumns.size()>;

/// One intact line. It replaces the earlier lines with the same id.
struct AuditLine {
  /// In a segment's header: the highest id of the earlier segments.
  std::uint64_t id = 0;
  /// The fields, each followed by a tab.
  std::string_view fields_text;
  /// A JSON merge patch (RFC 7396) of the state, or empty. A header has the whole state.
  std::string_view patch;
  /// The damaged text between the previous intact line and this one.
  std::string_view preceding_damage;

  [[nodiscard]] AuditFields split_fields() const;
  /// With the checksum and the newline.
  [[nodiscard]] std::size_t get_size() const;
  /// A header has no field but the id.
  [[nodiscard]] bool is_header() const { return fields_text.find('"') == std::string_view::npos; }
};

/// Ignores the members of `entry` that are no columns, and shortens long text. `padding_size` spaces follow the patch.
[[nodiscard]] std::string format_audit_line(const nlohmann::json& entry, const nlohmann::json& patch,
                                            std::size_t padding_size = 0);

/// Returns the line that has `content`: the fields and the patch.
[[nodiscard]] std::string add_audit_checksum(std::string_view content);

/// Returns the intact lines of `text`, and adds the number of the others to `damaged_count`. An unterminated last line
/// is a write in progress, and counts as neither. A damaged newline hides neither of the lines beside it.
[[nodiscard]] std::vector<AuditLine> parse_audit_lines(std::string_view text, std::size_t& damaged_count);

/// Returns whether `damaged_text` is one line in which a few bytes have changed.
[[nodiscard]] bool is_single_audit_line(std::string_view damaged_text);
/// Appends a newline unless what follows the last one can be the start of a line, as an interrupted write leaves it.
void terminate_damaged_audit_line(std::string& text);

[[nodiscard]] std::filesystem::path get_audit_segment_path(const PlantDirectory& directory, std::uint64_t number);
/// Returns the numbers of the segments, in ascending order. They count from 1.
[[nodiscard]] std::vector<std::uint64_t> list_audit_segments(const PlantDirectory& directory);

/// Returns at most `max_size` bytes of a segment from `offset` on, or nothing if it does not exist. Throws
/// std::system_error.
[[nodiscard]] std::string read_audit_segment(const PlantDirectory& directory, std::uint64_t number,
                                             std::size_t offset = 0, std::size_t max_size = SIZE_MAX);

/// Replaces the audit log of `destination`. The two share all segments but the newest, which alone can change.
void copy_audit_log(const PlantDirectory& source, const PlantDirectory& destination);

}  // namespace peerex
