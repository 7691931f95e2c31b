#include "config/table_writer.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

namespace peerex {

std::string format_toml_number(double value) {
  return value == 0 && std::signbit(value) ? "-0.0" : fmt::format("{}", value);
}

std::string format_toml_string(std::string_view text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string format_toml_strings(std::span<const std::string> texts) {
  std::vector<std::string> elements(texts.size());
  std::ranges::transform(texts, elements.begin(), format_toml_string);
  return fmt::format("[{}]", fmt::join(elements, ", "));
}

std::string format_toml_time_ms(TimeNs time_ns) {
  if (time_ns >= kNever) return "inf";
  if (time_ns < 0) return "-" + format_toml_time_ms(-time_ns);
  if (time_ns % kMillisecond == 0) return std::to_string(time_ns / kMillisecond);
  std::string text = fmt::format("{}.{:06}", time_ns / kMillisecond, time_ns % kMillisecond);
  text.erase(text.find_last_not_of('0') + 1);
  return text;
}

void TableWriter::add_value(std::string_view key, std::string_view toml_value) {
  assignments_.push_back(fmt::format("{} = {}", key, toml_value));
}

TableWriter& TableWriter::add_table(std::string_view key) {
  tables_.emplace_back().key_ = key;
  return tables_.back();
}

std::string TableWriter::remove_key(std::string_view dotted_key) {
  const std::size_t dot_index = dotted_key.find('.');
  if (dot_index == std::string_view::npos) {
    const std::string prefix = fmt::format("{} = ", dotted_key);
    const auto assignment =
        std::ranges::find_if(assignments_, [&](const std::string& text) { return text.starts_with(prefix); });
    if (assignment == assignments_.end()) return "";
    std::string value = assignment->substr(prefix.size());
    assignments_.erase(assignment);
    return value;
  }
  const auto table = std::ranges::find(tables_, dotted_key.substr(0, dot_index), &TableWriter::key_);
  return table == tables_.end() ? "" : table->remove_key(dotted_key.substr(dot_index + 1));
}

void TableWriter::remove_defaults(const TableWriter& defaults) {
  if (assignments_ == defaults.assignments_) assignments_.clear();
  for (const std::string& assignment : defaults.assignments_) std::erase(assignments_, assignment);
  for (TableWriter& table : tables_) {
    const auto default_table = std::ranges::find(defaults.tables_, table.key_, &TableWriter::key_);
    if (default_table != defaults.tables_.end()) table.remove_defaults(*default_table);
  }
}

std::string TableWriter::format_table(const std::string& path) const {
  std::string text = path.empty() || assignments_.empty() ? "" : fmt::format("\n[{}]\n", path);
  for (const std::string& assignment : assignments_) text += assignment + "\n";
  for (const TableWriter& table : tables_)
    text += table.format_table(path.empty() ? table.key_ : path + "." + table.key_);
  return text;
}

std::string TableWriter::format_inline() const { return fmt::format("{{ {} }}", fmt::join(assignments_, ", ")); }

std::string format_difference(TableWriter table, const TableWriter& defaults, const std::string& path) {
  table.remove_defaults(defaults);
  return table.format_table(path);
}

}  // namespace peerex
