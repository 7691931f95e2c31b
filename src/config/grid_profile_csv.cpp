#include "config/grid_profile_csv.h"

#include <fmt/compile.h>
#include <strings.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <chrono>
#include <cmath>
#include <optional>
#include <regex>

#include "config/fields.h"
#include "config/names.h"
#include "config/table_writer.h"
#include "config/text_input.h"
#include "core/enum_names.h"
#include "core/error.h"

namespace peerex {
namespace {

constexpr std::size_t kMaxRowCount = 1'000'000;
constexpr std::size_t kMaxRowBytes = 65'536;
constexpr std::size_t kMaxErrorValueBytes = 256;
constexpr unsigned char kLatin1NoBreakSpace = 0xa0;
/// The code that a historian stores with a valid OPC DA sample.
constexpr std::string_view kOpcGoodQuality = "192";
/// The header is one of this many first lines.
constexpr int kMaxHeaderLineNumber = 100;
/// About three years. Unix time in seconds or milliseconds exceeds it.
constexpr double kMaxTimeMs = 1e11;
constexpr Range kVoltageRangePu{0.01, 2};
constexpr double kMaxFrequencyDeviation = 0.1;
/// Rounding to these many steps per unit bounds the size of a stored scenario.
constexpr double kValueStepCount = 1e6;

enum class TimeFormat : std::uint8_t { kMilliseconds, kSeconds, kTimestamp };
/// In the order of TimeFormat, which is also their precedence.
constexpr auto kTimeColumnNames = make_names("time_ms", "time_s", "timestamp");

/// Splits text into rows of trimmed cells. Quotes protect separators and line ends, and are removed.
class CsvReader {
 public:
  CsvReader(std::string_view text, char separator, int line_number)
      : text_(text), separator_(separator), next_line_number_(line_number) {}

  /// Returns false at the end of the text. A row is cut off after kMaxRowBytes.
  bool read_row() {
    if (text_.empty()) return false;
    line_number_ = next_line_number_++;
    cells_.assign(1, {});
    is_unterminated_ = false;
    is_first_cell_quoted_ = false;
    std::size_t size = 0;
    for (bool is_quoted_cell = false; size < text_.size();) {
      const char character = text_[size++];
      if (size > kMaxRowBytes) is_unterminated_ = true;
      if (size > kMaxRowBytes || (character == '\n' && !is_unterminated_)) break;
      if (character == '"' && (is_quoted_cell || cells_.back().empty())) {
        is_quoted_cell = true;
        if (cells_.size() == 1) is_first_cell_quoted_ = true;
        is_unterminated_ = !is_unterminated_;
      } else if (character == separator_ && !is_unterminated_) {
        is_quoted_cell = false;
        cells_.emplace_back();
      } else {
        if (character == '\n') ++next_line_number_;
        if (!cells_.back().empty() || !is_blank(character)) cells_.back() += character;
      }
    }
    has_line_end_ = text_[size - 1] == '\n';
    text_.remove_prefix(size);
    for (std::string& cell : cells_) boost::trim_right_if(cell, is_blank);
    return true;
  }

  [[nodiscard]] std::span<const std::string> get_cells() const { return cells_; }
  [[nodiscard]] int get_line_number() const { return line_number_; }
  [[nodiscard]] char get_separator() const { return separator_; }
  /// The row lacks a closing quote, or was cut off.
  [[nodiscard]] bool is_unterminated() const { return is_unterminated_; }
  [[nodiscard]] bool has_line_end() const { return has_line_end_; }

  /// A first cell that begins with '#' is data if it is quoted or a spreadsheet's error value, and other cells follow.
  [[nodiscard]] bool is_comment() const {
    if (!cells_.front().starts_with('#')) return false;
    // Such as #N/A, #NV, #DIV/0!, #NAME? and their translations, or the #### of a narrow column.
    static const std::regex kErrorValue(R"(#([^\sa-z]+[!?]|N[./]?[A-Z]\.?|[A-Z]+/[A-Z]+|##+))");
    return std::ranges::all_of(get_cells().subspan(1), &std::string::empty) ||
           !(is_first_cell_quoted_ ||
             (cells_.front().size() < kMaxErrorValueBytes && std::regex_match(cells_.front(), kErrorValue)));
  }

 private:
  static bool is_blank(char character) { return character == ' ' || character == '\t' || character == '\n'; }

  std::string_view text_;
  char separator_;
  int line_number_ = 0;
  int next_line_number_;
  bool is_unterminated_ = false;
  bool is_first_cell_quoted_ = false;
  bool has_line_end_ = false;
  std::vector<std::string> cells_;
};

/// Returns whether `cell` has the letters and digits of `name`, as "Frequency (Hz)" has those of "frequency_hz".
/// Other alphabets count as letters, because "µs" is not "s".
bool matches_name(std::string cell, std::string_view name) {
  // UTF-8's dashes, quotes and spaces from U+2000 to U+203F have three bytes and this prefix.
  for (std::size_t index = 0; (index = cell.find("\xe2\x80", index)) != std::string::npos;) cell.erase(index, 3);
  for (const char* const mark : {"（", "）", "［", "］", "【", "】", "＿", "\u3000"}) boost::erase_all(cell, mark);
  std::erase_if(cell,
                [](unsigned char byte) { return byte < 0x80 ? std::isalnum(byte) == 0 : byte == kLatin1NoBreakSpace; });
  return boost::iequals(cell, boost::erase_all_copy(std::string(name), "_"));
}

/// Returns the unit in which a column's name ends.
std::string_view get_unit(std::string_view name) { return name.substr(name.rfind('_') + 1); }

/// Returns whether the column `cell` can hold the quantity of the column `name`, with another unit or spelling.
/// `unit` is its cell in the row of units, or empty.
bool resembles_name(std::string cell, std::string_view unit, std::string_view name) {
  static const std::regex kFlagName("(alarm|flag|quality|status|trip)[^a-z]*$", std::regex::icase);
  // Such as "U (pu)", "vm_pu" and "V_bus [kV]".
  static const std::regex kVoltageSymbol(
      R"((^|[^a-z])[uv][gmnst1]?[^a-z0-9]*(bus|grid|hv|mag|pcc|rms)?[^a-z0-9]*(p\.?u|kv)($|[^a-z]))",
      std::regex::icase);
  // Any column in kV, and the usual words for voltage in other languages.
  static const std::regex kVoltageName(
      "(^|[^a-z])kv($|[^a-z])|spannung|spanning|spenning|spänning|(^|[^a-z])tens(io|ió|ão)|电压|電圧",
      std::regex::icase);
  // Such as "Vab (pu)", "U_L1 (pu)", "Bus 3 (pu)", "ETERM (pu)" and "m:u1 in p.u.", but not the unit's name in
  // "u01_pu".
  static const std::regex kPerUnitVoltage(
      R"((^|[^a-z])([uv]([abcnrst]{1,2}|ll|[ _]l[1-3]+|(12|23|31) |1 in)|bus ?[0-9]*|eterm)[^a-z0-9]*p\.?u($|[^a-z]))",
      std::regex::icase);
  static const std::regex kFrequencyName("^f$|fr(e|é)[kq]|frecu", std::regex::icase);
  const bool is_short = cell.size() < kMaxErrorValueBytes;
  if (is_short && std::regex_search(cell, kFlagName)) return false;
  if (!unit.empty()) (cell += " ") += unit;
  const bool has_unit =
      get_unit(name) == "hz"
          ? boost::icontains(cell, "hz") || (is_short && std::regex_search(cell, kFrequencyName))
          : is_short && (std::regex_search(cell, kVoltageSymbol) || std::regex_search(cell, kPerUnitVoltage) ||
                         std::regex_search(cell, kVoltageName));
  return has_unit || boost::icontains(cell, name.substr(0, 4)) || is_misspelling(cell, name);
}

/// Returns whether one of `marks` precedes each group of three digits but the first, as in "1,000,000".
bool has_thousands_groups(std::string_view digits, std::string_view marks) {
  const std::size_t size = digits.size() % 4;
  if (digits.size() < 4 || size == 0 || digits.front() == '0') return false;
  for (std::size_t index = 0; index < digits.size(); ++index) {
    if ((index % 4 == size) != (marks.find(digits[index]) != std::string_view::npos)) return false;
  }
  return true;
}

/// Accepts groups of thousands before `decimal_mark`.
std::optional<double> parse_number(std::string_view cell, char decimal_mark) {
  const bool is_negative = cell.starts_with('-');
  if (is_negative || cell.starts_with('+')) cell.remove_prefix(1);
  std::string text(cell);
  const std::string_view marks = decimal_mark == '.' ? ", '" : ". '";
  if (has_thousands_groups(cell.substr(0, cell.find(decimal_mark)), marks))
    std::erase_if(text, boost::is_any_of(marks));
  if (text.starts_with('-') || text.find(marks.front()) != std::string::npos) return std::nullopt;
  std::ranges::replace(text, ',', '.');
  double value = 0;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data(), end, value) != std::from_chars_result{end, std::errc()} || !std::isfinite(value))
    return std::nullopt;
  return is_negative ? -value : value;
}

/// Parses ISO 8601's "2026-01-31 23:59:59.5+01:00", in which the fraction and the zone are optional.
std::optional<std::chrono::microseconds> parse_timestamp(std::string cell) {
  std::ranges::replace(cell, ',', '.');
  std::tm time{};
  const char* rest = strptime(cell.c_str(), cell.find('T') == 10 ? "%Y-%m-%dT%H:%M:%S" : "%Y-%m-%d %H:%M:%S", &time);
  const auto date = std::chrono::year(time.tm_year + 1900) / (time.tm_mon + 1) / time.tm_mday;
  if (rest == nullptr || time.tm_year < 0 || !date.ok()) return std::nullopt;
  double fraction_s = 0;
  if (*rest == '.') rest = std::from_chars(rest, cell.data() + cell.size(), fraction_s, std::chars_format::fixed).ptr;
  if (*rest != '\0') rest = strptime(rest, " %z", &time);
  if (rest == nullptr || *rest != '\0') return std::nullopt;
  const std::chrono::seconds clock_time(3600 * time.tm_hour + 60 * time.tm_min + time.tm_sec - time.tm_gmtoff);
  return std::chrono::sys_days(date).time_since_epoch() + clock_time +
         std::chrono::microseconds(std::llround(fraction_s * 1e6));
}

double round_value(double value) { return std::round(value * kValueStepCount) / kValueStepCount; }

class ProfileParser {
 public:
  ProfileParser(std::string_view text, const std::string& source_name, double rated_frequency_hz)
      : source_name_(source_name), reader_(find_header(text)) {
    const double margin_hz = kMaxFrequencyDeviation * rated_frequency_hz;
    add_column("voltage_pu", &GridProfileRow::voltage_pu, kVoltageRangePu);
    add_column("frequency_hz", &GridProfileRow::frequency_hz,
               {rated_frequency_hz - margin_hz, rated_frequency_hz + margin_hz});
    if (columns_.empty()) reject("the header has neither voltage_pu nor frequency_hz");
    decimal_mark_ = find_decimal_mark();
  }

  std::vector<GridProfileRow> parse_rows() && {
    while (reader_.read_row()) {
      if (reader_.is_unterminated())
        reject(fmt::format("a closing quote is missing, or the row exceeds the limit of {} bytes", kMaxRowBytes));
      if (is_data_row(reader_) && !(rows_.empty() && is_unit_row())) add_row(parse_row());
    }
    if (rows_.empty()) reject("no row follows the header");
    if (rows_.front().time_ns > rows_.back().time_ns) std::ranges::reverse(rows_);
    if (time_format_ == TimeFormat::kTimestamp) {
      for (const TimeNs origin_ns = rows_.front().time_ns; GridProfileRow & row : rows_) row.time_ns -= origin_ns;
    }
    for (const Column& column : columns_) fill_gaps(column);
    return std::move(rows_);
  }

 private:
  struct Column {
    std::string_view name;
    double GridProfileRow::*member;
    Range range;
    std::size_t index;
  };

  [[noreturn]] void reject(std::string_view cause) const {
    throw InputError("{}:{}: {}", source_name_, reader_.get_line_number(), cause);
  }

  [[noreturn]] void reject_cell(std::size_t index, std::string_view cause) const {
    reject(fmt::format("{} = \"{}\": {}", abbreviate_text(header_[index]), abbreviate_text(get_cell(index)), cause));
  }

  /// Returns a reader that has read the first row with a time column and another one, and sets the header's members.
  CsvReader find_header(std::string_view text) {
    for (int line_number = 1; line_number <= kMaxHeaderLineNumber && !text.empty(); ++line_number) {
      for (const char separator : {',', ';', '\t', '|'}) {
        CsvReader reader(text, separator, line_number);
        reader.read_row();
        header_.assign(reader.get_cells().begin(), reader.get_cells().end());
        for (std::size_t format = 0; format < kTimeColumnNames.size() && header_.size() > 1; ++format) {
          const std::optional<std::size_t> index = find_column(kTimeColumnNames[format], line_number);
          if (!index) continue;
          time_format_ = static_cast<TimeFormat>(format);
          time_index_ = *index;
          return reader;
        }
      }
      text.remove_prefix(std::min(text.find('\n'), text.size() - 1) + 1);
    }
    throw InputError(
        "{}:1: none of the first {} lines is a header; expected time_ms, time_s or timestamp, and voltage_pu or "
        "frequency_hz, separated by commas, semicolons or tabs",
        source_name_, kMaxHeaderLineNumber);
  }

  [[nodiscard]] std::optional<std::size_t> find_column(std::string_view name, int line_number) const {
    const auto has_name = [name](const std::string& cell) { return matches_name(cell, name); };
    const auto count = std::ranges::count_if(header_, has_name);
    if (count > 1) throw InputError("{}:{}: the header has {} columns {}", source_name_, line_number, count, name);
    if (count == 0) return std::nullopt;
    return std::ranges::find_if(header_, has_name) - header_.begin();
  }

  void add_column(std::string_view name, double GridProfileRow::*member, Range range) {
    if (const auto index = find_column(name, reader_.get_line_number())) {
      columns_.push_back({name, member, range, *index});
      return;
    }
    // Other columns are ignored, which must not hide one with another unit or spelling.
    CsvReader next_row = reader_;
    const auto units = next_row.read_row() ? next_row.get_cells() : std::span<const std::string>();
    for (std::size_t index = 0; index < header_.size(); ++index) {
      const std::string& cell = header_[index];
      const bool has_unit =
          index < units.size() && (matches_name(units[index], get_unit(name)) || matches_name(units[index], "kv"));
      if (!resembles_name(cell, has_unit ? units[index] : "", name)) continue;
      reject(fmt::format("column \"{}\": expected the name {} and its unit; otherwise remove the column",
                         abbreviate_text(cell), name));
    }
  }

  /// No voltage or frequency has groups of thousands, so its first mark is the decimal one.
  [[nodiscard]] std::optional<char> find_decimal_mark() const {
    for (CsvReader reader = reader_; reader.read_row();) {
      if (!is_data_row(reader)) continue;
      for (const Column& column : columns_) {
        if (column.index >= reader.get_cells().size()) continue;
        const std::string& cell = reader.get_cells()[column.index];
        if (const std::size_t index = cell.find_first_of(".,");
            index != std::string::npos && !matches_name(cell, get_unit(column.name)))
          return cell[index];
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] bool is_data_row(const CsvReader& reader) const {
    const std::span cells = reader.get_cells();
    return !std::ranges::all_of(cells, &std::string::empty) && !reader.is_comment() &&
           !std::ranges::equal(cells, header_);
  }

  [[nodiscard]] std::string_view get_cell(std::size_t index) const {
    return index < reader_.get_cells().size() ? std::string_view(reader_.get_cells()[index]) : "";
  }

  [[nodiscard]] std::string_view get_time_name() const {
    return kTimeColumnNames[static_cast<std::size_t>(time_format_)];
  }

  [[nodiscard]] bool is_unit_row() const {
    const auto has_unit = [this](std::size_t index, std::string_view name) {
      const std::string cell(get_cell(index));
      // A per-unit quantity has no dimension, which recorders write as a dash or leave empty.
      return matches_name(cell, get_unit(name)) || (get_unit(name) == "pu" && matches_name(cell, ""));
    };
    // Below `timestamp` a row of units can have any description, such as "UTC+1", but a date begins with a digit.
    const bool has_time_unit = time_format_ == TimeFormat::kTimestamp
                                   ? get_cell(time_index_).find_first_of("0123456789") != 0
                                   : has_unit(time_index_, get_time_name());
    return has_time_unit &&
           std::ranges::all_of(columns_, [&](const Column& column) { return has_unit(column.index, column.name); });
  }

  /// The unit of the column `name` may follow the number.
  [[nodiscard]] double parse_number_cell(std::size_t index, std::string_view name) const {
    std::string_view cell = get_cell(index);
    const std::string_view unit = get_unit(name);
    if (cell.size() > unit.size() && strncasecmp(&cell[cell.size() - unit.size()], unit.data(), unit.size()) == 0)
      cell.remove_suffix(unit.size());
    if (cell.ends_with(' ')) cell.remove_suffix(1);
    std::optional<double> value = parse_number(cell, decimal_mark_.value_or('.'));
    if (!decimal_mark_ && (reader_.get_separator() != ',' || cell.find(',') != std::string_view::npos)) {
      const std::optional<double> other_value = parse_number(cell, ',');
      if (value && other_value && value != other_value)
        reject_cell(index, fmt::format("this can be {} or {}; save the file without groups of thousands, and with a "
                                       "decimal mark in a voltage or frequency",
                                       *value, *other_value));
      if (!value) value = other_value;
    }
    if (!value) reject_cell(index, fmt::format("expected a number such as 1{}5", decimal_mark_.value_or('.')));
    return *value;
  }

  TimeNs parse_time_ns() {
    double time_ms = 0;
    if (time_format_ == TimeFormat::kTimestamp) {
      const std::optional<std::chrono::microseconds> time = parse_timestamp(std::string(get_cell(time_index_)));
      if (!time) reject_cell(time_index_, "expected a date and time such as 2026-01-31 23:59:59.500");
      if (rows_.empty()) first_timestamp_ = *time;
      time_ms = std::chrono::duration<double, std::milli>(*time - first_timestamp_).count();
    } else {
      time_ms = parse_number_cell(time_index_, get_time_name()) * (time_format_ == TimeFormat::kSeconds ? 1e3 : 1);
    }
    if (std::abs(time_ms) > kMaxTimeMs)
      reject_cell(time_index_, "out of range; expected a time within three years of the start of the run");
    return std::llround(time_ms * 1e3) * kMicrosecond;
  }

  /// Returns whether a cell of an ignored column has only digits, in a file whose values have no decimal mark.
  [[nodiscard]] bool can_be_decimals(std::size_t index) const {
    // Zeros give the same value in both readings.
    if (get_cell(index).find_first_not_of('0') == std::string_view::npos) return false;
    if (get_cell(index) == kOpcGoodQuality && boost::icontains(header_[index], "quality")) return false;
    return !decimal_mark_ && reader_.get_separator() == ',' && index != time_index_ &&
           std::ranges::count(columns_, index, &Column::index) == 0 && boost::all(get_cell(index), boost::is_digit());
  }

  /// An empty cell gives 0.
  GridProfileRow parse_row() {
    const std::span cells = reader_.get_cells();
    for (std::size_t index = 0; index < cells.size(); ++index) {
      // A column without a name can hold row numbers, but only before the first named one.
      const bool is_unnamed = index >= header_.size() || (index > 0 && header_[index].empty());
      if (is_unnamed && !cells[index].empty())
        reject(fmt::format("cell {} has no column in the header; a decimal comma requires semicolons between cells",
                           index + 1));
    }
    if (!reader_.has_line_end() && cells.size() < header_.size() && !header_[cells.size()].empty())
      reject("the file ends within this row, which has fewer cells than the header; complete or remove the row");
    GridProfileRow row{.time_ns = parse_time_ns()};
    for (const auto& [name, member, range, index] : columns_) {
      if (get_cell(index).empty()) continue;
      if (can_be_decimals(index + 1))
        reject_cell(index,
                    "the next cell can be its decimals; a decimal comma requires semicolons between cells, and whole "
                    "values require one with a decimal point, such as 50.0");
      row.*member = round_value(parse_number_cell(index, name));
      if (row.*member >= range.minimum && row.*member <= range.maximum) continue;
      reject_cell(index, fmt::format("out of range; expected {:g} to {:g}{}", range.minimum, range.maximum,
                                     member == &GridProfileRow::frequency_hz ? ", around plant.frequency_hz" : ""));
    }
    return row;
  }

  /// Merges rows with one time, as a historian writes for separate tags.
  void add_row(const GridProfileRow& row) {
    if (!rows_.empty() && row.time_ns == rows_.back().time_ns) {
      for (const Column& column : columns_) {
        double& value = rows_.back().*column.member;
        if (value == 0) value = row.*column.member;
        if (row.*column.member == 0 || row.*column.member == value) continue;
        reject_cell(column.index,
                    fmt::format("an earlier row has {} at the same time; for a step, put the rows 1 ms apart", value));
      }
      return;
    }
    if (rows_.size() > 1 && (row.time_ns > rows_.back().time_ns) != (rows_[1].time_ns > rows_[0].time_ns))
      reject_cell(time_index_, "the rows are not in time order; sort them");
    if (rows_.size() == kMaxRowCount) reject(fmt::format("the file exceeds the limit of {} rows", kMaxRowCount));
    rows_.push_back(row);
  }

  /// Interpolates the empty cells of `column`. Before its first value and after its last, that value holds.
  void fill_gaps(const Column& column) {
    const auto has_value = [&](const GridProfileRow& row) { return row.*column.member != 0; };
    auto next = std::ranges::find_if(rows_, has_value);
    if (next == rows_.end()) throw InputError("{}: the column {} has no value", source_name_, column.name);
    auto previous = next;
    for (auto row = rows_.begin(); row != rows_.end(); ++row) {
      if (row == next) {
        previous = row;
        next = std::find_if(row + 1, rows_.end(), has_value);
      } else if (next == previous || next == rows_.end()) {
        *row.*column.member = *previous.*column.member;
      } else {
        const double fraction = to_ms(row->time_ns - previous->time_ns) / to_ms(next->time_ns - previous->time_ns);
        *row.*column.member = round_value(std::lerp(*previous.*column.member, *next.*column.member, fraction));
      }
    }
  }

  const std::string& source_name_;
  std::vector<std::string> header_;
  TimeFormat time_format_ = TimeFormat::kMilliseconds;
  std::size_t time_index_ = 0;
  /// Its initialiser sets the three members above.
  CsvReader reader_;
  std::vector<Column> columns_;
  std::optional<char> decimal_mark_;
  std::chrono::microseconds first_timestamp_{};
  std::vector<GridProfileRow> rows_;
};

}  // namespace

std::vector<GridProfileRow> parse_profile_csv(std::string text, const std::string& source_name,
                                              double rated_frequency_hz) {
  return ProfileParser(normalise_text(std::move(text), source_name), source_name, rated_frequency_hz).parse_rows();
}

std::string format_profile_csv(std::span<const GridProfileRow> rows) {
  const bool has_voltage = rows.front().voltage_pu != 0;
  const bool has_frequency = rows.front().frequency_hz != 0;
  std::string text =
      fmt::format("time_ms{}{}\n", has_voltage ? ",voltage_pu" : "", has_frequency ? ",frequency_hz" : "");
  for (const GridProfileRow& row : rows) {
    text += format_toml_time_ms(row.time_ns);
    if (has_voltage) text += fmt::format(FMT_COMPILE(",{}"), row.voltage_pu);
    if (has_frequency) text += fmt::format(FMT_COMPILE(",{}"), row.frequency_hz);
    text += '\n';
  }
  return text;
}

}  // namespace peerex
