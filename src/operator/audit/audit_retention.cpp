#include "operator/audit/audit_retention.h"

#include <ranges>

namespace peerex {
namespace {

using nlohmann::json;

struct SegmentChanges {
  /// By id, the newest line of each entry.
  std::map<std::uint64_t, AuditLine> lines;
  /// Of all lines of those entries.
  std::size_t size = 0;
};

std::vector<AuditLine> parse_intact_lines(std::string_view text) {
  std::size_t damaged_count = 0;
  return parse_audit_lines(text, damaged_count);
}

/// A refusal up to `copied_after_id` counts as a change, because it replaces a line of a segment that remains.
SegmentChanges find_changes(std::span<const AuditLine> lines, std::uint64_t copied_after_id) {
  SegmentChanges changes;
  for (const AuditLine& line : lines) {
    if (!line.is_header()) changes.lines[line.id] = line;
  }
  std::erase_if(changes.lines, [&](const auto& entry) {
    return entry.first > copied_after_id &&
           entry.second.split_fields()[get_audit_column_index("result")] == R"("refused")";
  });
  for (const AuditLine& line : lines) {
    if (!line.is_header() && changes.lines.contains(line.id)) changes.size += line.get_size();
  }
  return changes;
}

/// The copies have no patches, whose effects the header has.
std::string format_copies(const SegmentChanges& changes) {
  std::string text;
  for (const auto& [id, line] : changes.lines) text += add_audit_checksum(line.fields_text);
  return text;
}

}  // namespace

AuditRetention::AuditRetention(const json& document, std::uint64_t number, AuditLogLimits limits) : limits_(limits) {
  if (!document.is_null()) {
    number_ = document.at("number");
    document.at("change_sizes").get_to(change_sizes_);
    if (document.contains("copied_after_id")) copied_after_id_ = document["copied_after_id"];
  }
  number_ = std::clamp(number_, number - std::min(number - 1, limits.segment_count), number);
  while (number_ < number) add_segment(limits.segment_bytes);
}

void AuditRetention::add_segment(std::optional<std::size_t> change_size) {
  const std::uint64_t number = number_++;
  if (!change_size) return;
  change_sizes_[number] = std::min(*change_size, limits_.segment_bytes);
  copied_after_id_.reset();
  std::size_t later_size = 0;
  auto segment = change_sizes_.end();
  while (segment != change_sizes_.begin() && later_size < (limits_.segment_count - 1) * limits_.segment_bytes)
    later_size += (--segment)->second;
  change_sizes_.erase(change_sizes_.begin(), segment);
}

std::string AuditRetention::close_segment(std::string_view text, std::uint64_t last_id) {
  const std::vector<AuditLine> lines = parse_intact_lines(text);
  if (!copied_after_id_)
    copied_after_id_ = lines.empty() ? last_id : lines.front().id - (lines.front().is_header() ? 0 : 1);
  const SegmentChanges changes = find_changes(lines, *copied_after_id_);
  const bool needs_copy = 2 * changes.size < limits_.segment_bytes;
  add_segment(needs_copy ? std::nullopt : std::optional(changes.size));
  return needs_copy ? format_copies(changes) : "";
}

std::string AuditRetention::find_missing_copies(std::string_view previous_text, std::string_view text) const {
  SegmentChanges changes = find_changes(parse_intact_lines(previous_text), copied_after_id_.value());
  for (const AuditLine& line : parse_intact_lines(text)) {
    if (!line.is_header()) changes.lines.erase(line.id);
  }
  return format_copies(changes);
}

std::set<std::uint64_t> AuditRetention::list_segments() const {
  const auto old_numbers = std::views::keys(change_sizes_);
  std::set<std::uint64_t> numbers(old_numbers.begin(), old_numbers.end());
  for (std::uint64_t age = 1; age < std::min(number_, limits_.segment_count); ++age) numbers.insert(number_ - age);
  return numbers;
}

std::set<std::uint64_t> AuditRetention::list_stable_segments() const {
  AuditRetention next = *this;
  next.add_segment(limits_.segment_bytes);
  std::set<std::uint64_t> numbers = next.list_segments();
  numbers.erase(number_);
  return numbers;
}

json AuditRetention::format_document() const {
  json document{{"number", number_}, {"change_sizes", change_sizes_}};
  // In a merge patch, null removes the member.
  document["copied_after_id"] = copied_after_id_ ? json(*copied_after_id_) : json();
  return document;
}

std::uint64_t parse_copied_after_id(const AuditLine& header) {
  return json::parse(header.patch).value("/retention/copied_after_id"_json_pointer, header.id);
}

}  // namespace peerex
