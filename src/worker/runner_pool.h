#pragma once

#include <map>
#include <set>

#include "batch/task_process.h"
#include "core/temporary_directory.h"
#include "queue/job_protocol.h"

namespace peerex {

/// A worker's runners and their files. A runner stays after its task, so that the next task of its job finds a warm
/// heap or a shared beginning that has already run.
class RunnerPool {
 public:
  struct Events {
    /// By the number that start_task() got.
    std::vector<std::pair<int, TaskResult>> results;
    /// By job id: why a runner cannot run the job. Its tasks get no result.
    std::map<std::string, std::string> refusals;
  };

  /// Creates a private directory in `parent_directory`. `max_idle_count` runners without a task are kept.
  RunnerPool(const std::filesystem::path& parent_directory, int max_idle_count);

  [[nodiscard]] bool has_job(const std::string& job_id) const { return inputs_numbers_.contains(job_id); }
  void add_job(const std::string& job_id, std::string_view inputs);
  /// Kills the job's tasks.
  void remove_job(const std::string& job_id);

  /// Returns whether the memory holds another task of `job`. It ends idle runners if that helps.
  [[nodiscard]] bool reserve_memory(const JobAnnouncement& job);
  [[nodiscard]] int allocate_number() { return ++serial_number_; }
  /// Requires has_job(), and a `number` from allocate_number().
  void start_task(int number, const JobAnnouncement& job, const TaskHeader& header, std::string_view body);
  [[nodiscard]] Events poll_runners(std::chrono::milliseconds max_wait_time);

 private:
  struct Runner {
    std::string job_id;
    double run_bytes = 0;
    /// Those of its latest task.
    int group = -1;
    std::int64_t divergence_ns = 0;
    int last_task_number = 0;
    std::set<int> task_numbers;
    std::list<TaskProcess>::iterator process;
  };

  void write_input(int number, std::string_view content);
  [[nodiscard]] Runner* find_runner(const std::string& job_id, const TaskHeader& header);
  Runner& start_runner(const JobAnnouncement& job);
  void remove_runners(const std::function<bool(const Runner&)>& is_removed);
  /// Ends the runner that has been idle longest, if more than `max_idle_count` are.
  bool remove_idle_runner(int max_idle_count);

  TemporaryDirectory directory_;
  int max_idle_count_;
  int serial_number_ = 0;
  std::map<std::string, int> inputs_numbers_;
  /// By serial number.
  std::map<int, Runner> runners_;
  std::list<TaskProcess> processes_;
};

}  // namespace peerex
