#pragma once

#include <deque>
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

  /// Makes later requests with this key retries of an attempt at `time_ns`.
  void add_earlier_request(std::uint64_t request_key, TimeNs time_ns) {
    ClientRequest request{.request_key = request_key};
    describe_attempt(request, time_ns);
  }

 private:
  /// Sets is_first_attempt and retry_age_ms, which a client knows about its own requests.
  void describe_attempt(ClientRequest& request, TimeNs time_ns);

  const Scenario& scenario_;
  HistoryWriter& history_;
  std::uint64_t attempt_count_ = 0;
  std::set<std::string> awaited_request_ids_;
  std::map<std::uint64_t, std::string> awaited_attempts_;
  /// The time of the first attempt of each recent request key, and those keys in order of age.
  std::map<std::uint64_t, TimeNs> first_attempts_ns_;
  std::deque<std::uint64_t> request_keys_;
};

}  // namespace peerex
