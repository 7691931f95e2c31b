#include "executor/process/socket_pairs.h"

#include <poll.h>
#include <sys/socket.h>

#include "core/error.h"
#include "core/resource_limits.h"
#include "executor/process/step_transport.h"

namespace peerex {
namespace {

std::array<FileDescriptor, 2> open_socket_pair() {
  std::array<int, 2> sockets{};
  check_system_call(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0, sockets.data()), "cannot create a socket pair");
  return {FileDescriptor(sockets[0]), FileDescriptor(sockets[1])};
}

/// A datagram that carries one file descriptor, and names the boot that sent it.
struct EndMessage {
  struct {
    std::uint32_t node;
    std::uint32_t boot_count;
  } sender{};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(int))> control{};
  iovec content{&sender, sizeof sender};
  msghdr header{.msg_iov = &content, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

}  // namespace

SocketPairs::SocketPairs(FrameSocketContext& context, std::size_t node_count)
    : context_(context), boot_counts_(node_count * sizeof(std::uint32_t)), ends_(node_count) {
  raise_open_file_limit();
  auto [sender, receiver] = open_socket_pair();
  sender_ = std::move(sender);
  receiver_ = std::move(receiver);
}

void SocketPairs::reset_node(NodeId node) {
  ends_[node].is_received = false;
  ends_[node].socket.reset();
  ++get_boot_count(node);
}

FrameSocket SocketPairs::open_node_end(NodeId node) const {
  auto [node_end, worker_end] = open_socket_pair();
  EndMessage message{{node, get_boot_count(node)}};
  cmsghdr* const rights = CMSG_FIRSTHDR(&message.header);
  *rights = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
  const int descriptor = worker_end.get();
  std::memcpy(CMSG_DATA(rights), &descriptor, sizeof descriptor);
  check_system_call(TEMP_FAILURE_RETRY(sendmsg(sender_.get(), &message.header, 0)),
                    "cannot pass a socket to the launcher");
  return {context_, std::move(node_end)};
}

bool SocketPairs::receive_ends(NodeId node) {
  const std::lock_guard lock(mutex_);
  while (!ends_[node].is_received) {
    pollfd arrival{receiver_.get(), POLLIN};
    if (poll(&arrival, 1, static_cast<int>(kReplyPollInterval.count())) <= 0) return false;
    EndMessage message;
    check_system_call(recvmsg(receiver_.get(), &message.header, MSG_CMSG_CLOEXEC), "cannot receive a node's socket");
    const cmsghdr* const rights = CMSG_FIRSTHDR(&message.header);
    if (rights == nullptr) {
      throw std::runtime_error(
          fmt::format("the limit of open files (ulimit -n) is too low for the sockets of {} nodes; raise it, or use "
                      "--transport udp",
                      ends_.size()));
    }
    FileDescriptor socket(load_value<int>(reinterpret_cast<const std::byte*>(CMSG_DATA(rights))));
    if (message.sender.boot_count != get_boot_count(message.sender.node)) continue;
    ends_[message.sender.node].socket.emplace(context_, std::move(socket));
    ends_[message.sender.node].is_received = true;
  }
  return true;
}

}  // namespace peerex
