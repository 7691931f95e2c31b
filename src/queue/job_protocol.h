#pragma once

#include <nlohmann/json.hpp>

#include "queue/connection.h"

// What a submitter and its workers exchange. docs/workers.md describes the subjects.

namespace peerex {

inline constexpr const char* kAnnouncementSubject = "peerex.jobs";
inline constexpr const char* kStreamPrefix = "peerex-";
/// Each is the last token of a subject of the job. The first two also name the consumer of that subject.
inline constexpr const char* kTasksName = "tasks";
inline constexpr const char* kResultsName = "results";
inline constexpr const char* kInputsName = "inputs";

inline constexpr std::chrono::seconds kAnnouncementInterval{1};
/// A job or a worker that has been silent for this long counts as absent.
inline constexpr std::chrono::seconds kSilenceTimeout{10};
inline constexpr std::chrono::seconds kRedeliveryTime{15};

/// A submitter repeats it while its job runs.
struct JobAnnouncement {
  /// Hexadecimal.
  std::string id;
  /// Rises when the job's stream is replaced, so that a late acknowledgement cannot hit another task.
  int generation = 0;
  std::string description;
  std::string program;
  bool has_plugins = false;
  bool has_ended = false;
  double run_bytes = 0;
  int timeout_s = 0;

  [[nodiscard]] std::string get_stream() const;
  [[nodiscard]] std::string get_subject(std::string_view name) const;
  /// Workers answer each announcement there, with a WorkerStatus.
  [[nodiscard]] std::string get_status_subject() const;
  [[nodiscard]] bool is_valid() const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobAnnouncement, id, generation, description, program, has_plugins, has_ended,
                                   run_bytes, timeout_s)

struct WorkerStatus {
  std::string worker;
  int job_count = 0;
  /// Why the worker takes no task of this job, or empty.
  std::string refusal;
  /// The latest QueueLimitError for one of its results, and the job's generation at that time.
  std::string limit_error;
  int limit_error_generation = 0;
};
// A worker of an earlier release sends its refusal with fewer members.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(WorkerStatus, worker, job_count, refusal, limit_error,
                                                limit_error_generation)

struct TaskHeader {
  int index = 0;
  int attempt = 0;
  /// Tasks of one group share their beginning, each until its divergence_ns. -1 for a task that shares nothing.
  int group = -1;
  std::int64_t divergence_ns = 0;
  /// The worker on which the task has crashed or hung, if another one can confirm that.
  std::string excluded_worker;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TaskHeader, index, attempt, group, divergence_ns, excluded_worker)

struct ResultHeader {
  int index = 0;
  int attempt = 0;
  /// A TaskStatus.
  int status = 0;
  std::string worker;
  /// The worker has not run the task, and leaves it to others.
  bool is_declined = false;
  /// The worker has not run the task, because too many workers have ended with it.
  bool is_abandoned = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ResultHeader, index, attempt, status, worker, is_declined, is_abandoned)

[[nodiscard]] std::string format_header(const nlohmann::json& header);

/// Parses the first line of `data`. Returns nullopt if that is no Header.
template <typename Header>
[[nodiscard]] std::optional<Header> parse_header(std::string_view data) try {
  constexpr std::size_t kMaxHeaderBytes = 8192;
  return nlohmann::json::parse(data.substr(0, std::min(data.find('\n'), kMaxHeaderBytes))).get<Header>();
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

/// Stores a message of the job. A body that a server's default limit would refuse is stored apart, in chunks.
void store_job_message(QueueConnection& connection, const JobAnnouncement& job, std::string_view name,
                       const nlohmann::json& header, std::string_view body);

/// What a message occupies in its stream.
struct MessageReceipt {
  std::string reply_subject;
  std::string stream;
  std::vector<std::uint64_t> chunk_sequences;
};

struct JobMessage {
  std::string header_line;
  std::string body;
  int delivery_count = 0;
  MessageReceipt receipt;
};

[[nodiscard]] std::string read_job_inputs(QueueConnection& connection, const JobAnnouncement& job);
/// Returns the next message of the consumer `name`, if one arrives within `max_wait_time`.
[[nodiscard]] std::optional<JobMessage> pull_job_message(QueueConnection& connection, const JobAnnouncement& job,
                                                         const std::string& name,
                                                         std::chrono::milliseconds max_wait_time);
/// Removes a message that has been handled, and its chunks.
void remove_job_message(QueueConnection& connection, const MessageReceipt& receipt);

/// The tasks of a job are alike, so each is compressed with the job's first one as its `dictionary`.
[[nodiscard]] std::string compress_task(std::string_view task, std::string_view dictionary);
/// Throws std::runtime_error for damaged data.
[[nodiscard]] std::string decompress_task(std::string_view data, std::string_view dictionary);

}  // namespace peerex
