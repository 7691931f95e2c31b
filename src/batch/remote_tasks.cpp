#include "batch/remote_tasks.h"

#include <deque>
#include <random>
#include <set>
#include <thread>

#include "batch/batch_document.h"
#include "core/error.h"
#include "history/checksum.h"
#include "history/run_origin.h"
#include "plugin/library.h"
#include "queue/job_protocol.h"
#include "report/wording.h"

namespace peerex {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kResultWaitTime{250};
/// The stream of a killed submitter loses its consumer after this time, and the next submitter then deletes it.
constexpr std::chrono::minutes kAbandonmentTime{10};
/// Unfinished tasks in the stream, besides two for each of the workers' jobs.
constexpr int kMinQueuedTaskCount = 64;
constexpr int kMaxWorkerJobCount = 4096;
/// The job ends after this many consecutive refusals that fewer tasks in the stream cannot avoid.
constexpr int kMaxLimitErrorCount = 5;
/// After a refusal, the limit on the tasks in the stream doubles whenever this multiple of it has been completed.
constexpr int kLimitGrowthFactor = 8;
/// The latest results are kept for comparison with a second one.
constexpr std::size_t kMaxComparedResultCount = 100'000;

std::string encode_cbor(const nlohmann::json& value) {
  std::string bytes;
  nlohmann::json::to_cbor(value, bytes);
  return bytes;
}

std::string make_job_id() {
  std::random_device device;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", device(), device(), device(), device());
}

/// Returns the content of each loaded plug-in by its path.
std::map<std::string, std::string> read_plugins() {
  std::map<std::string, std::string> contents;
  for (const auto& [path, library] : get_loaded_plugins()) {
    contents[path] = read_file(path);
    if (compute_checksum_text(contents[path]) != library.checksum)
      throw InputError("regulator.plugin = \"{}\": the library has changed since it was loaded", path.string());
  }
  return contents;
}

/// The submitter has all state that matters. The stream is only a buffer, which it fills again if the server loses it.
class Submitter {
 public:
  Submitter(const IsolatedTasks& tasks, const RemoteJob& job)
      : tasks_(tasks),
        job_(job),
        outages_(job.on_warning),
        dictionary_(tasks.describe_task(tasks.select_task(0)).input),
        inputs_(encode_cbor({{"dictionary", dictionary_}, {"plugins", read_plugins()}})),
        announcement_{.id = make_job_id(),
                      .description = job.description,
                      .program = identify_exact_program(),
                      .has_plugins = !get_loaded_plugins().empty(),
                      .run_bytes = job.run_bytes,
                      .timeout_s = tasks.timeout_s},
        connection_(job.queue, announcement_.get_status_subject()) {}
  Submitter(Submitter&&) = delete;

  ~Submitter() {
    try {
      announcement_.has_ended = true;
      connection_.send_message(kAnnouncementSubject, format_header(announcement_));
      // The server never answers a pull from a deleted stream, so a worker that has not yet read the end would wait.
      std::this_thread::sleep_for(kResultWaitTime);
      connection_.delete_stream(announcement_.get_stream());
    } catch (const std::exception&) {
      // A later submitter deletes the stream.
    }
  }

  void run_tasks() {
    while (!tasks_.is_cancelled() && (!attempts_.empty() || started_count_ < tasks_.task_count)) {
      outages_.try_requests([this] { exchange_messages(); });
      job_.on_job_count(job_count_);
      tasks_.on_poll();
    }
  }

 private:
  struct Worker {
    WorkerStatus status;
    Clock::time_point status_time;
  };

  struct FinishedTask {
    std::string checksum;
    std::string worker;
  };

  struct Attempt {
    int number = 0;
    /// Where the task has crashed or hung.
    std::string failed_worker;
  };

  void exchange_messages() try {
    connection_.ensure_connection();
    if (Clock::now() >= announcement_time_) announce_job();
    if (!has_stream_) throw QueueError(limit_error_);
    publish_tasks();
    receive_result();
    receive_statuses();
  } catch (const QueueLimitError& error) {
    reduce_queue(error.what());
    throw;
  }

  /// A full server refuses results too, and frees a task only after its result. So the stream is replaced.
  void reduce_queue(const std::string& error) {
    const int queued_count = static_cast<int>(queued_indices_.size());
    if (queued_count <= 1 && ++limit_error_count_ == kMaxLimitErrorCount) {
      throw InputError("--queue: the server's limits refuse this job ({}); raise them, and continue with --resume",
                       make_printable(error));
    }
    if (queued_count > 0) max_queued_count_ = std::max(queued_count / 2, 1);
    completed_count_ = 0;
    queued_indices_.clear();
    has_stream_ = false;
    limit_error_ = error;
    announcement_time_ = Clock::now() + kAnnouncementInterval;
  }

  void create_stream() {
    has_stream_ = false;
    queued_indices_.clear();
    for (const std::string& stream : connection_.list_streams()) {
      // Another application can have a stream of any name, but not a job's subjects.
      if (!stream.starts_with(kStreamPrefix)) continue;
      const std::string suffix = stream.substr(std::string_view(kStreamPrefix).size());
      const JobAnnouncement job{.id = suffix.substr(0, suffix.find('-'))};
      if (connection_.is_work_queue(stream, job.get_subject(">")) &&
          (job.id == announcement_.id || !connection_.has_consumer(stream, kResultsName)))
        connection_.delete_stream(stream);
    }
    ++announcement_.generation;
    const std::string stream = announcement_.get_stream();
    connection_.create_stream(stream, announcement_.get_subject(">"));
    connection_.create_consumer(stream, kResultsName, announcement_.get_subject(kResultsName), kRedeliveryTime,
                                kAbandonmentTime);
    connection_.create_consumer(stream, kTasksName, announcement_.get_subject(kTasksName), kRedeliveryTime);
    store_job_message(connection_, announcement_, kInputsName, {}, inputs_);
    unpublished_indices_.clear();
    for (const auto& [index, attempt] : attempts_) unpublished_indices_.push_back(index);
    has_stream_ = true;
  }

  void announce_job() {
    const auto has_consumer = [this](const char* name) {
      return connection_.has_consumer(announcement_.get_stream(), name);
    };
    // After a restart, a cluster has the stream and its consumers, but no messages.
    if (!has_stream_ || !has_consumer(kResultsName) || !has_consumer(kTasksName) ||
        !connection_.has_message(announcement_.get_stream(), announcement_.get_subject(kInputsName)))
      create_stream();
    if (job_count_ > 0) {
      idle_announcement_count_ = 0;
    } else if (++idle_announcement_count_ == 5) {
      job_.on_warning("no worker accepts the job; waiting for one (peerex worker --queue URL)");
    }
    connection_.send_message(kAnnouncementSubject, format_header(announcement_));
    announcement_time_ = Clock::now() + kAnnouncementInterval;
  }

  void receive_statuses() {
    const Clock::time_point now = Clock::now();
    while (const std::optional<QueueMessage> message = connection_.receive_message()) {
      const std::optional<WorkerStatus> status = parse_header<WorkerStatus>(message->data);
      if (!status) continue;
      Worker& worker = workers_[status->worker];
      if (!status->refusal.empty() && status->refusal != worker.status.refusal)
        job_.on_warning(make_printable(fmt::format("worker {} refuses the job: {}", status->worker, status->refusal)));
      worker = {*status, now};
      if (status->limit_error_generation == announcement_.generation) throw QueueLimitError(status->limit_error);
    }
    job_count_ = 0;
    accepting_workers_.clear();
    for (const auto& [name, worker] : workers_) {
      if (!worker.status.refusal.empty() || now >= worker.status_time + kSilenceTimeout) continue;
      job_count_ += std::clamp(worker.status.job_count, 0, kMaxWorkerJobCount);
      accepting_workers_.insert(name);
    }
  }

  void publish_tasks() {
    while (Clock::now() < announcement_time_ && std::ssize(queued_indices_) < max_queued_count_) {
      if (unpublished_indices_.empty()) {
        if (started_count_ == tasks_.task_count || std::ssize(attempts_) >= kMinQueuedTaskCount + 2 * job_count_)
          return;
        unpublished_indices_.push_back(tasks_.select_task(started_count_++));
        attempts_[unpublished_indices_.back()] = {};
      }
      if (const auto attempt = attempts_.find(unpublished_indices_.front()); attempt != attempts_.end()) {
        const RemoteTask task = tasks_.describe_task(attempt->first);
        const auto& [number, failed_worker] = attempt->second;
        const bool has_other_worker = accepting_workers_.size() > accepting_workers_.count(failed_worker);
        store_job_message(
            connection_, announcement_, kTasksName,
            TaskHeader{attempt->first, number, task.group, task.divergence_ns, has_other_worker ? failed_worker : ""},
            compress_task(task.input, dictionary_));
        queued_indices_.insert(attempt->first);
      }
      unpublished_indices_.pop_front();
    }
  }

  void receive_result() {
    std::optional<JobMessage> message = pull_job_message(connection_, announcement_, kResultsName, kResultWaitTime);
    if (!message) return;
    const std::optional<ResultHeader> header = parse_header<ResultHeader>(message->header_line);
    if (header && header->status >= 0 && header->status <= static_cast<int>(TaskStatus::kInterrupted))
      add_result(*header, {static_cast<TaskStatus>(header->status), std::move(message->body)});
    remove_job_message(connection_, message->receipt);
  }

  void add_result(const ResultHeader& header, TaskResult result) {
    const auto entry = attempts_.find(header.index);
    if (result.status == TaskStatus::kCompleted) {
      compare_result(header, result.text);
    } else if (entry != attempts_.end() && entry->second.number != header.attempt) {
      return;
    }
    if (entry == attempts_.end()) return;
    queued_indices_.erase(header.index);
    if (header.is_declined || (!header.is_abandoned && repetitions_.needs_repetition(header.index, result.status))) {
      ++entry->second.number;
      unpublished_indices_.push_back(header.index);
      if (header.is_declined) return;
      if (result.status != TaskStatus::kInterrupted) entry->second.failed_worker = header.worker;
      result.text = make_printable(header.worker) + ": " + result.text;
      tasks_.on_repetition(header.index, result);
      return;
    }
    attempts_.erase(entry);
    limit_error_count_ = 0;
    if (++completed_count_ / kLimitGrowthFactor >= max_queued_count_) {
      max_queued_count_ *= 2;
      completed_count_ = 0;
    }
    tasks_.on_result(header.index, result);
  }

  void compare_result(const ResultHeader& header, const std::string& text) {
    const std::string checksum = compute_checksum_text(text);
    const auto [first, is_new] = finished_tasks_.try_emplace(header.index, FinishedTask{checksum, header.worker});
    if (first->second.checksum != checksum) {
      throw ResultConflict(make_printable(
          fmt::format("workers {} and {} gave different results for one task, so one of them computes wrongly",
                      first->second.worker, header.worker)));
    }
    if (is_new) finished_indices_.push_back(header.index);
    if (finished_indices_.size() <= kMaxComparedResultCount) return;
    finished_tasks_.erase(finished_indices_.front());
    finished_indices_.pop_front();
  }

  const IsolatedTasks& tasks_;
  const RemoteJob& job_;
  OutageReporter outages_;
  std::string dictionary_;
  std::string inputs_;
  JobAnnouncement announcement_;
  QueueConnection connection_;
  bool has_stream_ = false;
  Clock::time_point announcement_time_;

  std::map<std::string, Worker> workers_;
  std::set<std::string> accepting_workers_;
  int job_count_ = 0;
  int idle_announcement_count_ = 0;

  int started_count_ = 0;
  /// The current attempt of each task that has started and has no result.
  std::map<int, Attempt> attempts_;
  std::deque<int> unpublished_indices_;
  /// Those whose current attempt is in the stream.
  std::set<int> queued_indices_;
  int max_queued_count_ = INT_MAX;
  /// Since max_queued_count_ has changed.
  int completed_count_ = 0;
  std::string limit_error_;
  int limit_error_count_ = 0;
  RepetitionCounter repetitions_;
  std::map<int, FinishedTask> finished_tasks_;
  /// The keys of finished_tasks_, oldest first.
  std::deque<int> finished_indices_;
};

}  // namespace

void run_remote_tasks(const IsolatedTasks& tasks, const RemoteJob& job) { Submitter(tasks, job).run_tasks(); }

std::string encode_task_input(std::string_view type, nlohmann::json input) {
  input["type"] = type;
  return encode_cbor(input);
}

std::string identify_exact_program() {
  return fmt::format("{} (checksum {})", identify_program(), get_program_checksum());
}

}  // namespace peerex
