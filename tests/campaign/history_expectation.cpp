#include "tests/campaign/history_expectation.h"

#include <fmt/ranges.h>
#include <fnmatch.h>

#include <boost/tokenizer.hpp>
#include <regex>
#include <sstream>

#include "report/export.h"

namespace peerex {
namespace {

using Cells = std::vector<std::string>;

struct Condition {
  std::size_t column_index;
  std::string comparison;
  std::string value;

  [[nodiscard]] bool is_met(const Cells& cells) const {
    const std::string& cell = cells.at(column_index);
    if (comparison.ends_with('=')) return (fnmatch(value.c_str(), cell.c_str(), 0) == 0) == (comparison == "=");
    if (cell.empty()) return false;
    return comparison == "<" ? std::stod(cell) < std::stod(value) : std::stod(cell) > std::stod(value);
  }
};

Cells split_cells(const std::string& line) {
  const boost::tokenizer<boost::escaped_list_separator<char>> cells(line);
  return {cells.begin(), cells.end()};
}

std::smatch match_syntax(const std::string& text, const char* pattern) {
  std::smatch match;
  if (!std::regex_match(text, match, std::regex(pattern))) {
    throw std::invalid_argument(fmt::format("'{}' does not match {}", text, pattern));
  }
  return match;
}

std::size_t find_index(const auto& names, const std::string& name) {
  const auto position = std::ranges::find(names, name);
  if (position == names.end()) {
    throw std::invalid_argument(fmt::format("'{}' is not one of {}", name, fmt::join(names, ", ")));
  }
  return position - names.begin();
}

std::vector<Condition> parse_conditions(const std::string& text, const Cells& columns) {
  std::vector<Condition> conditions;
  std::istringstream words(text);
  for (std::string word; words >> word;) {
    const std::smatch match = match_syntax(word, R"((\w+)(=|!=|<|>)(.*))");
    conditions.push_back({find_index(columns, match[1]), match[2], match[3]});
  }
  return conditions;
}

}  // namespace

testing::AssertionResult check_history_expectation(const PlantRun& run, const std::string& expectation) {
  const std::smatch match = match_syntax(expectation, R"((\d+)(\+?) (\w+) (\d+(?:\.\d+)?)\.\.(\d+(?:\.\d+)?)( .*)?)");
  const auto table = static_cast<HistoryTable>(find_index(get_enum_names(HistoryTable{}), match[3]));
  std::stringstream csv;
  export_table(run.get_stored_run(), table, {.window = {from_ms(std::stod(match[4])), from_ms(std::stod(match[5]))}}, 1,
               [&](std::string_view text) { csv << text; });

  std::string line;
  std::getline(csv, line);
  const std::vector<Condition> conditions = parse_conditions(match[6], split_cells(line));
  int row_count = 0;
  while (std::getline(csv, line)) {
    const Cells cells = split_cells(line);
    row_count += static_cast<int>(
        std::ranges::all_of(conditions, [&](const Condition& condition) { return condition.is_met(cells); }));
  }
  const int expected_count = std::stoi(match[1]);
  return testing::AssertionResult(match[2] == "+" ? row_count >= expected_count : row_count == expected_count)
         << "found " << row_count << " rows for: " << expectation;
}

}  // namespace peerex
