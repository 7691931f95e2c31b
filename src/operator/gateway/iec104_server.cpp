#include <boost/asio/read.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include "operator/gateway/iec104_commands.h"
#include "operator/gateway/servers.h"
#include "operator/view/point_table.h"

// docs/iec104.md describes the profile.

namespace peerex {
namespace {

namespace asio = boost::asio;
using iec104::Bytes;
using iec104::Cause;
using iec104::Command;

constexpr std::chrono::milliseconds kScanInterval{100};
constexpr std::chrono::milliseconds kTimerInterval{500};

/// The state of one connection. A command in progress keeps it beyond the connection's end.
struct Session {
  Session(FrontEnd& front_end, ClientConnection& client_connection)
      : connection(&client_connection), commands(front_end) {}

  /// Sends `asdus` as far as the send window allows. Closes the connection if the client does not keep up.
  void send_asdus(std::span<const Bytes> asdus = {}) {
    if (connection == nullptr) return;
    try {
      for (const Bytes& asdu : asdus) link.queue_asdu(asdu);
      // The send window is far smaller than the socket's buffer, so this would block only for a client that floods.
      asio::write(connection->stream.socket(), asio::buffer(link.take_output(std::chrono::steady_clock::now())));
    } catch (const std::runtime_error&) {
      std::exchange(connection, nullptr)->stream.close();
    }
  }

  void send_asdu(const Bytes& asdu) { send_asdus({&asdu, 1}); }

  /// Null after its end.
  ClientConnection* connection;
  iec104::Link link{std::chrono::steady_clock::now()};
  SetpointCommands commands;
  /// The next scan answers it.
  std::optional<Command> interrogation;
};

using Sessions = std::vector<std::shared_ptr<Session>>;

struct Server {
  Sessions sessions;
  /// One table serves all clients, so that no number of them adds work to the plant.
  std::optional<PointTable> table;
};

void answer_interrogation(Session& session, std::span<const iec104::Point> points) {
  const Command command = *std::exchange(session.interrogation, std::nullopt);
  session.send_asdus(encode_points(points, Cause::kInterrogated, command.originator));
  session.send_asdu(encode_confirmation(command, Cause::kActivationTermination));
}

Awaitable<void> scan_points(FrontEnd& front_end, std::shared_ptr<Server> server) {
  auto& [sessions, table] = *server;
  while (true) {
    co_await sleep_for(kScanInterval);
    if (sessions.empty()) {
      table.reset();
      continue;
    }
    // The reply must be no older than the interrogation.
    Sessions interrogators;
    std::ranges::copy_if(sessions, std::back_inserter(interrogators),
                         [](const auto& session) { return session->interrogation.has_value(); });
    const bool is_current = co_await front_end.synchronize_view();
    if (!table) table.emplace(front_end.get_model(), is_current);
    const auto changes = encode_points(table->update_points(is_current), Cause::kSpontaneous);
    for (const auto& session : sessions) session->send_asdus(changes);
    for (const auto& session : interrogators) answer_interrogation(*session, table->interrogate_points());
  }
}

/// A scan can wait for a failover, which must not delay the timeouts.
Awaitable<void> check_timeouts(std::shared_ptr<Server> server) {
  while (true) {
    co_await sleep_for(kTimerInterval);
    for (const auto& session : server->sessions) session->send_asdus();
  }
}

Awaitable<void> answer_setpoint(std::shared_ptr<Session> session, Command command, SetpointSubmission submission) {
  const std::vector<Bytes> replies = co_await session->commands.handle_command(command, submission);
  session->send_asdus(replies);
}

/// Returns the cause with which the header of `command` is refused, if it is.
std::optional<Cause> check_header(const Command& command) {
  const bool is_interrogation = command.type == iec104::Type::kInterrogation;
  if (!is_interrogation && !command.is_setpoint()) return Cause::kUnknownType;
  if (command.cause != Cause::kActivation && (is_interrogation || command.cause != Cause::kDeactivation))
    return Cause::kUnknownCause;
  if (command.common_address != iec104::kCommonAddress &&
      (!is_interrogation || command.common_address != iec104::kBroadcastAddress))
    return Cause::kUnknownCommonAddress;
  if (is_interrogation && command.address != 0) return Cause::kUnknownObjectAddress;
  return std::nullopt;
}

void handle_command(FrontEnd& front_end, const std::shared_ptr<Session>& session, const Command& command,
                    WallTime arrival_time) {
  if (const std::optional<Cause> cause = check_header(command)) {
    session->send_asdu(encode_refusal(command, *cause));
  } else if (command.is_setpoint()) {
    const SetpointSubmission submission{
        .arrival_time = arrival_time,
        .actor = make_client_actor(session->connection->stream.socket().native_handle(), "iec104")};
    front_end.spawn_task(answer_setpoint(session, command, submission));
  } else if (command.qualifier != iec104::kStationInterrogation || session->interrogation) {
    session->send_asdu(encode_refusal(command, Cause::kActivationConfirmation));
  } else {
    session->interrogation = command;
    session->send_asdu(encode_confirmation(command, Cause::kActivationConfirmation));
  }
}

Awaitable<bool> serve_session(FrontEnd& front_end, ClientConnection& connection, std::shared_ptr<Server> server) {
  // On several hosts, only a scan can tell whether the model is current.
  if (!server->table && !front_end.get_options().log_timeout) server->table.emplace(front_end.get_model(), true);
  const auto session = server->sessions.emplace_back(std::make_shared<Session>(front_end, connection));
  try {
    connection.stream.socket().non_blocking(true);
    for (Bytes frame; session->connection != nullptr; session->send_asdus()) {
      frame.resize(iec104::kHeaderSize);
      co_await asio::async_read(connection.stream, asio::buffer(frame), asio::use_awaitable);
      frame.resize(iec104::parse_body_size(frame));
      co_await asio::async_read(connection.stream, asio::buffer(frame), asio::use_awaitable);
      // This also releases the clock's samples, so every frame needs it.
      const WallTime arrival_time = connection.arrival_clock.get_arrival_time(0);
      const auto asdu = session->link.receive_frame(frame, std::chrono::steady_clock::now());
      if (asdu && session->connection != nullptr)
        handle_command(front_end, session, iec104::parse_command(*asdu), arrival_time);
    }
  } catch (const std::runtime_error&) {
    // The standard's response to every error is to close the connection.
    session->connection = nullptr;
  }
  std::erase(server->sessions, session);
  co_return false;
}

}  // namespace

void start_iec104_server(FrontEnd& front_end, int port) {
  const auto server = std::make_shared<Server>();
  front_end.spawn_task(scan_points(front_end, server));
  front_end.spawn_task(check_timeouts(server));
  front_end.spawn_task(accept_connections(
      front_end, port, [server](FrontEnd& owner, ClientConnection& connection, std::string& /*receive_buffer*/) {
        return serve_session(owner, connection, server);
      }));
}

}  // namespace peerex
