#pragma once

#include "cluster/cascade/station_logs.h"
#include "cluster/link/host_network.h"

namespace peerex {

/// Carries the messages of StationLogs between the hosts that simulate stations, and detects their failures.
class StationHosts {
 public:
  /// Waits until all those hosts are running. Throws InputError if one runs something else or has started.
  explicit StationHosts(HostNetwork& network);

  void send_message(const std::set<HostId>& receivers, const LogMessage& message);
  /// Returns the sender and the message. May run concurrently with the other member functions.
  [[nodiscard]] std::optional<std::pair<HostId, LogMessage>> receive_message(TimeNs timeout_ns);
  /// Returns those of `members` that have restarted or have been silent for the failure timeout.
  [[nodiscard]] std::set<HostId> find_failed_hosts(const std::set<HostId>& members) const;
  /// Makes the constructor throw on each host that has restarted, because a station cannot rejoin.
  void refuse_restarted_hosts() { send_to_new_sessions(StartMessage::kRefused); }

 private:
  enum class StartMessage : std::uint8_t {
    kReady,    ///< The sender has reached every host.
    kStarted,  ///< The sender has started the run.
    kRefused,  ///< It started the run before this session.
  };

  void wait_for_ready_hosts();
  void send_to_new_sessions(StartMessage message);

  HostNetwork& network_;
  /// The sessions in which the run started.
  std::map<HostId, HostSessionId> sessions_;
  std::map<HostId, HostSessionId> newest_sessions_;
};

}  // namespace peerex
