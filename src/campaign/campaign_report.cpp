#include "campaign/campaign_report.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include "batch/batch_page.h"
#include "campaign/campaign_result.h"
#include "checker/checker.h"
#include "report/html_sections.h"
#include "report/page_context.h"

namespace peerex {
namespace {

constexpr std::string_view kMaximaHeading = "Worst of the runs within the premise that did not fail";

/// The words for the parts of the keys in the tables of campaign.json, where they do not read as words.
constexpr auto kKeyPhrases = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"backward", "step back"},
    {"forward", "step forward"},
    {"both", "both directions"},
    {"in", "inbound"},
    {"out", "outbound"},
    {"partial", "from some nodes"},
    {"empty", "empty disk"},
    {"kept", "kept disk"},
    {"old", "old disk"},
    {"nan", "not a number"},
    {"dump", "a dump"},
    {"limiting", "a limiter's action"},
    {"rejoin", "a rejoin"},
    {"transient", "a grid transient"},
    {"beyond_premise", "beyond the premise"},
    {"within_premise", "within the premise"},
    {"with_healthy_plant", "with a healthy plant"},
    {"with_healthy_plant_recovered", "with a healthy plant that recovered"},
    {"off_setpoint", "off the setpoint"},
    {"slipped", "slipped a pole"},
});

/// Returns, for example, "off the setpoint and undecided" for "off_setpoint.undecided".
std::string describe_key(const std::string& key) {
  std::vector<std::string> parts;
  boost::split(parts, key, [](char character) { return character == '.'; });
  for (std::string& part : parts) {
    const auto phrase = std::ranges::find(kKeyPhrases, part, [](const auto& entry) { return entry.first; });
    part = phrase == kKeyPhrases.end() ? boost::replace_all_copy(part, "_", " ") : std::string(phrase->second);
  }
  return boost::join(parts, " and ");
}

/// Lists the entries of a table whose keys start with `prefix`, without the prefix.
std::string format_counts(const CampaignResult& result, const std::string& table, const std::string& prefix) {
  if (!result.counts.contains(table)) return "";
  std::vector<std::string> entries;
  for (const auto& [key, count] : result.counts.at(table)) {
    if (key.starts_with(prefix))
      entries.push_back(fmt::format("{} {}", describe_key(key.substr(prefix.size())), count));
  }
  return fmt::format("{}", fmt::join(entries, ", "));
}

PageTable make_event_coverage(const CampaignResult& result) {
  PageTable table{{"Event", "Count", "Variants"}, {}, true};
  for (const std::string_view name : get_enum_names(EventType{})) {
    const std::string type(name);
    table.rows.push_back(
        {type, std::to_string(result.get_count("events", type)), format_counts(result, "variants", type + ".")});
  }
  return table;
}

PageTable make_total_coverage(const CampaignResult& result) {
  PageTable totals{{"Subject", "Counts"}, {}, true};
  for (const auto& [title, table, prefix] : {std::tuple{"Faults on", "circumstances", "on_"},
                                             {"Faults during", "circumstances", "during_"},
                                             {"Runs", "totals", "runs_"},
                                             {"Verdicts", "verdicts", ""},
                                             {"Machines", "machines", ""},
                                             {"Setpoints", "totals", "setpoints_"},
                                             {"Records", "totals", "records_"}}) {
    totals.rows.push_back({{title}, format_counts(result, table, prefix)});
  }
  return totals;
}

std::string format_coverage(const CampaignResult& result) {
  std::string text = fmt::format("{:<16}{:>9}  {}\n", "Event", "Count", "Variants");
  for (const std::vector<TableCell>& row : make_event_coverage(result).rows)
    text += fmt::format("{:<16}{:>9}{}{}\n", row[0].text, row[1].text, row[2].text.empty() ? "" : "  ", row[2].text);
  text += "\n";
  for (const std::vector<TableCell>& row : make_total_coverage(result).rows)
    text += fmt::format("{:<16}{}\n", row[0].text, row[1].text);
  return text;
}

bool has_only_passes(const BatchDocument& document, const CampaignResult& result) {
  return result.get_count("verdicts", std::string(get_name(Verdict::kPass))) == document.finished_tasks.count_indices();
}

std::string describe_outcome(const BatchDocument& document, const CampaignResult& result) {
  std::string text = fmt::format(
      "{} of {} runs failed. {} fault injections in {:.1f} s with --jobs {}: {:.0f} fault timings per hour.",
      result.count_failed_runs(), document.finished_tasks.count_indices(),
      result.get_count("totals", "fault_injections"), document.wall_s, document.job_count,
      result.compute_faults_per_hour(document.wall_s));
  if (!has_only_passes(document, result) && result.counts.contains("verdicts"))
    text +=
        fmt::format(" Not every run has passed. The runs' own verdicts: {}.", format_counts(result, "verdicts", ""));
  return text + document.describe_scope("runs");
}

std::string_view get_pass_name(const BatchDocument& document, const CampaignResult& result) {
  return has_only_passes(document, result) ? "pass" : "no failure";
}

FirstPage add_runs_without_figures(FirstPage first_page, const CampaignResult& result) {
  const BatchJson figures = describe_run_figures(make_no_verdict_result(""));
  for (const auto& [cause, count] : result.failure_counts) {
    for (std::int64_t index = 0; index < count && (cause == kCrashCause || cause == kHangCause); ++index)
      first_page.add_run("", figures);
  }
  return first_page;
}

void add_failure_section(const CampaignResult& result, HtmlPage& page) {
  if (result.has_passed()) return;
  PageTable causes{{"Cause", "Failed runs"}};
  for (const auto& [cause, count] : result.failure_counts)
    causes.rows.push_back({{cause, Severity::kAlarm}, std::to_string(count)});
  PageTable failures{{"Run", "Cause", "Events after shrinking", "Message", "Scenario"}};
  for (const CampaignFailure& failure : result.failures) {
    failures.rows.push_back({std::to_string(failure.run_index),
                             failure.defect.cause,
                             fmt::format("{} of {}", failure.event_count, failure.original_event_count),
                             failure.defect.message,
                             {failure.scenario_path, Severity::kNormal, failure.scenario_path}});
  }
  page.add_heading("Failures");
  page.add_table(causes);
  page.add_paragraph(fmt::format(
      "{} of them were shrunk to the events that they need. Each scenario file has those events' targets and "
      "parameters, and peerex run repeats it.",
      result.failures.size()));
  page.add_table(failures);
}

}  // namespace

std::string format_campaign_summary(const BatchDocument& document, const std::filesystem::path& output_directory) {
  const CampaignResult result = CampaignResult::parse_json(document.results);
  std::string text = format_coverage(result);
  if (!result.maxima.empty()) text += fmt::format("\n{}\n", kMaximaHeading);
  for (const auto& [name, maximum] : result.maxima)
    text += fmt::format("  {:>9.4g}  run {:<6} {}\n", maximum.value, maximum.run_index, format_identifier(name));
  for (const auto& [cause, count] : result.failure_counts) {
    text += fmt::format("\n{}: {} of {} runs\n", cause, count, document.finished_tasks.count_indices());
    for (const CampaignFailure& failure : result.failures) {
      if (failure.defect.cause != cause) continue;
      text += fmt::format("  {} ({} of {} events)\n    {}\n", (output_directory / failure.scenario_path).string(),
                          failure.event_count, failure.original_event_count, failure.defect.message);
    }
  }
  return text + "\n" +
         format_verdict_line(document, describe_outcome(document, result), get_pass_name(document, result));
}

std::string format_campaign_html(const BatchDocument& document, const nlohmann::json& origin,
                                 const std::vector<std::string>& gaps) {
  const CampaignResult result = CampaignResult::parse_json(document.results);
  const CampaignDefinition& definition = result.definition;
  HtmlPage page("peerex campaign report");
  add_verdict_banner(document, describe_outcome(document, result), page, get_pass_name(document, result));
  for (const std::string& gap : gaps) page.add_paragraph(gap);
  page.add_paragraph(
      "Each run has a seeded random schedule of faults. A run fails if it breaches a promise within "
      "the premise or a safety clause beyond it, is found not to recover, or has no verdict. Voltage and its recovery "
      "fail no run whose plant is made unhealthy on purpose, "
      "and a run can end before its recovery can be judged.");
  if (result.first_page) {
    add_first_page(document, add_runs_without_figures(*result.first_page, result), "run", origin, page);
  } else {
    add_origin_line(origin, page);
  }
  add_failure_section(result, page);

  if (!result.maxima.empty()) {
    PageTable maxima{{"Figure", "Value", "Run"}};
    for (const auto& [name, maximum] : result.maxima) {
      maxima.rows.push_back(
          {format_identifier(name), fmt::format("{:.5g}", maximum.value), std::to_string(maximum.run_index)});
    }
    page.add_heading(kMaximaHeading);
    page.add_table(maxima);
  }
  page.add_heading("Coverage");
  PageTable events = make_event_coverage(result);
  for (std::vector<TableCell>& row : events.rows) row[0].text = format_identifier(row[0].text);
  page.add_table(events);
  page.add_table(make_total_coverage(result));
  page.add_paragraph("Machines counts the units by their final state and their verdict for voltage.");

  PageTable settings{{"Option", "Value"},
                     {{{"--seed"}, std::to_string(definition.seed)},
                      {{"--first-run"}, std::to_string(definition.first_run_index)},
                      {{"--runs"}, std::to_string(definition.run_count)}}};
  if (!definition.scenario_path.empty())
    settings.rows.insert(settings.rows.begin(), {{"SCENARIO"}, definition.scenario_path.string()});
  if (document.shard.count > 1) settings.rows.push_back({{"--shard"}, document.shard.format_text()});
  for (const std::string& override_text : definition.overrides) settings.rows.push_back({{"--set"}, override_text});
  if (!definition.scenario_text.empty()) add_settings_section(parse_scenario(definition.scenario_text), page);
  page.add_heading(definition.scenario_text.empty() ? "Settings" : "Options");
  page.add_paragraph(
      "These options of peerex campaign repeat every run, from the same directory and with unchanged input files. A "
      "file that names a plug-in also needs --allow-plugins.");
  page.add_table(settings);
  add_terms_section(page);
  return page.render_html();
}

}  // namespace peerex
