#include "operator/plant/control_socket.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include "core/error.h"
#include "operator/plant/actor.h"

namespace peerex {
namespace {

/// Names the socket through a descriptor of its directory, because sun_path holds only 107 bytes.
struct SocketAddress {
  explicit SocketAddress(const PlantDirectory& plant) : directory(open_file(plant.get_state_directory(), O_PATH)) {
    fmt::format_to(address.sun_path, "/proc/self/fd/{}/{}", directory.get(), kControlSocketName);
  }

  [[nodiscard]] const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&address); }

  FileDescriptor directory;
  sockaddr_un address{AF_UNIX};
};

constexpr int kFileTimeoutMs = 10'000;

/// A packet of one byte, with room for one descriptor.
struct FileMessage {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

FileDescriptor create_socket(int flags) {
  return FileDescriptor(check_system_call(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | flags, 0), "socket"));
}

}  // namespace

FileDescriptor open_control_listener(const PlantDirectory& directory) {
  const SocketAddress name(directory);
  unlink(name.address.sun_path);
  FileDescriptor listener = create_socket(SOCK_NONBLOCK);
  check_system_call(bind(listener.get(), name.get_pointer(), sizeof name.address), "cannot create control.socket");
  check_system_call(chmod(name.address.sun_path, 0600), "chmod");
  check_system_call(listen(listener.get(), SOMAXCONN), "listen");
  return listener;
}

FileDescriptor accept_control_connection(const FileDescriptor& listener) {
  return FileDescriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

FileDescriptor send_simulator_request(const PlantDirectory& directory, SimulatorCommand command,
                                      nlohmann::json arguments, int flags, const std::function<void(int)>& on_connect) {
  arguments["version"] = kControlProtocolVersion;
  arguments["command"] = get_name(command);
  const bool needs_audit = changes_faults(command) || command == SimulatorCommand::kRestoreSnapshot ||
                           command == SimulatorCommand::kChangeUser;
  if (needs_audit && !arguments.contains("audit")) arguments["audit"] = make_audit_entry(make_command_actor());
  const std::string packet = format_json(arguments);
  const SocketAddress name(directory);
  FileDescriptor connection = create_socket(flags);
  check_system_call(connect(connection.get(), name.get_pointer(), sizeof name.address), "cannot reach the simulator");
  on_connect(connection.get());
  check_system_call(send_control_packet(connection.get(), packet) ? 0 : -1, "cannot send to the simulator");
  return connection;
}

nlohmann::json receive_simulator_reply(int connection) {
  return parse_simulator_reply(receive_control_packet(connection).value_or(""));
}

nlohmann::json parse_simulator_reply(std::string_view packet) {
  if (packet.empty()) throw std::runtime_error("the simulator did not reply, so a change may or may not take effect");
  nlohmann::json reply = nlohmann::json::parse(packet);
  if (reply.contains("is_refused")) throw RefusedRequest(reply["error"].get<std::string>());
  if (reply.contains("is_unavailable")) throw std::runtime_error(reply["error"].get<std::string>());
  if (reply.contains("error")) throw InputError("{}", reply["error"].get<std::string>());
  return reply;
}

void synchronize_host(const PlantDirectory& directory) {
  receive_simulator_reply(send_simulator_request(directory, SimulatorCommand::kSynchronize).get());
}

bool send_control_packet(int connection, std::string_view packet) {
  return send(connection, packet.data(), packet.size(), MSG_DONTWAIT | MSG_NOSIGNAL) >= 0;
}

void send_control_file(int connection, const FileDescriptor& file) {
  FileMessage message;
  cmsghdr* const header = CMSG_FIRSTHDR(&message.header);
  header->cmsg_len = CMSG_LEN(sizeof(int));
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  const int descriptor = file.get();
  std::memcpy(CMSG_DATA(header), &descriptor, sizeof descriptor);
  check_system_call(sendmsg(connection, &message.header, MSG_NOSIGNAL), "cannot send to the simulator");
}

FileDescriptor request_control_file(int connection) {
  FileMessage message;
  pollfd request{connection, POLLIN};
  const bool has_packet = send_control_packet(connection, R"({"needs_file":true})") &&
                          TEMP_FAILURE_RETRY(poll(&request, 1, kFileTimeoutMs)) > 0 &&
                          recvmsg(connection, &message.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) > 0;
  const cmsghdr* const header = has_packet ? CMSG_FIRSTHDR(&message.header) : nullptr;
  if (header == nullptr || header->cmsg_type != SCM_RIGHTS || header->cmsg_len != CMSG_LEN(sizeof(int)))
    throw std::runtime_error("the plant has not received the command's file");
  return FileDescriptor(load_value<int>(reinterpret_cast<const std::byte*>(CMSG_DATA(header))));
}

std::optional<std::string> receive_control_packet(int connection, int flags) {
  std::array<char, kMaxControlPacketBytes> buffer;
  ssize_t size = 0;
  // If the peer sends and closes during the call, the end of the connection can be reported ahead of that packet.
  for (int attempt = 0; attempt < 2 && size == 0; ++attempt)
    size = TEMP_FAILURE_RETRY(recv(connection, buffer.data(), buffer.size(), flags));
  if (size < 0 && errno == EAGAIN) return std::nullopt;
  return std::string(buffer.data(), std::max<ssize_t>(size, 0));
}

}  // namespace peerex
