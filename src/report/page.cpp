#include "report/page.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>

#include "report/wording.h"

namespace peerex {

std::string_view get_dygraph_script();
std::string_view get_dygraph_style();
std::string_view get_page_script();
std::string_view get_page_style();

namespace {

constexpr int kTimelineTickCount = 10;

/// Returns a JSON array. Rounding to `resolution` keeps the page small.
std::string format_numbers(const std::vector<double>& values, double resolution) {
  const double scale = std::round(1 / resolution);
  fmt::memory_buffer text;
  for (const double value : values) {
    if (text.size() > 0) text.push_back(',');
    if (std::isfinite(value * scale)) {
      fmt::format_to(fmt::appender(text), "{}", std::round(value * scale) / scale);
    } else {
      text.append(std::string_view("null"));
    }
  }
  return "[" + fmt::to_string(text) + "]";
}

/// dygraphs inserts labels as HTML. Escaped text also cannot end the script element that holds it.
std::string format_label(std::string_view text) { return nlohmann::json(escape_markup(text)).dump(); }

}  // namespace

HtmlPage::HtmlPage(std::string_view title) : escaped_title_(escape_markup(title)) {}

void HtmlPage::add_heading(std::string_view text) { body_ += fmt::format("<h2>{}</h2>\n", escape_markup(text)); }

void HtmlPage::add_banner(std::string_view headline, std::string_view text, Severity severity) {
  body_ += fmt::format("<p class=\"banner {}\"><strong>{}</strong> {}</p>\n", get_name(severity),
                       escape_markup(headline), escape_markup(text));
}

void HtmlPage::add_paragraph(std::string_view text) { body_ += fmt::format("<p>{}</p>\n", escape_markup(text)); }

void HtmlPage::add_code(std::string_view text) {
  std::vector<std::string> lines;
  boost::split(lines, text, [](char character) { return character == '\n'; });
  std::ranges::transform(lines, lines.begin(), escape_markup);
  body_ += fmt::format("<pre>{}</pre>\n", fmt::join(lines, "\n"));
}

void HtmlPage::add_definitions(std::span<const std::pair<std::string_view, std::string_view>> definitions) {
  body_ += "<dl>\n";
  for (const auto& [term, meaning] : definitions)
    body_ += fmt::format("<dt>{}</dt><dd>{}</dd>\n", escape_markup(term), escape_markup(meaning));
  body_ += "</dl>\n";
}

void HtmlPage::add_table(const PageTable& table) {
  body_ += fmt::format("<div class=\"table{}\"><table><thead><tr>", table.is_expanded ? " expanded" : "");
  // A long key, such as a sweep's, wraps at its dots.
  for (const std::string& heading : table.headings)
    body_ +=
        fmt::format("<th><button>{}</button></th>", boost::replace_all_copy(escape_markup(heading), ".", ".<wbr>"));
  body_ += "</tr></thead><tbody>\n";
  for (const std::vector<TableCell>& row : table.rows) {
    body_ += "<tr>";
    for (const TableCell& cell : row) {
      body_ += cell.severity == Severity::kNormal ? "<td>" : fmt::format("<td class=\"{}\">", get_name(cell.severity));
      const std::string text = escape_markup(cell.text);
      body_ += cell.link.empty() ? text : fmt::format("<a href=\"./{}\">{}</a>", escape_markup(cell.link), text);
      body_ += "</td>";
    }
    body_ += "</tr>\n";
  }
  body_ += "</tbody></table></div>\n";
}

void HtmlPage::add_long_table(PageTable table, std::size_t visible_row_count, std::string_view noun) {
  const auto first_hidden =
      std::ranges::next(table.rows.begin(), static_cast<int>(visible_row_count), table.rows.end());
  const PageTable rest{table.headings, {first_hidden, table.rows.end()}};
  table.rows.erase(first_hidden, table.rows.end());
  add_table(table);
  if (rest.rows.empty()) return;
  begin_details(fmt::format("{} more {}", rest.rows.size(), noun));
  add_table(rest);
  end_details();
}

void HtmlPage::add_chart(const Chart& chart) {
  if (chart.x_values.empty()) return;
  std::vector<std::string> series;
  series.reserve(chart.series.size());
  for (const ChartSeries& entry : chart.series) {
    series.push_back(fmt::format(R"({{"name":{},"isDashed":{},"isLimit":{},"values":{}}})", format_label(entry.name),
                                 entry.is_dashed, entry.is_limit, format_numbers(entry.values, 1e-6)));
  }
  std::vector<std::string> bands;
  bands.reserve(chart.bands.size());
  for (const ChartBand& band : chart.bands) {
    bands.push_back(
        fmt::format(R"({{"start":{},"end":{},"severity":"{}"}})", band.start, band.end, get_name(band.severity)));
  }
  body_ += fmt::format(
      R"(<figure><figcaption>{}</figcaption><div class="legend"></div><div class="plot"></div>)"
      R"(<script type="application/json">{{"xLabel":{},"yLabel":{},"xValues":{},"series":[{}],"bands":[{}]}}</script>)"
      "</figure>\n",
      escape_markup(chart.title), format_label(chart.x_label), format_label(chart.y_label),
      format_numbers(chart.x_values, 1e-6), fmt::join(series, ","), fmt::join(bands, ","));
}

void HtmlPage::add_timeline(const std::vector<TimelineRow>& rows, double start_ms, double end_ms) {
  const double percent_per_ms = 100 / (end_ms - start_ms);
  body_ += "<div class=\"timeline\">\n";
  for (const TimelineRow& row : rows) {
    body_ += fmt::format("<div>{}</div><div class=\"track\">", escape_markup(row.label));
    for (const ChartBand& band : row.bands) {
      body_ += fmt::format(R"(<span class="{}" style="left:{:.3f}%;width:{:.3f}%" title="{} to {} ms"></span>)",
                           get_name(band.severity), (band.start - start_ms) * percent_per_ms,
                           (band.end - band.start) * percent_per_ms, band.start, band.end);
    }
    body_ += "</div>\n";
  }
  body_ += "<div>Plant time (ms)</div><div class=\"axis\">";
  for (int tick = 0; tick < kTimelineTickCount; ++tick) {
    body_ += fmt::format("<span>{}</span>",
                         std::round(10 * (start_ms + (end_ms - start_ms) * tick / kTimelineTickCount)) / 10);
  }
  body_ += "</div></div>\n";
}

void HtmlPage::begin_details(std::string_view summary, bool is_open, Severity severity) {
  body_ += fmt::format("<details{}><summary class=\"{}\">{}</summary>\n", is_open ? " open" : "", get_name(severity),
                       escape_markup(summary));
}

void HtmlPage::end_details() { body_ += "</details>\n"; }

std::string HtmlPage::render_html() const {
  return fmt::format(R"(<!DOCTYPE html>
<html lang="en"><head><meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy"
 content="default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; img-src data:">
<title>{0}</title><style>{1}
{2}</style></head>
<body><main><h1>{0}</h1>
{3}</main><script>{4}
</script><script type="module">{5}</script></body></html>
)",
                     escaped_title_, get_dygraph_style(), get_page_style(), body_, get_dygraph_script(),
                     get_page_script());
}

}  // namespace peerex
