#include "core/hung_process.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <limits>
#include <utility>

#include "core/file.h"

namespace peerex {
namespace {

constexpr std::chrono::milliseconds kSampleInterval{100};
constexpr std::chrono::milliseconds kMaxCountedInterval{500};
constexpr int kReapPollIntervalMs = 10;
/// The system calls in which a thread waits for a lock, a timer, a signal or a peer, and never for a file system.
constexpr std::array kIdleSystemCalls{
    SYS_futex,    SYS_nanosleep,   SYS_clock_nanosleep, SYS_rt_sigsuspend, SYS_rt_sigtimedwait,
    SYS_pselect6, SYS_epoll_pwait, SYS_ppoll,           SYS_recvfrom,      SYS_recvmsg,
#ifdef SYS_poll
    SYS_poll,     SYS_epoll_wait,  SYS_select,          SYS_pause,
#endif
};

/// Of the main thread. A process that does not exist has the default.
struct ProcessStatus {
  char state = 'X';
  pid_t tracer_id = 0;
  std::uint64_t voluntary_switch_count = 0;
};

ProcessStatus read_process_status(pid_t process_id) {
  ProcessStatus status;
  std::ifstream file(fmt::format("/proc/{}/status", process_id));
  for (std::string key; std::getline(file, key, ':'); file.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    if (key == "State") file >> status.state;
    if (key == "TracerPid") file >> status.tracer_id;
    if (key == "voluntary_ctxt_switches") file >> status.voluntary_switch_count;
  }
  return status;
}

/// A request to a FUSE file system sleeps in state S, like a deadlock, and the main thread may wait for the thread that
/// made it. Returns false if any thread runs, has a page fault, is in another system call, or cannot be inspected.
bool are_all_threads_idle(pid_t process_id) {
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process_id), error), end;
       !error && thread != end; thread.increment(error)) {
    int system_call = 0;
    if (!(std::ifstream(thread->path() / "syscall") >> system_call)) return false;
    if (std::ranges::find(kIdleSystemCalls, system_call) == kIdleSystemCalls.end()) return false;
  }
  return !error;
}

}  // namespace

bool HangDetector::is_hung(pid_t process_id) {
  const Clock::time_point now = Clock::now();
  if (now - sample_time_ < kSampleInterval) return false;
  const Clock::duration interval = now - std::exchange(sample_time_, now);
  const ProcessStatus status = read_process_status(process_id);
  const bool has_woken = std::exchange(switch_count_, status.voluntary_switch_count) != status.voluntary_switch_count;
  if (has_woken || blocked_states_.find(status.state) == std::string_view::npos ||
      (status.state == 'S' && !are_all_threads_idle(process_id))) {
    blocked_duration_ = {};
  } else {
    blocked_duration_ += std::min<Clock::duration>(interval, kMaxCountedInterval);
  }
  return blocked_duration_ >= kHangTimeout;
}

void reap_killed_child(pid_t process_id) {
  const auto try_reap = [&] { return waitpid(process_id, nullptr, WNOHANG) != 0; };
  if (try_reap()) return;
  // poll() only sleeps if the kernel has no such descriptors.
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  while (true) {
    pollfd request{process.get(), POLLIN};
    poll(&request, 1, kReapPollIntervalMs);
    if (try_reap()) return;
    if (const ProcessStatus status = read_process_status(process_id); status.state == 'Z' && status.tracer_id != 0)
      return;
  }
}

}  // namespace peerex
