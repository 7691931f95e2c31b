#include "campaign/isolated_tasks.h"

#include <malloc.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstring>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "core/cpus.h"
#include "core/error.h"
#include "core/file.h"

namespace peerex {
namespace {

using Clock = std::chrono::steady_clock;

// A worker's socket carries task indices to it. For each task it returns standard error and heartbeats, then
// kResultMarker, the result and kEndMarker.
constexpr char kHeartbeatMarker = '\1';
constexpr char kResultMarker = '\2';
constexpr char kEndMarker = '\3';
constexpr std::size_t kMaxDiagnosticBytes = 2000;
constexpr std::chrono::milliseconds kPollInterval{500};

/// Keeps the memory that a task frees for the next one, which then takes few page faults (journal/campaign-scaling.md).
void retain_freed_memory() {
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 128 << 20);
}

[[noreturn]] void run_worker(const IsolatedTasks& tasks, const FileDescriptor& socket, pid_t parent_id, int cpu) {
  try {
    check_system_call(prctl(PR_SET_PDEATHSIG, SIGKILL), "prctl");
    if (getppid() != parent_id) _exit(EXIT_FAILURE);
    check_system_call(dup2(socket.get(), STDERR_FILENO), "dup2");
    pin_thread(cpu);
    retain_freed_memory();
    const auto send_text = [&](const std::string& text) { write_all(socket, std::as_bytes(std::span(text))); };
    for (int index = 0; recv(socket.get(), &index, sizeof index, MSG_WAITALL) == sizeof index;)
      send_text(kResultMarker + tasks.run_task(index, [&] { send_text({kHeartbeatMarker}); }) + kEndMarker);
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
  }
  _exit(EXIT_FAILURE);
}

/// Runs one task at a time in a child process, which is replaced after a task that does not complete.
class TaskWorker {
 public:
  TaskWorker(const IsolatedTasks& tasks, int cpu) : tasks_(tasks), cpu_(cpu) {}
  TaskWorker(const TaskWorker&) = delete;
  ~TaskWorker() {
    if (process_id_ != 0) kill_process();
  }

  [[nodiscard]] bool has_task() const { return has_task_; }
  [[nodiscard]] int get_task_index() const { return task_.index; }
  [[nodiscard]] pollfd make_poll_request() const { return {has_task_ ? socket_.get() : -1, POLLIN, 0}; }

  void start_task(int index) {
    if (process_id_ == 0) start_process();
    task_ = {index};
    has_task_ = true;
    // If the process has died, the next read reports that.
    send(socket_.get(), &index, sizeof index, MSG_NOSIGNAL);
  }

  /// Requires a task. Returns its result if it has ended or its timeout has expired.
  std::optional<TaskResult> poll_task(bool is_readable, Clock::duration elapsed) {
    task_.idle_time += elapsed;
    std::optional<TaskResult> result = is_readable ? read_output() : std::nullopt;
    if (!result && task_.idle_time > std::chrono::seconds(tasks_.timeout_s)) {
      kill_process();
      result = {TaskStatus::kTimedOut, fmt::format("no progress for {} s", tasks_.timeout_s)};
    }
    has_task_ = !result;
    return result;
  }

 private:
  struct Task {
    int index = 0;
    Clock::duration idle_time{};
    std::string diagnostics;
    std::optional<std::string> result;
  };

  void start_process() {
    std::array<int, 2> descriptors{};
    check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()), "socketpair");
    socket_ = FileDescriptor(descriptors[0]);
    const FileDescriptor child_socket(descriptors[1]);
    const pid_t parent_id = getpid();
    process_id_ = check_system_call(fork(), "fork");
    if (process_id_ == 0) run_worker(tasks_, child_socket, parent_id, cpu_);
  }

  /// Returns the wait status.
  int reap_process() {
    int status = 0;
    waitpid(std::exchange(process_id_, 0), &status, 0);
    return status;
  }

  void kill_process() {
    kill(process_id_, SIGKILL);
    reap_process();
  }

  std::optional<TaskResult> read_output() {
    std::array<char, 65536> buffer;
    const ssize_t size = read(socket_.get(), buffer.data(), buffer.size());
    if (size == 0 || (size < 0 && errno == ECONNRESET)) return describe_crash(reap_process());
    for (const char character : std::span(buffer.data(), check_system_call(size, "read"))) {
      if (task_.result && character == kEndMarker) return TaskResult{TaskStatus::kCompleted, std::move(*task_.result)};
      if (task_.result) {
        *task_.result += character;
      } else if (character == kResultMarker) {
        task_.result.emplace();
      } else if (character == kHeartbeatMarker) {
        task_.idle_time = {};
      } else if (task_.diagnostics.size() < kMaxDiagnosticBytes) {
        task_.diagnostics += character;
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] TaskResult describe_crash(int status) const {
    const std::string cause =
        WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : fmt::format("exit status {}", WEXITSTATUS(status));
    return {TaskStatus::kCrashed, task_.diagnostics.empty() ? cause : cause + ": " + task_.diagnostics};
  }

  const IsolatedTasks& tasks_;
  int cpu_;
  FileDescriptor socket_;
  pid_t process_id_ = 0;
  bool has_task_ = false;
  Task task_;
};

}  // namespace

void run_isolated_tasks(const IsolatedTasks& tasks) {
  // With fewer jobs than CPUs, other programs may be using any of them.
  const std::vector<int> cpus = get_allowed_cpus();
  std::list<TaskWorker> workers;
  for (int job = 0; job < std::min(tasks.job_count, tasks.task_count); ++job)
    workers.emplace_back(tasks, tasks.job_count == std::ssize(cpus) ? cpus[job] : -1);

  std::map<int, TaskResult> pending_results;
  int started_count = 0;
  for (int reported_count = 0; reported_count < tasks.task_count;) {
    std::vector<pollfd> requests;
    for (TaskWorker& worker : workers) {
      if (!worker.has_task() && started_count < tasks.task_count) worker.start_task(tasks.select_task(started_count++));
      requests.push_back(worker.make_poll_request());
    }
    const Clock::time_point start_time = Clock::now();
    check_system_call(poll(requests.data(), requests.size(), kPollInterval.count()), "poll");
    const Clock::duration elapsed = std::min<Clock::duration>(Clock::now() - start_time, kPollInterval);

    for (auto request = requests.begin(); TaskWorker & worker : workers) {
      const bool is_readable = (request++)->revents != 0;
      if (!worker.has_task()) continue;
      if (auto result = worker.poll_task(is_readable, elapsed))
        pending_results.emplace(worker.get_task_index(), std::move(*result));
    }
    while (const auto entry = pending_results.extract(reported_count))
      tasks.on_result(reported_count++, entry.mapped());
    tasks.on_poll(reported_count + static_cast<int>(pending_results.size()));
  }
}

}  // namespace peerex
