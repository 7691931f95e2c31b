#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/enum_names.h"

namespace peerex {

/// Normal states have no colour, as in a control room.
enum class Severity : std::uint8_t { kNormal, kWarning, kAlarm };
constexpr auto get_enum_names(Severity) { return make_names("normal", "warning", "alarm"); }

struct TableCell {
  TableCell(std::string cell_text, Severity cell_severity = Severity::kNormal, std::string cell_link = {})
      : text(std::move(cell_text)), severity(cell_severity), link(std::move(cell_link)) {}

  std::string text;
  Severity severity;
  /// A path relative to the page; empty for plain text.
  std::string link;
};

struct PageTable {
  std::vector<std::string> headings;
  std::vector<std::vector<TableCell>> rows;
  /// It shows all its rows without a scroll bar.
  bool is_expanded = false;
};

struct ChartSeries {
  std::string name;
  /// One for each of Chart::x_values. NaN leaves a gap.
  std::vector<double> values;
  bool is_dashed = false;
  /// A limit is drawn in the alarm colour.
  bool is_limit = false;
};

/// A shaded range of the x axis.
struct ChartBand {
  double start = 0;
  double end = 0;
  Severity severity = Severity::kNormal;
};

struct Chart {
  std::string title;
  std::string x_label = "Plant time (ms)";
  std::string y_label;
  /// Ascending.
  std::vector<double> x_values;
  std::vector<ChartSeries> series;
  std::vector<ChartBand> bands;

  /// Adds a horizontal line. Requires x_values.
  void add_limit(std::string name, double value) {
    series.push_back({std::move(name), std::vector(x_values.size(), value), true, true});
  }
};

struct TimelineRow {
  std::string label;
  std::vector<ChartBand> bands;
};

/// Builds one self-contained HTML file with zoomable charts and sortable tables. Every argument is plain text.
class HtmlPage {
 public:
  explicit HtmlPage(std::string_view title);

  void add_heading(std::string_view text);
  void add_banner(std::string_view headline, std::string_view text, Severity severity);
  void add_paragraph(std::string_view text);
  void add_code(std::string_view text);
  /// Each pair is a term and its meaning.
  void add_definitions(std::span<const std::pair<std::string_view, std::string_view>> definitions);
  void add_table(const PageTable& table);
  /// Collapses the rows from `visible_row_count` on, which are then not printed, under "N more `noun`".
  void add_long_table(PageTable table, std::size_t visible_row_count, std::string_view noun);
  void add_chart(const Chart& chart);
  /// Unlike the other arguments, `markup` is an SVG element, in which the caller has escaped all text.
  void add_svg(std::string_view markup) { body_.append(markup).append("\n"); }
  /// The bands are in milliseconds.
  void add_timeline(const std::vector<TimelineRow>& rows, double start_ms, double end_ms);
  /// What is added until end_details() can be collapsed.
  void begin_details(std::string_view summary, bool is_open = false, Severity severity = Severity::kNormal);
  void end_details();
  /// What is added until end_section() is printed on one sheet if it fits.
  void begin_section() { body_ += "<section>\n"; }
  void end_section() { body_ += "</section>\n"; }
  /// Appends all that was added to `other`.
  void add_content(const HtmlPage& other) { body_ += other.body_; }

  [[nodiscard]] std::string render_html() const;

 private:
  std::string escaped_title_;
  std::string body_;
};

}  // namespace peerex
