#include "operator/audit/audit_query.h"

#include <fmt/chrono.h>

#include <charconv>
#include <ranges>

#include "operator/audit/audit_retention.h"
#include "operator/plant/control_socket.h"
#include "report/csv_writer.h"

namespace peerex {
namespace {

constexpr std::size_t kTimeIndex = get_audit_column_index("unix_ms");
/// Covers most headers.
constexpr std::size_t kHeaderPrefixBytes = 16 << 10;

std::uint64_t parse_number(std::string_view text) {
  std::uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number);
  return number;
}

std::string format_time_of_day(const AuditFields& fields) {
  const std::uint64_t unix_ms = parse_number(fields[kTimeIndex]);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(static_cast<std::time_t>(unix_ms / 1000)), unix_ms % 1000);
}

/// The intact lines of one file.
struct SegmentLines {
  SegmentLines(const PlantDirectory& directory, std::uint64_t segment_number)
      : number(segment_number), text(read_audit_segment(directory, number)) {
    terminate_damaged_audit_line(text);
    lines = parse_audit_lines(text, damaged_count);
  }
  SegmentLines(SegmentLines&&) = delete;

  std::uint64_t number;
  std::size_t damaged_count = 0;
  std::string text;
  std::vector<AuditLine> lines;
};

/// Returns the id after which the entries of segment `number` begin. Its copies count unless `has_predecessor`. Unless
/// its header is long or damaged, it reads only that.
std::uint64_t read_previous_id(const PlantDirectory& directory, std::uint64_t number, bool has_predecessor) {
  for (const std::size_t max_size : {kHeaderPrefixBytes, SIZE_MAX}) {
    const std::string text = read_audit_segment(directory, number, 0, max_size);
    std::size_t damaged_count = 0;
    const std::vector<AuditLine> lines = parse_audit_lines(text, damaged_count);
    if (lines.empty()) continue;
    if (lines.front().is_header()) return has_predecessor ? lines.front().id : parse_copied_after_id(lines.front());
    const SegmentLines previous_segment(directory, number - 1);
    if (previous_segment.lines.empty()) return std::ranges::min(lines, {}, &AuditLine::id).id - 1;
    return std::ranges::max(previous_segment.lines, {}, &AuditLine::id).id;
  }
  return 0;
}

/// The newest line of each entry that begins in one segment. That line can be in the next segment that exists.
class SegmentEntries {
 public:
  /// The arguments outlive the object.
  SegmentEntries(const SegmentLines& segment, const SegmentLines& next_segment, std::uint64_t previous_id) {
    std::uint64_t last_id = previous_id;
    for (const AuditLine& line : segment.lines) last_id = std::max(last_id, line.id);
    if (next_segment.number == segment.number + 1 && !next_segment.lines.empty() &&
        next_segment.lines.front().is_header())
      last_id = next_segment.lines.front().id;
    for (const SegmentLines* source : {&segment, &next_segment}) {
      for (const AuditLine& line : source->lines) {
        if (line.id > previous_id && line.id <= last_id && !line.is_header()) add_line(line);
      }
    }
  }

  /// In the order of their ids.
  std::vector<AuditLine> lines;

 private:
  /// The first line of its entry can be damaged.
  void add_line(const AuditLine& line) {
    const auto position = std::ranges::lower_bound(lines, line.id, {}, &AuditLine::id);
    if (position != lines.end() && position->id == line.id) {
      *position = line;
    } else {
      lines.insert(position, line);
    }
  }
};

/// Returns the lowest of the sorted `numbers` above `number`, or else the number of the next new segment.
std::uint64_t find_next_number(const std::vector<std::uint64_t>& numbers, std::uint64_t number) {
  const auto next = std::ranges::upper_bound(numbers, number);
  return next != numbers.end() ? *next : number + 1;
}

std::size_t hash_field(std::size_t column_index, std::string_view field) {
  return (std::hash<std::string_view>()(field) + column_index) % AuditSegmentSummary().text_hashes.size();
}

void add_to_summary(const AuditFields& fields, AuditSegmentSummary& summary) {
  static const auto kIndices = [] {
    std::array<std::size_t, kAuditFilterColumns.size()> indices{};
    std::ranges::transform(kAuditFilterColumns, indices.begin(), get_audit_column_index);
    return indices;
  }();
  for (const std::size_t index : kIndices) summary.text_hashes.set(hash_field(index, fields[index]));
  const std::uint64_t unix_ms = parse_number(fields[kTimeIndex]);
  summary.min_unix_ms = std::min(summary.min_unix_ms, unix_ms);
  summary.max_unix_ms = std::max(summary.max_unix_ms, unix_ms);
}

/// An AuditFilter whose texts are encoded as the fields are.
class LineMatcher {
 public:
  explicit LineMatcher(const AuditFilter& filter) : filter_(filter) {
    for (const auto& [column, text] : filter.texts) fields_[get_audit_column_index(column)] = format_json(text);
  }

  [[nodiscard]] bool matches_entry(std::uint64_t id, const AuditFields& fields) const {
    const std::uint64_t unix_ms = parse_number(fields[kTimeIndex]);
    return id < filter_.before_id && unix_ms >= filter_.from_unix_ms && unix_ms <= filter_.to_unix_ms &&
           std::ranges::all_of(fields_, [&](const auto& field) { return fields.at(field.first) == field.second; });
  }

  [[nodiscard]] bool may_match_segment(const AuditSegmentSummary& summary) const {
    return summary.max_unix_ms >= filter_.from_unix_ms && summary.min_unix_ms <= filter_.to_unix_ms &&
           std::ranges::all_of(
               fields_, [&](const auto& field) { return summary.text_hashes[hash_field(field.first, field.second)]; });
  }

 private:
  const AuditFilter& filter_;
  std::map<std::size_t, std::string> fields_;
};

void append_json_entry(const AuditFields& fields, std::string& text) {
  text += R"({"time":")" + format_time_of_day(fields) + '"';
  for (std::size_t index = 0; index < fields.size(); ++index)
    text.append(",\"")
        .append(kAuditColumns[index])
        .append("\":")
        .append(fields[index].empty() ? "null" : fields[index]);
  text += '}';
}

void add_csv_row(const AuditFields& fields, CsvWriter& writer) {
  writer.add_cells(format_time_of_day(fields));
  for (const std::string_view field : fields) {
    if (!field.starts_with('"')) {
      writer.add_number_text(field);
    } else if (field.find('\\') == std::string_view::npos) {
      writer.add_cells(field.substr(1, field.size() - 2));
    } else {
      writer.add_cells(nlohmann::json::parse(field).get<std::string>());
    }
  }
  writer.add_row();
}

}  // namespace

std::string format_audit_page(const PlantDirectory& directory, const AuditFilter& filter, std::size_t limit,
                              std::map<std::uint64_t, AuditSegmentSummary>& summaries) {
  const LineMatcher matcher(filter);
  std::string entries;
  std::size_t entry_count = 0;
  std::size_t damaged_count = 0;
  const std::vector<std::uint64_t> numbers = list_audit_segments(directory);
  std::erase_if(summaries, [&](const auto& summary) { return !std::ranges::binary_search(numbers, summary.first); });
  std::unique_ptr<SegmentLines> segment;
  // One further match shows that there is another page.
  for (auto number = numbers.rbegin(); number != numbers.rend() && entry_count <= limit; ++number) {
    if (const auto summary = summaries.find(*number);
        summary != summaries.end() && !matcher.may_match_segment(summary->second)) {
      damaged_count += summary->second.damaged_count;
      continue;
    }
    const std::uint64_t previous_id =
        read_previous_id(directory, *number, std::ranges::binary_search(numbers, *number - 1));
    if (previous_id >= filter.before_id) continue;
    const std::uint64_t next_number = find_next_number(numbers, *number);
    const auto next_segment = segment && segment->number == next_number
                                  ? std::move(segment)
                                  : std::make_unique<SegmentLines>(directory, next_number);
    segment = std::make_unique<SegmentLines>(directory, *number);
    damaged_count += segment->damaged_count;
    AuditSegmentSummary summary{.damaged_count = segment->damaged_count};
    // The copies become entries of this segment once the previous one is deleted.
    for (const AuditLine& line : segment->lines) {
      if (line.id <= previous_id && !line.is_header()) add_to_summary(line.split_fields(), summary);
    }
    const SegmentEntries segment_entries(*segment, *next_segment, previous_id);
    for (const AuditLine& line : std::views::reverse(segment_entries.lines)) {
      const AuditFields fields = line.split_fields();
      add_to_summary(fields, summary);
      if (!matcher.matches_entry(line.id, fields)) continue;
      if (++entry_count > limit) break;
      if (entry_count > 1) entries += ',';
      append_json_entry(fields, entries);
    }
    // The newest segment can still replace the entries of the one before it.
    if (entry_count <= limit && *number + 1 < numbers.back()) summaries[*number] = summary;
  }
  return fmt::format(R"({{"entries":[{}],"has_more":{},"first_id":{},"damaged_count":{}}})"
                     "\n",
                     entries, entry_count > limit,
                     numbers.empty() ? 1 : read_previous_id(directory, numbers[0], false) + 1, damaged_count);
}

std::string format_audit_csv_header() { return fmt::format("time,{}\n", fmt::join(kAuditColumns, ",")); }

std::string format_audit_csv_rows(const PlantDirectory& directory, const AuditFilter& filter,
                                  std::uint64_t segment_number, std::uint64_t& last_id) {
  const LineMatcher matcher(filter);
  const SegmentLines segment(directory, segment_number);
  if (segment.text.empty()) return {};
  const std::vector<std::uint64_t> numbers = list_audit_segments(directory);
  const SegmentLines next_segment(directory, find_next_number(numbers, segment_number));
  const SegmentEntries entries(segment, next_segment,
                               std::max(last_id, read_previous_id(directory, segment_number, false)));
  if (!entries.lines.empty()) last_id = entries.lines.back().id;
  CsvWriter writer;
  for (const AuditLine& line : entries.lines) {
    if (const AuditFields fields = line.split_fields(); matcher.matches_entry(line.id, fields))
      add_csv_row(fields, writer);
  }
  return std::string(writer.get_text());
}

}  // namespace peerex
