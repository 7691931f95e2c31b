#include "sweep/sweep.h"

#include <fmt/format.h>

#include "checker/checker.h"
#include "core/error.h"
#include "core/parallel_tasks.h"
#include "history/checksum.h"
#include "history/run_origin.h"
#include "plugin/library.h"
#include "report/wording.h"
#include "sweep/group_run.h"
#include "sweep/point_result.h"
#include "sweep/sweep_report.h"
#include "sweep/sweep_result.h"

namespace peerex {
namespace {

BatchJson describe_missing_verdict(std::string cause) {
  BatchJson result = describe_point_result(make_no_verdict_result(std::move(cause)));
  result["warnings"] = BatchJson::array();
  return result;
}

class Sweep {
 public:
  explicit Sweep(SweepOptions options) : options_(std::move(options)), run_(start_batch()) {
    result_ = {options_.plan, SweepResult::parse_document(run_.get_document()).points};
    run_.set_result_source([this] { return result_.format_json(); });
    resumed_count_ = static_cast<int>(result_.points.size());
  }

  BatchDocument run_sweep() {
    const SweepPlan& plan = options_.plan;
    const nlohmann::json origin = make_run_origin(plan.scenario_path);
    if (plan.is_bisection) {
      run_bisection();
    } else {
      expected_count_ = static_cast<int>(outlines_.size());
      run_points(outlines_);
    }
    return run_.finish_batch(true, [&](const BatchDocument& document) { return format_sweep_html(document, origin); });
  }

 private:
  /// Loads the points, which validates them.
  [[nodiscard]] std::vector<PointOutline> outline_points(const std::vector<int>& points) const {
    std::vector<PointOutline> outlines(points.size());
    const auto load_outline = [&](std::size_t index, bool loads_plugins) {
      if (outlines[index].checksum.empty())
        outlines[index] = outline_point(points[index], options_.plan.load_point(points[index], loads_plugins));
    };
    // Threads stop at a point that is invalid or has a new plug-in, which only a single thread may load.
    std::atomic<bool> has_stopped = false;
    run_parallel_tasks(points.size(), options_.batch.job_count, [&](std::size_t index) {
      try {
        if (!has_stopped) load_outline(index, false);
      } catch (const InputError&) {
        has_stopped = true;
      }
    });
    for (std::size_t index = 0; index < points.size(); ++index) load_outline(index, true);
    return outlines;
  }

  BatchRun start_batch() {
    const SweepPlan& plan = options_.plan;
    const Shard& shard = options_.batch.shard;
    if (plan.is_bisection && shard.count > 1)
      throw InputError("--shard {}: a bisection chooses each point from earlier verdicts; use --vary",
                       shard.format_text());
    const IndexSet points = shard.select_tasks(plan.count_points());
    // The ends stand for the scenario's files, and reveal a bad range in every shard.
    const std::vector<PointOutline> ends = outline_points({0, plan.count_points() - 1});
    const std::string plugin_checksum = compute_checksum_text(read_loaded_plugins());
    if (!plan.is_bisection) outlines_ = outline_points(points.list_indices());
    double run_bytes = std::max(ends[0].run_bytes, ends[1].run_bytes);
    for (const PointOutline& outline : outlines_) run_bytes = std::max(run_bytes, outline.run_bytes);
    limit_jobs_by_memory(options_.batch, run_bytes);

    BatchJson definition = plan.format_definition();
    definition.update({{"--keep-all", options_.keeps_all_points},
                       {"program", identify_program()},
                       {"plug-in checksum", plugin_checksum},
                       {"scenario checksum", compute_checksum_text(ends[0].checksum + ends[1].checksum)}});
    return {options_.batch,
            {.kind = BatchKind::kSweep,
             .definition = std::move(definition),
             .task_count = plan.count_points(),
             .results = SweepResult{plan}.format_json()}};
  }

  void run_bisection() {
    const int point_count = options_.plan.count_points();
    for (std::vector<int> points; !(points = select_bisection_points(point_count, result_.list_verdicts())).empty();) {
      expected_count_ =
          std::max(estimate_bisection_points(point_count), static_cast<int>(result_.points.size() + points.size()));
      std::vector<PointOutline> outlines;
      for (const int point : points) {
        try {
          outlines.push_back(outline_point(point, options_.plan.load_point(point)));
        } catch (const InputError& error) {
          result_.add_point(point, describe_missing_verdict(error.what()));
          run_.mark_finished(point);
        }
      }
      run_points(std::move(outlines));
    }
  }

  void run_points(std::vector<PointOutline> outlines) {
    const auto is_finished = [&](const PointOutline& outline) { return result_.points.contains(outline.point); };
    std::erase_if(outlines, is_finished);
    run_groups(group_points(outlines, options_.batch.job_count));
    // A point that crashed or hung in a group, or whose group did, gets its own result by itself.
    std::erase_if(outlines, is_finished);
    std::vector<PointGroup> groups;
    groups.reserve(outlines.size());
    for (const PointOutline& outline : outlines) groups.push_back(make_single_group(outline));
    run_groups(groups);
  }

  void run_groups(const std::vector<PointGroup>& groups) {
    IsolatedTasks tasks{static_cast<int>(groups.size())};
    tasks.run_task = [&](int index, TaskContext& context) {
      run_point_group(options_.plan, groups[index], options_.batch.timeout_s, context);
      return std::string();
    };
    tasks.on_message = [&](const std::string& text) {
      const BatchJson message = BatchJson::parse(text);
      add_point(message[0], message[1]);
    };
    tasks.on_result = [&](int index, const TaskResult& result) {
      const PointGroup::Member& member = groups[index].members.front();
      if (!groups[index].is_single || result_.points.contains(member.point)) return;
      // A changed file ends the sweep, and is no result of the point.
      std::ignore = load_member(options_.plan, member);
      const char* const failure = result.status == TaskStatus::kTimedOut ? "hung" : "crashed";
      add_point(member.point, describe_missing_verdict(fmt::format("the run {}: {}", failure, result.text)));
    };
    tasks.on_poll = [&] {
      const auto finished_count = static_cast<int>(result_.points.size());
      options_.batch.on_progress(
          {"points", finished_count, expected_count_,
           static_cast<double>(finished_count - resumed_count_) / (expected_count_ - resumed_count_)});
    };
    run_.run_tasks(tasks);
  }

  void add_point(int point, const BatchJson& result) {
    BatchJson& entry = result_.add_point(point, result);
    run_.mark_finished(point);
    if (get_side(get_json_verdict(entry)) == VerdictSide::kPassing && !options_.keeps_all_points) return;
    const std::string path = fmt::format("{}/{}.toml", get_scenario_directory_name(BatchKind::kSweep), point);
    const std::string assignments = fmt::to_string(fmt::join(options_.plan.list_assignments(point), ", "));
    run_.write_scenario_file(path, fmt::format("# Point {} of a sweep: {}\n{}", point, make_printable(assignments),
                                               format_scenario(options_.plan.load_point(point))));
    entry["scenario"] = path;
  }

  SweepOptions options_;
  /// The shard's points; empty for a bisection.
  std::vector<PointOutline> outlines_;
  BatchRun run_;
  SweepResult result_;
  int resumed_count_ = 0;
  int expected_count_ = 0;
};

}  // namespace

BatchDocument run_sweep(SweepOptions options) { return Sweep(std::move(options)).run_sweep(); }

BatchDocument merge_sweep(const ShardMerge& merge, const BatchOptions& options) {
  SweepResult result{SweepPlan::parse_document(merge.get_shards().front().document)};
  BatchRun run = merge.start_merged_run(options, result.format_json(), [](const StoredShard& shard) {
    std::vector<std::filesystem::path> paths;
    for (const BatchJson& entry : shard.document.results.at("points")) {
      if (entry.contains("scenario")) paths.emplace_back(entry["scenario"].get<std::string>());
    }
    return paths;
  });
  for (const StoredShard& shard : merge.get_shards()) {
    for (const BatchJson& entry : shard.document.results.at("points")) result.add_point(entry.at("point"), entry);
  }
  run.set_result_source([&] { return result.format_json(); });
  return run.finish_batch(merge.get_gaps().empty(), [&](const BatchDocument& document) {
    return format_sweep_html(document, make_run_origin(result.plan.scenario_path), merge.get_gaps());
  });
}

}  // namespace peerex
