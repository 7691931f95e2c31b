#include "worker/runner_pool.h"

#include <fcntl.h>
#include <unistd.h>

#include "core/cpus.h"
#include "plugin/library.h"
#include "worker/runner.h"

namespace peerex {

RunnerPool::RunnerPool(const std::filesystem::path& parent_directory, int max_idle_count)
    : directory_(parent_directory), max_idle_count_(max_idle_count) {}

void RunnerPool::write_input(int number, std::string_view content) {
  const std::filesystem::path path = get_input_path(directory_.get_path(), number);
  try {
    write_at(open_file(path, O_WRONLY | O_CREAT | O_EXCL), 0, std::as_bytes(std::span(content)),
             "cannot write " + path.string());
  } catch (const std::system_error&) {
    remove(path);
    throw;
  }
}

void RunnerPool::add_job(const std::string& job_id, std::string_view inputs) {
  const int number = allocate_number();
  write_input(number, inputs);
  inputs_numbers_[job_id] = number;
}

void RunnerPool::remove_job(const std::string& job_id) {
  remove_runners([&](const Runner& runner) { return runner.job_id == job_id; });
  if (const auto inputs = inputs_numbers_.extract(job_id))
    remove(get_input_path(directory_.get_path(), inputs.mapped()));
}

void RunnerPool::remove_runners(const std::function<bool(const Runner&)>& is_removed) {
  std::erase_if(runners_, [&](const auto& entry) {
    const Runner& runner = entry.second;
    if (!is_removed(runner)) return false;
    processes_.erase(runner.process);
    for (const int number : runner.task_numbers) remove(get_input_path(directory_.get_path(), number));
    return true;
  });
}

bool RunnerPool::remove_idle_runner(int max_idle_count) {
  std::set<int> last_task_numbers;
  for (const auto& [number, runner] : runners_) {
    if (runner.task_numbers.empty()) last_task_numbers.insert(runner.last_task_number);
  }
  if (std::ssize(last_task_numbers) <= max_idle_count) return false;
  remove_runners([&](const Runner& runner) { return runner.last_task_number == *last_task_numbers.begin(); });
  return true;
}

bool RunnerPool::reserve_memory(const JobAnnouncement& job) {
  static const double kUsableBytes = get_usable_memory_bytes();
  const auto has_memory = [&] {
    double bytes = job.run_bytes;
    bool reuses_runner = false;
    for (const auto& [number, runner] : runners_) {
      // One idle runner of this job probably gets the task.
      if (runner.task_numbers.empty() && runner.job_id == job.id && !std::exchange(reuses_runner, true)) continue;
      bytes += runner.run_bytes * static_cast<double>(std::max<std::size_t>(runner.task_numbers.size(), 1));
    }
    return bytes <= kUsableBytes;
  };
  while (!has_memory()) {
    if (!remove_idle_runner(0)) return false;
  }
  return true;
}

/// A shared beginning cannot run backwards, so the best runner is the latest one that has not passed the task.
RunnerPool::Runner* RunnerPool::find_runner(const std::string& job_id, const TaskHeader& header) {
  Runner* best_runner = nullptr;
  for (auto& [number, runner] : runners_) {
    if (runner.job_id != job_id || runner.group != header.group) continue;
    if (header.group < 0 ? !runner.task_numbers.empty() : runner.divergence_ns > header.divergence_ns) continue;
    if (best_runner == nullptr || runner.divergence_ns > best_runner->divergence_ns) best_runner = &runner;
  }
  return best_runner;
}

RunnerPool::Runner& RunnerPool::start_runner(const JobAnnouncement& job) {
  const std::string inputs_text = std::to_string(inputs_numbers_.at(job.id));
  const std::string timeout_text = std::to_string(job.timeout_s);
  const auto process = processes_.emplace(processes_.end());
  if (const std::optional<TaskChannel> channel = process->fork_process()) {
    close_range(STDERR_FILENO + 1, UINT_MAX, 0);
    if (chdir(directory_.get_path().c_str()) == 0) {
      execl("/proc/self/exe", "peerex", kRunnerCommand, inputs_text.c_str(), timeout_text.c_str(),
            are_all_plugins_allowed ? "--allow-plugins" : nullptr, nullptr);
    }
    _exit(EXIT_FAILURE);
  }
  process->expect_task(++serial_number_, job.timeout_s);
  return runners_[serial_number_] = {.job_id = job.id, .run_bytes = job.run_bytes, .process = process};
}

void RunnerPool::start_task(int number, const JobAnnouncement& job, const TaskHeader& header, std::string_view body) {
  // Groups are queued one after the other.
  remove_runners([&](const Runner& runner) {
    return runner.job_id == job.id && runner.task_numbers.empty() && runner.group >= 0 && runner.group < header.group;
  });
  write_input(number, body);
  Runner* runner = find_runner(job.id, header);
  if (runner == nullptr) runner = &start_runner(job);
  runner->group = header.group;
  runner->divergence_ns = header.divergence_ns;
  runner->last_task_number = number;
  runner->task_numbers.insert(number);
  runner->process->send_task(number);
  remove_idle_runner(max_idle_count_);
}

RunnerPool::Events RunnerPool::poll_runners(std::chrono::milliseconds max_wait_time) {
  Events events;
  const auto add_result = [&](const std::string& text) {
    const nlohmann::json message = nlohmann::json::parse(text);
    const int task_number = message.at(0);
    for (auto& [number, runner] : runners_) runner.task_numbers.erase(task_number);
    remove(get_input_path(directory_.get_path(), task_number));
    events.results.emplace_back(task_number, TaskResult{message.at(1), message.at(2), message.at(3)});
  };
  for (const auto& [number, result] : TaskProcess::poll_processes(processes_, max_wait_time, add_result)) {
    const Runner& ended_runner = runners_.at(number);
    if (result.status == TaskStatus::kCompleted) {
      events.refusals[ended_runner.job_id] = nlohmann::json::parse(result.text);
    } else {
      for (const int task_number : ended_runner.task_numbers) events.results.emplace_back(task_number, result);
    }
    remove_runners([&](const Runner& runner) { return &runner == &ended_runner; });
  }
  return events;
}

}  // namespace peerex
