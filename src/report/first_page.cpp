#include "report/first_page.h"

#include <fmt/format.h>

#include "checker/metric_table.h"
#include "report/html_sections.h"
#include "report/margin.h"
#include "report/page_context.h"

namespace peerex {
namespace {

using nlohmann::json;

constexpr const char* kUnrecordedText = "Not recorded by that release";

struct PromiseText {
  std::string_view words;
  /// The metric that shows the promise with nothing excused.
  std::string_view raw_metric;
  std::string_view raw_format;
};

/// Indexed by Promise.
constexpr std::array<PromiseText, kPromises.size()> kPromiseTexts{{
    {"Control messages arrive within the deadline, also while all units dump their records over the same links.",
     "max_raw_control_latency_us", "{:.1f} µs"},
    {"With any one controller or link lost, every healthy bridge gets a fresh valid command in every cycle. One missed "
     "cycle is a breach.",
     "max_raw_miss_run", "{:.0f} missed in a row"},
    {"Losing any one controller or link does not disturb the machine. Terminal voltage stays within 1% of setpoint.",
     "max_voltage_error_pct", "{:.2f}% from the setpoint"},
    {"A bridge never applies a command out of cycle order, nor one built from samples more than 2 cycles old. It holds "
     "instead.",
     "max_sample_age_cycles", "Sample age {:.0f}"},
    {"An acknowledged setpoint is applied by every live controller within 5 cycles and is never reverted.",
     "max_setpoint_apply_cycles", "Applied after {:.0f} cycles"},
    {"A rejoining controller drives no output until it has matched its peers' state, and does not kick the voltage.",
     "max_rejoin_cycles", "Rejoined in {:.0f} cycles"},
    {"A record may be delayed but is never silently truncated. Each one completes or is reported lost.", "records_lost",
     "{:.0f} reported lost"},
    {"When a switch reboots and all nodes rediscover each other, no healthy peer is declared dead.",
     "false_death_count", "{:.0f} falsely declared dead"},
}};

/// A run has used the exception if its metric is above `threshold`.
struct ExceptionText {
  std::string_view metric;
  std::string_view words;
  std::string_view format = "{:.0f}";
  double threshold = 0;
  /// Its key in the stored state of a campaign, if that is not `metric`.
  std::string_view state_key = metric;
};

constexpr auto kExceptionTexts = std::to_array<ExceptionText>({
    {"excused_late_count", "Late control messages of a faulty node, within the delay that its fault adds"},
    {"excused_loss_count", "Control messages that a faulty node, or a fault on both LANs, lost"},
    {"excused_miss_count", "Cycles missed by a unit's one faulty bridge"},
    {"max_excused_voltage_error_pct",
     "Voltage over 1% from its setpoint, which a grid event or a setpoint change excuses by its own size", "{:.2f}%", 1,
     "max_voltage_error_pct"},
    {"setpoints_refused", "Setpoints that were refused, and never applied"},
    {"setpoints_unknown", "Setpoints without an acknowledgement"},
    {"waived_match_count", "Starts without a match, because no frame of a driving peer could arrive"},
    {"earlier_match_count",
     "Joiners that matched their peers in a cycle before their first command, but not in its own"},
    {"partial_match_count", "Joins that a clock step hid, in which only part of the state was compared"},
    {"extended_rejoin_count",
     "Nodes that got more than the usual time to rejoin, after clocks were ahead, bridges babbled or a late cut"},
    {"raised_base_count",
     "Cycles of a soft start or a de-excitation that were over 0.2% of their low reference from the twin"},
    {"records_lost", "Records that were reported lost"},
    {"excused_death_count", "Nodes declared dead just after their return, before a probe could show it"},
    {"unobserved_death_count", "Deaths that no healthy peer was left to declare"},
});

std::string format_count(std::int64_t count) { return fmt::to_string(fmt::group_digits(count)); }

/// Has four significant digits, or all before the point.
std::string format_value(double value) {
  return value < 1000 ? fmt::format("{:.4g}", value) : format_count(std::llround(value));
}

/// Keeps the entry with the higher `rank`, then `value`; of equal ones, that of the run whose name sorts first.
void keep_worst(json& worst, const json& candidate) {
  const auto get_key = [](const json& entry) {
    const auto& name = entry.at("run").get_ref<const std::string&>();
    return std::tuple(-entry.at("rank").get<double>(), -entry.value("value", 0.0), name.size(), std::string_view(name));
  };
  if (worst.is_null() || get_key(candidate) < get_key(worst)) worst = candidate;
}

/// Adds the counts, and keeps the worst of the entries that name a run.
void merge_state(json& total, const json& part) {
  if (part.is_number()) {
    total = part.get<std::int64_t>() + (total.is_null() ? 0 : total.get<std::int64_t>());
  } else if (part.contains("run")) {
    keep_worst(total, part);
  } else {
    for (const auto& [key, member] : part.items()) merge_state(total[key], member);
  }
}

std::int64_t count_runs(const json& verdict_counts) {
  std::int64_t count = 0;
  for (const json& verdict_count : verdict_counts) count += verdict_count.get<std::int64_t>();
  return count;
}

/// Lists the worst verdict first, and gives the cell its severity.
TableCell describe_verdict_counts(const json& verdict_counts, bool has_one_run) {
  std::vector<std::string> parts;
  Severity severity = Severity::kNormal;
  for (int index = static_cast<int>(Verdict::kNoVerdict); index >= 0; --index) {
    const auto verdict = static_cast<Verdict>(index);
    const std::string name(get_name(verdict));
    if (!verdict_counts.contains(name)) continue;
    parts.push_back(has_one_run ? name : fmt::format("{} {}", format_count(verdict_counts[name]), name));
    severity = std::max(severity, get_severity(verdict));
  }
  return {fmt::to_string(fmt::join(parts, ", ")), severity};
}

std::string add_run_name(const std::string& text, const json& entry) {
  const std::string name = entry.at("run");
  return name.empty() ? text : fmt::format("{} ({})", text, name);
}

std::string describe_figure(std::string_view format, const json& entry) {
  if (entry.is_null()) return {};
  return add_run_name(fmt::format(fmt::runtime(format), entry.at("rank").get<double>()), entry);
}

std::string describe_least_margin(const json& entry) {
  if (entry.is_null()) return {};
  const double value = entry.at("value");
  const double limit = entry.at("limit");
  if (limit == 0 && value == 0) return "No breach";
  if (limit == 0) return add_run_name(fmt::format("{} breach{}", format_value(value), value == 1 ? "" : "es"), entry);
  return add_run_name(
      fmt::format("{:.1f}%. {}: {} of {}", -entry.at("rank").get<double>(),
                  format_identifier(entry.at("quantity").get<std::string>()), format_value(value), format_value(limit)),
      entry);
}

/// The base case is named only if it has not passed.
TableCell describe_promise_verdicts(json& summary, bool has_one_run) {
  TableCell cell = describe_verdict_counts(summary["verdicts"], has_one_run);
  for (const auto& [name, count] : summary["base_verdicts"].items()) {
    const Verdict verdict = parse_enum<Verdict>(name).value_or(Verdict::kNoVerdict);
    if (verdict == Verdict::kPass || verdict == Verdict::kNotExercised) continue;
    cell = {fmt::format("Base case: {}. {}", name, cell.text), std::max(cell.severity, get_severity(verdict))};
  }
  return cell;
}

json summarise_run(std::string_view name, const FirstPage::Json& run) {
  using Json = FirstPage::Json;
  const Json metrics = run.value("metrics", Json::object());
  const auto get_metric = [&](std::string_view key) {
    return metrics.contains(key) && metrics[key].is_number() ? metrics[key].get<double>() : 0;
  };
  json part{{"verdicts", {{run.at("verdict").get<std::string>(), 1}}}};
  // Runs of earlier releases have fewer metrics.
  const auto has_metric = [&](std::string_view key) {
    if (!metrics.empty() && !metrics.contains(key)) part["unrecorded"][key] = 1;
    return metrics.contains(key);
  };
  for (const Promise promise : kPromises) {
    const Json& outcome = run.at("promises").at(get_name(promise));
    const std::string verdict = outcome.at("verdict");
    json& summary = part["promises"][get_name(promise)] = {{"verdicts", {{verdict, 1}}}};
    if (verdict == get_name(Verdict::kNoVerdict) || verdict == get_name(Verdict::kNotExercised)) continue;
    const std::string_view raw_metric = kPromiseTexts[static_cast<std::size_t>(promise)].raw_metric;
    if (has_metric(raw_metric)) summary["raw"] = {{"run", name}, {"rank", get_metric(raw_metric)}};
    if (!outcome.value("margin_pct", Json()).is_number()) continue;
    summary["margin"] = {{"run", name}, {"rank", -outcome["margin_pct"].get<double>()}};
    for (const char* const key : {"quantity", "value", "limit"}) summary["margin"][key] = outcome.at(key);
  }
  for (const ExceptionText& exception : kExceptionTexts) {
    if (const double value = get_metric(exception.metric); has_metric(exception.metric) && value > exception.threshold)
      part["exceptions"][exception.state_key] = {{"run_count", 1}, {"largest", {{"run", name}, {"rank", value}}}};
  }
  return part;
}

}  // namespace

nlohmann::ordered_json describe_run_figures(const CheckResult& result) {
  nlohmann::ordered_json run{{"verdict", get_name(result.verdict)}};
  for (const Promise promise : kPromises) {
    const PromiseResult& outcome = result.get_promise(promise);
    nlohmann::ordered_json& member = run["promises"][get_name(promise)] = {{"verdict", get_name(outcome.verdict)}};
    member.update(describe_margin(outcome));
    if (member.contains("limit")) member["violation_count"] = outcome.violation_count;
  }
  nlohmann::ordered_json& metrics = run["metrics"] = nlohmann::ordered_json::object();
  if (result.verdict == Verdict::kNoVerdict) return run;
  for (const auto& [name, member] : kMaximumMetrics) metrics[name] = (result.metrics.*member).value;
  for (const auto& [name, member] : kCountMetrics) metrics[name] = result.metrics.*member;
  return run;
}

void FirstPage::add_run(std::string_view name, const Json& run) { merge_state(state_, summarise_run(name, run)); }

void FirstPage::add_base_case(const Json& run) {
  json part = summarise_run("base case", run);
  part.erase("verdicts");
  for (json& summary : part["promises"]) summary["base_verdicts"] = std::exchange(summary["verdicts"], json::object());
  for (json& use : part["exceptions"]) use["run_count"] = 0;
  merge_state(state_, part);
}

void FirstPage::add_runs(const FirstPage& other) { merge_state(state_, other.state_); }

std::string FirstPage::describe_coverage(const ReportScope& scope) const {
  const json verdict_counts = state_.value("verdicts", json::object());
  const std::string coverage =
      fmt::format("{} of {} {}{} run", format_count(count_runs(verdict_counts)), format_count(scope.planned_count),
                  scope.noun, scope.planned_count == 1 ? " was" : "s were");
  return verdict_counts.empty() ? coverage : coverage + ": " + describe_verdict_counts(verdict_counts, false).text;
}

void FirstPage::add_to_page(const ReportScope& scope, HtmlPage& page) const {
  json state = state_;
  const bool has_one_run = scope.planned_count == 1;
  page.begin_section();
  add_origin_line(scope.origin, page);
  if (!has_one_run) page.add_paragraph(fmt::format("Coverage: {}.", describe_coverage(scope)));

  PageTable promises{{"Promise", "In words", "Verdict", "Worst raw figure", "Least margin"}, {}, true};
  for (const Promise promise : kPromises) {
    const PromiseText& text = kPromiseTexts[static_cast<std::size_t>(promise)];
    json& summary = state["promises"][get_name(promise)];
    promises.rows.push_back(
        {std::string(get_name(promise)), std::string(text.words), describe_promise_verdicts(summary, has_one_run),
         state["unrecorded"].contains(text.raw_metric) ? kUnrecordedText
                                                       : describe_figure(text.raw_format, summary["raw"]),
         describe_least_margin(summary["margin"])});
  }
  page.add_table(promises);
  page.add_paragraph("A margin is the unused share of a limit, after the exceptions below.");

  PageTable exceptions{{"Exception", has_one_run ? "Amount" : "Largest amount"}, {}, true};
  if (!has_one_run) exceptions.headings.push_back(format_identifier(scope.noun + "s"));
  for (const ExceptionText& exception : kExceptionTexts) {
    if (state["unrecorded"].contains(exception.metric)) {
      exceptions.rows.push_back({std::string(exception.words), {kUnrecordedText}});
      exceptions.rows.back().resize(exceptions.headings.size(), {""});
      continue;
    }
    const json& use = state["exceptions"][exception.state_key];
    if (use.is_null()) continue;
    exceptions.rows.push_back({std::string(exception.words), describe_figure(exception.format, use.at("largest"))});
    if (!has_one_run) exceptions.rows.back().emplace_back(format_count(use.at("run_count")));
  }
  page.add_heading("Exceptions that were used");
  if (exceptions.rows.empty()) {
    page.add_paragraph("None.");
  } else {
    page.add_table(exceptions);
  }

  page.add_heading("Checksums (XXH128)");
  const std::string program_checksum =
      (scope.origin.is_object() ? scope.origin : json::object()).value("program_checksum", "not recorded");
  const std::string input_text = fmt::format("{}, of {}", scope.input_checksum, scope.input_name);
  page.add_definitions(std::to_array<std::pair<std::string_view, std::string_view>>(
      {{"Program", program_checksum}, {"Input", input_text}}));
  page.end_section();
}

}  // namespace peerex
