#include "plugin/child_worker.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>

#include "core/error.h"
#include "core/hung_process.h"
#include "core/parent_link.h"
#include "plugin/guarded_call.h"

namespace peerex {
namespace {

constexpr int kReplyPollIntervalMs = 100;

bool send_byte(int socket) { return TEMP_FAILURE_RETRY(send(socket, "", 1, MSG_NOSIGNAL)) == 1; }

bool receive_byte(int socket) {
  char byte = 0;
  return TEMP_FAILURE_RETRY(recv(socket, &byte, 1, 0)) == 1;
}

/// Returns false if the process hangs.
bool wait_for_reply(int socket, pid_t process_id) {
  HangDetector detector;
  pollfd request{socket, POLLIN};
  while (poll(&request, 1, kReplyPollIntervalMs) <= 0) {
    if (detector.is_hung(process_id)) return false;
  }
  return true;
}

}  // namespace

bool ChildWorker::run_work() {
  if (process_id_ == 0) start_child();
  if (send_byte(socket_.get()) && wait_for_reply(socket_.get(), process_id_) && receive_byte(socket_.get()))
    return true;
  stop_child();
  return false;
}

void ChildWorker::start_child() {
  std::array<int, 2> sockets{};
  check_system_call(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()), "socketpair");
  socket_ = FileDescriptor(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  const pid_t parent_id = getpid();
  process_id_ = check_system_call(fork(), "cannot start a process for plug-ins");
  if (process_id_ != 0) return;
  link_to_parent(parent_id);
  serve_requests(child_socket.get());
}

void ChildWorker::stop_child() {
  if (process_id_ == 0) return;
  kill(process_id_, SIGKILL);
  reap_killed_child(process_id_);
  process_id_ = 0;
}

void ChildWorker::serve_requests(int socket) const noexcept {
  prctl(PR_SET_NAME, process_name_.c_str());
  // The child ends with its parent, however the parent ends.
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) std::signal(signal, SIG_IGN);
  discard_inherited_watchdog();
  // The parent's locks and sockets must not stay open here.
  socket = dup2(socket, STDERR_FILENO + 1);
  if (socket < 0) _exit(EXIT_FAILURE);
  closefrom(socket + 1);
  while (receive_byte(socket)) {
    work_();
    send_byte(socket);
  }
  _exit(EXIT_SUCCESS);
}

}  // namespace peerex
