#include "operator/distributed/control_relay.h"

#include <sys/socket.h>

#include "cluster/link/host_sockets.h"
#include "core/error.h"
#include "operator/plant/exit_report.h"

namespace peerex {
namespace {

using nlohmann::json;

constexpr TimeNs kAcceptTimeoutNs = 20 * kMillisecond;
constexpr TimeNs kRequestTimeoutNs = 5 * kSecond;
/// The confirmation of a trigger takes up to 300 cycles, however slow the plant is.
constexpr TimeNs kReplyTimeoutNs = 30 * kSecond;
constexpr std::size_t kMaxQueuedConnectionCount = 512;

/// A forked node can hold a copy of the socket, so closing it is not enough.
void send_error(const FileDescriptor& connection, std::string_view message) {
  send_control_packet(connection.get(), format_unavailable_reply(message));
}

void wait_for_input(const FileDescriptor& socket, TimeNs timeout_ns) {
  pollfd request{socket.get(), POLLIN};
  TEMP_FAILURE_RETRY(poll(&request, 1, static_cast<int>(timeout_ns / kMillisecond)));
}

}  // namespace

void SimulatorQueue::set_run(std::uint64_t number) {
  const std::scoped_lock lock(mutex_);
  run_number_ = number;
  for (const FileDescriptor& connection : std::exchange(connections_, {})) send_error(connection, "the run has ended");
}

void SimulatorQueue::add_connection(std::uint64_t run_number, FileDescriptor connection) {
  const std::scoped_lock lock(mutex_);
  if (run_number != run_number_) return send_error(connection, fmt::format("run {} is not in progress", run_number));
  if (connections_.size() == kMaxQueuedConnectionCount) return send_error(connection, "the simulator is overloaded");
  connections_.push_back(std::move(connection));
}

FileDescriptor SimulatorQueue::accept_connection() {
  const std::scoped_lock lock(mutex_);
  if (connections_.empty()) return {};
  FileDescriptor connection = std::move(connections_.front());
  connections_.pop_front();
  return connection;
}

json SimulatorQueue::serve_call(const json& call) {
  std::array<int, 2> sockets{};
  check_system_call(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data()),
                    "socketpair");
  const FileDescriptor client(sockets[0]);
  FileDescriptor server(sockets[1]);
  send_control_packet(client.get(), call.at("packet").get_ref<const std::string&>());
  add_connection(call.at("run"), std::move(server));
  wait_for_input(client, kReplyTimeoutNs);
  return receive_control_packet(client.get()).value();
}

ControlRelay::ControlRelay(const FileDescriptor& listener, const HostNetwork& network, HostCalls& calls,
                           SimulatorQueue& queue, Callbacks callbacks)
    : listener_(listener),
      network_(network),
      calls_(calls),
      queue_(queue),
      callbacks_(std::move(callbacks)),
      thread_(std::bind_front(&ControlRelay::accept_connections, this)) {}

void ControlRelay::accept_connections(const std::stop_token& stop) {
  TaskGroup tasks;
  while (!stop.stop_requested()) {
    wait_for_input(listener_, kAcceptTimeoutNs);
    FileDescriptor connection = accept_control_connection(listener_);
    if (connection.get() < 0) continue;
    tasks.start_task([this, connection = std::move(connection)]() mutable { serve_connection(std::move(connection)); });
  }
}

void ControlRelay::serve_connection(FileDescriptor connection) {
  wait_for_input(connection, kRequestTimeoutNs);
  std::string reply;
  try {
    reply = route_request(json::parse(receive_control_packet(connection.get(), MSG_PEEK).value_or("")), connection);
  } catch (const InputError& error) {
    reply = format_json({{"error", error.what()}});
  } catch (const std::exception& error) {
    reply = format_unavailable_reply(error.what());
  }
  if (reply.empty()) return;
  // Closing a socket with an unread request would discard the reply.
  std::ignore = receive_control_packet(connection.get());
  send_control_packet(connection.get(), reply);
}

std::string ControlRelay::route_request(json request, FileDescriptor& connection) {
  const auto command = parse_enum<SimulatorCommand>(request.at("command").get<std::string>());
  if (command == SimulatorCommand::kStop) {
    add_exit_listener(connection.get());
    callbacks_.stop_plant();
    return "{}";
  }
  const std::optional<Simulator> simulator = callbacks_.find_simulator();
  if (!simulator) throw std::runtime_error("no host simulates the plant now; see operator/log");
  if (command == SimulatorCommand::kFetchRecords)
    return format_json(
        callbacks_.fetch_records(request.at("name"), simulator->host, request.value("may_skip_copy", false)));
  // A gateway of an ended run can still be alive, as on a host that was frozen.
  if (request.value("run", simulator->run_number) != simulator->run_number)
    throw std::runtime_error("this gateway's run has ended; nothing was changed");
  if (simulator->host == network_.get_own_id()) {
    queue_.add_connection(simulator->run_number, std::exchange(connection, {}));
    return {};
  }
  const std::string& host_name = network_.get_placement().hosts[simulator->host].name;
  if (command == SimulatorCommand::kEcho) throw InputError("run `peerex echo` on the simulator's host, {}", host_name);
  const TimeNs expiry_ns = request.value("expiry_time", TimeNs{0});
  if (expiry_ns != 0) request["expiry_time"] = calls_.convert_time_ns(simulator->host, expiry_ns).value_or(0);
  const std::optional<json> reply = calls_.call_host(
      simulator->host, {{"call", "call_simulator"}, {"run", simulator->run_number}, {"packet", format_json(request)}},
      kReplyTimeoutNs);
  if (reply && !reply->get_ref<const std::string&>().empty()) return *reply;
  const bool may_take_effect = command && changes_faults(*command);
  // A host that was only stalled executes the request until it expires, which must precede the client's error.
  if (may_take_effect) std::this_thread::sleep_for(std::chrono::nanoseconds(expiry_ns - read_monotonic_clock_ns()));
  throw std::runtime_error(fmt::format("the simulator on host {} did not reply{}", host_name,
                                       may_take_effect ? "; the request may or may not take effect" : ""));
}

}  // namespace peerex
