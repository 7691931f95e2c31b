#include "sweep/group_run.h"

#include <sstream>

#include "batch/job_memory.h"
#include "core/error.h"
#include "simulator/runner/memory_run.h"
#include "sweep/point_result.h"

namespace peerex {
namespace {

/// A warning's first line can introduce a long list, of which this keeps the first entry.
std::string join_lines(const std::string& text) {
  std::istringstream lines(text);
  std::string first_line;
  std::string second_line;
  getline(getline(lines, first_line) >> std::ws, second_line);
  return second_line.empty() ? first_line : first_line + " " + second_line;
}

class GroupRun {
 public:
  GroupRun(const SweepPlan& plan, const PointGroup& group, int timeout_s, TaskContext& context)
      : plan_(plan),
        group_(group),
        context_(context),
        forked_tasks_(context, timeout_s,
                      [&context](int, const TaskResult& result) {
                        if (result.status == TaskStatus::kCompleted) context.channel.send_message(result.text);
                      }),
        scenario_(load_member(plan, group.members.front())) {
    if (group.is_single) point_ = group.members.front().point;
    options_.job_count = group.thread_count;
    options_.simulation.is_event_postponed = group.is_event_postponed;
    options_.simulation.on_cycle = std::bind_front(&GroupRun::fork_due_points, this);
    options_.on_warning = [this](const std::string& text) { warnings_.push_back(join_lines(text)); };
  }

  void run_group() {
    const MemoryRun run(scenario_, options_);
    BatchJson result = describe_point_result(run.get_result());
    result["warnings"] = warnings_;
    const std::string text = format_json_line(BatchJson::array({point_.value(), std::move(result)}));
    if (is_forked_) context_.channel.exit_with_result(text);
    context_.channel.send_message(text);
    forked_tasks_.wait_for_tasks();
  }

 private:
  /// A point is due if the next callback would be too late for it.
  void fork_due_points(SimulationControl& control) {
    forked_tasks_.poll_tasks();
    const Cycle lead_cycle_count = options_.simulation.callback_interval_cycles + kEventLeadCycleCount;
    const TimeNs limit_ns = control.get_time_ns() + lead_cycle_count * from_us(scenario_.plant.timing.cycle_us);
    while (!point_ && group_.members[next_member_].divergence_ns < limit_ns) {
      const PointGroup::Member& member = group_.members[next_member_++];
      is_forked_ = next_member_ < group_.members.size() && forked_tasks_.fork_task(member.point);
      if (is_forked_ || next_member_ == group_.members.size()) continue_as_point(member, control);
    }
  }

  void continue_as_point(const PointGroup::Member& member, SimulationControl& control) {
    check_invariant(control.find_injection_time_ns() <= member.divergence_ns,
                    "a point was forked after its first event");
    point_ = member.point;
    scenario_.events = load_member(plan_, member).events;
    for (std::uint32_t index = 0; index < scenario_.events.size(); ++index) {
      if (group_.is_event_postponed[index]) control.schedule_postponed_event(index);
    }
  }

  const SweepPlan& plan_;
  const PointGroup& group_;
  TaskContext& context_;
  ForkedTasks forked_tasks_;
  Scenario scenario_;
  RunOptions options_;
  std::vector<std::string> warnings_;
  std::size_t next_member_ = 0;
  /// Absent while this process runs the shared beginning.
  std::optional<int> point_;
  bool is_forked_ = false;
};

}  // namespace

void run_point_group(const SweepPlan& plan, const PointGroup& group, int timeout_s, TaskContext& context) {
  if (!group.is_single) use_huge_pages();
  GroupRun(plan, group, timeout_s, context).run_group();
}

}  // namespace peerex
