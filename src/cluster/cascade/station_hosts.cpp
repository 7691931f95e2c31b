#include "cluster/cascade/station_hosts.h"

#include <nlohmann/json.hpp>

#include "cluster/membership/failure_detector.h"
#include "core/error.h"

namespace peerex {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogEntry, station, index, is_final, payload)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogMessage, entries, excluded_hosts, is_complete)

namespace {

using Clock = std::chrono::steady_clock;

constexpr HostStreamId kStartStream = make_stream_id(HostProtocol::kCascade, 1);
/// A message is a LogMessage in MessagePack.
constexpr HostStreamId kStream = make_stream_id(HostProtocol::kCascade);

}  // namespace

StationHosts::StationHosts(HostNetwork& network) : network_(network) {
  for (const HostId host : network.get_placement().station_hosts) {
    if (host == network.get_own_id()) continue;
    network.wait_for_session(host);
    newest_sessions_[host] = kNoHostSession;
  }
  wait_for_ready_hosts();
  sessions_ = newest_sessions_;
  for (const auto& [host, session] : sessions_)
    network.send_message(host, session, kStartStream, get_bytes(StartMessage::kStarted));
}

void StationHosts::wait_for_ready_hosts() {
  const Placement& placement = network_.get_placement();
  // A host may end and start again while another is awaited. The wait has no limit until some host has started the run.
  auto deadline = Clock::time_point::max();
  std::map<HostId, HostSessionId> ready_sessions;
  while (ready_sessions != newest_sessions_ && Clock::now() < deadline) {
    const std::optional<HostMessage> message = network_.receive_message(kStartStream, kMillisecond);
    send_to_new_sessions(StartMessage::kReady);
    if (!message) continue;
    switch (static_cast<StartMessage>(message->content.at(0))) {
      case StartMessage::kReady:
        ready_sessions[message->sender] = message->session;
        break;
      case StartMessage::kStarted:
        deadline = std::min(deadline, Clock::now() + std::chrono::nanoseconds(placement.failure_timeout_ns));
        break;
      case StartMessage::kRefused:
        throw InputError("host {} is running the cascade without this host, and a lost station cannot rejoin",
                         placement.hosts[message->sender].name);
    }
  }
}

void StationHosts::send_message(const std::set<HostId>& receivers, const LogMessage& message) {
  const auto content = nlohmann::json::to_msgpack(message);
  for (const HostId host : receivers) {
    const HostSessionId session = sessions_.at(host);
    if (!network_.send_message(host, session, kStream, std::as_bytes(std::span(content)))) {
      network_.end_session(host, session);
    }
  }
}

std::optional<std::pair<HostId, LogMessage>> StationHosts::receive_message(TimeNs timeout_ns) {
  const std::optional<HostMessage> message = network_.receive_message(kStream, timeout_ns);
  if (!message || message->session != sessions_.at(message->sender)) return std::nullopt;
  const auto document = nlohmann::json::from_msgpack(
      std::string_view(reinterpret_cast<const char*>(message->content.data()), message->content.size()));
  return std::pair(message->sender, document.get<LogMessage>());
}

std::set<HostId> StationHosts::find_failed_hosts(const std::set<HostId>& members) const {
  std::map<HostId, HostSessionId> sessions;
  for (const HostId host : members) sessions[host] = sessions_.at(host);
  return FailureDetector(network_).find_failed_hosts(sessions);
}

void StationHosts::send_to_new_sessions(StartMessage message) {
  for (auto& [host, newest_session] : newest_sessions_) {
    const HostSessionId session = network_.get_status(host).session;
    if (session <= newest_session) continue;
    newest_session = session;
    network_.send_message(host, session, kStartStream, get_bytes(message));
  }
}

}  // namespace peerex
