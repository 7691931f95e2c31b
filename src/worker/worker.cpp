#include "worker/worker.h"

#include <sys/utsname.h>
#include <unistd.h>

#include "batch/remote_tasks.h"
#include "core/cpus.h"
#include "core/error.h"
#include "core/error_description.h"
#include "core/stop_signal.h"
#include "plugin/library.h"
#include "report/wording.h"
#include "worker/runner_pool.h"

namespace peerex {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kPollInterval{100};
constexpr std::chrono::seconds kProgressInterval{2};
constexpr std::chrono::milliseconds kTaskWaitTime{20};
/// The tasks and results of a job are kept until one connection has had no announcement of it for this long.
constexpr std::chrono::seconds kJobRetentionTime{60};
/// A job is refused for this long after the machine has lacked a resource for it.
constexpr std::chrono::seconds kResourceRefusalTime{30};
/// Requests also fail briefly when a job ends or its stream is replaced.
constexpr int kMaxQuietErrorCount = 3;

std::string get_host_name() {
  utsname names{};
  uname(&names);
  return names.nodename;
}

class Worker {
 public:
  explicit Worker(const WorkerOptions& options)
      : options_(options),
        name_(fmt::format("{}/{}", get_host_name(), getpid())),
        program_(identify_exact_program()),
        pool_(options.directory, options.job_count + 2),
        outages_(options.on_log),
        connection_(options.queue, kAnnouncementSubject) {}

  void run_tasks() {
    while (!has_stop_signal() && !is_idle_timeout_over()) {
      outages_.try_requests([this] {
        connect_to_queue();
        receive_announcements();
        report_progress();
        publish_results();
        pull_tasks();
      });
      RunnerPool::Events events = pool_.poll_runners(kPollInterval);
      // A terminal's Ctrl-C has ended the runners too.
      if (has_stop_signal()) break;
      for (auto& [number, result] : events.results) finish_task(number, std::move(result));
      for (const auto& [id, refusal] : events.refusals) decline_tasks(jobs_.at(id), refusal);
    }
    return_tasks();
  }

 private:
  struct Task {
    ResultHeader header;
    MessageReceipt receipt;
    Clock::time_point start_time = Clock::now();
    /// Set until the queue has it.
    std::optional<TaskResult> result;
  };

  struct Job {
    JobAnnouncement announcement;
    Clock::time_point announcement_time;
    std::string refusal;
    Clock::time_point refusal_end_time = Clock::time_point::max();
    std::string limit_error;
    int limit_error_generation = 0;
    /// Consecutive failed requests.
    int error_count = 0;
    /// No request for it has failed since its last announcement.
    bool is_available = false;
    /// By serial number.
    std::map<int, Task> tasks;
    int finished_count = 0;
    /// The time of its finished tasks. A job that had no task to offer gets no credit for that.
    Clock::duration used_time{};

    [[nodiscard]] std::ptrdiff_t count_running_tasks() const {
      return std::ranges::count_if(tasks, [](const auto& entry) { return !entry.second.result; });
    }
  };

  [[nodiscard]] bool is_idle_timeout_over() {
    // Results that wait for an absent server do not keep the worker for ever.
    const auto is_busy = [](const auto& entry) {
      const Job& job = entry.second;
      return job.count_running_tasks() > 0 ||
             (!job.tasks.empty() && Clock::now() < job.announcement_time + kJobRetentionTime);
    };
    if (std::ranges::any_of(jobs_, is_busy)) busy_time_ = Clock::now();
    return options_.idle_timeout_s && Clock::now() > busy_time_ + std::chrono::seconds(*options_.idle_timeout_s);
  }

  void log_job(const Job& job, std::string_view text) const {
    options_.on_log(make_printable(fmt::format("{}: {}", job.announcement.description, text)));
  }

  void connect_to_queue() {
    const bool is_first_connection = !connection_.get_connection_time();
    connection_.ensure_connection();
    if (is_first_connection) options_.on_log(fmt::format("{} is connected, with --jobs {}", name_, options_.job_count));
  }

  [[nodiscard]] std::string find_refusal(const JobAnnouncement& job) const {
    if (job.program != program_)
      return fmt::format("the job is for peerex {}, but the worker is {}", job.program, program_);
    if (job.has_plugins && !are_all_plugins_allowed)
      return "the job has a plug-in, and the worker was started without --allow-plugins";
    if (const double usable_bytes = get_usable_memory_bytes(); job.run_bytes > usable_bytes) {
      return fmt::format("a run needs about {:.1f} GB of memory, and the worker may use {:.1f} GB", job.run_bytes / 1e9,
                         usable_bytes / 1e9);
    }
    return "";
  }

  void receive_announcements() {
    while (const std::optional<QueueMessage> message = connection_.receive_message()) {
      const std::optional<JobAnnouncement> announcement = parse_header<JobAnnouncement>(message->data);
      if (!announcement || !announcement->is_valid()) continue;
      const auto [entry, is_new] = jobs_.try_emplace(announcement->id);
      Job& job = entry->second;
      job.announcement = *announcement;
      job.announcement_time = Clock::now();
      job.is_available = true;
      if (is_new) {
        job.used_time = reference_time_;
        job.refusal = find_refusal(*announcement);
        log_job(job, job.refusal.empty() ? "accepted" : "refused: " + job.refusal);
      }
      if (Clock::now() > job.refusal_end_time) job.refusal.clear();
      connection_.send_message(announcement->get_status_subject(),
                               format_header(WorkerStatus{name_, options_.job_count, job.refusal, job.limit_error,
                                                          job.limit_error_generation}));
    }
    remove_absent_jobs();
  }

  void remove_absent_jobs() {
    std::erase_if(jobs_, [this](const auto& entry) {
      const auto& [id, job] = entry;
      const Clock::time_point silence_time = std::max(job.announcement_time, connection_.get_connection_time().value());
      if (!job.announcement.has_ended && Clock::now() < silence_time + kJobRetentionTime) return false;
      log_job(job, fmt::format("{}; tasks finished here: {}",
                               job.announcement.has_ended ? "ended" : "no longer announced", job.finished_count));
      pool_.remove_job(id);
      return true;
    });
  }

  void report_progress() {
    if (Clock::now() < progress_time_) return;
    for (const auto& [id, job] : jobs_) {
      for (const auto& [number, task] : job.tasks) {
        // Another worker may be able to store the result.
        if (task.result && job.error_count > kMaxQuietErrorCount) continue;
        connection_.acknowledge_message(task.receipt.reply_subject, Acknowledgement::kInProgress);
      }
    }
    progress_time_ = Clock::now() + kProgressInterval;
  }

  /// Returns whether `use_job` has run without an error. After one, the job is left alone until it is announced again,
  /// so that a job whose stream is gone delays no other.
  bool try_job_requests(Job& job, const std::function<void()>& use_job) const try {
    if (!job.is_available || Clock::now() > job.announcement_time + kSilenceTimeout) return false;
    use_job();
    job.error_count = 0;
    return true;
  } catch (const QueueError& error) {
    if (job.error_count++ == kMaxQuietErrorCount) log_job(job, fmt::format("{}; retrying", error.what()));
    return job.is_available = false;
  }

  void publish_result(Job& job, const Task& task) try {
    ResultHeader header = task.header;
    header.status = static_cast<int>(task.result.value().status);
    store_job_message(connection_, job.announcement, kResultsName, header, task.result->text);
    remove_job_message(connection_, task.receipt);
  } catch (const QueueLimitError& error) {
    job.limit_error = error.what();
    job.limit_error_generation = job.announcement.generation;
    throw;
  }

  void publish_results() {
    for (auto& [id, job] : jobs_) {
      std::erase_if(job.tasks, [this, &job = job](const auto& entry) {
        return entry.second.result && try_job_requests(job, [&] { publish_result(job, entry.second); });
      });
    }
  }

  /// Each free core goes to the job that has the fewest here, and among those to the one that has had the least time.
  void pull_tasks() {
    std::vector<Job*> candidates;
    std::ptrdiff_t running_count = 0;
    for (auto& [id, job] : jobs_) {
      running_count += job.count_running_tasks();
      if (job.refusal.empty()) candidates.push_back(&job);
    }
    while (running_count < options_.job_count && !candidates.empty()) {
      const auto candidate = std::ranges::min_element(
          candidates, {}, [](const Job* job) { return std::pair(job->count_running_tasks(), job->used_time); });
      Job& job = **candidate;
      bool has_memory = true;
      bool has_task = false;
      try_job_requests(job,
                       [&] { has_task = (has_memory = pool_.reserve_memory(job.announcement)) && pull_task(job); });
      // Smaller tasks would keep the memory from this job for ever.
      if (!has_memory) return;
      if (has_task) {
        ++running_count;
        reference_time_ = job.used_time;
      } else {
        job.used_time = std::max(job.used_time, reference_time_);
        candidates.erase(candidate);
      }
    }
  }

  /// Returns whether it has started a task.
  bool pull_task(Job& job) try {
    const JobAnnouncement& announcement = job.announcement;
    if (!pool_.has_job(announcement.id)) pool_.add_job(announcement.id, read_job_inputs(connection_, announcement));
    const std::optional<JobMessage> message = pull_job_message(connection_, announcement, kTasksName, kTaskWaitTime);
    const std::optional<TaskHeader> header = message ? parse_header<TaskHeader>(message->header_line) : std::nullopt;
    if (!header) return false;
    const int number = pool_.allocate_number();
    Task& task = job.tasks[number];
    task.header = {.index = header->index, .attempt = header->attempt, .worker = name_};
    task.receipt = message->receipt;
    if (message->delivery_count > kMaxInterruptionCount) {
      task.header.is_abandoned = true;
      task.result = {TaskStatus::kInterrupted, "each ended while it had the task"};
    } else if (header->excluded_worker == name_) {
      decline_task(task);
    } else {
      pool_.start_task(number, announcement, *header, message->body);
    }
    return !task.result;
  } catch (const std::system_error& error) {
    decline_tasks(job, describe_error(error));
    job.refusal_end_time = Clock::now() + kResourceRefusalTime;
    return false;
  }

  void finish_task(int number, TaskResult result) {
    for (auto& [id, job] : jobs_) {
      const auto task = job.tasks.find(number);
      if (task == job.tasks.end()) continue;
      job.used_time += Clock::now() - task->second.start_time;
      ++job.finished_count;
      if (result.lacks_resources && job.refusal.empty()) {
        refuse_job(job, result.text);
        job.refusal_end_time = Clock::now() + kResourceRefusalTime;
      }
      task->second.result = std::move(result);
      return;
    }
  }

  void refuse_job(Job& job, const std::string& refusal) const {
    constexpr std::size_t kMaxRefusalBytes = 1000;
    job.refusal = refusal.substr(0, kMaxRefusalBytes);
    job.refusal_end_time = Clock::time_point::max();
    log_job(job, "refused: " + job.refusal);
  }

  /// Unlike a redelivery, this does not count against the task.
  static void decline_task(Task& task) {
    task.header.is_declined = true;
    task.result = {TaskStatus::kInterrupted};
  }

  /// Refuses `job`, and kills its running tasks.
  void decline_tasks(Job& job, const std::string& refusal) {
    refuse_job(job, refusal);
    pool_.remove_job(job.announcement.id);
    for (auto& [number, task] : job.tasks) {
      if (!task.result) decline_task(task);
    }
  }

  void return_tasks() try {
    for (const auto& [id, job] : jobs_) {
      pool_.remove_job(id);
      for (const auto& [number, task] : job.tasks)
        connection_.acknowledge_message(task.receipt.reply_subject, Acknowledgement::kReturned);
    }
  } catch (const QueueError&) {
    // The server delivers them again after kRedeliveryTime.
  }

  const WorkerOptions& options_;
  std::string name_;
  std::string program_;
  RunnerPool pool_;
  OutageReporter outages_;
  QueueConnection connection_;
  /// By id.
  std::map<std::string, Job> jobs_;
  /// Job::used_time of the job that got the latest task.
  Clock::duration reference_time_{};
  Clock::time_point progress_time_;
  Clock::time_point busy_time_ = Clock::now();
};

}  // namespace

void run_worker(const WorkerOptions& options) {
  if (access(options.directory.c_str(), W_OK | X_OK) != 0 || !is_directory(options.directory))
    throw InputError("--directory {}: expected a directory that this user can write", options.directory.string());
  install_stop_handlers(true);
  Worker(options).run_tasks();
}

}  // namespace peerex
