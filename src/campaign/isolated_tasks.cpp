#include "campaign/isolated_tasks.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstring>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "core/error.h"
#include "core/file.h"

namespace peerex {
namespace {

using Clock = std::chrono::steady_clock;

// A child's pipe carries its standard error and heartbeats, then kResultMarker and its result.
constexpr char kHeartbeatMarker = '\1';
constexpr char kResultMarker = '\2';
constexpr std::size_t kMaxDiagnosticBytes = 2000;
constexpr std::chrono::milliseconds kPollInterval{500};

[[noreturn]] void run_child(const IsolatedTasks& tasks, int index, const FileDescriptor& pipe, pid_t parent_id) {
  try {
    check_system_call(prctl(PR_SET_PDEATHSIG, SIGKILL), "prctl");
    if (getppid() != parent_id) _exit(EXIT_FAILURE);
    check_system_call(dup2(pipe.get(), STDERR_FILENO), "dup2");
    const auto send_text = [&](const std::string& text) { write_all(pipe, std::as_bytes(std::span(text))); };
    send_text(kResultMarker + tasks.run_task(index, [&] { send_text({kHeartbeatMarker}); }));
    _exit(EXIT_SUCCESS);
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    _exit(EXIT_FAILURE);
  }
}

class TaskProcess {
 public:
  TaskProcess(const IsolatedTasks& tasks, int index) : index_(index), timeout_(tasks.timeout_s) {
    std::array<int, 2> descriptors{};
    check_system_call(pipe2(descriptors.data(), O_CLOEXEC), "pipe2");
    pipe_ = FileDescriptor(descriptors[0]);
    const FileDescriptor write_end(descriptors[1]);
    const pid_t parent_id = getpid();
    process_id_ = check_system_call(fork(), "fork");
    if (process_id_ == 0) run_child(tasks, index, write_end, parent_id);
  }
  TaskProcess(const TaskProcess&) = delete;
  ~TaskProcess() {
    if (process_id_ == 0) return;
    kill(process_id_, SIGKILL);
    waitpid(process_id_, nullptr, 0);
  }

  [[nodiscard]] int get_index() const { return index_; }
  [[nodiscard]] int get_descriptor() const { return pipe_.get(); }

  /// Requires a readable pipe. Returns the result if the process has ended.
  std::optional<TaskResult> read_output() {
    std::array<char, 65536> buffer;
    const ssize_t size = check_system_call(read(pipe_.get(), buffer.data(), buffer.size()), "read");
    if (size == 0) return reap_process();
    for (const char character : std::span(buffer.data(), size)) {
      if (result_) {
        *result_ += character;
      } else if (character == kResultMarker) {
        result_.emplace();
      } else if (character == kHeartbeatMarker) {
        idle_time_ = {};
      } else if (diagnostics_.size() < kMaxDiagnosticBytes) {
        diagnostics_ += character;
      }
    }
    return std::nullopt;
  }

  /// Returns a result if the timeout has expired.
  std::optional<TaskResult> add_idle_time(Clock::duration elapsed) {
    idle_time_ += elapsed;
    if (idle_time_ <= timeout_) return std::nullopt;
    return TaskResult{TaskStatus::kTimedOut, fmt::format("no progress for {} s", timeout_.count())};
  }

 private:
  TaskResult reap_process() {
    int status = 0;
    check_system_call(waitpid(std::exchange(process_id_, 0), &status, 0), "waitpid");
    if (status == 0 && result_) return {TaskStatus::kCompleted, std::move(*result_)};
    const std::string cause =
        WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : fmt::format("exit status {}", WEXITSTATUS(status));
    return {TaskStatus::kCrashed, diagnostics_.empty() ? cause : cause + ": " + diagnostics_};
  }

  int index_;
  std::chrono::seconds timeout_;
  FileDescriptor pipe_;
  pid_t process_id_ = 0;
  Clock::duration idle_time_{};
  std::string diagnostics_;
  std::optional<std::string> result_;
};

}  // namespace

void run_isolated_tasks(const IsolatedTasks& tasks) {
  std::list<TaskProcess> processes;
  std::map<int, TaskResult> pending_results;
  int started_count = 0;
  for (int reported_count = 0; reported_count < tasks.task_count;) {
    while (started_count < tasks.task_count && std::ssize(processes) < tasks.job_count)
      processes.emplace_back(tasks, started_count++);

    std::vector<pollfd> requests;
    for (const TaskProcess& process : processes) requests.push_back({process.get_descriptor(), POLLIN, 0});
    const Clock::time_point start_time = Clock::now();
    check_system_call(poll(requests.data(), requests.size(), kPollInterval.count()), "poll");
    const Clock::duration elapsed = std::min<Clock::duration>(Clock::now() - start_time, kPollInterval);

    auto process = processes.begin();
    for (const pollfd& request : requests) {
      std::optional<TaskResult> result = request.revents != 0 ? process->read_output() : std::nullopt;
      if (!result) result = process->add_idle_time(elapsed);
      if (result) pending_results.emplace(process->get_index(), *result);
      process = result ? processes.erase(process) : std::next(process);
    }
    while (const auto entry = pending_results.extract(reported_count))
      tasks.on_result(reported_count++, entry.mapped());
    tasks.on_poll();
  }
}

}  // namespace peerex
