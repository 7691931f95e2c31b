#include "batch/isolated_tasks.h"

#include <gmock/gmock.h>

#include <csignal>
#include <map>
#include <thread>

#include "core/shared_memory.h"

namespace peerex {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using enum TaskStatus;

TEST(IsolatedTasks, ReportCrashesAndHangsThatRepeat) {
  std::vector<TaskResult> results(5);
  IsolatedTasks tasks{.task_count = 5, .job_count = 3, .timeout_s = 2};
  tasks.run_task = [](int index, TaskContext& context) {
    if (index == 0) pause();
    if (index == 1) std::abort();
    if (index == 2) throw std::runtime_error("injected error");
    for (int count = 0; index == 3 && count < 25; ++count) {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      context.channel.send_heartbeat();
    }
    return std::string(200'000, 'x');
  };
  tasks.on_result = [&](int index, const TaskResult& result) { results[index] = result; };
  run_isolated_tasks(tasks);
  const auto is_complete = FieldsAre(kCompleted, testing::SizeIs(200'000), false);
  EXPECT_THAT(results, ElementsAre(FieldsAre(kTimedOut, HasSubstr("2 s"), false), FieldsAre(kCrashed, "Aborted", false),
                                   FieldsAre(kCrashed, HasSubstr("injected error"), false), is_complete, is_complete));
}

TEST(IsolatedTasks, RepeatATaskWhoseProcessIsKilledOrStoppedOrCrashesOnce) {
  const std::vector<std::vector<int>> signals_by_task{{SIGKILL, SIGKILL, SIGTERM, SIGKILL},
                                                      {SIGSTOP, SIGSTOP},
                                                      {SIGKILL, SIGABRT},
                                                      std::vector(kMaxInterruptionCount, SIGKILL)};
  const SharedMemory attempt_counts(signals_by_task.size() * sizeof(std::size_t));
  std::multimap<int, TaskResult> results;
  IsolatedTasks tasks{.task_count = 4, .job_count = 2, .timeout_s = 2};
  tasks.run_task = [&](int index, TaskContext&) {
    const std::size_t attempt = attempt_counts.get_pointer<std::size_t>()[index]++;
    if (attempt < signals_by_task[index].size()) raise(signals_by_task[index][attempt]);
    return std::to_string(attempt);
  };
  tasks.on_result = [&](int index, const TaskResult& result) { results.emplace(index, result); };
  run_isolated_tasks(tasks);
  using testing::Pair;
  EXPECT_THAT(
      results,
      ElementsAre(Pair(0, FieldsAre(kCompleted, "4", false)), Pair(1, FieldsAre(kCompleted, "2", false)),
                  Pair(2, FieldsAre(kCompleted, "2", false)), Pair(3, FieldsAre(kInterrupted, "Killed", false))));
}

TEST(IsolatedTasks, TakeALackOfResourcesForAnInterruption) {
  std::vector<TaskResult> results(2);
  IsolatedTasks tasks{.task_count = 2, .timeout_s = 60};
  tasks.run_task = [](int index, TaskContext&) -> std::string {
    if (index == 0) throw std::bad_alloc();
    throw std::system_error(EMFILE, std::generic_category(), "open");
  };
  tasks.on_result = [&](int index, const TaskResult& result) { results[index] = result; };
  run_isolated_tasks(tasks);
  EXPECT_THAT(results, ElementsAre(FieldsAre(kInterrupted, HasSubstr("bad_alloc"), true),
                                   FieldsAre(kInterrupted, HasSubstr("Too many open files"), true)));
}

TEST(ForkedTasks, ContinueFromTheStateOfTheirParentAndFailAlone) {
  std::vector<std::string> messages;
  IsolatedTasks tasks{.task_count = 1, .job_count = 3, .timeout_s = 600};
  tasks.run_task = [](int, TaskContext& context) {
    ForkedTasks forked_tasks(context, 600, [&](int index, const TaskResult& result) {
      context.channel.send_message(std::to_string(index) + ": " + result.text);
    });
    std::string state = "state";
    for (int index = 0; index < 5; ++index, state += '+') {
      if (!forked_tasks.fork_task(index)) continue;
      if (index == 1) raise(SIGKILL);
      if (index == 2) throw std::runtime_error("injected error");
      context.channel.exit_with_result(state);
    }
    forked_tasks.wait_for_tasks();
    return std::to_string(context.job_share);
  };
  tasks.on_message = [&](const std::string& text) { messages.push_back(text); };
  tasks.on_result = [&](int, const TaskResult& result) { messages.push_back("jobs " + result.text); };
  run_isolated_tasks(tasks);
  EXPECT_THAT(messages, testing::UnorderedElementsAre("0: state", "1: Killed", "2: exit status 1: injected error",
                                                      "3: state+++", "4: state++++", "jobs 3"));
}

}  // namespace
}  // namespace peerex
