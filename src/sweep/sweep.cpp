#include "sweep/sweep.h"

#include <fmt/format.h>

#include <deque>
#include <set>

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

std::string get_point_path(int point) {
  return fmt::format("{}/{}.toml", get_scenario_directory_name(BatchKind::kSweep), point);
}

class Sweep {
 public:
  explicit Sweep(SweepOptions options) : options_(std::move(options)), run_(start_batch()) {
    result_ = {options_.plan, SweepResult::parse_document(run_.get_document()).points};
    run_.set_result_source([this] { return result_.format_json(); });
    // The machine on which they ran, or --timeout-s, may have been the cause.
    for (const auto& [point, verdict] : result_.list_verdicts()) {
      if (verdict != Verdict::kNoVerdict) continue;
      result_.points.erase(point);
      run_.mark_unfinished(point);
      run_.remove_scenario_file(get_point_path(point));
    }
    resumed_count_ = static_cast<int>(result_.points.size());
  }

  BatchDocument run_sweep() {
    const SweepPlan& plan = options_.plan;
    const nlohmann::json origin = make_run_origin(plan.scenario_path);
    std::erase_if(outlines_, [&](const PointOutline& outline) { return result_.points.contains(outline.point); });
    expected_count_ = resumed_count_ + static_cast<int>(outlines_.size());
    if (plan.is_bisection) {
      queue_bisection_points();
    } else {
      queue_points(outlines_);
    }
    run_groups();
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
    reject_input_in_batch(plan.scenario_path, options_.batch, BatchKind::kSweep);
    const IndexSet points = shard.select_tasks(plan.count_points());
    // The ends reveal a bad range quickly.
    std::vector<PointOutline> outlines = outline_points({0, plan.count_points() - 1});
    // Any point can name a file, so every shard loads them all. A bisection varies only a number.
    if (!plan.is_bisection) outlines = outline_points(Shard().select_tasks(plan.count_points()).list_indices());
    std::string point_checksums;
    double run_bytes = 0;
    for (const PointOutline& outline : outlines) {
      point_checksums += outline.checksum;
      checksums_[outline.point] = outline.checksum;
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
    return {options_.batch,
            {.kind = BatchKind::kSweep,
             .definition = std::move(definition),
             .task_count = plan.count_points(),
             .results = SweepResult{plan}.format_json()}};
  }

  /// The jobs that are left when every queued point has one become threads.
  void queue_points(std::span<const PointOutline> outlines) {
    unfinished_count_ += static_cast<int>(outlines.size());
    // A bisection's later points replace earlier ones, and need no fewer threads.
    thread_count_ = std::max(thread_count_, options_.batch.job_count / std::max(unfinished_count_, 1));
    std::ranges::move(group_points(outlines, thread_count_), std::back_inserter(groups_));
    tasks_.task_count = static_cast<int>(groups_.size());
  }

  [[nodiscard]] Scenario load_unchanged_point(int point) const {
    return load_member(options_.plan, {point, 0, checksums_.at(point)});
  }

  void queue_bisection_points() {
    const int point_count = options_.plan.count_points();
    std::vector<PointOutline> outlines;
    for (std::size_t known_count = SIZE_MAX;
         std::exchange(known_count, result_.points.size()) != result_.points.size();) {
      for (const int point : select_bisection_points(point_count, result_.list_verdicts())) {
        if (!queued_points_.insert(point).second) continue;
        try {
          outlines.push_back(outline_point(point, options_.plan.load_point(point)));
          checksums_.emplace(point, outlines.back().checksum);
        } catch (const InputError& error) {
          result_.add_point(point, describe_missing_verdict(error.what()));
          run_.mark_finished(point);
        }
      }
    }
    // The ends were loaded at the start, so they reveal an edit of the files since then.
    for (const int point : {0, point_count - 1}) std::ignore = load_unchanged_point(point);
    if (!outlines.empty()) queue_points(outlines);
    expected_count_ =
        std::max(estimate_bisection_points(point_count), static_cast<int>(result_.points.size()) + unfinished_count_);
  }

  void run_groups() {
    // Huge pages stay with a process, and a bisection's groups are added after its first processes have started.
    tasks_.reuses_processes =
        !options_.plan.is_bisection && std::ranges::all_of(groups_, &PointGroup::is_single) && thread_count_ == 1;
    tasks_.count_jobs = [this](int index) { return groups_[index].thread_count; };
    tasks_.run_task = [this](int index, TaskContext& context) {
      // A group has a new process, which knows the points that an earlier attempt has finished.
      PointGroup group = groups_[index];
      std::erase_if(group.members, [&](const auto& member) { return result_.points.contains(member.point); });
      if (!group.members.empty()) run_point_group(options_.plan, group, options_.batch.timeout_s, context);
      return std::string();
    };
    tasks_.on_message = [this](const std::string& text) {
      const BatchJson message = BatchJson::parse(text);
      add_point(message[0], message[1]);
    };
    tasks_.on_result = std::bind_front(&Sweep::finish_group, this);
    tasks_.on_poll = [this] {
      if (options_.plan.is_bisection) queue_bisection_points();
      const auto finished_count = static_cast<int>(result_.points.size());
      options_.batch.on_progress(
          {"points", finished_count, expected_count_,
           static_cast<double>(finished_count - resumed_count_) / (expected_count_ - resumed_count_)});
    };
    run_.run_tasks(tasks_);
  }

  /// A point whose forked process or whose group gave no result runs again by itself to get its own result.
  void finish_group(int index, const TaskResult& result) {
    const PointGroup& group = groups_[index];
    for (const PointGroup::Member& member : group.members) {
      if (result_.points.contains(member.point)) continue;
      // A changed file ends the sweep, and is no result of the point.
      const Scenario scenario = load_member(options_.plan, member);
      if (group.is_single) {
        const char* const failure = result.status == TaskStatus::kTimedOut ? "hung" : "crashed";
        add_point(member.point, describe_missing_verdict(fmt::format("the run {}: {}", failure, result.text)));
      } else {
        groups_.push_back(make_single_group(outline_point(member.point, scenario)));
        ++tasks_.task_count;
      }
    }
  }

  void add_point(int point, const BatchJson& result) {
    // A repeated task sends its messages again.
    if (result_.points.contains(point)) return;
    BatchJson& entry = result_.add_point(point, result);
    run_.mark_finished(point);
    --unfinished_count_;
    if (get_side(get_json_verdict(entry)) == VerdictSide::kPassing && !options_.keeps_all_points) return;
    const std::string path = get_point_path(point);
    const std::string assignments = fmt::to_string(fmt::join(options_.plan.list_assignments(point), ", "));
    run_.write_scenario_file(path, fmt::format("# Point {} of a sweep: {}\n{}", point, make_printable(assignments),
                                               format_scenario(load_unchanged_point(point))));
    entry["scenario"] = path;
  }

  SweepOptions options_;
  /// Of each point's scenario when it was first loaded.
  std::map<int, std::string> checksums_;
  /// The shard's points; empty for a bisection.
  std::vector<PointOutline> outlines_;
  BatchRun run_;
  SweepResult result_;
  std::deque<PointGroup> groups_;
  IsolatedTasks tasks_{.task_count = 0};
  /// Only for a bisection.
  std::set<int> queued_points_;
  int thread_count_ = 1;
  /// Of the queued points.
  int unfinished_count_ = 0;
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
    return format_sweep_html(document, merge.make_origin(result.plan.scenario_path), merge.get_gaps());
  });
}

}  // namespace peerex
