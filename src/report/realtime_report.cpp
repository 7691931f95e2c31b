#include "report/realtime_report.h"

#include <fmt/format.h>

#include "history/run_info.h"

namespace peerex {
namespace {

constexpr std::size_t kMaxTableRowCount = 1000;

struct MissTotals {
  std::int64_t bridge_cycle_count = 0;
  double fresh_cycle_pct = 0;
  std::int64_t unexplained_count = 0;
  std::int64_t max_unexplained_run = 0;
};

MissTotals sum_misses(const CheckResult& result) {
  MissTotals totals{result.get_promise(Promise::kFreshness).check_count};
  totals.fresh_cycle_pct = 100.0 * static_cast<double>(totals.bridge_cycle_count - result.metrics.missed_cycle_count) /
                           static_cast<double>(std::max<std::int64_t>(totals.bridge_cycle_count, 1));
  for (const UnitAssessment& unit : result.units) {
    totals.unexplained_count += unit.misses.unexplained_count;
    totals.max_unexplained_run = std::max(totals.max_unexplained_run, unit.misses.max_unexplained_run);
  }
  return totals;
}

bool uses_host_clock(const StoredRun& run) { return run.get_info().clock == "host"; }

std::string describe_quantiles(const nlohmann::json& durations) {
  return fmt::format("p50 {:.0f} us, p99 {:.0f} us, p99.9 {:.0f} us, max {:.0f} us", durations.value("p50_us", 0.0),
                     durations.value("p99_us", 0.0), durations.value("p999_us", 0.0), durations.value("max_us", 0.0));
}

}  // namespace

void add_realtime_notes(const StoredRun& run, const CheckResult& result, std::vector<std::string>& notes) {
  if (!uses_host_clock(run)) return;
  const auto details = nlohmann::json::parse(run.read_details().summary);
  const nlohmann::json& realtime = details.at("realtime");
  const MissTotals totals = sum_misses(result);
  notes.push_back(fmt::format("Speed {}, {} real-time priority. Safety clauses: {}", realtime.value("speed", 0.0),
                              realtime.at("has_realtime_priority") ? "with" : "without",
                              result.has_safety_violation() ? "breached" : "none breached"));
  notes.push_back("Wall-clock latency: " + describe_quantiles(realtime.at("latency")));
  notes.push_back("Wake-up lateness: " + describe_quantiles(realtime.at("wake_lateness")));
  notes.push_back(fmt::format("Host stalls: {}; {}", realtime.at("host_stalls").value("sample_count", 0),
                              describe_quantiles(realtime.at("host_stalls"))));
  // Rounded down, so that a run with a miss never shows 100%.
  notes.push_back(fmt::format(
      "Fresh bridge cycles: {:.3f}% of {}; {} missed, of which no host stall explains {} (at most {} in a row)",
      std::floor(totals.fresh_cycle_pct * 1000) / 1000, totals.bridge_cycle_count, result.metrics.missed_cycle_count,
      totals.unexplained_count, totals.max_unexplained_run));
}

void add_realtime_members(const StoredRun& run, const CheckResult& result, nlohmann::ordered_json& report) {
  using Json = nlohmann::ordered_json;
  if (!uses_host_clock(run)) return;
  Json misses = Json::array();
  for (const UnitAssessment& unit : result.units) {
    for (const MissRun& miss : unit.misses.runs) {
      misses.push_back({{"node", run.get_layout().get_node_name(miss.bridge)},
                        {"time_us", to_us(miss.time_ns)},
                        {"cycle_count", miss.cycle_count},
                        {"reason", miss.reason},
                        {"host_stall", miss.stall ? Json{{"start_us", to_us(miss.stall->start_ns)},
                                                         {"end_us", to_us(miss.stall->end_ns)}}
                                                  : Json()}});
    }
  }
  const MissTotals totals = sum_misses(result);
  report["realtime"] = {{"bridge_cycle_count", totals.bridge_cycle_count},
                        {"fresh_cycle_pct", totals.fresh_cycle_pct},
                        {"unexplained_miss_count", totals.unexplained_count},
                        {"max_unexplained_miss_run", totals.max_unexplained_run},
                        {"misses", std::move(misses)}};
}

void add_miss_section(const StoredRun& run, const CheckResult& result, HtmlPage& page) {
  PageTable table{{"Bridge", "Plant time (ms)", "Cycles", "Reason", "Host stall (plant ms)"}};
  for (const UnitAssessment& unit : result.units) {
    for (const MissRun& miss : unit.misses.runs) {
      if (table.rows.size() == kMaxTableRowCount) break;
      table.rows.push_back({run.get_layout().get_node_name(miss.bridge), fmt::format("{:.3f}", to_ms(miss.time_ns)),
                            std::to_string(miss.cycle_count), std::string(miss.reason),
                            miss.stall ? TableCell(fmt::format("{:.3f} to {:.3f}", to_ms(miss.stall->start_ns),
                                                               to_ms(miss.stall->end_ns)))
                                       : TableCell("none", Severity::kAlarm)});
    }
  }
  if (table.rows.empty()) return;
  page.begin_details(fmt::format("Missed cycles and host stalls (up to {} rows)", kMaxTableRowCount));
  page.add_table(table);
  page.end_details();
}

}  // namespace peerex
