#include "contingency/study_result.h"

#include "batch/run_result.h"
#include "contingency/case_result.h"
#include "plugin/library.h"
#include "report/csv_writer.h"

namespace peerex {
namespace {

std::optional<double> get_number(const BatchJson& value) {
  return value.is_number() ? std::optional(value.get<double>()) : std::nullopt;
}

}  // namespace

std::vector<const BatchJson*> StudyResult::rank_cases() const {
  std::vector<std::tuple<bool, Consequence, Verdict, double, int>> keys;
  keys.reserve(cases.size());
  for (const auto& [index, entry] : cases) {
    const Verdict verdict = get_json_verdict(entry);
    keys.emplace_back(verdict == Verdict::kNoVerdict,
                      parse_enum<Consequence>(entry.value("consequence", "")).value_or(Consequence::kNone), verdict,
                      -get_case_margin_pct(entry), -index);
  }
  std::ranges::sort(keys, std::greater());
  std::vector<const BatchJson*> ranked_cases;
  ranked_cases.reserve(keys.size());
  for (const auto& key : keys) ranked_cases.push_back(&cases.at(-std::get<int>(key)));
  return ranked_cases;
}

std::string StudyResult::format_csv() const {
  CsvWriter writer;
  std::apply(
      [&](auto... promises) {
        writer.add_row("rank", "case", "type", "target", "direction", "moment", "at_ms", "duration_ms", "verdict",
                       "consequence", "margin_pct", "margin_promise",
                       std::string(get_name(promises)) + "_margin_pct" ..., "finding", "digest", "command");
      },
      kPromises);
  for (int rank = 0; const BatchJson* entry : rank_cases()) {
    const auto get_text = [&](const char* key) {
      return entry->at(key).is_null() ? "" : entry->at(key).get<std::string>();
    };
    const BatchJson& findings = entry->at("findings");
    std::apply(
        [&](auto... promises) {
          writer.add_row(
              ++rank, entry->at("case").get<int>(), get_text("type"), get_text("target"), get_text("direction"),
              get_text("moment"), get_number(entry->at("at_ms")), get_number(entry->at("duration_ms")),
              get_text("verdict"), get_text("consequence"), get_number(entry->at("margin_pct")),
              get_text("margin_promise"), get_number(entry->at("promises").at(get_name(promises)).at("margin_pct"))...,
              findings.empty() ? "" : findings.front().get<std::string>(), get_text("digest"), get_text("command"));
        },
        kPromises);
  }
  return std::string(writer.get_text());
}

BatchJson StudyResult::format_json() const {
  Verdict worst_verdict = get_json_verdict(study.at("base_case"));
  std::map<std::string, int> verdict_counts;
  BatchJson entries = BatchJson::array();
  for (const auto& [index, entry] : cases) {
    worst_verdict = std::max(worst_verdict, get_json_verdict(entry));
    ++verdict_counts[entry.at("verdict")];
    entries.push_back(entry);
  }
  BatchJson results{{"verdict", get_name(worst_verdict)},
                    {"case_count", cases.size()},
                    {"verdict_counts", verdict_counts},
                    {"study", study},
                    {"extended_durations_ns", extended_durations_ns}};
  results["cases"] = std::move(entries);
  return results;
}

StudyResult StudyResult::parse_document(const BatchDocument& document) {
  StudyResult result{.study = document.results.at("study"),
                     .extended_durations_ns = document.results.at("extended_durations_ns")};
  for (const BatchJson& entry : document.results.at("cases")) result.cases[entry.at("case")] = entry;
  return result;
}

BatchJson describe_study(const StudyPlan& plan) {
  const Scenario& scenario = plan.base.scenario;
  BatchJson base_run = plan.base.result;
  base_run.erase(kNeedsLongerRunKey);
  add_repetition(set_task_duration(plan.definition.base_task, scenario.duration_ns), "base-case", scenario.duration_ns,
                 base_run);
  BatchJson moments = BatchJson::array();
  for (const auto& [name, start_ns, duration_ns] : plan.moments)
    moments.push_back({{"name", name}, {"at_ms", make_time_ms(start_ns)}, {"duration_ms", make_time_ms(duration_ns)}});
  BatchJson contingency_counts = BatchJson::object();
  std::int64_t classified_count = 0;
  for (const Contingency& contingency : plan.contingencies) {
    classified_count += contingency.class_size;
    const std::string kind = plan.definition.has_pairs ? "Pair" : plan.failures[contingency.failures.front()].kind;
    contingency_counts[kind] = contingency_counts.value(kind, 0) + 1;
  }
  return {{"scenario", plan.definition.base_task.scenario_path.string()},
          {"failure_count", plan.failures.size()},
          {"classified_count", classified_count},
          {"failure_ms", make_time_ms(plan.get_failure_duration_ns())},
          {"is_sample", plan.definition.has_pairs},
          {"contingency_counts", contingency_counts},
          {"moments", moments},
          {"warnings", plan.warnings},
          {"base_case", base_run},
          {"scenario_text", format_scenario(scenario)}};
}

void add_repetition(const ScenarioTask& task, std::string_view name, TimeNs duration_ns, BatchJson& run) {
  run["duration_ms"] = make_time_ms(duration_ns);
  run["command"] = task.format_command(name, run.at("digest")) + (are_all_plugins_allowed ? " --allow-plugins" : "");
}

void add_case_margin(const BatchJson& base_run, BatchJson& entry) {
  entry.update({{"margin_pct", nullptr}, {"margin_promise", nullptr}});
  for (const Promise promise : kPromises) {
    const double margin_pct = get_margin_pct(entry, promise);
    const bool is_lowered = margin_pct < 0 || margin_pct < std::min(get_margin_pct(base_run, promise), 100.0);
    if (is_lowered && margin_pct < get_case_margin_pct(entry))
      entry.update({{"margin_pct", margin_pct}, {"margin_promise", get_name(promise)}});
  }
}

double get_case_margin_pct(const BatchJson& entry) { return get_number(entry.at("margin_pct")).value_or(HUGE_VAL); }

std::string describe_case_margin(const BatchJson& entry) {
  if (entry.at("margin_pct").is_null()) return get_json_verdict(entry) == Verdict::kPass ? "unchanged" : "";
  return fmt::format("{:.1f}% ({})", get_case_margin_pct(entry), entry.at("margin_promise").get<std::string>());
}

}  // namespace peerex
