#pragma once

#include <bitset>
#include <map>

#include "operator/audit/audit_format.h"

// Readers of the audit log's files. They need no lock, and throw std::system_error.

namespace peerex {

inline constexpr auto kAuditFilterColumns =
    std::to_array<std::string_view>({"user", "client", "action", "target", "result"});

struct AuditFilter {
  /// By element of kAuditFilterColumns: the text that it must have.
  std::map<std::string, std::string> texts;
  /// Inclusive.
  std::uint64_t from_unix_ms = 0;
  std::uint64_t to_unix_ms = UINT64_MAX;
  /// Exclusive.
  std::uint64_t before_id = UINT64_MAX;
};

/// Shows that no entry of a segment matches a filter.
struct AuditSegmentSummary {
  /// One bit for the hash of each text in a column that can be filtered.
  std::bitset<4096> text_hashes;
  std::uint64_t min_unix_ms = UINT64_MAX;
  std::uint64_t max_unix_ms = 0;
  std::size_t damaged_count = 0;
};

/// Returns the JSON document with the newest `limit` entries that match. `summaries` are by segment, and start empty.
/// With them, a search reads each segment that no longer changes only once, unless it may have a match.
[[nodiscard]] std::string format_audit_page(const PlantDirectory& directory, const AuditFilter& filter,
                                            std::size_t limit, std::map<std::uint64_t, AuditSegmentSummary>& summaries);

[[nodiscard]] std::string format_audit_csv_header();
/// Returns the entries of one segment that match and are above `last_id`, oldest first. Raises `last_id`, so that a
/// call for the next segment skips their copies.
[[nodiscard]] std::string format_audit_csv_rows(const PlantDirectory& directory, const AuditFilter& filter,
                                                std::uint64_t segment_number, std::uint64_t& last_id);

}  // namespace peerex
