#include "batch/task_process.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <sysexits.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <vector>

#include "core/error.h"
#include "core/error_description.h"
#include "core/parent_link.h"

namespace peerex {
namespace {

using Clock = std::chrono::steady_clock;

// The socket carries task indices to the child. The child's bytes are its standard error, except for heartbeats and for
// the text from a message or result marker to the next end marker. A normal exit also ends a result.
constexpr char kHeartbeatMarker = '\1';
constexpr char kResultMarker = '\2';
constexpr char kEndMarker = '\3';
constexpr char kMessageMarker = '\4';
constexpr std::size_t kMaxDiagnosticBytes = 2000;
constexpr std::chrono::milliseconds kMinHeartbeatInterval{250};
/// The kernel sends these for an error of the process itself, and abort() does. Any other comes from outside.
constexpr std::array kErrorSignals{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP};
constexpr std::array kResourceErrors{EAGAIN, EDQUOT, EFBIG, EMFILE, ENFILE, ENOMEM, ENOSPC};

bool is_resource_error(const std::exception& error) {
  const auto* const system_error = dynamic_cast<const std::system_error*>(&error);
  return dynamic_cast<const std::bad_alloc*>(&error) != nullptr ||
         (system_error != nullptr && std::ranges::count(kResourceErrors, system_error->code().value()) > 0);
}

}  // namespace

void exit_with_error(const std::exception& error) {
  std::fputs(describe_error(error).c_str(), stderr);
  _exit(is_resource_error(error) ? EX_TEMPFAIL : EXIT_FAILURE);
}

void propagate_interruption(const TaskResult& result) {
  if (result.status != TaskStatus::kInterrupted) return;
  if (!result.lacks_resources) raise(SIGKILL);
  std::fputs(result.text.c_str(), stderr);
  _exit(EX_TEMPFAIL);
}

TaskChannel::TaskChannel(FileDescriptor socket, pid_t parent_id) : socket_(std::move(socket)) {
  link_to_parent(parent_id);
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, SIG_DFL);
  if (dup2(socket_.get(), STDERR_FILENO) < 0) _exit(EXIT_FAILURE);
}

std::optional<int> TaskChannel::receive_task() const {
  int index = 0;
  return recv(socket_.get(), &index, sizeof index, MSG_WAITALL) == sizeof index ? std::optional(index) : std::nullopt;
}

void TaskChannel::send_heartbeat() {
  if (Clock::now() < heartbeat_time_ + kMinHeartbeatInterval) return;
  heartbeat_time_ = Clock::now();
  send_text({kHeartbeatMarker});
}

void TaskChannel::send_message(const std::string& text) const { send_text(kMessageMarker + text + kEndMarker); }

void TaskChannel::send_result(const std::string& text) const { send_text(kResultMarker + text + kEndMarker); }

void TaskChannel::exit_with_result(const std::string& text) const {
  send_text(kResultMarker + text);
  _exit(EXIT_SUCCESS);
}

void TaskChannel::send_text(const std::string& text) const { write_all(socket_, std::as_bytes(std::span(text))); }

TaskProcess::~TaskProcess() {
  if (has_process()) kill_process();
}

std::optional<TaskChannel> TaskProcess::fork_process() {
  std::array<int, 2> descriptors{};
  check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()), "socketpair");
  socket_ = FileDescriptor(descriptors[0]);
  FileDescriptor child_socket(descriptors[1]);
  const pid_t parent_id = getpid();
  process_id_ = check_system_call(fork(), "fork");
  if (process_id_ != 0) return std::nullopt;
  return TaskChannel(std::move(child_socket), parent_id);
}

void TaskProcess::send_task(int index) const {
  // If the process has died, the next read reports that.
  send(socket_.get(), &index, sizeof index, MSG_NOSIGNAL);
}

std::vector<std::pair<int, TaskResult>> TaskProcess::poll_processes(std::list<TaskProcess>& processes,
                                                                    std::chrono::milliseconds max_wait_time,
                                                                    const MessageHandler& on_message,
                                                                    int wake_descriptor) {
  std::vector<pollfd> requests;
  requests.reserve(processes.size() + 1);
  for (const TaskProcess& process : processes)
    requests.push_back({process.task_ ? process.socket_.get() : -1, POLLIN, 0});
  requests.push_back({wake_descriptor, POLLIN, 0});
  const Clock::time_point start_time = Clock::now();
  check_system_call(TEMP_FAILURE_RETRY(poll(requests.data(), requests.size(), static_cast<int>(max_wait_time.count()))),
                    "poll");
  const Clock::duration elapsed = std::min<Clock::duration>(Clock::now() - start_time, max_wait_time);

  std::vector<std::pair<int, TaskResult>> results;
  for (auto request = requests.begin(); TaskProcess & process : processes) {
    const bool is_readable = (request++)->revents != 0;
    if (!process.task_) continue;
    Task& task = *process.task_;
    const int timeout_s = task.timeout_s;
    task.idle_time += elapsed;
    std::optional<TaskResult> result = is_readable ? process.read_output(task, on_message) : std::nullopt;
    if (!result && task.idle_time > std::chrono::seconds(timeout_s)) {
      result = process.is_stopped() ? TaskResult{TaskStatus::kInterrupted, fmt::format("stopped for {} s", timeout_s)}
                                    : TaskResult{TaskStatus::kTimedOut, fmt::format("no progress for {} s", timeout_s)};
      process.kill_process();
    }
    if (!result) continue;
    results.emplace_back(task.index, std::move(*result));
    process.task_.reset();
  }
  return results;
}

std::optional<TaskResult> TaskProcess::read_output(Task& task, const MessageHandler& on_message) {
  std::array<char, 65536> buffer;
  const ssize_t size = read(socket_.get(), buffer.data(), buffer.size());
  if (size == 0 || (size < 0 && errno == ECONNRESET)) return reap_process(task);
  for (const char character : std::span(buffer.data(), check_system_call(size, "read"))) {
    if (task.marker != 0 && character == kEndMarker) {
      if (std::exchange(task.marker, 0) == kResultMarker)
        return TaskResult{TaskStatus::kCompleted, std::move(task.text)};
      on_message(std::exchange(task.text, {}));
    } else if (task.marker != 0) {
      task.text += character;
    } else if (character == kResultMarker || character == kMessageMarker) {
      task.marker = character;
    } else if (character == kHeartbeatMarker) {
      task.idle_time = {};
    } else if (task.diagnostics.size() < kMaxDiagnosticBytes) {
      task.diagnostics += character;
    }
  }
  return std::nullopt;
}

TaskResult TaskProcess::reap_process(Task& task) {
  int status = 0;
  waitpid(std::exchange(process_id_, 0), &status, 0);
  if (status == 0 && task.marker == kResultMarker) return {TaskStatus::kCompleted, std::move(task.text)};
  if (WIFEXITED(status) && WEXITSTATUS(status) == EX_TEMPFAIL)
    return {TaskStatus::kInterrupted, task.diagnostics, true};
  const std::string cause =
      WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : fmt::format("exit status {}", WEXITSTATUS(status));
  if (WIFSIGNALED(status) && std::ranges::count(kErrorSignals, WTERMSIG(status)) == 0)
    return {TaskStatus::kInterrupted, cause};
  return {TaskStatus::kCrashed, task.diagnostics.empty() ? cause : cause + ": " + task.diagnostics};
}

bool TaskProcess::is_stopped() const {
  siginfo_t information{};
  return waitid(P_PID, process_id_, &information, WSTOPPED | WNOHANG | WNOWAIT) == 0 && information.si_pid != 0;
}

void TaskProcess::send_kill_signal() const {
  if (has_process()) kill(process_id_, SIGKILL);
}

void TaskProcess::kill_process() {
  send_kill_signal();
  waitpid(std::exchange(process_id_, 0), nullptr, 0);
}

}  // namespace peerex
