#include "plugin/guarded_call.h"

#include <fmt/format.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cfenv>
#include <cmath>
#include <condition_variable>
#include <csignal>
#include <cstring>
#include <fstream>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "core/cpus.h"
#include "history/mapping_guard.h"
#include "plugin/failure_log.h"

namespace peerex {
namespace {

/// A call has hung once it has computed or slept for this long. Time spent waiting for a core, or stopped by a signal
/// or a debugger, does not count, so an overloaded machine changes no result.
constexpr TimeNs kMaxCpuTimeNs = 200 * kMillisecond;
constexpr int kMaxSleepingPollCount = 10;
constexpr std::chrono::milliseconds kPollInterval{100};

/// In the order of PluginFailure, from kSigsegv on.
constexpr std::array kCrashSignals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT, SIGTRAP};

std::atomic<const PluginLibrary*>* plugin_marker = nullptr;

thread_local bool is_watchdog_thread = false;

void store_plugin_marker(const PluginLibrary* library) {
  if (plugin_marker != nullptr) *plugin_marker = library;
}

/// Returns kNone for a signal that is no crash.
PluginFailure get_signal_failure(int signal) {
  const auto entry = std::ranges::find(kCrashSignals, signal);
  if (entry == kCrashSignals.end()) return PluginFailure::kNone;
  return static_cast<PluginFailure>(static_cast<int>(PluginFailure::kSigsegv) + (entry - kCrashSignals.begin()));
}

[[noreturn]] void end_process(int status) {
  while (true) syscall(SYS_exit_group, status);
}

/// Watches the calls of the thread that constructs it.
class Watchdog {
 public:
  Watchdog() {
    // The handler needs a stack of its own after an overflow.
    const stack_t stack{.ss_sp = signal_stack_.data(), .ss_size = signal_stack_.size()};
    sigaltstack(&stack, nullptr);
    pthread_getcpuclockid(pthread_self(), &cpu_clock_);
    thread_ = std::jthread(std::bind_front(&Watchdog::poll_calls, this));
    // Under SCHED_FIFO, a caller of equal priority would never yield the core.
    sched_param parameters{};
    if (sched_getparam(0, &parameters) == 0 && parameters.sched_priority > 0)
      pthread_setschedprio(thread_.native_handle(), parameters.sched_priority + 1);
  }

  ~Watchdog() {
    const stack_t stack{.ss_flags = SS_DISABLE};
    sigaltstack(&stack, nullptr);
  }

  void begin_call(const PluginLibrary& library, std::string_view caller_name) {
    library_ = &library;
    caller_name_ = caller_name;
    advance_sequence();
  }
  void end_call() { advance_sequence(); }

  /// Returns only if no call is in progress.
  void fail_call(PluginFailure failure) const {
    if (sequence_ % 2 != 0) report_plugin_failure(*library_, caller_name_, failure);
  }

  /// False in a process that the plug-in has forked.
  [[nodiscard]] bool is_watching_this_thread() const { return gettid() == thread_id_; }

 private:
  void advance_sequence() { sequence_.store(sequence_.load(std::memory_order_relaxed) + 1, std::memory_order_release); }

  [[nodiscard]] bool is_caller_sleeping() const {
    std::string status;
    std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread_id_)), status);
    return status.find(") S ") != std::string::npos;
  }

  void poll_calls(const std::stop_token& stop_token) const {
    is_watchdog_thread = true;
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stop_condition;
    std::uint64_t previous_sequence = 0;
    TimeNs first_cpu_time_ns = 0;
    int sleeping_count = 0;
    while (!stop_condition.wait_for(lock, stop_token, kPollInterval, [&] { return stop_token.stop_requested(); })) {
      const std::uint64_t sequence = sequence_;
      if (sequence % 2 == 0) continue;
      const TimeNs cpu_time_ns = read_cpu_clock_ns(cpu_clock_);
      if (std::exchange(previous_sequence, sequence) != sequence) {
        first_cpu_time_ns = cpu_time_ns;
        sleeping_count = 0;
      } else if (cpu_time_ns - first_cpu_time_ns > kMaxCpuTimeNs) {
        fail_call(PluginFailure::kCpuTimeout);
      } else if (is_caller_sleeping() && ++sleeping_count >= kMaxSleepingPollCount) {
        fail_call(PluginFailure::kBlockingTimeout);
      }
    }
  }

  /// Odd during a call.
  std::atomic<std::uint64_t> sequence_ = 0;
  const PluginLibrary* library_ = nullptr;
  std::string_view caller_name_;
  pid_t thread_id_ = gettid();
  clockid_t cpu_clock_{};
  std::vector<std::byte> signal_stack_ = std::vector<std::byte>(128 << 10);
  std::jthread thread_;
};

/// exit() destroys the calling thread's objects before anything else, so this is where a plug-in's exit() is noticed.
struct WatchdogDeleter {
  void operator()(Watchdog* watchdog) const {
    if (!watchdog->is_watching_this_thread()) return;
    watchdog->fail_call(PluginFailure::kExit);
    delete watchdog;
  }
};

thread_local std::unique_ptr<Watchdog, WatchdogDeleter> own_watchdog;

/// Returns only if this thread is not in a plug-in.
void fail_own_call(PluginFailure failure) {
  if (is_watchdog_thread) store_plugin_marker(nullptr);
  if (!own_watchdog || !own_watchdog->is_watching_this_thread()) return;
  own_watchdog->fail_call(failure);
  store_plugin_marker(nullptr);
}

void handle_crash_signal(int signal, siginfo_t* info, void*) {
  if (recover_from_bus_error(*info)) return;
  fail_own_call(get_signal_failure(signal));
  std::signal(signal, SIG_DFL);
  raise(signal);
}

Watchdog& get_watchdog(const PluginLibrary& library) {
  if (own_watchdog) return *own_watchdog;
  own_watchdog.reset(new Watchdog);
  store_plugin_marker(&library);
  struct sigaction action {};
  action.sa_sigaction = handle_crash_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal : kCrashSignals) sigaction(signal, &action, nullptr);
  std::at_quick_exit([] { fail_own_call(PluginFailure::kExit); });
  return *own_watchdog;
}

/// An exception of a plug-in in C++ ends in std::terminate(), and so counts as a crash.
void invoke_function(const PluginLibrary& library, PluginCall& call) noexcept {
  if (call.is_reset) return library.reset(&call.input, call.command, call.state.data());
  call.command = library.step(&call.input, call.state.data());
}

/// Async-signal-safe.
void log_plugin_failure(const PluginLibrary& library, std::string_view caller_name, PluginFailure failure,
                        std::string_view detail) {
  fmt::basic_memory_buffer<char, PATH_MAX> text;
  fmt::format_to(std::back_inserter(text), "peerex: {}: ", caller_name);
  const std::size_t cause_index = text.size();
  // A long path must not displace the failure from the log's entry.
  const std::size_t path_index = library.path.size() > NAME_MAX ? library.path.rfind('/') + 1 : 0;
  fmt::format_to(std::back_inserter(text), "plug-in {} {}{}", std::string_view(library.path).substr(path_index),
                 describe_plugin_failure(failure), detail);
  add_plugin_failure(caller_name, std::string_view(text.data(), text.size()).substr(cause_index), failure);
  text.push_back('\n');
  std::ignore = write(STDERR_FILENO, text.data(), text.size());
}

}  // namespace

void report_plugin_failure(const PluginLibrary& library, std::string_view caller_name, PluginFailure failure,
                           std::string_view detail) {
  log_plugin_failure(library, caller_name, failure, detail);
  store_plugin_marker(nullptr);
  end_process(kPluginFailureStatus);
}

void set_plugin_marker(std::atomic<const PluginLibrary*>& marker) { plugin_marker = &marker; }

bool log_plugin_termination(const PluginLibrary& library, std::string_view caller_name, int wait_status) {
  const PluginFailure failure =
      WIFEXITED(wait_status) ? PluginFailure::kExit : get_signal_failure(WTERMSIG(wait_status));
  if (failure != PluginFailure::kNone) log_plugin_failure(library, caller_name, failure, {});
  return failure != PluginFailure::kNone;
}

void call_plugin(const PluginLibrary& library, std::string_view caller_name, PluginCall& call) {
  Watchdog& watchdog = get_watchdog(library);
  // A rounding mode that the plug-in sets must not reach the simulator's arithmetic.
  femode_t floating_point_mode;
  fegetmode(&floating_point_mode);
  watchdog.begin_call(library, caller_name);
  invoke_function(library, call);
  watchdog.end_call();
  fesetmode(&floating_point_mode);
  if (!std::isfinite(call.command))
    report_plugin_failure(library, caller_name, PluginFailure::kInvalidCommand, fmt::format(": {}", call.command));
  for (std::size_t index = 0; index < call.state.size(); ++index) {
    const double value = call.state[index];
    const bool is_overrun = index >= library.state_count;
    if (is_overrun ? value == 0 : std::abs(value) <= std::numeric_limits<float>::max()) continue;
    report_plugin_failure(library, caller_name,
                          is_overrun ? PluginFailure::kStateOverrun : PluginFailure::kInvalidState,
                          fmt::format(": state[{}] = {}", index, value));
  }
}

void discard_inherited_watchdog() {
  std::ignore = own_watchdog.release();
  plugin_marker = nullptr;
}

}  // namespace peerex

// These replace the C library's functions, also for plug-ins. Otherwise a plug-in's _exit(0) in the runtime `inprocess`
// would end the program with the status that means that all promises held.
extern "C" void _exit(int status) {  // NOLINT(bugprone-reserved-identifier)
  peerex::fail_own_call(peerex::PluginFailure::kExit);
  peerex::end_process(status);
}

extern "C" void _Exit(int status) noexcept { _exit(status); }  // NOLINT(bugprone-reserved-identifier)
