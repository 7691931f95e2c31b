#include "campaign/campaign.h"

#include <chrono>
#include <nlohmann/json.hpp>
#include <numeric>

#include "campaign/campaign_report.h"
#include "campaign/shrinker.h"
#include "core/error.h"
#include "core/parallel_tasks.h"
#include "history/run_origin.h"
#include "physics/station.h"
#include "simulator/runner/run_directory.h"

namespace peerex {
namespace {

constexpr int kMaxShrinkTestCount = 500;
/// Each test that reproduces a hang costs a whole timeout.
constexpr int kMaxHangShrinkTestCount = 12;
constexpr int kValidatedRunCount = 32;
/// A run with 40 units takes about as long as this many others.
constexpr int kOrderedRunsPerJob = 64;

/// Overrides can conflict with a generated setting, so one schedule is not enough to validate them.
void validate_overrides(const CampaignOptions& options) {
  for (int index = 0; !options.overrides.empty() && index < std::min(options.run_count, kValidatedRunCount); ++index) {
    const CampaignSchedule schedule =
        generate_schedule(options.seed, options.first_run_index + index, options.overrides);
    const StationPhysics validated_operating_point(schedule.scenario, 0);
  }
}

/// campaign.json marks the directory as a campaign's, whose entries may be replaced.
FileDescriptor claim_output_directory(const CampaignOptions& options) {
  const std::filesystem::path& directory = options.output_directory;
  FileDescriptor lock = lock_output_directory(directory);
  const bool holds_campaign = exists(directory / "campaign.json");
  if (holds_campaign && !options.replace_existing) {
    throw InputError("output directory {} already holds a campaign; choose another, or pass --force to replace it",
                     directory.string());
  }
  const std::array entries{"failures", "campaign.html"};
  for (const char* const entry : entries) {
    if (holds_campaign || !exists(directory / entry)) continue;
    throw InputError("output directory {} holds no campaign, but a campaign would overwrite its entry {}",
                     directory.string(), entry);
  }
  for (const char* const entry : entries) remove_all(directory / entry);
  replace_file(directory / "campaign.json", format_unfinished_campaign_json(options));
  return lock;
}

void write_failure_file(const CampaignOptions& options, const CampaignFailure& failure,
                        const std::filesystem::path& path, const std::string& scenario_text) {
  std::string message = failure.defect.message;
  std::ranges::replace_if(
      message, [](unsigned char character) { return std::isprint(character) == 0; }, ' ');
  create_directories((options.output_directory / path).parent_path());
  replace_file(options.output_directory / path,
               fmt::format("# Run {} of the campaign with seed {}: {}\n# {}\n{}", failure.run_index, options.seed,
                           failure.defect.cause, message, scenario_text));
}

void add_outcome(const CampaignOptions& options, int run_index, const RunOutcome& outcome, CampaignResult& result) {
  for (const auto& [table, counts] : outcome.counts) {
    for (const auto& [key, count] : counts) result.counts[table][key] += count;
  }
  for (const auto& [name, value] : outcome.maxima) {
    if (!result.maxima.contains(name) || value > result.maxima[name].value) result.maxima[name] = {value, run_index};
  }
  if (outcome.defects.empty()) return;
  const RunDefect& defect = outcome.defects.front();
  if (++result.failure_counts[defect.cause] > options.max_failures_per_cause) return;
  const Scenario scenario = generate_schedule(options.seed, run_index, options.overrides).scenario;
  const std::string file_name = fmt::format("{}-{}.toml", defect.cause, run_index);
  const CampaignFailure failure{.run_index = run_index,
                                .defect = defect,
                                .scenario_path = "failures/" + file_name,
                                .original_path = "failures/original/" + file_name,
                                .original_event_count = scenario.events.size()};
  write_failure_file(options, failure, failure.original_path, format_scenario(scenario));
  result.failures.push_back(failure);
}

/// Returns the task indices of the last runs, longest first, so that all jobs end at about the same time.
std::vector<int> order_last_runs(const CampaignOptions& options) {
  const int count = std::min(options.run_count, kOrderedRunsPerJob * (options.job_count - 1));
  const int first_index = options.run_count - count;
  std::vector<TimeNs> costs(count);
  run_parallel_tasks(count, options.job_count, [&](std::size_t offset) {
    const int run_index = options.first_run_index + first_index + static_cast<int>(offset);
    costs[offset] = estimate_run_cost_ns(options.seed, run_index, options.overrides);
  });
  std::vector<int> indices(count);
  std::iota(indices.begin(), indices.end(), first_index);
  std::ranges::stable_sort(indices, std::greater(), [&](int index) { return costs[index - first_index]; });
  return indices;
}

void run_schedules(const CampaignOptions& options, CampaignResult& result) {
  IsolatedTasks tasks{options.run_count, options.job_count, options.timeout_s};
  tasks.run_task = [&](int index, const Heartbeat& send_heartbeat) {
    const int run_index = options.first_run_index + index;
    return run_schedule(generate_schedule(options.seed, run_index, options.overrides), options.create_node,
                        send_heartbeat);
  };
  tasks.on_result = [&](int index, const TaskResult& task_result) {
    add_outcome(options, options.first_run_index + index, decode_outcome(task_result), result);
  };
  tasks.on_poll = [&, reported_count = 0](int finished_count) mutable {
    if (std::exchange(reported_count, finished_count) != finished_count)
      options.on_progress(CampaignPhase::kRunning, finished_count, options.run_count);
  };
  tasks.select_task = [&, last_runs = order_last_runs(options)](int started_count) {
    const auto offset = started_count - (options.run_count - std::ssize(last_runs));
    return offset < 0 ? started_count : last_runs[offset];
  };
  options.on_progress(CampaignPhase::kRunning, 0, tasks.task_count);
  run_isolated_tasks(tasks);
}

FailingScenario shrink_failure(const CampaignOptions& options, const CampaignFailure& failure,
                               const Heartbeat& send_heartbeat) {
  const CampaignSchedule schedule = generate_schedule(options.seed, failure.run_index, options.overrides);
  const auto find_defect = [&](const Scenario& candidate) {
    std::optional<RunDefect> found;
    IsolatedTasks tasks{.timeout_s = options.timeout_s, .on_poll = [&](int) { send_heartbeat(); }};
    tasks.run_task = [&](int, const Heartbeat& send_run_heartbeat) {
      return run_schedule({candidate, schedule.is_within_premise}, options.create_node, send_run_heartbeat);
    };
    tasks.on_result = [&](int, const TaskResult& task_result) {
      for (const RunOutcome outcome = decode_outcome(task_result); const RunDefect& defect : outcome.defects) {
        if (defect.cause == failure.defect.cause) found = defect;
      }
    };
    run_isolated_tasks(tasks);
    return found;
  };
  return shrink_scenario({schedule.scenario, failure.defect}, find_defect,
                         failure.defect.cause == "hang" ? kMaxHangShrinkTestCount : kMaxShrinkTestCount);
}

void shrink_failures(const CampaignOptions& options, std::vector<CampaignFailure>& failures) {
  IsolatedTasks tasks{static_cast<int>(failures.size()), options.job_count, options.timeout_s};
  tasks.run_task = [&](int index, const Heartbeat& send_heartbeat) {
    const auto [scenario, defect] = shrink_failure(options, failures[index], send_heartbeat);
    return nlohmann::json::array({format_scenario(scenario), defect.message, scenario.events.size()})
        .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  };
  tasks.on_result = [&](int index, const TaskResult& task_result) {
    CampaignFailure& failure = failures[index];
    if (task_result.status == TaskStatus::kCompleted) {
      const nlohmann::json shrunk = nlohmann::json::parse(task_result.text);
      failure.defect.message = shrunk[1];
      failure.event_count = shrunk[2];
      write_failure_file(options, failure, failure.scenario_path, shrunk[0]);
    } else {
      failure.defect.message += "; shrinking failed: " + task_result.text;
      failure.scenario_path = failure.original_path;
      failure.event_count = failure.original_event_count;
    }
    options.on_progress(CampaignPhase::kShrinking, index + 1, tasks.task_count);
  };
  if (!failures.empty()) options.on_progress(CampaignPhase::kShrinking, 0, tasks.task_count);
  run_isolated_tasks(tasks);
}

}  // namespace

std::int64_t CampaignResult::get_count(const std::string& table, const std::string& key) const {
  return counts.contains(table) && counts.at(table).contains(key) ? counts.at(table).at(key) : 0;
}

CampaignResult run_campaign(const CampaignOptions& options) {
  validate_overrides(options);
  const FileDescriptor lock = claim_output_directory(options);
  CampaignResult result;
  const nlohmann::json origin = make_run_origin("");
  const auto start_time = std::chrono::steady_clock::now();
  run_schedules(options, result);
  result.run_wall_s = std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  shrink_failures(options, result.failures);
  replace_file(options.output_directory / "campaign.html", format_campaign_html(options, result, origin));
  replace_file(options.output_directory / "campaign.json", format_campaign_json(options, result));
  return result;
}

}  // namespace peerex
