#include "operator/distributed/request_router.h"

#include <sys/socket.h>

#include "cluster/link/host_sockets.h"
#include "core/error.h"
#include "core/resource_limits.h"
#include "operator/distributed/host_commands.h"
#include "operator/plant/exit_report.h"

namespace peerex {
namespace {

using nlohmann::json;

constexpr TimeNs kPollIntervalNs = 10 * kMillisecond;
/// While a request waits for the replies to a probe.
constexpr TimeNs kHeldPollIntervalNs = kMillisecond;
constexpr TimeNs kProbeIntervalNs = 100 * kMillisecond;
/// A held request is refused this long before its expiry, at which its client stops waiting.
constexpr TimeNs kRefusalLeadNs = 500 * kMillisecond;
/// For a connection's request to arrive, and for an expired request to come back from the log.
constexpr TimeNs kRequestTimeoutNs = 10 * kSecond;
/// Exceeds the time for which the other hosts' reports are out of date after this one has resumed.
constexpr TimeNs kIsolationTimeoutNs = 500 * kMillisecond;
constexpr std::size_t kMaxConnectionCount = 512;
constexpr std::size_t kMaxPendingRequestCount = 4096;

void refuse_request(const FileDescriptor& connection, std::string_view message) {
  // Closing a socket with an unread request would discard the reply.
  std::ignore = receive_control_packet(connection.get());
  send_control_packet(connection.get(), format_refusal_reply(message));
}

}  // namespace

RequestRouter::RequestRouter(const FileDescriptor& listener, const HostNetwork& network, Replication& replication,
                             HostMonitor& monitor, TimeNs timeout_ns)
    : listener_(listener),
      network_(network),
      replication_(replication),
      monitor_(monitor),
      timeout_ns_(timeout_ns),
      max_new_connection_count_(std::min(kMaxConnectionCount, get_max_client_connection_count() / 8)),
      max_held_connection_count_(get_max_client_connection_count() - max_new_connection_count_),
      thread_(std::bind_front(&RequestRouter::run_thread, this)) {}

FileDescriptor RequestRouter::accept_connection() {
  const std::scoped_lock lock(mutex_);
  if (local_connections_.empty()) return {};
  FileDescriptor connection = std::move(local_connections_.front());
  local_connections_.pop_front();
  return connection;
}

FileDescriptor RequestRouter::take_connection(const LoggedRequest& request) {
  if (request.origin != monitor_.get_boot_id()) return {};
  const std::scoped_lock lock(mutex_);
  auto pending = pending_requests_.extract(request.sequence_number);
  // The replicas ignore an earlier request from now on.
  pending_requests_.erase(pending_requests_.begin(), pending_requests_.lower_bound(request.sequence_number));
  return pending ? std::move(pending.mapped().connection) : FileDescriptor();
}

void RequestRouter::forget_requests(std::uint64_t sequence_number) {
  const std::scoped_lock lock(mutex_);
  pending_requests_.erase(pending_requests_.begin(), pending_requests_.upper_bound(sequence_number));
}

bool RequestRouter::stop_forwarding() {
  const std::scoped_lock lock(mutex_);
  is_forwarding_ = false;
  return has_sent_stop_;
}

void RequestRouter::run_thread(const std::stop_token& stop) {
  std::vector<std::pair<FileDescriptor, TimeNs>> new_connections;
  for (TimeNs executor_time_ns = -kNever, majority_time_ns = -kNever; !stop.stop_requested();) {
    std::vector<pollfd> sockets{{listener_.get(), POLLIN}};
    for (const auto& [connection, deadline_ns] : new_connections) sockets.push_back({connection.get(), POLLIN});
    wait_for_events(std::span(sockets).subspan(new_connections.size() < max_new_connection_count_ ? 0 : 1),
                    held_requests_.empty() ? kPollIntervalNs : kHeldPollIntervalNs);
    const TimeNs now_ns = read_monotonic_clock_ns();
    while (new_connections.size() < max_new_connection_count_) {
      FileDescriptor connection = accept_control_connection(listener_);
      if (connection.get() < 0) break;
      new_connections.emplace_back(std::move(connection), now_ns + kRequestTimeoutNs);
    }
    const std::optional<StationExecutor> executor = replication_.find_executor(0);
    if (executor) executor_time_ns = now_ns;
    if (!replication_.is_isolated()) majority_time_ns = now_ns;
    const bool is_isolated = majority_time_ns < now_ns - kIsolationTimeoutNs;
    has_recent_executor_ = executor_time_ns > now_ns - timeout_ns_ && !is_isolated;
    const std::scoped_lock lock(mutex_);
    for (auto& [connection, deadline_ns] : std::exchange(new_connections, {})) {
      if (const std::optional<std::string> packet = receive_control_packet(connection.get(), MSG_PEEK)) {
        route_request(std::move(connection), *packet);
      } else if (now_ns < deadline_ns) {
        new_connections.emplace_back(std::move(connection), deadline_ns);
      }
    }
    // The clients can use another host. Their requests can still take effect. The client of an unrepeatable one
    // waits for the result, or for the expiry after which no executor accepts it.
    for (auto& [sequence_number, pending] : pending_requests_) {
      if (is_isolated && (!pending.is_unrepeatable || pending.expiry_ns < now_ns)) pending.connection = {};
    }
    std::erase_if(pending_requests_,
                  [&](const auto& entry) { return entry.second.expiry_ns < now_ns - kRequestTimeoutNs; });
    release_requests(now_ns);
    if (executor && is_forwarding_ && !pending_requests_.empty()) forward_requests(*executor);
  }
}

void RequestRouter::route_request(FileDescriptor connection, const std::string& packet) try {
  json request = json::parse(packet);
  const auto command = parse_enum<SimulatorCommand>(request.at("command").get<std::string>());
  if (command == SimulatorCommand::kStop) {
    std::ignore = receive_control_packet(connection.get());
    add_exit_listener(connection.get());
    stop_time_ns_ = std::min<TimeNs>(stop_time_ns_, read_monotonic_clock_ns());
    return hold_request({.packet = packet, .is_stop = true});
  }
  if (command && is_host_command(*command)) {
    std::ignore = receive_control_packet(connection.get());
    send_control_packet(connection.get(),
                        format_json(execute_host_command(*command, request, network_, replication_, monitor_)));
    return;
  }
  // The notice of an abandoned attempt, which has no expiry, and an attempt's result must reach the log however late.
  const bool is_notice = command == SimulatorCommand::kSetpoint
                             ? !request.contains("expiry_time")
                             : command == SimulatorCommand::kAudit && !request.contains("acknowledgements");
  if (!is_serving() && !is_notice)
    return refuse_request(connection, "this host is not current with a majority of the hosts; see operator/log");
  const bool can_hold_connection = !lacks_descriptors();
  if (local_connections_.size() == kMaxConnectionCount ||
      pending_requests_.size() + held_requests_.size() >= kMaxPendingRequestCount ||
      (!can_hold_connection && !is_notice))
    return refuse_request(connection, "the simulator is overloaded");
  if (!command || !is_logged(*command)) return local_connections_.push_back(std::move(connection));
  std::ignore = receive_control_packet(connection.get());
  if (changes_faults(*command)) request["run"] = run_number_.load();
  const TimeNs expiry_ns = is_notice ? kNever : request.value("expiry_time", read_monotonic_clock_ns() + timeout_ns_);
  if (!can_hold_connection) connection = {};
  PendingRequest pending{std::move(connection), format_json(request), expiry_ns, is_unrepeatable(*command, request)};
  if (pending.is_unrepeatable) return hold_request(std::move(pending));
  pending_requests_[++request_count_] = std::move(pending);
} catch (const std::exception& error) {
  refuse_request(connection, error.what());
}

void RequestRouter::hold_request(PendingRequest request) {
  held_requests_.push_back({monitor_.send_probe(), std::move(request)});
  probe_time_ns_ = read_monotonic_clock_ns();
}

void RequestRouter::release_requests(TimeNs now_ns) {
  std::erase_if(held_requests_, [&](const HeldRequest& held) {
    const bool has_expired = held.request.expiry_ns - kRefusalLeadNs < now_ns;
    if (has_expired) refuse_request(held.request.connection, "no majority of the hosts answers; see operator/log");
    return has_expired;
  });
  for (; !held_requests_.empty(); held_requests_.pop_front()) {
    HeldRequest& held = held_requests_.front();
    if (!replication_.get_quorum().is_quorum(monitor_.list_probed_hosts(held.probe_number))) break;
    pending_requests_[++request_count_] = std::move(held.request);
  }
  if (held_requests_.empty() || now_ns < probe_time_ns_ + kProbeIntervalNs) return;
  monitor_.send_probe();
  probe_time_ns_ = now_ns;
}

bool RequestRouter::lacks_descriptors() const {
  const std::size_t count = local_connections_.size() + held_requests_.size();
  if (count + pending_requests_.size() < max_held_connection_count_) return false;
  const auto is_connected = [](const auto& entry) { return entry.second.connection.get() >= 0; };
  return count + std::ranges::count_if(pending_requests_, is_connected) >= max_held_connection_count_;
}

void RequestRouter::forward_requests(const StationExecutor& executor) {
  const std::optional<TimeNs> offset_ns = monitor_.convert_time_ns(executor.host, 0);
  if (!offset_ns) return;
  // The replicas ignore a repetition, but also a request that arrives after a later one.
  const std::pair receiver(executor.epoch, network_.get_status(executor.host).session);
  if (std::exchange(receiver_, receiver) != receiver) sent_count_ = 0;
  for (const auto& [sequence_number, pending] :
       std::ranges::subrange(pending_requests_.upper_bound(sent_count_), pending_requests_.end())) {
    json request = json::parse(pending.packet);
    if (pending.expiry_ns != kNever) request["expiry_time"] = pending.expiry_ns + *offset_ns;
    if (!monitor_.forward_request(executor.host, receiver.second,
                                  {executor.epoch, {monitor_.get_boot_id(), sequence_number, format_json(request)}}))
      return;
    sent_count_ = sequence_number;
    has_sent_stop_ |= pending.is_stop;
  }
}

}  // namespace peerex
