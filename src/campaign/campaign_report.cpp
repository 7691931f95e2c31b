#include "campaign/campaign_report.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace peerex {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kFormatVersion = 1;

Json make_header(const CampaignOptions& options, const char* verdict) {
  return {{"format_version", kFormatVersion},
          {"verdict", verdict},
          {"seed", options.seed},
          {"first_run", options.first_run_index},
          {"run_count", options.run_count},
          {"overrides", options.overrides}};
}

std::string format_json(const Json& document) {
  return document.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

double get_faults_per_hour(const CampaignResult& result) {
  return std::round(static_cast<double>(result.get_count("totals", "fault_injections")) * 3600 / result.run_wall_s);
}

std::int64_t count_failed_runs(const CampaignResult& result) {
  std::int64_t total_count = 0;
  for (const auto& [cause, count] : result.failure_counts) total_count += count;
  return total_count;
}

/// Lists the entries of a table whose keys start with `prefix`, without the prefix.
std::string format_counts(const CampaignResult& result, const std::string& table, const std::string& prefix) {
  if (!result.counts.contains(table)) return "";
  std::vector<std::string> entries;
  for (const auto& [key, count] : result.counts.at(table)) {
    if (key.starts_with(prefix)) entries.push_back(fmt::format("{} {}", key.substr(prefix.size()), count));
  }
  return fmt::format("{}", fmt::join(entries, ", "));
}

std::string format_coverage(const CampaignResult& result) {
  std::string text = fmt::format("{:<16}{:>9}  {}\n", "Event", "Count", "Variants");
  for (const std::string_view name : get_enum_names(EventType{})) {
    const std::string type(name);
    const std::string variants = format_counts(result, "variants", type + ".");
    text += fmt::format("{:<16}{:>9}{}{}\n", type, result.get_count("events", type), variants.empty() ? "" : "  ",
                        variants);
  }
  text += "\n";
  for (const auto& [title, table, prefix] : {std::tuple{"Faults on", "circumstances", "on_"},
                                             {"Faults during", "circumstances", "during_"},
                                             {"Runs", "totals", "runs_"},
                                             {"Setpoints", "totals", "setpoints_"},
                                             {"Records", "totals", "records_"}}) {
    text += fmt::format("{:<16}{}\n", title, format_counts(result, table, prefix));
  }
  return text;
}

}  // namespace

std::string format_unfinished_campaign_json(const CampaignOptions& options) {
  return format_json(make_header(options, "no_verdict"));
}

std::string format_campaign_json(const CampaignOptions& options, const CampaignResult& result) {
  Json document = make_header(options, result.has_passed() ? "pass" : "fail");
  document["failed_run_count"] = count_failed_runs(result);
  document["failure_counts"] = result.failure_counts;
  document["failures"] = Json::array();
  for (const CampaignFailure& failure : result.failures) {
    document["failures"].push_back({{"run", failure.run_index},
                                    {"cause", failure.defect.cause},
                                    {"message", failure.defect.message},
                                    {"scenario", failure.scenario_path.string()},
                                    {"event_count", failure.event_count},
                                    {"original_scenario", failure.original_path.string()},
                                    {"original_event_count", failure.original_event_count}});
  }
  document["coverage"] = result.counts;
  for (const auto& [name, maximum] : result.maxima)
    document["maxima_within_premise"][name] = {{"value", maximum.value}, {"run", maximum.run_index}};
  document["throughput"] = {{"job_count", options.job_count},
                            {"wall_s", result.run_wall_s},
                            {"fault_timings_per_hour", get_faults_per_hour(result)}};
  return format_json(document);
}

std::string format_campaign_summary(const CampaignOptions& options, const CampaignResult& result) {
  std::string text = format_coverage(result);
  if (!result.maxima.empty()) text += "\nWorst of the runs that passed within the premise\n";
  for (const auto& [name, maximum] : result.maxima)
    text += fmt::format("  {:<28}{:>9.4g}  run {}\n", name, maximum.value, maximum.run_index);
  for (const auto& [cause, count] : result.failure_counts) {
    text += fmt::format("\n{}: {} of {} runs\n", cause, count, options.run_count);
    for (const CampaignFailure& failure : result.failures) {
      if (failure.defect.cause != cause) continue;
      text +=
          fmt::format("  {} ({} of {} events)\n    {}\n", (options.output_directory / failure.scenario_path).string(),
                      failure.event_count, failure.original_event_count, failure.defect.message);
    }
  }
  return text + fmt::format(
                    "\n{}: {} of {} runs failed. {} fault injections in {:.1f} s with --jobs {}: {:.0f} fault "
                    "timings per hour.\nReport: {}\n",
                    result.has_passed() ? "PASS" : "FAIL", count_failed_runs(result), options.run_count,
                    result.get_count("totals", "fault_injections"), result.run_wall_s, options.job_count,
                    get_faults_per_hour(result), (options.output_directory / "campaign.json").string());
}

}  // namespace peerex
