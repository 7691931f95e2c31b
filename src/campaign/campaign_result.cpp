#include "campaign/campaign_result.h"

#include <cmath>

namespace peerex {

std::int64_t CampaignResult::count_failed_runs() const {
  std::int64_t total_count = 0;
  for (const auto& [cause, count] : failure_counts) total_count += count;
  return total_count;
}

std::int64_t CampaignResult::get_count(const std::string& table, const std::string& key) const {
  return counts.contains(table) && counts.at(table).contains(key) ? counts.at(table).at(key) : 0;
}

double CampaignResult::compute_faults_per_hour(double wall_s) const {
  return wall_s > 0 ? std::round(static_cast<double>(get_count("totals", "fault_injections")) * 3600 / wall_s) : 0;
}

std::vector<CampaignFailure> CampaignResult::add_runs(const CampaignResult& other) {
  for (const auto& [name, other_table] : other.counts) {
    CountTable& table = counts[name];
    for (const auto& [key, count] : other_table) table[key] += count;
  }
  for (const auto& [name, candidate] : other.maxima) {
    CampaignMaximum& maximum = maxima.try_emplace(name, candidate).first->second;
    if (std::pair(candidate.value, -candidate.run_index) > std::pair(maximum.value, -maximum.run_index))
      maximum = candidate;
  }
  for (const auto& [cause, count] : other.failure_counts) failure_counts[cause] += count;
  aborted_runs.insert(other.aborted_runs.begin(), other.aborted_runs.end());
  if (!other.first_page) first_page.reset();
  if (first_page && other.first_page) first_page->add_runs(*other.first_page);
  if (other.failures.empty()) return {};

  std::vector<CampaignFailure> candidates = std::exchange(failures, {});
  candidates.insert(candidates.end(), other.failures.begin(), other.failures.end());
  std::ranges::sort(candidates, {}, &CampaignFailure::run_index);
  std::vector<CampaignFailure> excess_failures;
  for (CountTable listed_counts; CampaignFailure & failure : candidates) {
    const bool is_listed = ++listed_counts[failure.defect.cause] <= definition.max_failures_per_cause;
    (is_listed ? failures : excess_failures).push_back(std::move(failure));
  }
  return excess_failures;
}

std::vector<CampaignFailure> CampaignResult::remove_aborted_runs() {
  std::vector<CampaignFailure> removed_failures;
  for (CampaignFailure& failure : std::exchange(failures, {}))
    (aborted_runs.contains(failure.run_index) ? removed_failures : failures).push_back(std::move(failure));
  for (const char* cause : {kCrashCause, kHangCause}) failure_counts.erase(cause);
  aborted_runs.clear();
  return removed_failures;
}

BatchJson CampaignResult::format_json(double wall_s) const {
  BatchJson results{{"verdict", has_passed() ? "pass" : "fail"},
                    {"seed", definition.seed},
                    {"first_run", definition.first_run_index},
                    {"run_count", definition.run_count},
                    {"overrides", definition.overrides},
                    {"max_failures", definition.max_failures_per_cause},
                    {"scenario", definition.scenario_path.string()},
                    {"failed_run_count", count_failed_runs()},
                    {"failure_counts", failure_counts},
                    {"failures", BatchJson::array()},
                    {"coverage", counts},
                    {"maxima_within_premise", BatchJson::object()}};
  for (const CampaignFailure& failure : failures) {
    results["failures"].push_back({{"run", failure.run_index},
                                   {"cause", failure.defect.cause},
                                   {"message", failure.defect.message},
                                   {"scenario", failure.scenario_path.string()},
                                   {"event_count", failure.event_count},
                                   {"original_scenario", failure.original_path.string()},
                                   {"original_event_count", failure.original_event_count},
                                   {"is_final", failure.is_final}});
    // Shrinking starts from these.
    if (!failure.is_final)
      results["failures"].back().update({{"unit", failure.defect.unit}, {"time_ns", failure.defect.time_ns}});
  }
  for (const auto& [name, maximum] : maxima)
    results["maxima_within_premise"][name] = {{"value", maximum.value}, {"run", maximum.run_index}};
  if (!definition.scenario_text.empty()) results["scenario_text"] = definition.scenario_text;
  if (!aborted_runs.empty()) results["aborted_runs"] = aborted_runs;
  if (first_page) results["first_page"] = first_page->get_state();
  results["throughput"] = {{"fault_timings_per_hour", compute_faults_per_hour(wall_s)}};
  return results;
}

CampaignResult CampaignResult::parse_json(const BatchJson& results) {
  CampaignResult result{
      .definition = {.run_count = results.at("run_count"),
                     .first_run_index = results.at("first_run"),
                     .seed = results.at("seed"),
                     .overrides = results.at("overrides"),
                     .max_failures_per_cause = results.at("max_failures"),
                     .scenario_path = results.at("scenario").get<std::string>(),
                     .scenario_text = results.value("scenario_text", "")},
      .failure_counts = results.at("failure_counts"),
      .aborted_runs = results.value("aborted_runs", std::set<int>()),
      .counts = results.at("coverage"),
      .first_page = results.contains("first_page") ? std::optional(FirstPage(results["first_page"])) : std::nullopt};
  for (const BatchJson& failure : results.at("failures")) {
    result.failures.push_back({.run_index = failure.at("run"),
                               .defect = {failure.at("cause"), failure.at("message")},
                               .scenario_path = failure.at("scenario").get<std::string>(),
                               .original_path = failure.at("original_scenario").get<std::string>(),
                               .event_count = failure.at("event_count"),
                               .original_event_count = failure.at("original_event_count"),
                               .is_final = failure.at("is_final")});
    RunDefect& defect = result.failures.back().defect;
    defect.unit = failure.value("unit", kNoUnit);
    defect.time_ns = failure.value("time_ns", kNever);
  }
  // JSON has no infinity, and writes null for it.
  for (const auto& [name, maximum] : results.at("maxima_within_premise").items())
    result.maxima[name] = {maximum.at("value").is_null() ? HUGE_VAL : maximum["value"].get<double>(),
                           maximum.at("run")};
  return result;
}

}  // namespace peerex
