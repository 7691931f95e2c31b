#pragma once

#include <map>
#include <optional>
#include <set>

#include "operator/audit/audit_format.h"

namespace peerex {

struct AuditLogLimits {
  /// A segment ends with the line that takes it past this size, not counting its header.
  std::size_t segment_bytes = 4 << 20;
  std::uint64_t segment_count = 256;
};

/// Decides which segments remain, so that refused requests never displace a change, which is any other entry. The
/// newest AuditLogLimits::segment_count remain. An older one does until later changes would fill that many. A segment
/// that has mostly refusals is no such store: the next segment begins with a copy of its changes.
class AuditRetention {
 public:
  /// `document` is the "retention" of a header, or null. The segments from that header's up to the open one, `number`,
  /// count as full of changes.
  AuditRetention(const nlohmann::json& document, std::uint64_t number, AuditLogLimits limits);

  /// Ends the open segment, which has `text` and ids up to `last_id`. Returns the lines with which the next one begins.
  [[nodiscard]] std::string close_segment(std::string_view text, std::uint64_t last_id);
  /// Returns the copies of the changes of `previous_text` that the open segment's `text` lacks, as after a kill.
  [[nodiscard]] std::string find_missing_copies(std::string_view previous_text, std::string_view text) const;

  [[nodiscard]] bool has_copies() const { return copied_after_id_.has_value(); }
  /// Returns the numbers of the closed segments that remain.
  [[nodiscard]] std::set<std::uint64_t> list_segments() const;
  /// Returns those of them that also remain after the next close_segment(), whatever its text.
  [[nodiscard]] std::set<std::uint64_t> list_stable_segments() const;
  [[nodiscard]] nlohmann::json format_document() const;

 private:
  void add_segment(std::optional<std::size_t> change_size);

  AuditLogLimits limits_;
  /// Of the open segment.
  std::uint64_t number_ = 1;
  /// By number, the size of the changes in each segment whose successor has no copy of them.
  std::map<std::uint64_t, std::size_t> change_sizes_;
  /// If the open segment begins with copies: it has every change above this id.
  std::optional<std::uint64_t> copied_after_id_;
};

/// Returns the id above which the segment of `header` has every change.
[[nodiscard]] std::uint64_t parse_copied_after_id(const AuditLine& header);

}  // namespace peerex
