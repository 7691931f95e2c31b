#include "executor/process/fork_server.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>

#include "core/cpus.h"
#include "core/diagnostic.h"
#include "core/error.h"
#include "core/error_description.h"
#include "core/file.h"
#include "core/hung_process.h"
#include "core/page_advice.h"
#include "core/parent_link.h"
#include "core/trace.h"
#include "plugin/guarded_call.h"

namespace peerex {
namespace {

/// Changes within this interval share one update of the process table.
constexpr std::chrono::milliseconds kTableDelay{2};

ChildStatus* own_status = nullptr;

void count_continue_signal(int /*signal*/, siginfo_t* information, void* /*context*/) {
  if (information->si_pid != getppid()) ++own_status->outside_continue_count;
}

bool is_program_error(int signal) {
  return signal == SIGABRT || signal == SIGSEGV || signal == SIGBUS || signal == SIGFPE || signal == SIGILL;
}

class ForkServer {
 public:
  ForkServer(const SupervisorOptions& options, ChildStatus* statuses, int socket)
      : options_(options), statuses_(statuses), socket_(socket) {
    set_process_name("forks");
    for (const ByteView bytes : options.unused_memory) advise_pages(bytes, MADV_DONTNEED);
    // Only the launcher handles the terminal's signals; Ctrl-C is not a fault of the nodes.
    setpgid(0, 0);
    for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGCHLD}) std::signal(signal, SIG_DFL);
    sigset_t signals{};
    sigaddset(&signals, SIGCHLD);
    child_signals_ = FileDescriptor(check_system_call(signalfd(-1, &signals, SFD_NONBLOCK), "signalfd"));
    // A batch system sends SIGTERM to every process, and the launcher needs this one to finish its run.
    sigaddset(&signals, SIGTERM);
    sigprocmask(SIG_SETMASK, &signals, nullptr);
  }

  ~ForkServer() {
    for (const auto& [process_id, index] : child_indices_) kill(process_id, SIGKILL);
    for (const auto& [process_id, index] : child_indices_) {
      reap_killed_child(process_id);
      trace_event("node_reaped");
    }
  }

  void serve_commands() {
    while (true) {
      std::array<pollfd, 2> events{{{socket_.get(), POLLIN}, {child_signals_.get(), POLLIN}}};
      poll(events.data(), events.size(), table_deadline_ ? static_cast<int>(kTableDelay.count()) : -1);
      if (events[1].revents != 0) collect_state_changes();
      if (events[0].revents != 0) {
        ForkServerCommand command{};
        if (recv(socket_.get(), &command, sizeof command, 0) <= 0) break;
        execute_command(command);
      } else if (table_deadline_ && *table_deadline_ <= std::chrono::steady_clock::now()) {
        write_process_table();
      }
    }
    if (table_deadline_) write_process_table();
  }

 private:
  void execute_command(const ForkServerCommand& command) {
    const std::size_t index = command.child_index;
    const std::uint32_t continue_count = statuses_[index].outside_continue_count;
    switch (command.action) {
      case ForkServerAction::kStart:
        return start_child(index, command.argument);
      case ForkServerAction::kPublishTable:
        is_table_published_ = true;
        return write_process_table();
      case ForkServerAction::kKill:
        kill_child(index);
        break;
      case ForkServerAction::kPause:
        stop_child(index);
        break;
      case ForkServerAction::kResume:
        send_signal(index, SIGCONT, ChildState::kRunning);
        break;
      case ForkServerAction::kSuspendStop:
        collect_state_changes();
        if (statuses_[index].state != ChildState::kStopped) break;
        saved_continue_counts_[index] = continue_count;
        send_signal(index, SIGCONT, ChildState::kRunning);
        break;
      case ForkServerAction::kRestoreStop:
        if (std::exchange(saved_continue_counts_[index], std::nullopt) == continue_count) stop_child(index);
        break;
    }
    send(socket_.get(), "", 1, MSG_NOSIGNAL);
  }

  void start_child(std::size_t index, std::uint64_t argument) {
    const pid_t server_id = getpid();
    statuses_[index].called_plugin = nullptr;
    const pid_t process_id = fork();
    if (process_id == 0) run_child(index, argument, server_id);
    if (process_id < 0)
      return report_failure(index,
                            describe_error(std::system_error(errno, std::generic_category(), "cannot start: fork")),
                            ChildState::kForkFailed);
    set_process_id(index, process_id);
  }

  [[noreturn]] void run_child(std::size_t index, std::uint64_t argument, pid_t server_id) {
    link_to_parent(server_id);
    const ChildDescription& description = options_.children[index];
    pin_thread(description.cpu);
    set_process_name(description.name);
    socket_ = {};
    child_signals_ = {};
    own_status = &statuses_[index];
    if (!options_.children_have_threads) set_plugin_marker(own_status->called_plugin);
    struct sigaction action {};
    action.sa_sigaction = count_continue_signal;
    action.sa_flags = SA_SIGINFO | SA_RESTART;
    sigaction(SIGCONT, &action, nullptr);
    const sigset_t no_signals{};
    sigprocmask(SIG_SETMASK, &no_signals, nullptr);
    try {
      options_.run_child(index, argument);
    } catch (const std::exception& error) {
      print_diagnostic("peerex: {}: {}\n", description.name, describe_error(error));
    }
    _exit(EXIT_FAILURE);
  }

  void kill_child(std::size_t index) {
    send_signal(index, SIGKILL, ChildState::kAbsent);
    if (statuses_[index].process_id != 0) reap_killed_child(statuses_[index].process_id);
    set_process_id(index, 0);
    statuses_[index].state = ChildState::kAbsent;
  }

  void stop_child(std::size_t index) {
    // The notice of an earlier SIGCONT must not override the new state.
    collect_state_changes();
    send_signal(index, SIGSTOP, ChildState::kStopped);
  }

  void send_signal(std::size_t index, int signal, ChildState new_state) {
    if (statuses_[index].process_id == 0) return;
    kill(statuses_[index].process_id, signal);
    statuses_[index].state = new_state;
  }

  void collect_state_changes() {
    signalfd_siginfo signal{};
    std::ignore = read(child_signals_.get(), &signal, sizeof signal);
    while (true) {
      int status = 0;
      const pid_t process_id = waitpid(-1, &status, WNOHANG | WUNTRACED | WCONTINUED);
      if (process_id <= 0) return;
      // A debugger has released a child that was killed earlier.
      if (!child_indices_.contains(process_id)) continue;
      const std::size_t index = child_indices_.at(process_id);
      if (WIFSTOPPED(status) || WIFCONTINUED(status)) {
        statuses_[index].state = WIFSTOPPED(status) ? ChildState::kStopped : ChildState::kRunning;
        continue;
      }
      set_process_id(index, 0);
      if (WIFSIGNALED(status) && WTERMSIG(status) == SIGTERM)
        statuses_[index].sigterm_time = std::chrono::steady_clock::now();
      const PluginLibrary* const plugin = statuses_[index].called_plugin;
      if (plugin != nullptr && log_plugin_termination(*plugin, options_.children[index].name, status)) {
        statuses_[index].state = ChildState::kKilled;
        continue;
      }
      if (WIFEXITED(status) && WEXITSTATUS(status) != kPluginFailureStatus) {
        report_failure(index, fmt::format("exited with status {}", WEXITSTATUS(status)));
      } else if (WIFSIGNALED(status) && is_program_error(WTERMSIG(status))) {
        report_failure(index, fmt::format("ended with SIG{}", sigabbrev_np(WTERMSIG(status))));
      } else {
        statuses_[index].state = ChildState::kKilled;
      }
    }
  }

  void report_failure(std::size_t index, std::string_view cause, ChildState state = ChildState::kFailed) {
    print_diagnostic("peerex: process {} {}\n", options_.children[index].name, cause);
    statuses_[index].state = state;
  }

  void set_process_id(std::size_t index, pid_t process_id) {
    child_indices_.erase(statuses_[index].process_id.exchange(process_id));
    if (process_id != 0) child_indices_[process_id] = index;
    if (is_table_published_ && !table_deadline_) table_deadline_ = std::chrono::steady_clock::now() + kTableDelay;
  }

  /// Returns an empty string while a server has yet to fork a child; that server then writes the table.
  [[nodiscard]] std::string format_process_table() const {
    auto table = nlohmann::json::object();
    for (std::size_t index = 0; index < options_.children.size(); ++index) {
      if (const pid_t process_id = statuses_[index].process_id) {
        table[options_.children[index].name] = process_id;
      } else if (statuses_[index].state == ChildState::kRunning) {
        return {};
      }
    }
    return table.dump(1) + '\n';
  }

  /// Repeats until the text is current, because it may replace the newer text of another server.
  /// The table is not synced, because process ids mean nothing after a power loss.
  void write_process_table() try {
    table_deadline_.reset();
    const std::string temporary_path = fmt::format("{}.{}.tmp", options_.process_table_path.string(), getpid());
    std::string written_text;
    for (auto text = format_process_table(); !text.empty() && text != written_text; text = format_process_table()) {
      write_all(open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC), std::as_bytes(std::span(text)));
      std::filesystem::rename(temporary_path, options_.process_table_path);
      written_text = text;
    }
  } catch (const std::system_error&) {
    // A full disk must not end the nodes.
    table_deadline_ = std::chrono::steady_clock::now() + std::chrono::seconds(1);
  }

  /// Sets the command name, and overwrites the inherited command line.
  void set_process_name(std::string_view name) const {
    const std::string title = fmt::format("peerex:{}", name);
    prctl(PR_SET_NAME, title.c_str());
    std::strncpy(program_invocation_name, title.c_str(), command_line_size_ - 1);
  }

  const SupervisorOptions& options_;
  ChildStatus* statuses_;
  FileDescriptor socket_;
  FileDescriptor child_signals_;
  std::map<pid_t, std::size_t> child_indices_;
  /// For each child whose stop is suspended, its outside_continue_count from before.
  std::map<std::size_t, std::optional<std::uint32_t>> saved_continue_counts_;
  bool is_table_published_ = false;
  std::optional<std::chrono::steady_clock::time_point> table_deadline_;
  std::size_t command_line_size_ = read_file("/proc/self/cmdline").size();
};

}  // namespace

void run_fork_server(const SupervisorOptions& options, ChildStatus* statuses, int socket, pid_t parent_id) {
  link_to_parent(parent_id);
  try {
    ForkServer(options, statuses, socket).serve_commands();
  } catch (const std::exception& error) {
    print_diagnostic("peerex: fork server: {}\n", describe_error(error));
    _exit(EXIT_FAILURE);
  }
  _exit(EXIT_SUCCESS);
}

}  // namespace peerex
