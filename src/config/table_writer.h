#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "config/fields.h"
#include "core/enum_names.h"
#include "core/time.h"

namespace peerex {

// Each function returns a TOML value that reads back exactly.

[[nodiscard]] std::string format_toml_number(double value);
[[nodiscard]] std::string format_toml_string(std::string_view text);
[[nodiscard]] std::string format_toml_strings(std::span<const std::string> texts);
[[nodiscard]] std::string format_toml_time_ms(TimeNs time_ns);

/// The visit_fields() visitor for output: it collects one table's keys and sub-tables as text.
class TableWriter {
 public:
  template <typename Value>
  void operator()(std::string_view key, Value& value, Range /*range*/ = {}) {
    if constexpr (std::is_same_v<Value, bool>) {
      add_value(key, value ? "true" : "false");
    } else if constexpr (std::is_integral_v<Value>) {
      add_value(key, std::to_string(value));
    } else if constexpr (std::is_floating_point_v<Value>) {
      add_value(key, format_toml_number(value));
    } else if constexpr (std::is_enum_v<Value>) {
      add_value(key, format_toml_string(get_name(value)));
    } else if constexpr (std::is_same_v<Value, std::string>) {
      if (!value.empty()) add_value(key, format_toml_string(value));
    } else if constexpr (std::is_same_v<Value, std::filesystem::path>) {
      add_value(key, format_toml_string(value.string()));
    } else {
      value.visit_fields(add_table(key));
    }
  }

  template <typename Section>
  void operator()(std::string_view key, std::vector<Section>& sections) {
    std::string elements;
    for (Section& section : sections) {
      TableWriter element;
      section.visit_fields(element);
      elements += (elements.empty() ? "" : ", ") + element.format_inline();
    }
    add_value(key, "[" + elements + "]");
  }

  /// Matches TableReader; a writer emits every key that it visits.
  void require_key(std::string_view /*key*/) {}

  void add_value(std::string_view key, std::string_view toml_value);
  /// The reference is valid until the next call.
  TableWriter& add_table(std::string_view key);
  /// Returns the value that the key had, or an empty string.
  std::string remove_key(std::string_view dotted_key);
  /// Removes, recursively, each key that has the same value in `defaults`.
  void remove_defaults(const TableWriter& defaults);

  /// Returns the keys, under the header [path] unless `path` is empty, and then the sub-tables that have keys.
  [[nodiscard]] std::string format_table(const std::string& path = "") const;

 private:
  [[nodiscard]] std::string format_inline() const;

  std::string key_;
  /// Each is "key = value".
  std::vector<std::string> assignments_;
  std::vector<TableWriter> tables_;
};

/// Formats the keys of `table` whose values differ from `defaults`.
[[nodiscard]] std::string format_difference(TableWriter table, const TableWriter& defaults,
                                            const std::string& path = "");

}  // namespace peerex
