#include "batch/group_run.h"

#include "batch/job_memory.h"
#include "core/error.h"
#include "simulator/runner/memory_run.h"

namespace peerex {
namespace {

class GroupRun {
 public:
  GroupRun(const RunSource& source, const RunGroup& group, int timeout_s, TaskContext& context)
      : source_(source),
        group_(group),
        context_(context),
        forked_tasks_(context, timeout_s,
                      [&context](int, const TaskResult& result) {
                        if (result.status == TaskStatus::kCompleted) context.channel.send_message(result.text);
                      }),
        scenario_(load_member(group.members.front())) {
    if (group.is_single) task_ = group.members.front().task;
    options_.job_count = group.thread_count;
    options_.simulation.is_event_postponed = group.is_event_postponed;
    options_.simulation.on_cycle = std::bind_front(&GroupRun::fork_due_runs, this);
    options_.on_warning = [this](const std::string& text) { warnings_.push_back(shorten_warning(text)); };
  }

  void run_members() {
    const MemoryRun run(scenario_, options_);
    BatchJson result = source_.describe_run(run.get_result());
    result["warnings"] = warnings_;
    const std::string text = format_json_line(BatchJson::array({task_.value(), std::move(result)}));
    if (is_forked_) context_.channel.exit_with_result(text);
    context_.channel.send_message(text);
    forked_tasks_.wait_for_tasks();
  }

 private:
  [[nodiscard]] Scenario load_member(const RunGroup::Member& member) const {
    return source_.load_unchanged_scenario(member.task, member.checksum);
  }

  /// A member is due if the next callback would be too late for it.
  void fork_due_runs(SimulationControl& control) {
    forked_tasks_.poll_tasks();
    const Cycle lead_cycle_count = options_.simulation.callback_interval_cycles + kEventLeadCycleCount;
    const TimeNs limit_ns = control.get_time_ns() + lead_cycle_count * from_us(scenario_.plant.timing.cycle_us);
    while (!task_ && group_.members[next_member_].divergence_ns < limit_ns) {
      const RunGroup::Member& member = group_.members[next_member_++];
      is_forked_ = next_member_ < group_.members.size() && forked_tasks_.fork_task(member.task);
      if (is_forked_ || next_member_ == group_.members.size()) continue_as_member(member, control);
    }
  }

  void continue_as_member(const RunGroup::Member& member, SimulationControl& control) {
    check_invariant(control.find_injection_time_ns() <= member.divergence_ns, "a run was forked after its first event");
    task_ = member.task;
    scenario_.events = load_member(member).events;
    for (std::uint32_t index = 0; index < scenario_.events.size(); ++index) {
      if (group_.is_event_postponed[index]) control.schedule_postponed_event(index);
    }
  }

  const RunSource& source_;
  const RunGroup& group_;
  TaskContext& context_;
  ForkedTasks forked_tasks_;
  Scenario scenario_;
  RunOptions options_;
  std::vector<std::string> warnings_;
  std::size_t next_member_ = 0;
  /// Absent while this process runs the shared beginning.
  std::optional<int> task_;
  bool is_forked_ = false;
};

}  // namespace

void run_group(const RunSource& source, const RunGroup& group, int timeout_s, TaskContext& context) {
  if (!group.is_single) use_huge_pages();
  GroupRun(source, group, timeout_s, context).run_members();
}

}  // namespace peerex
