#include <fcntl.h>
#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <numeric>

#include "checker/metric_table.h"
#include "core/error.h"
#include "core/file.h"
#include "core/parallel_tasks.h"
#include "history/manifest.h"
#include "history/run_info.h"
#include "report/charts.h"
#include "report/control_traces.h"
#include "report/first_page.h"
#include "report/formats.h"
#include "report/html_sections.h"
#include "report/machine_report.h"
#include "report/page_context.h"
#include "report/realtime_report.h"
#include "report/wording.h"

namespace peerex {
namespace {

constexpr std::size_t kMaxRecordRowCount = 2000;
constexpr std::size_t kMinVisibleRecordCount = 12;
constexpr std::size_t kMaxExcursionRowCount = 2000;

void add_voltage_section(const StoredRun& run, const Overview& overview, const CheckResult& result, int job_count,
                         HtmlPage& page) {
  std::vector<std::vector<ChartBand>> bands(result.units.size());
  for (const Excursion& excursion : result.excursions) {
    bands[excursion.unit].push_back({to_ms(excursion.start_ns), to_ms(excursion.end_ns)});
  }
  for (const Violation& violation : result.get_promise(Promise::kVoltage).violations) {
    bands[violation.unit].push_back(make_violation_band(violation));
  }
  std::vector charts(result.units.size(), HtmlPage(""));
  run_parallel_tasks(charts.size(), job_count, [&](std::size_t unit) {
    Chart chart = make_voltage_chart(run, result, unit, overview.get_window(run), overview);
    chart.bands = std::move(bands[unit]);
    charts[unit].add_chart(chart);
  });
  const auto worst = std::ranges::max_element(result.units, {}, [](const UnitAssessment& unit) {
    return std::pair(unit.get_promise(Promise::kVoltage).verdict, unit.metrics.max_twin_deviation_pct.value);
  });
  const auto worst_unit = static_cast<std::size_t>(worst - result.units.begin());

  page.add_heading("Voltage against the twin");
  page.add_paragraph(
      "The unit furthest from its twin comes first. The red limits are 1% from the setpoint, plus an allowance that "
      "decays after each grid event or setpoint change; there are none in field-current mode or after a trip. Excused "
      "excursions are grey and violations coloured. Drag to zoom; "
      "double-click to reset.");
  page.add_content(charts[worst_unit]);
  if (charts.size() == 1) return;
  page.begin_details("The other units");
  for (std::size_t unit = 0; unit < charts.size(); ++unit) {
    if (unit != worst_unit) page.add_content(charts[unit]);
  }
  page.end_details();
}

void add_excursion_table(const CheckResult& result, HtmlPage& page) {
  if (result.excursions.empty()) return;
  PageTable table{{"Unit", "Start (ms)", "End (ms)", "Worst error (%)", "From twin (%)", "Cause"}};
  for (const Excursion& excursion : result.excursions | std::views::take(kMaxExcursionRowCount)) {
    table.rows.push_back({get_unit_name(excursion.unit), fmt::format("{:.3f}", to_ms(excursion.start_ns)),
                          fmt::format("{:.3f}", to_ms(excursion.end_ns)),
                          fmt::format("{:.2f}", excursion.max_error_pct),
                          fmt::format("{:.4f}", excursion.max_twin_deviation_pct), excursion.cause});
  }
  page.begin_details(fmt::format("Excused excursions ({} of {})", table.rows.size(), result.excursions.size()));
  page.add_table(table);
  page.end_details();
}

void add_record_section(const StoredRun& run, const CheckResult& result, HtmlPage& page) {
  if (result.records.empty()) return;
  std::vector<RecordOutcome> records = result.records;
  std::ranges::stable_partition(records,
                                [](const RecordOutcome& record) { return record.stage != RecordStage::kComplete; });
  records.resize(std::min(records.size(), kMaxRecordRowCount));
  PageTable table{{"Sensor", "Trigger (ms)", "State", "Ended (ms)", "Samples", "Verified copies", "File or reason"}};
  for (const RecordOutcome& record : records) {
    table.rows.push_back({run.get_layout().get_node_name(record.sensor),
                          fmt::format("{:.3f}", to_ms(record.trigger_ns)),
                          {std::string(get_name(record.stage)),
                           record.stage == RecordStage::kLost ? Severity::kWarning : Severity::kNormal},
                          record.end_ns == kNever ? "" : fmt::format("{:.1f}", to_ms(record.end_ns)),
                          std::to_string(record.sample_count),
                          std::to_string(record.copy_count),
                          {record.path + record.reason, Severity::kNormal, record.path}});
  }
  page.add_heading("Records");
  page.add_paragraph(fmt::format("{}. The table has {} of {}.", describe_figures(Promise::kRecords, result),
                                 records.size(), result.records.size()));
  const auto incomplete_count =
      records.size() - std::ranges::count(records, RecordStage::kComplete, &RecordOutcome::stage);
  page.add_long_table(std::move(table), std::max(incomplete_count, kMinVisibleRecordCount), "complete records");
}

void add_unit_section(const CheckResult& result, HtmlPage& page) {
  PageTable table{{"Unit"}};
  for (const Promise promise : kPromises) table.headings.emplace_back(get_name(promise));
  table.headings.insert(table.headings.end(), {"Latency (µs)", "Missed", "From twin (%)"});
  for (std::size_t index = 0; index < result.units.size(); ++index) {
    const UnitAssessment& unit = result.units[index];
    std::vector<TableCell>& row = table.rows.emplace_back(1, get_unit_name(index));
    for (const PromiseResult& promise : unit.promises) row.push_back(make_verdict_cell(promise.verdict));
    row.insert(row.end(), {fmt::format("{:.1f}", unit.metrics.max_control_latency_us.value),
                           std::to_string(unit.metrics.missed_cycle_count),
                           fmt::format("{:.4f}", unit.metrics.max_twin_deviation_pct.value)});
  }
  page.add_heading("Units");
  page.add_table(table);
}

void add_metric_section(const nlohmann::json& details, const CheckResult& result, HtmlPage& page) {
  PageTable table{{"Metric", "Value", "Node", "Time (ms)"}};
  const auto add_row = [&](std::string_view name, const Maximum& metric) {
    table.rows.push_back({format_identifier(name), fmt::to_string(std::round(metric.value * 1e4) / 1e4), metric.node,
                          metric.node.empty() ? "" : fmt::format("{:.3f}", to_ms(metric.time_ns))});
  };
  for (const auto& [name, member] : kMaximumMetrics) add_row(name, result.metrics.*member);
  const nlohmann::json no_members = nlohmann::json::object();
  const nlohmann::json runtime_metrics = details.value("metrics", no_members);
  for (const auto& [name, value] : runtime_metrics.items()) {
    const nlohmann::json location = details.value("maxima", no_members).value(name, no_members);
    if (value.is_number()) add_row(name, {value, location.value("node", ""), from_us(location.value("time_us", 0.0))});
  }
  for (const auto& [name, member] : kCountMetrics) add_row(name, {static_cast<double>(result.metrics.*member)});
  page.add_heading("Metrics");
  page.add_table(table);
}

void add_latency_section(const StoredRun& run, const Overview& overview, int job_count, HtmlPage& page) {
  std::vector<UnitId> units(run.get_layout().unit_count);
  std::iota(units.begin(), units.end(), 0);
  page.add_heading("Network");
  const Chart chart = make_latency_chart(run, units, overview.get_window(run), job_count, overview);
  if (!chart.bands.empty()) {
    page.add_paragraph(
        "Amber marks where a control message reached a subscriber on neither LAN, also if that subscriber was down. "
        "The lines have only the messages that arrived, so they can fall there.");
  }
  page.add_chart(chart);
}

std::string quote_shell_word(const std::string& word) {
  return "'" + boost::replace_all_copy(word, "'", "'\\''") + "'";
}

/// Unlike std::filesystem::canonical(), this resolves a relative path after the working directory has been deleted.
std::filesystem::path resolve_path(const std::filesystem::path& path) {
  const FileDescriptor handle = open_file(path, O_PATH);
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", handle.get()));
}

void add_repeat_section(const StoredRun& run, const CheckResult& result, HtmlPage& page) {
  const std::filesystem::path directory = resolve_path(run.get_directory());
  page.add_heading("Repeat this run");
  page.add_code(fmt::format("peerex run {} --runtime {} --output {}", quote_shell_word(directory / "replay.toml"),
                            quote_shell_word(run.get_info().runtime),
                            quote_shell_word(directory.string() + "-replay")));
  page.add_paragraph("History digest: " + result.digest);
}

void add_sections(const StoredRun& run, const RunDetails& run_details, const CheckResult& result, int job_count,
                  HtmlPage& page) {
  const Overview overview = read_overview(run);
  // The voltage section is most of the work.
  const int latency_job_count = std::max(job_count / 4, 1);
  const std::vector<std::function<void(HtmlPage&)>> sections{
      [&](HtmlPage& part) { add_timeline_section(run, result, part); },
      [&](HtmlPage& part) { add_control_trace_section(run, result, part); },
      [&](HtmlPage& part) { add_violation_section(run, result, part); },
      [&](HtmlPage& part) { add_miss_section(run, result, part); },
      [&](HtmlPage& part) { add_voltage_section(run, overview, result, job_count, part); },
      [&](HtmlPage& part) { add_excursion_table(result, part); },
      [&](HtmlPage& part) { add_machine_section(run, overview, job_count, part); },
      [&](HtmlPage& part) { add_rejoin_section(run, result, part); },
      [&](HtmlPage& part) { add_latency_section(run, overview, latency_job_count, part); },
      [&](HtmlPage& part) { add_lan_section("LAN A", run_details.lans[0], part); },
      [&](HtmlPage& part) { add_lan_section("LAN B", run_details.lans[1], part); },
      [&](HtmlPage& part) {
        const auto details = nlohmann::json::parse(run_details.summary);
        add_runtime_sections(details, part);
        add_record_section(run, result, part);
        add_unit_section(result, part);
        add_metric_section(details, result, part);
      },
      [&](HtmlPage& part) {
        add_repeat_section(run, result, part);
        add_settings_section(run.get_scenario(), part);
      }};
  std::vector parts(sections.size(), HtmlPage(""));
  run_parallel_tasks(parts.size(), job_count, [&](std::size_t index) { sections[index](parts[index]); });
  for (const HtmlPage& part : parts) page.add_content(part);
}

/// Shows whatever is left of the origin and the settings of a run whose evidence is damaged.
void add_unverified_context(const std::filesystem::path& run_directory, HtmlPage& page) {
  const auto read_if_present = [](const std::filesystem::path& path) {
    return is_regular_file(path) ? read_file(path) : "";
  };
  nlohmann::json origin;
  for (const std::filesystem::path& path : {get_history_directory(run_directory) / "details.json",
                                            run_directory / "original.report.json", run_directory / "report.json"}) {
    const auto document = nlohmann::json::parse(read_if_present(path), nullptr, false);
    if (origin.empty() && document.contains("origin") && document["origin"].is_object() &&
        std::ranges::all_of(document["origin"], &nlohmann::json::is_string)) {
      origin = document["origin"];
    }
  }
  add_origin_line(origin, page);
  page.add_paragraph(fmt::format("Run directory: {}. Nothing on this page has been verified against its checksums.",
                                 resolve_path(run_directory).string()));
  try {
    const std::string text = read_if_present(get_event_file_path(run_directory, 0));
    if (!text.empty()) add_settings_section(parse_scenario(text), page);
  } catch (const InputError& error) {
    page.add_paragraph(fmt::format("replay.toml is invalid: {}", error.what()));
  }
}

}  // namespace

TableCell make_verdict_cell(Verdict verdict) { return {std::string(get_name(verdict)), get_severity(verdict)}; }

void add_promise_table(const CheckResult& result, HtmlPage& page) {
  for (const std::string& finding : list_machine_findings(result)) page.add_paragraph(finding);
  PageTable table{{"Promise", "Verdict", "Checks", "Violations", "Figures"}};
  for (const Promise promise : kPromises) {
    const PromiseResult& outcome = result.get_promise(promise);
    table.rows.push_back({std::string(get_name(promise)), make_verdict_cell(outcome.verdict),
                          std::to_string(outcome.check_count), std::to_string(outcome.violation_count),
                          describe_figures(promise, result)});
  }
  page.add_table(table);
  for (const Promise promise : kPromises) {
    if (const PromiseResult& outcome = result.get_promise(promise); outcome.verdict == Verdict::kUndecided)
      page.add_paragraph(fmt::format("{} is undecided. {}", get_name(promise), describe_open_questions(outcome)));
  }
  page.add_paragraph("The end of this report explains each promise and verdict, the premise and the twin.");
}

std::string format_html_report(const std::filesystem::path& run_directory, const StoredRun* run,
                               const CheckResult& result, double wall_s, int job_count) {
  HtmlPage page("peerex run report");
  page.add_banner(get_name(result.verdict), describe_verdict(result), get_severity(result.verdict));
  if (run == nullptr) {
    add_unverified_context(run_directory, page);
    add_terms_section(page);
    return page.render_html();
  }

  const RunDetails details = run->read_details();
  FirstPage first_page;
  first_page.add_run("", describe_run_figures(result));
  first_page.add_to_page({.origin = nlohmann::json::parse(details.summary)["origin"],
                          .input_name = "replay.toml, which has the plant and the events",
                          .input_checksum = compute_checksum_text(read_file(get_event_file_path(run_directory, 0)))},
                         page);
  page.add_heading("Checks");
  page.add_paragraph(describe_run(*run, wall_s));
  add_promise_table(result, page);
  for (const std::string& note : list_notes(*run, result)) page.add_paragraph(note);
  add_sections(*run, details, result, job_count, page);
  add_terms_section(page);
  return page.render_html();
}

}  // namespace peerex
