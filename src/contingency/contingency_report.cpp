#include "contingency/contingency_report.h"

#include <fmt/format.h>

#include "batch/batch_page.h"
#include "batch/run_result.h"
#include "contingency/case_result.h"
#include "contingency/network_diagram.h"
#include "contingency/study_result.h"
#include "report/html_sections.h"
#include "report/page_context.h"
#include "report/wording.h"

namespace peerex {
namespace {

constexpr std::size_t kMaxSummaryCaseCount = 10;
constexpr std::size_t kMaxVisibleCaseCount = 25;
constexpr std::size_t kMaxRepeatedCaseCount = 3;

using RankedCases = std::span<const BatchJson* const>;

std::string format_count(std::int64_t count) { return fmt::to_string(fmt::group_digits(count)); }

RankedCases select_first_cases(RankedCases cases, std::size_t max_count) {
  return cases.first(std::min(cases.size(), max_count));
}

/// Lists the worst verdict first.
std::string format_verdict_counts(const std::map<Verdict, int, std::greater<>>& counts) {
  std::vector<std::string> parts;
  parts.reserve(counts.size());
  for (const auto& [verdict, count] : counts)
    parts.push_back(fmt::format("{} {}", format_count(count), get_name(verdict)));
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string describe_outcome(const BatchDocument& document, const StudyResult& result) {
  std::map<Verdict, int, std::greater<>> counts;
  for (const auto& [index, entry] : result.cases) ++counts[get_json_verdict(entry)];
  std::string text =
      fmt::format("{} of {} cases{}{}.", format_count(std::ssize(result.cases)), format_count(document.task_count),
                  counts.empty() ? "" : ": ", format_verdict_counts(counts));
  const auto trip_count = std::ranges::count_if(
      result.cases, [](const auto& entry) { return entry.second.at("consequence") == get_name(Consequence::kTrip); });
  if (trip_count > 0)
    text += fmt::format(" A machine trips, slips a pole or overspeeds in {}.", format_count(trip_count));
  if (const Verdict verdict = get_json_verdict(result.study.at("base_case")); verdict != Verdict::kPass)
    text += fmt::format(" The base case, without a failure, is {}.", get_name(verdict));
  if (result.study.at("is_sample")) text += " They are a sample of the pairs.";
  return text + document.describe_scope("cases");
}

std::string describe_moment(const BatchJson& moment) {
  const std::map<std::string, std::string_view> phrases{
      {"rest", "at rest, "}, {"grid_fault", "in the grid fault, "}, {"dump", "in the dump, "}, {"given", ""}};
  return fmt::format("{}at {} ms", phrases.at(moment.at("name")), moment.at("at_ms").get<double>());
}

/// Says what was injected, and how much of it has run.
std::string describe_coverage(const StudyResult& result) {
  const BatchJson& study = result.study;
  const BatchJson& moments = study.at("moments");
  std::map<std::size_t, std::size_t> moment_counts;
  for (const auto& [index, entry] : result.cases) ++moment_counts[index / moments.size()];
  const auto covered_count =
      std::ranges::count_if(moment_counts, [&](const auto& entry) { return entry.second == moments.size(); });
  std::vector<std::string> moment_texts;
  for (const BatchJson& moment : moments) moment_texts.push_back(describe_moment(moment));
  const std::string injection =
      fmt::format("injected for {} ms: {}.", study.at("failure_ms").get<double>(), fmt::join(moment_texts, "; "));
  const std::int64_t failure_count = study.at("failure_count");
  if (!study.at("is_sample"))
    return fmt::format("{} of {} single failures were each {}", format_count(covered_count),
                       format_count(failure_count), injection);
  // A study of release 0.4.0 has the classes' sizes only in its cases.
  std::int64_t listed_count = 0;
  for (const auto& [index, entry] : result.cases)
    listed_count += index % moments.size() == 0 ? entry.at("class_size").get<std::int64_t>() : 0;
  const std::int64_t pair_count = study.value("classified_count", listed_count);
  const std::int64_t omitted_count = failure_count * (failure_count - 1) / 2 - pair_count;
  return fmt::format(
      "This is a sample. The {} single failures form {} pairs{}, in {} classes of equivalent pairs. One pair of each "
      "of "
      "{} classes was {}{}",
      format_count(failure_count), format_count(pair_count), omitted_count > 0 ? " within a station" : "",
      format_count(study.at("contingency_counts").at("Pair")), format_count(covered_count), injection,
      omitted_count > 0 ? fmt::format(" The other {} are in no class.", format_count(omitted_count)) : "");
}

PageTable make_coverage_table(const StudyResult& result, RankedCases ranked_cases) {
  PageTable table{
      {"Kind", result.study.at("is_sample") ? "Classes" : "Failures", "Cases run", "Verdicts", "Worst case"}, {}, true};
  for (const auto& [kind, count] : result.study.at("contingency_counts").items()) {
    std::map<Verdict, int, std::greater<>> counts;
    std::string worst_name;
    int case_count = 0;
    for (const BatchJson* entry : ranked_cases) {
      if (entry->at("kind") != kind) continue;
      ++counts[get_json_verdict(*entry)];
      if (case_count++ == 0) worst_name = describe_case_name(*entry);
    }
    table.rows.push_back(
        {kind,
         format_count(count),
         fmt::format("{} of {}", format_count(case_count),
                     format_count(count.get<std::int64_t>() * std::ssize(result.study.at("moments")))),
         {format_verdict_counts(counts), counts.empty() ? Severity::kNormal : get_severity(counts.begin()->first)},
         worst_name});
  }
  return table;
}

std::string describe_consequence(const BatchJson& entry) {
  const std::string consequence = entry.at("consequence");
  const int unit_count = entry.at("breached_unit_count");
  if (unit_count > 1) return fmt::format("{} ({} units)", consequence, unit_count);
  return consequence == "none" && entry.at("is_beyond_premise") ? "none, beyond the premise" : consequence;
}

PageTable make_ranking_table(RankedCases cases, bool has_findings) {
  PageTable table{{"Rank", "Case", "Failure", "Verdict", "Consequence", "Margin"}, {}, true};
  if (has_findings) table.headings.emplace_back("Finding");
  for (const BatchJson* entry : cases) {
    table.rows.push_back({std::to_string(table.rows.size() + 1),
                          {entry->at("case").dump(), Severity::kNormal, entry->value("scenario", "")},
                          describe_case_name(*entry),
                          make_verdict_cell(get_json_verdict(*entry)),
                          describe_consequence(*entry),
                          describe_case_margin(*entry)});
    const BatchJson& findings = entry->at("findings");
    if (has_findings) table.rows.back().emplace_back(findings.empty() ? "" : findings.front().get<std::string>());
  }
  return table;
}

std::string format_worst_commands(const StudyResult& result, RankedCases ranked_cases) {
  std::string text;
  if (const BatchJson& base_run = result.study.at("base_case"); get_json_verdict(base_run) != Verdict::kPass)
    text += format_repeat_command("The base case", base_run);
  for (const BatchJson* entry : select_first_cases(ranked_cases, kMaxRepeatedCaseCount))
    text +=
        format_repeat_command(fmt::format("Case {}, {}", entry->at("case").dump(), describe_case_name(*entry)), *entry);
  return text;
}

std::vector<std::string> list_warnings(const StudyResult& result) {
  std::vector<std::string> warnings = result.study.at("warnings");
  for (const std::string warning : result.study.at("base_case").at("warnings"))
    warnings.push_back("In the base case: " + warning);
  std::vector<const BatchJson*> warned_cases;
  for (const auto& [index, entry] : result.cases) {
    if (entry.at("warnings").size() > result.study.at("base_case").at("warnings").size())
      warned_cases.push_back(&entry);
  }
  if (!warned_cases.empty()) {
    warnings.push_back(fmt::format("Cases with a further warning: {}. In {}: {}", warned_cases.size(),
                                   describe_case_name(*warned_cases.front()),
                                   warned_cases.front()->at("warnings").back().get<std::string>()));
  }
  return warnings;
}

void add_command_section(const StudyResult& result, RankedCases ranked_cases, HtmlPage& page) {
  page.add_heading("Repeating a case");
  page.add_paragraph("Each command repeats one case as a full run, with its own report and the same digest.");
  page.add_code(format_worst_commands(result, ranked_cases));
  PageTable commands{{"Case", "Digest", "Command"}};
  const BatchJson& base_run = result.study.at("base_case");
  commands.rows.push_back({{"base"}, base_run.value("digest", ""), base_run.value("command", "")});
  for (const auto& [index, entry] : result.cases)
    commands.rows.push_back({std::to_string(index), entry.value("digest", ""), entry.value("command", "")});
  page.begin_details("The commands of all cases");
  page.add_table(commands);
  page.end_details();
}

}  // namespace

std::string format_contingency_html(const BatchDocument& document, const nlohmann::json& origin,
                                    const std::vector<std::string>& gaps) {
  const StudyResult result = StudyResult::parse_document(document);
  const std::vector<const BatchJson*> ranked_cases = result.rank_cases();
  const Scenario scenario = parse_scenario(result.study.at("scenario_text").get<std::string>());
  HtmlPage page("peerex contingency report");
  add_verdict_banner(document, describe_outcome(document, result), page);
  for (const std::string& gap : gaps) page.add_paragraph(gap);
  page.add_paragraph(describe_coverage(result));
  for (const std::string& warning : list_warnings(result)) page.add_paragraph(warning);
  FirstPage first_page;
  first_page.add_base_case(result.study.at("base_case"));
  for (const auto& [index, entry] : result.cases) first_page.add_run(describe_case_name(entry), entry);
  add_first_page(document, first_page, "case", origin, page);

  page.add_heading("Coverage");
  page.add_table(make_coverage_table(result, ranked_cases));
  page.add_heading("Ranked cases");
  page.add_paragraph(
      "The worst case comes first. Its consequence says how far its breaches reach: one bridge of a unit, a unit, the "
      "station (several units, or its gateways and archives), or a trip. Its margin is the least of those that are "
      "lower than in the base case, which has no added failure.");
  const bool has_findings =
      std::ranges::any_of(ranked_cases, [](const BatchJson* entry) { return !entry->at("findings").empty(); });
  page.add_long_table(make_ranking_table(ranked_cases, has_findings), kMaxVisibleCaseCount, "cases");
  add_network_diagram(scenario.plant, ranked_cases, page);
  add_command_section(result, ranked_cases, page);
  add_scenario_sections(scenario, "Every case has these events, as far as it runs.", page);
  add_terms_section(page);
  return page.render_html();
}

std::string format_contingency_summary(const BatchDocument& document,
                                       const std::filesystem::path& /*output_directory*/) {
  const StudyResult result = StudyResult::parse_document(document);
  const std::vector<const BatchJson*> ranked_cases = result.rank_cases();
  std::string text =
      format_text_table(make_coverage_table(result, ranked_cases)) + "\n" +
      format_text_table(make_ranking_table(select_first_cases(ranked_cases, kMaxSummaryCaseCount), false)) + "\n" +
      format_worst_commands(result, ranked_cases) + "\n" + describe_coverage(result) + "\n";
  for (const std::string& warning : list_warnings(result)) text += make_printable(warning) + "\n";
  return text + fmt::format("The cases took {:.1f} s with --jobs {}.\n", document.wall_s, document.job_count) +
         format_verdict_line(document, describe_outcome(document, result));
}

}  // namespace peerex
