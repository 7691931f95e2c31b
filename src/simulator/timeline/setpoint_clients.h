#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "config/scenario.h"
#include "history/writer.h"

namespace peerex {

/// The clients' side of the setpoint protocol: turns setpoint events into requests and records them.
class SetpointClients {
 public:
  /// Both arguments outlive the clients.
  SetpointClients(const Scenario& scenario, HistoryWriter& history);

  /// Records and returns the request of a setpoint event. Unless the event names a gateway, the client uses its own
  /// gateway or, if that is not running, the next one that is.
  [[nodiscard]] RequestRow send_request(const Event& event, int client_index,
                                        const std::function<bool(NodeId)>& is_running);

  /// Returns the request id if `reply` is an acknowledgement that an event of the scenario names.
  [[nodiscard]] std::optional<std::string> handle_reply(const ClientReply& reply);

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(attempt_count_, awaited_attempts_);
  }

 private:
  /// Returns what the client of `event` declares about its other attempts.
  [[nodiscard]] AttemptKind get_attempt_kind(const Event& event) const;

  const Scenario& scenario_;
  HistoryWriter& history_;
  std::uint64_t attempt_count_ = 0;
  std::set<std::string> awaited_request_ids_;
  std::map<std::uint64_t, std::string> awaited_attempts_;
  /// How many events of the scenario have each request id and unit.
  std::map<std::pair<std::string, UnitId>, int> listed_attempt_counts_;
};

}  // namespace peerex
