#include "batch/batch_page.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "batch/run_result.h"
#include "report/html_sections.h"
#include "report/page_context.h"
#include "report/wording.h"

namespace peerex {
namespace {

bool is_partial_pass(const BatchDocument& document) {
  return document.get_verdict() == Verdict::kPass && document.shard.count > 1;
}

std::string get_verdict_name(const BatchDocument& document, std::string_view pass_name) {
  if (is_partial_pass(document)) return "partial";
  return std::string(document.get_verdict() == Verdict::kPass ? pass_name : get_name(document.get_verdict()));
}

}  // namespace

std::string format_repeat_command(std::string_view name, const BatchJson& run) {
  std::string text = fmt::format("# {}: {}, digest {}\n", make_printable(name), get_name(get_json_verdict(run)),
                                 run.value("digest", ""));
  for (const BatchJson& finding : run.at("findings"))
    text += "#   " + make_printable(finding.get<std::string>()) + "\n";
  return text + make_printable(run.value("command", "")) + "\n";
}

std::string format_text_table(const PageTable& table, bool aligns_right) {
  std::vector<std::vector<TableCell>> rows{{table.headings.begin(), table.headings.end()}};
  rows.insert(rows.end(), table.rows.begin(), table.rows.end());
  std::vector<std::size_t> widths(table.headings.size());
  for (const std::vector<TableCell>& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].text.size());
  }
  std::string text;
  for (const std::vector<TableCell>& row : rows) {
    std::string line;
    for (std::size_t column = 0; column < row.size(); ++column)
      line += fmt::format(fmt::runtime(aligns_right ? "{:>{}}  " : "{:<{}}  "), make_printable(row[column].text),
                          widths[column]);
    text += boost::trim_right_copy(line) + "\n";
  }
  return text;
}

void add_verdict_banner(const BatchDocument& document, const std::string& outcome, HtmlPage& page,
                        std::string_view pass_name) {
  page.add_banner(get_verdict_name(document, pass_name), outcome,
                  is_partial_pass(document) ? Severity::kWarning : get_severity(document.get_verdict()));
}

std::string format_verdict_line(const BatchDocument& document, const std::string& outcome, std::string_view pass_name) {
  return fmt::format("{}: {}\n", boost::to_upper_copy(get_verdict_name(document, pass_name)), outcome);
}

void add_first_page(const BatchDocument& document, const FirstPage& first_page, std::string noun, nlohmann::json origin,
                    HtmlPage& page) {
  origin["program_checksum"] = document.program_checksums.empty()
                                   ? "not recorded"
                                   : fmt::to_string(fmt::join(document.program_checksums, " and "));
  // A bisection runs only some of its tasks.
  const bool is_whole = document.is_complete && document.shard.count == 1;
  const std::string input_name =
      fmt::format("the plant and the events, as the {} read them", describe_kind(document.kind));
  first_page.add_to_page(
      {std::move(noun), is_whole ? document.finished_tasks.count_indices() : document.task_count, std::move(origin),
       input_name, document.definition.value("input checksum", document.definition.value("scenario checksum", ""))},
      page);
}

void add_scenario_sections(const Scenario& scenario, std::string_view event_note, HtmlPage& page) {
  std::vector<EventSpan> spans;
  spans.reserve(scenario.events.size());
  for (const Event& event : scenario.events) {
    const TimeNs duration_ns = has_duration(event.type) ? event.duration_ns : 0;
    spans.push_back({&event, {event.start_ns, duration_ns == kNever ? kNever : event.start_ns + duration_ns}});
  }
  add_event_section(spans, scenario.plant, kNever, page);
  if (!spans.empty()) page.add_paragraph(event_note);
  add_settings_section(scenario, page);
}

}  // namespace peerex
