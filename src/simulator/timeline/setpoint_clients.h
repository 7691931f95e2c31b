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
    remember_request({request_key, kNoUnit}, {.time_ns = time_ns});
  }

 private:
  /// A request key and its unit; kNoUnit for a request of an earlier run.
  using UnitKey = std::pair<std::uint64_t, UnitId>;
  struct FirstAttempt {
    TimeNs time_ns = 0;
    /// The mode and value of all attempts so far; nullopt if they differ or are not known.
    std::optional<Setpoint> content;
  };

  /// Sets `kind` and `retry_age_ms`, which a client knows about its own requests.
  void describe_attempt(const Event& event, ClientRequest& request);
  [[nodiscard]] bool may_retry(const Event& event) const;
  void remember_request(UnitKey key, const FirstAttempt& attempt);

  const Scenario& scenario_;
  HistoryWriter& history_;
  std::uint64_t attempt_count_ = 0;
  std::set<std::string> awaited_request_ids_;
  std::map<std::uint64_t, std::string> awaited_attempts_;
  /// How many events of the scenario have each request id and unit.
  std::map<std::pair<std::string, UnitId>, int> listed_attempt_counts_;
  /// The recent request keys, and those keys in order of age.
  std::map<UnitKey, FirstAttempt> first_attempts_;
  std::deque<UnitKey> request_keys_;
};

}  // namespace peerex
