#include "operator/view/resume_clock.h"

#include <sys/socket.h>

#include <atomic>
#include <cerrno>
#include <csignal>

namespace peerex {
namespace {

std::atomic<std::chrono::steady_clock::time_point> resume_time;
std::atomic<int> guarded_socket = -1;
/// The executor's, which tells its supervisor of the signal.
struct sigaction previous_action;

void record_resumption(int signal, siginfo_t* information, void* context) {
  resume_time = std::chrono::steady_clock::now();
  const int saved_errno = errno;
  if (guarded_socket >= 0) shutdown(guarded_socket, SHUT_WR);
  errno = saved_errno;
  if ((previous_action.sa_flags & SA_SIGINFO) != 0) previous_action.sa_sigaction(signal, information, context);
}

}  // namespace

void install_resume_handler() {
  sigaction(SIGCONT, nullptr, &previous_action);
  struct sigaction action {};
  action.sa_sigaction = record_resumption;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  sigaction(SIGCONT, &action, nullptr);
  sigset_t signals{};
  sigaddset(&signals, SIGCONT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

std::chrono::steady_clock::time_point get_resume_time() { return resume_time; }

SendGuard::~SendGuard() { guarded_socket = -1; }

void SendGuard::watch_socket(int socket, std::chrono::steady_clock::time_point decision_time) {
  guarded_socket = socket;
  if (get_resume_time() > decision_time) shutdown(socket, SHUT_WR);
}

}  // namespace peerex
