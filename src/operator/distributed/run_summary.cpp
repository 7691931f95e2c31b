#include "operator/distributed/run_summary.h"

#include <fmt/core.h>

namespace peerex {

using nlohmann::json;

json describe_runs(const ClusterState& state, std::uint64_t stop_count, const Placement& placement,
                   const TimingConfig& timing) {
  json runs = json::array();
  std::optional<Verdict> verdict;
  Verdict earlier_verdict = Verdict::kNotExercised;
  for (const RunEntry& run : state.runs) {
    if (run.stop_count != stop_count) continue;
    verdict = combine_verdicts(verdict.value_or(Verdict::kNotExercised), run.get_total_verdict());
    earlier_verdict = combine_verdicts(earlier_verdict, run.earlier_verdict);
    json intervals = json::array();
    const auto add_interval = [&](Cycle start, Cycle end, Verdict interval_verdict) {
      const double cycle_ms = to_ms(from_us(timing.cycle_us));
      intervals.push_back({{"start_ms", static_cast<double>(start) * cycle_ms},
                           {"end_ms", static_cast<double>(end) * cycle_ms},
                           {"verdict", get_name(interval_verdict)}});
    };
    if (run.is_checked() || run.checked_cycle_count > 0) add_interval(0, run.checked_cycle_count, run.verdict);
    if (!run.is_checked())
      add_interval(run.checked_cycle_count, run.cycle_limit - run.first_cycle, Verdict::kNoVerdict);
    runs.push_back({{"number", run.number},
                    {"simulator_host", placement.hosts[run.owner].name},
                    {"first_cycle", run.first_cycle},
                    {"has_finished", run.has_finished},
                    {"intervals", std::move(intervals)}});
  }
  return {{"format_version", 1},
          {"verdict", get_name(verdict.value_or(Verdict::kNoVerdict))},
          {"earlier_verdict", get_name(earlier_verdict)},
          {"runs", std::move(runs)}};
}

std::string format_runs(const json& document) {
  std::string text;
  if (const std::string verdict = document["earlier_verdict"]; verdict != get_name(Verdict::kNotExercised))
    text += fmt::format("Earlier runs: {}\n", verdict);
  for (const json& run : document["runs"]) {
    for (const json& interval : run["intervals"]) {
      const bool is_unchecked = !run["has_finished"] && &interval == &run["intervals"].back();
      text += fmt::format("Run {} on host {}, {:.0f} to {}{:.0f} ms: {}{}\n", run["number"].get<std::uint64_t>(),
                          run["simulator_host"].get<std::string>(), interval["start_ms"].get<double>(),
                          is_unchecked ? "at most " : "", interval["end_ms"].get<double>(),
                          interval["verdict"].get<std::string>(),
                          is_unchecked ? " (the host has not checked this history)" : "");
    }
  }
  return text + format_total_verdict(document["verdict"].get<std::string>());
}

std::string format_total_verdict(std::string_view verdict) { return fmt::format("Verdict since `up`: {}\n", verdict); }

}  // namespace peerex
