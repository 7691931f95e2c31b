#include "sweep/sweep.h"

#include <fmt/format.h>

#include <set>

#include "batch/run_queue.h"
#include "checker/checker.h"
#include "core/error.h"
#include "history/checksum.h"
#include "history/run_origin.h"
#include "plugin/library.h"
#include "report/wording.h"
#include "sweep/sweep_report.h"
#include "sweep/sweep_result.h"

namespace peerex {
namespace {

BatchJson describe_missing_verdict(std::string cause) {
  BatchJson result = describe_run_result(make_no_verdict_result(std::move(cause)));
  result["warnings"] = BatchJson::array();
  return result;
}

class Sweep {
 public:
  explicit Sweep(SweepOptions options)
      : options_(std::move(options)),
        source_{.load_scenario = std::bind_front(&SweepPlan::load_point, &options_.plan),
                .scenario_path = options_.plan.scenario_path},
        run_(start_batch()),
        queue_(source_, options_.batch, std::bind_front(&Sweep::add_point, this)) {
    result_ = SweepResult::parse_document(run_.get_document());
    result_.plan = options_.plan;
    run_.set_result_source([this] { return result_.format_json(); });
    run_.repeat_missing_verdicts(result_.points);
    resumed_count_ = static_cast<int>(result_.points.size());
  }

  BatchDocument run_sweep() {
    const SweepPlan& plan = options_.plan;
    const nlohmann::json origin = make_run_origin(plan.scenario_path);
    std::erase_if(outlines_, [&](const RunOutline& outline) { return result_.points.contains(outline.task); });
    expected_count_ = resumed_count_ + static_cast<int>(outlines_.size());
    if (plan.is_bisection) {
      queue_bisection_points();
    } else {
      queue_.add_runs(outlines_);
    }
    queue_.run_tasks(run_, std::bind_front(&Sweep::poll_sweep, this), plan.is_bisection);
    return run_.finish_batch(true, [&](const BatchDocument& document) { return format_sweep_html(document, origin); });
  }

 private:
  BatchRun start_batch() {
    const SweepPlan& plan = options_.plan;
    const Shard& shard = options_.batch.shard;
    if (plan.is_bisection && shard.count > 1)
      throw InputError("--shard {}: a bisection chooses each point from earlier verdicts; use --vary",
                       shard.format_text());
    reject_input_in_batch(plan.scenario_path, options_.batch, BatchKind::kSweep);
    const IndexSet points = shard.select_tasks(plan.count_points());
    // The ends reveal a bad range quickly.
    std::vector<RunOutline> outlines = source_.outline_runs(std::array{0, plan.count_points() - 1}, 1);
    end_outlines_ = outlines;
    // Any point can name a file, so every shard loads them all. A bisection varies only a number.
    if (!plan.is_bisection)
      outlines =
          source_.outline_runs(Shard().select_tasks(plan.count_points()).list_indices(), options_.batch.job_count);
    std::string point_checksums;
    double run_bytes = 0;
    for (const RunOutline& outline : outlines) {
      point_checksums += outline.checksum;
      run_bytes = std::max(run_bytes, outline.run_bytes);
    }
    if (!plan.is_bisection) {
      for (const int point : points.list_indices()) outlines_.push_back(std::move(outlines[point]));
    }
    limit_jobs_by_memory(options_.batch, run_bytes);

    BatchJson definition = plan.format_definition();
    definition.update({{"--keep-all", options_.keeps_all_points},
                       {"program", identify_program()},
                       {"plug-in checksum", compute_checksum_text(list_loaded_checksums())},
                       {"scenario checksum", compute_checksum_text(point_checksums)}});
    return {
        options_.batch,
        {.kind = BatchKind::kSweep,
         .definition = std::move(definition),
         .task_count = plan.count_points(),
         .results = SweepResult{plan, format_scenario(source_.load_unchanged_scenario(0, end_outlines_[0].checksum))}
                        .format_json()}};
  }

  void queue_bisection_points() {
    const int point_count = options_.plan.count_points();
    std::vector<RunOutline> outlines;
    for (std::size_t known_count = SIZE_MAX;
         std::exchange(known_count, result_.points.size()) != result_.points.size();) {
      for (const int point : select_bisection_points(point_count, result_.list_verdicts())) {
        if (!queued_points_.insert(point).second) continue;
        try {
          outlines.push_back(outline_run(point, options_.plan.load_point(point)));
        } catch (const InputError& error) {
          result_.add_point(point, describe_missing_verdict(error.what()));
          run_.mark_finished(point);
        }
      }
    }
    // The ends were loaded at the start, so they reveal an edit of the files since then.
    for (const RunOutline& end : end_outlines_) std::ignore = source_.load_unchanged_scenario(end.task, end.checksum);
    if (!outlines.empty()) queue_.add_runs(outlines);
    expected_count_ = std::max(estimate_bisection_points(point_count),
                               static_cast<int>(result_.points.size()) + queue_.count_pending_runs());
  }

  void poll_sweep() {
    if (options_.plan.is_bisection) queue_bisection_points();
    const auto finished_count = static_cast<int>(result_.points.size());
    options_.batch.on_progress(
        {"points", finished_count, expected_count_,
         static_cast<double>(finished_count - resumed_count_) / (expected_count_ - resumed_count_)});
  }

  void add_point(int point, const BatchJson& result) {
    BatchJson& entry = result_.add_point(point, result);
    run_.mark_finished(point);
    if (get_side(get_json_verdict(entry)) == VerdictSide::kPassing && !options_.keeps_all_points) return;
    const std::string path = run_.get_task_path(point);
    const std::string assignments = fmt::to_string(fmt::join(options_.plan.list_assignments(point), ", "));
    run_.write_scenario_file(path, fmt::format("# Point {} of a sweep: {}\n{}", point, make_printable(assignments),
                                               format_scenario(queue_.load_unchanged_scenario(point))));
    entry["scenario"] = path;
  }

  SweepOptions options_;
  RunSource source_;
  /// The first and the last point.
  std::vector<RunOutline> end_outlines_;
  /// The shard's points; empty for a bisection.
  std::vector<RunOutline> outlines_;
  BatchRun run_;
  SweepResult result_;
  RunQueue queue_;
  /// Only for a bisection.
  std::set<int> queued_points_;
  int resumed_count_ = 0;
  int expected_count_ = 0;
};

}  // namespace

BatchDocument run_sweep(SweepOptions options) { return Sweep(std::move(options)).run_sweep(); }

BatchDocument merge_sweep(const ShardMerge& merge, const BatchOptions& options) {
  SweepResult result = SweepResult::parse_document(merge.get_shards().front().document);
  result.points.clear();
  BatchRun run = merge.start_merged_run(options, result.format_json(), [](const StoredShard& shard) {
    return list_scenario_files(shard.document.results.at("points"));
  });
  for (const StoredShard& shard : merge.get_shards()) {
    for (const BatchJson& entry : shard.document.results.at("points")) result.add_point(entry.at("point"), entry);
  }
  run.set_result_source([&] { return result.format_json(); });
  return run.finish_batch(merge.get_gaps().empty(), [&](const BatchDocument& document) {
    return format_sweep_html(document, merge.make_origin(result.plan.scenario_path), merge.get_gaps());
  });
}

}  // namespace peerex
