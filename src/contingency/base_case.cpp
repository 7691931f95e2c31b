#include "contingency/base_case.h"

#include <fmt/core.h>

#include "batch/job_memory.h"
#include "batch/run_result.h"
#include "config/record_time_limit.h"
#include "config/table_writer.h"
#include "contingency/case_result.h"
#include "simulator/runner/memory_run.h"

namespace peerex {
namespace {

/// The sensors of all units trigger on one disturbance within this time.
constexpr TimeNs kTriggerSpreadNs = 200 * kMillisecond;
/// From a trigger to the first chunk: the sensors' agreement, their offer and the archives' first round of credits.
constexpr Cycle kUploadDelayCycleCount = 11;

std::optional<TimeInterval> find_dump(const CheckResult& result, const PlantConfig& plant) {
  std::vector<RecordOutcome> records = result.records;
  std::ranges::sort(records, {}, &RecordOutcome::trigger_ns);
  std::span<const RecordOutcome> largest;
  for (auto first = records.begin(); first != records.end(); ++first) {
    const auto last =
        std::ranges::upper_bound(records, first->trigger_ns + kTriggerSpreadNs, {}, &RecordOutcome::trigger_ns);
    if (last - first > std::ssize(largest)) largest = {first, last};
  }
  if (largest.empty()) return std::nullopt;
  const TimeNs trigger_ns = largest.front().trigger_ns;
  TimeNs end_ns = std::min(std::ranges::max(largest, {}, &RecordOutcome::end_ns).end_ns, result.duration_ns);
  const TimeNs start_ns = trigger_ns + kUploadDelayCycleCount * from_us(plant.timing.cycle_us);
  if (start_ns >= end_ns) return TimeInterval{trigger_ns, end_ns};
  // A failure that starts too early lasts into the burst, and one that starts too late misses it.
  for (int station = 0; station < plant.station_count; ++station) {
    const PlantConfig& design = plant.get_station(station);
    const std::int64_t record_count = std::min<std::int64_t>(ceil_div(std::ssize(largest), plant.station_count),
                                                             std::ssize(design.units) * design.layout.sensors_per_unit);
    end_ns = std::min(end_ns, start_ns + compute_min_burst_duration_ns(design, trigger_ns, record_count));
  }
  return TimeInterval{start_ns, end_ns};
}

BatchJson describe_base_run(const Scenario& scenario, int job_count, TaskChannel& channel) {
  RunOptions options{.job_count = job_count};
  std::vector<std::string> warnings;
  options.on_warning = [&](const std::string& text) { warnings.push_back(shorten_warning(text)); };
  options.simulation.on_cycle = [&](SimulationControl&) { channel.send_heartbeat(); };
  const MemoryRun run(scenario, options);
  const CheckResult& result = run.get_result();
  BatchJson description{{"result", describe_case_run(result, scenario.plant)}, {"occurrences", BatchJson::array()}};
  description["result"]["warnings"] = warnings;
  for (int station = 0; station < scenario.plant.station_count; ++station) {
    const StoredRun& stored_run = run.get_station(station).get_stored_run();
    for (const auto& [event, interval] : read_event_spans(stored_run)) {
      description["occurrences"].push_back(
          {station, event - stored_run.get_scenario().events.data(), interval.start_ns, interval.end_ns});
    }
    if (scenario.plant.station_count == 1) continue;
    PlantConfig plant = scenario.plant.get_station(station);
    plant.station_count = 1;
    const std::optional<TimeInterval> dump = find_dump(run.get_station(station).get_result(), plant);
    description["station_dumps"].push_back(dump ? BatchJson{dump->start_ns, dump->end_ns} : BatchJson());
  }
  TimeNs in_service_ns = 0;
  for (const UnitAssessment& unit : result.units) {
    if (unit.in_service_ns != kNever) in_service_ns = std::max(in_service_ns, unit.in_service_ns);
  }
  description["in_service_ns"] = in_service_ns;
  if (const std::optional<TimeInterval> dump = find_dump(result, scenario.plant))
    description["dump"] = {dump->start_ns, dump->end_ns};
  return description;
}

BaseCase run_base_scenario(Scenario scenario, const BatchOptions& options) {
  std::ignore = count_fitting_jobs(estimate_run_bytes(scenario), 1);
  BatchJson description;
  IsolatedTasks tasks{.timeout_s = options.timeout_s};
  tasks.run_task = [&](int, TaskContext& context) {
    return format_json_line(describe_base_run(scenario, options.job_count, context.channel));
  };
  tasks.on_result = [&](int, const TaskResult& result) {
    if (result.status != TaskStatus::kCompleted)
      throw std::runtime_error("the run without a failure gave no result: " + result.text);
    description = BatchJson::parse(result.text);
  };
  run_isolated_tasks(tasks);

  BaseCase base{std::move(scenario), description["result"], {}, description["in_service_ns"]};
  for (const BatchJson& occurrence : description["occurrences"])
    base.occurrences.push_back({occurrence[0], occurrence[1], {occurrence[2], occurrence[3]}});
  std::ranges::stable_sort(base.occurrences, {}, [](const auto& occurrence) { return occurrence.interval.start_ns; });
  for (int station = 0; station < base.scenario.plant.station_count; ++station)
    base.stations.push_back(get_station_scenario(base.scenario, station));
  if (description.contains("dump")) base.dump = {description["dump"][0], description["dump"][1]};
  for (const BatchJson& dump : description["station_dumps"])
    base.station_dumps.push_back(dump.is_null() ? std::nullopt : std::optional(TimeInterval{dump[0], dump[1]}));
  return base;
}

std::pair<Verdict, std::optional<Consequence>> get_severity(const BaseCase& base) {
  return {get_json_verdict(base.result), parse_enum<Consequence>(base.result.at("consequence").get<std::string>())};
}

}  // namespace

std::vector<EventSpan> BaseCase::list_spans(std::optional<int> station) const {
  std::vector<EventSpan> spans;
  for (const auto& [own_station, event_index, interval] : occurrences) {
    if (own_station == station.value_or(own_station))
      spans.push_back({&stations[own_station].events.at(event_index), interval});
  }
  return spans;
}

ScenarioTask set_task_duration(ScenarioTask task, TimeNs duration_ns) {
  // The user's own duration stays, because the events are validated against it.
  const std::string assignment = "duration_ms=" + format_toml_time_ms(duration_ns);
  std::erase(task.overrides, assignment);
  task.overrides.push_back(assignment);
  return task;
}

BaseCase run_base_case(const ScenarioTask& task, const BatchOptions& options) {
  BaseCase worst = run_base_scenario(task.load_scenario(true), options);
  if (!worst.result[kNeedsLongerRunKey]) return worst;
  const TimeNs full_duration_ns = worst.scenario.duration_ns;
  for (std::optional<TimeNs> duration_ns = full_duration_ns;
       (duration_ns = extend_duration(*duration_ns, full_duration_ns));) {
    BaseCase longer = run_base_scenario(set_task_duration(task, *duration_ns).load_scenario(true), options);
    if (!longer.result[kNeedsLongerRunKey]) return longer;
    if (get_severity(longer) > get_severity(worst)) worst = std::move(longer);
  }
  return worst;
}

}  // namespace peerex
