#include "campaign/campaign.h"

#include <numeric>

#include "batch/job_memory.h"
#include "campaign/campaign_report.h"
#include "campaign/campaign_tasks.h"
#include "campaign/run_order.h"
#include "core/error.h"
#include "core/parallel_tasks.h"
#include "core/trace.h"
#include "history/checksum.h"
#include "history/run_origin.h"
#include "plugin/library.h"
#include "simulator/runner/memory_run.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

constexpr int kValidatedRunCount = 32;

/// Returns nullopt if the campaign generates its plants.
std::optional<UserPlant> load_user_plant(const CampaignOptions& options) {
  const CampaignDefinition& definition = options.definition;
  const auto is_overridden = [&](std::string_view key) {
    return std::ranges::count(definition.overrides, key, get_override_key) > 0;
  };
  if (definition.scenario_path.empty() && !is_overridden("plant_file")) return std::nullopt;
  UserPlant plant{.scenario = definition.scenario_path.empty()
                                  ? parse_scenario("", definition.overrides)
                                  : load_scenario(definition.scenario_path, definition.overrides),
                  .has_fixed_duration = is_overridden("duration_ms"),
                  .has_fixed_seed = is_overridden("seed"),
                  .has_fixed_start = is_overridden("start"),
                  .has_fixed_operators = is_overridden("operators.rate_per_s")};
  const std::vector<Event> events = std::exchange(plant.scenario.events, {});
  const auto is_joint_request = [](const Event& event) { return is_joint(event.control_mode); };
  if (const auto request = std::ranges::find_if(events, is_joint_request); request != events.end()) {
    plant.scenario.events.push_back(
        {.type = EventType::kSetpoint, .value_pu = request->value_pu, .control_mode = request->control_mode});
  }
  if (!std::ranges::all_of(events, is_joint_request))
    options.batch.on_warning("a campaign replaces the scenario's events with its own; peerex sweep varies them");
  return plant;
}

class Campaign {
 public:
  explicit Campaign(CampaignOptions options)
      : options_(std::move(options)), user_plant_(load_user_plant(options_)), run_(start_batch()) {
    result_ = CampaignResult::parse_json(run_.get_document().results);
    run_.set_result_source([this] { return result_.format_json(run_.get_document().wall_s); });
    // The machine on which they ran, or --timeout-s, may have been the cause.
    for (const int run_index : result_.aborted_runs)
      run_.mark_unfinished(run_index - options_.definition.first_run_index);
    for (const CampaignFailure& failure : result_.remove_aborted_runs()) remove_failure_files(failure);
  }

  BatchDocument run_campaign() {
    const nlohmann::json origin = make_run_origin(options_.definition.scenario_path);
    run_schedules();
    shrink_failures();
    return run_.finish_batch(true,
                             [&](const BatchDocument& document) { return format_campaign_html(document, origin); });
  }

 private:
  [[nodiscard]] const UserPlant* get_user_plant() const { return user_plant_ ? &*user_plant_ : nullptr; }
  [[nodiscard]] CampaignSchedule make_schedule(int run_index) const {
    const CampaignDefinition& definition = options_.definition;
    CampaignSchedule schedule = generate_schedule(definition.seed, run_index, definition.overrides, get_user_plant());
    // Most runs end unsettled, and so without a stability test. A generated unhealthy plant may be unstable.
    schedule.tests_initial_stability =
        run_index == definition.first_run_index && (user_plant_ || schedule.is_plant_healthy);
    schedule.tests_restoration = !options_.create_node && !is_whole_cascade(schedule.scenario) &&
                                 options_.restore_interval > 0 && (run_index + 1) % options_.restore_interval == 0;
    return schedule;
  }

  /// Overrides can conflict with a generated setting, so one schedule is not enough to validate them.
  void validate_schedules() {
    const CampaignDefinition& definition = options_.definition;
    if (definition.overrides.empty() && !user_plant_) return;
    Scenario base_scenario = user_plant_ ? user_plant_->scenario : parse_scenario("", definition.overrides);
    load_plugins(base_scenario, definition.overrides);
    std::vector<double> run_bytes(std::min(definition.run_count, kValidatedRunCount));
    run_parallel_tasks(run_bytes.size(), options_.batch.job_count, [&](std::size_t offset) {
      const Scenario scenario = make_schedule(definition.first_run_index + static_cast<int>(offset)).scenario;
      validate_memory_run(scenario);
      run_bytes[offset] = estimate_run_bytes(scenario);
    });
    limit_jobs_by_memory(options_.batch,
                         std::reduce(run_bytes.begin(), run_bytes.end()) / static_cast<double>(run_bytes.size()));
  }

  BatchRun start_batch() {
    const CampaignDefinition& definition = options_.definition;
    reject_input_in_batch(definition.scenario_path, options_.batch, BatchKind::kCampaign);
    validate_schedules();
    // The first schedule stands for the generator. Its drawn values can hide those of the user's scenario.
    std::string scenario_text = format_scenario(make_schedule(definition.first_run_index).scenario);
    if (user_plant_) {
      // No run uses the file's duration or seed.
      Scenario scenario = user_plant_->scenario;
      scenario.duration_ns = kNever;
      scenario.seed = 0;
      scenario_text += format_scenario(scenario);
    }
    const BatchJson identity{{"--seed", definition.seed},
                             {"--first-run", definition.first_run_index},
                             {"--runs", definition.run_count},
                             {"--set", definition.overrides},
                             {"--max-failures", definition.max_failures_per_cause},
                             {"--restore-interval", options_.restore_interval},
                             {"program", identify_program()},
                             {"plug-in checksum", compute_checksum_text(list_loaded_checksums())},
                             {"scenario checksum", compute_checksum_text(replace_plugin_paths(scenario_text))}};
    CampaignResult result{definition};
    if (user_plant_) result.definition.scenario_text = format_scenario(user_plant_->scenario);
    return {options_.batch,
            {.kind = BatchKind::kCampaign,
             .definition = identity,
             .task_count = definition.run_count,
             .results = result.format_json(0)}};
  }

  void write_failure_file(const CampaignFailure& failure, const std::string& scenario_text) {
    std::string message = failure.defect.message;
    std::ranges::replace_if(
        message, [](unsigned char character) { return std::isprint(character) == 0; }, ' ');
    run_.write_scenario_file(failure.scenario_path,
                             fmt::format("# Run {} of the campaign with seed {}: {}\n# {}\n{}", failure.run_index,
                                         options_.definition.seed, failure.defect.cause, message, scenario_text));
  }

  void remove_failure_files(const CampaignFailure& failure) {
    run_.remove_scenario_file(failure.original_path);
    run_.remove_scenario_file(failure.scenario_path);
  }

  void add_outcome(int run_index, RunOutcome outcome) {
    CampaignResult addition{.counts = std::move(outcome.counts)};
    if (!outcome.figures.is_null())
      addition.first_page.emplace().add_run(fmt::format("run {}", run_index), outcome.figures);
    for (const auto& [name, value] : outcome.maxima) addition.maxima[name] = {value, run_index};
    if (!outcome.defects.empty()) {
      const RunDefect& defect = outcome.defects.front();
      const fs::path path = fmt::format("failures/original/{}-{}.toml", defect.cause, run_index);
      addition.failure_counts[defect.cause] = 1;
      if (defect.cause == kCrashCause || defect.cause == kHangCause) addition.aborted_runs = {run_index};
      addition.failures.push_back({run_index, defect, path, path});
    }
    for (const CampaignFailure& failure : result_.add_runs(addition)) remove_failure_files(failure);
    const auto failure = std::ranges::find(result_.failures, run_index, &CampaignFailure::run_index);
    if (failure == result_.failures.end()) return;
    const Scenario scenario = make_schedule(run_index).scenario;
    failure->event_count = failure->original_event_count = scenario.events.size();
    write_failure_file(*failure, format_scenario(scenario));
  }

  void run_schedules() {
    const CampaignDefinition& definition = options_.definition;
    const int first_run_index = definition.first_run_index;
    const RunOrder order(run_.get_pending_tasks(), options_.batch.job_count, [&](int index) {
      return find_schedule_size(definition.seed, first_run_index + index, definition.overrides, get_user_plant());
    });
    IsolatedTasks tasks{run_.get_pending_tasks().count_indices()};
    tasks.select_task = [&](int started_count) { return order.select_task(started_count); };
    tasks.count_jobs = [&](int index) { return order.get_share(index).thread_count; };
    tasks.run_task = [&](int index, TaskContext& context) {
      trace_event("task_started", index);
      std::string outcome = run_schedule(make_schedule(first_run_index + index), options_.create_node, context.channel,
                                         tasks.count_jobs(index));
      trace_event("task_finished", index);
      return outcome;
    };
    tasks.describe_task = [&](int index) {
      return RemoteTask{encode_schedule_task(make_schedule(first_run_index + index))};
    };
    const auto resumed_count = run_.get_document().finished_tasks.count_indices();
    BatchProgress progress{"runs", resumed_count, resumed_count + tasks.task_count};
    tasks.on_result = [&](int index, const TaskResult& task_result) {
      add_outcome(first_run_index + index, decode_outcome(task_result));
      run_.mark_finished(index);
      ++progress.finished_count;
      progress.work_ratio += order.get_share(index).relative_cost / tasks.task_count;
    };
    tasks.on_poll = [&] { options_.batch.on_progress(progress); };
    run_.run_tasks(tasks);
  }

  void shrink_failures() {
    if (!result_.failures.empty()) run_.save_document();
    std::vector<CampaignFailure*> failures;
    for (CampaignFailure& failure : result_.failures) {
      if (!failure.is_final) failures.push_back(&failure);
    }
    IsolatedTasks tasks{static_cast<int>(failures.size())};
    const auto make_task = [&](int index) {
      return ShrinkTask{make_schedule(failures[index]->run_index), failures[index]->defect, user_plant_.has_value()};
    };
    tasks.run_task = [&](int index, TaskContext& context) {
      return run_shrink_task(make_task(index), options_.create_node, options_.batch.timeout_s, context.channel);
    };
    tasks.describe_task = [&](int index) { return RemoteTask{encode_shrink_task(make_task(index))}; };
    BatchProgress progress{"failures shrunk", 0, tasks.task_count};
    tasks.on_result = [&](int index, const TaskResult& task_result) {
      CampaignFailure& failure = *failures[index];
      if (task_result.status == TaskStatus::kCompleted) {
        const BatchJson shrunk = BatchJson::parse(task_result.text);
        failure.defect.message = shrunk[1];
        failure.event_count = shrunk[2];
        failure.scenario_path = "failures" / failure.original_path.filename();
        write_failure_file(failure, shrunk[0]);
      } else {
        failure.defect.message += "; shrinking failed: " + task_result.text;
      }
      failure.is_final = true;
      progress.work_ratio = static_cast<double>(++progress.finished_count) / tasks.task_count;
    };
    tasks.on_poll = [&] { options_.batch.on_progress(progress); };
    run_.run_tasks(tasks, false);
  }

  CampaignOptions options_;
  std::optional<UserPlant> user_plant_;
  BatchRun run_;
  CampaignResult result_;
};

}  // namespace

BatchDocument run_campaign(CampaignOptions options) { return Campaign(std::move(options)).run_campaign(); }

BatchDocument merge_campaign(const ShardMerge& merge, const BatchOptions& options) {
  const CampaignResult empty_result{CampaignResult::parse_json(merge.get_shards().front().document.results).definition};
  CampaignResult result = empty_result;
  for (const StoredShard& shard : merge.get_shards())
    result.add_runs(CampaignResult::parse_json(shard.document.results));
  BatchRun run = merge.start_merged_run(options, empty_result.format_json(0), [&](const StoredShard& shard) {
    std::vector<fs::path> paths;
    for (const CampaignFailure& failure : result.failures) {
      if (shard.document.finished_tasks.contains(failure.run_index - result.definition.first_run_index))
        paths.insert(paths.end(), {failure.original_path, failure.scenario_path});
    }
    return paths;
  });
  run.set_result_source([&] { return result.format_json(run.get_document().wall_s); });
  return run.finish_batch(merge.get_gaps().empty(), [&](const BatchDocument& document) {
    return format_campaign_html(document, merge.make_origin(result.definition.scenario_path), merge.get_gaps());
  });
}

}  // namespace peerex
