#include "contingency/contingency.h"

#include <fmt/core.h>

#include "batch/job_memory.h"
#include "batch/run_queue.h"
#include "contingency/case_result.h"
#include "contingency/contingency_report.h"
#include "contingency/study_planner.h"
#include "contingency/study_result.h"
#include "history/checksum.h"
#include "history/run_origin.h"
#include "plugin/library.h"
#include "report/csv_writer.h"
#include "report/wording.h"

namespace peerex {
namespace {

constexpr BatchKind kKind = BatchKind::kContingency;

std::string get_case_name(int index) { return fmt::format("case-{}", index); }

StudyPlan plan_and_warn(const StudyDefinition& definition, const BatchOptions& options) {
  StudyPlan plan = make_study_plan(definition, options);
  for (const std::string& warning : plan.warnings) options.on_warning(make_printable(warning));
  return plan;
}

BatchDocument finish_study(BatchRun& run, const StudyResult& result, const BatchOptions& options,
                           const nlohmann::json& origin, const std::vector<std::string>& gaps) {
  replace_file(get_csv_path(options.output_directory, kKind), result.format_csv());
  return run.finish_batch(
      gaps.empty(), [&](const BatchDocument& document) { return format_contingency_html(document, origin, gaps); });
}

class Study {
 public:
  Study(const StudyDefinition& definition, BatchOptions options)
      : options_(std::move(options)),
        plan_(plan_and_warn(definition, options_)),
        source_{std::bind_front(&Study::load_case, this),
                [this](const CheckResult& result) { return describe_case_run(result, plan_.base.scenario.plant); },
                kKind, definition.base_task.scenario_path},
        run_(start_batch()),
        result_(StudyResult::parse_document(run_.get_document())),
        queue_(source_, options_, std::bind_front(&Study::add_case, this)) {
    run_.set_result_source([this] { return result_.format_json(); });
    run_.repeat_missing_verdicts(result_.cases);
  }

  /// The cases that need a longer run get it together, in a further round, so that they share their beginnings too.
  BatchDocument run_study() {
    const nlohmann::json origin = make_run_origin(source_.scenario_path);
    std::vector<int> indices = run_.get_pending_tasks().list_indices();
    const auto resumed_count = static_cast<int>(result_.cases.size());
    const auto pending_count = static_cast<int>(indices.size());
    for (; !indices.empty(); indices = std::exchange(extended_indices_, {})) {
      std::ranges::sort(indices);
      queue_.add_runs(outline_cases(indices));
      queue_.run_tasks(run_, [&] {
        const auto finished_count = static_cast<int>(result_.cases.size());
        options_.on_progress({"cases", finished_count, resumed_count + pending_count, estimate_work_ratio()});
      });
    }
    return finish_study(run_, result_, options_, origin, {});
  }

 private:
  BatchRun start_batch() {
    const StudyDefinition& definition = plan_.definition;
    limit_jobs_by_memory(options_, estimate_run_bytes(plan_.base.scenario));
    BatchJson moments = BatchJson::array();
    for (const TimeNs start_ns : definition.moments_ns) moments.push_back(make_time_ms(start_ns));
    const BatchJson identity{
        {"--set", definition.base_task.overrides},
        {"--at-ms", moments},
        {"--failure-ms", definition.failure_ms},
        {"--extended", definition.is_extended},
        {"--pairs", definition.has_pairs},
        {"--keep-all", definition.keeps_all_cases},
        {"program", identify_program()},
        {"plug-in checksum", compute_checksum_text(list_loaded_checksums())},
        {"scenario checksum", compute_checksum_text(replace_plugin_paths(format_scenario(plan_.base.scenario)))},
        {"input checksum", plan_.input_checksum},
        {"base case digest", plan_.base.result.at("digest")}};
    return {options_,
            {.kind = kKind,
             .definition = identity,
             .task_count = plan_.count_cases(),
             .results = StudyResult{describe_study(plan_)}.format_json()}};
  }

  [[nodiscard]] TimeNs get_duration_ns(int index) const {
    const auto extended = result_.extended_durations_ns.find(index);
    return extended == result_.extended_durations_ns.end() ? plan_.get_moment(index).duration_ns : extended->second;
  }

  [[nodiscard]] Scenario load_case(int index, bool loads_plugins) const {
    return plan_.make_task(index, get_duration_ns(index)).load_scenario(loads_plugins);
  }

  [[nodiscard]] std::vector<RunOutline> outline_cases(std::span<const int> indices) {
    std::vector<RunOutline> outlines = source_.outline_runs(indices, options_.job_count);
    // The base case reveals an edit of the files since the study began.
    RunSource base_source = source_;
    base_source.load_scenario = [this](int, bool loads_plugins) {
      return set_task_duration(plan_.definition.base_task, plan_.base.scenario.duration_ns)
          .load_scenario(loads_plugins);
    };
    std::ignore = base_source.load_unchanged_scenario(0, run_.get_document().definition.at("scenario checksum"));
    for (const int index : indices) queued_work_ns_ += estimate_work_ns(index);
    return outlines;
  }

  /// A case costs the plant time after its fork.
  [[nodiscard]] TimeNs estimate_work_ns(int index) const {
    return get_duration_ns(index) - plan_.get_moment(index).start_ns;
  }
  [[nodiscard]] double estimate_work_ratio() const {
    return static_cast<double>(finished_work_ns_) / static_cast<double>(queued_work_ns_);
  }

  /// Returns false if the case has had its longest run, or if the base case shows that a longer one would not help.
  bool extend_case(int index) {
    const TimeNs full_duration_ns = std::max(plan_.base.scenario.duration_ns, plan_.get_moment(index).duration_ns);
    const std::optional<TimeNs> duration_ns = extend_duration(get_duration_ns(index), full_duration_ns);
    if (!duration_ns || plan_.base.result.at(kNeedsLongerRunKey)) return false;
    result_.extended_durations_ns[index] = *duration_ns;
    extended_indices_.push_back(index);
    return true;
  }

  void add_case(int index, BatchJson run) {
    finished_work_ns_ += estimate_work_ns(index);
    if (run[kNeedsLongerRunKey] && extend_case(index)) return;
    run.erase(kNeedsLongerRunKey);
    BatchJson entry = plan_.describe_case(index);
    entry.update(run);
    add_case_margin(plan_.base.result, entry);
    add_repetition(plan_.make_task(index, get_duration_ns(index)), get_case_name(index), get_duration_ns(index), entry);
    if (get_json_verdict(entry) != Verdict::kPass || plan_.definition.keeps_all_cases) {
      const std::string path = run_.get_task_path(index);
      run_.write_scenario_file(path, fmt::format("# Case {} of a contingency study: {}\n{}", index,
                                                 make_printable(describe_case_name(entry)),
                                                 format_scenario(queue_.load_unchanged_scenario(index))));
      entry["scenario"] = path;
    }
    result_.cases[index] = std::move(entry);
    result_.extended_durations_ns.erase(index);
    run_.mark_finished(index);
  }

  BatchOptions options_;
  StudyPlan plan_;
  RunSource source_;
  BatchRun run_;
  StudyResult result_;
  RunQueue queue_;
  /// The cases of the next round.
  std::vector<int> extended_indices_;
  TimeNs queued_work_ns_ = 0;
  TimeNs finished_work_ns_ = 0;
};

}  // namespace

BatchDocument run_contingency(const StudyDefinition& definition, const BatchOptions& options) {
  reject_input_in_batch(definition.base_task.scenario_path, options, kKind);
  return Study(definition, options).run_study();
}

std::string format_case_list(const StudyDefinition& definition, const BatchOptions& options) {
  const StudyPlan plan = plan_and_warn(definition, options);
  CsvWriter writer;
  writer.add_row("case", "type", "target", "direction", "moment", "at_ms", "class_size");
  for (const int index : options.shard.select_tasks(plan.count_cases()).list_indices()) {
    const BatchJson entry = plan.describe_case(index);
    writer.add_row(index, entry.value("type", ""), entry.value("target", ""), entry.value("direction", ""),
                   plan.get_moment(index).name, to_ms(plan.get_moment(index).start_ns),
                   plan.get_contingency(index).class_size);
  }
  return std::string(writer.get_text());
}

BatchDocument merge_contingency(const ShardMerge& merge, const BatchOptions& options) {
  StudyResult result{merge.get_shards().front().document.results.at("study")};
  BatchRun run = merge.start_merged_run(options, result.format_json(), [](const StoredShard& shard) {
    return list_scenario_files(shard.document.results.at("cases"));
  });
  for (const StoredShard& shard : merge.get_shards()) {
    StudyResult part = StudyResult::parse_document(shard.document);
    result.cases.merge(part.cases);
    result.extended_durations_ns.merge(part.extended_durations_ns);
  }
  run.set_result_source([&] { return result.format_json(); });
  return finish_study(run, result, options, merge.make_origin(result.study.at("scenario")), merge.get_gaps());
}

}  // namespace peerex
