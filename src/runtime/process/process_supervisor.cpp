#include "runtime/process/process_supervisor.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

#include "core/error.h"

namespace peerex {
namespace {

[[noreturn]] void throw_server_error() { throw std::runtime_error("the fork server has died, and every node with it"); }

}  // namespace

ProcessSupervisor::ProcessSupervisor(const SupervisorOptions& options)
    : statuses_(options.children.size() * sizeof(ChildStatus)) {
  std::array<int, 2> sockets{};
  check_system_call(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()), "socketpair");
  socket_ = FileDescriptor(sockets[0]);
  const FileDescriptor server_socket(sockets[1]);
  const pid_t own_id = getpid();
  server_id_ = check_system_call(fork(), "cannot start the fork server");
  if (server_id_ != 0) return;
  socket_ = {};
  run_fork_server(options, statuses_.get_pointer<ChildStatus>(), server_socket.get(), own_id);
}

ProcessSupervisor::~ProcessSupervisor() {
  shutdown(socket_.get(), SHUT_WR);
  TEMP_FAILURE_RETRY(waitpid(server_id_, nullptr, 0));
}

void ProcessSupervisor::start_child(std::size_t index, std::uint64_t argument) {
  statuses_.get_pointer<ChildStatus>()[index].state = ChildState::kRunning;
  send_command(ForkServerAction::kStart, index, argument);
}

void ProcessSupervisor::check_server() const {
  pollfd hangup{socket_.get(), POLLHUP};
  if (poll(&hangup, 1, 0) > 0) throw_server_error();
}

void ProcessSupervisor::send_command(ForkServerAction action, std::size_t index, std::uint64_t argument) {
  const std::lock_guard lock(mutex_);
  const ForkServerCommand command{action, static_cast<std::uint32_t>(index), argument};
  if (TEMP_FAILURE_RETRY(send(socket_.get(), &command, sizeof command, MSG_NOSIGNAL)) < 0) throw_server_error();
  if (action == ForkServerAction::kStart) return;
  char reply = 0;
  if (TEMP_FAILURE_RETRY(recv(socket_.get(), &reply, 1, 0)) <= 0) throw_server_error();
}

}  // namespace peerex
