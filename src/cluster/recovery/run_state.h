#pragma once

#include <string>
#include <vector>

#include "cluster/agreement/agreement.h"

// What the hosts of a run agree on and tell each other. Vectors are indexed by station unless stated otherwise.

namespace peerex {

/// Who executes a station. Execution 0 is the one that the placement describes; each later one is a recomputation.
struct StationAssignment {
  int execution = 0;
  HostId host = 0;
  HostIncarnation incarnation = 0;
  /// The station's unscripted events so far, as [[event]] tables.
  std::string events;
};

/// The first `count` exchanges of a station.
struct ExchangePrefix {
  std::int64_t count = 0;
  std::uint64_t checksum = 0;

  bool operator==(const ExchangePrefix&) const = default;
};

struct StationResult {
  /// -1 for no result.
  int execution = -1;
  /// Why the station has no verdict; empty if it has written its reports.
  std::string failure;
  /// Opaque to the protocol.
  std::string summary;
  /// The station publishes no exchange beyond these.
  std::int64_t exchange_count = 0;
  std::int64_t round_count = 0;
  /// What the execution has received from each other station, and published itself.
  std::vector<ExchangePrefix> used_exchanges;
};

/// The value of the hosts' Agreement.
struct RunState {
  std::uint64_t run_id = 0;
  std::vector<StationAssignment> assignments;
  /// Empty until the run has ended.
  std::vector<StationResult> results;

  [[nodiscard]] bool has_ended() const { return !results.empty(); }
};

struct PeerStatus {
  HostIncarnation incarnation = 0;
  std::vector<HostId> failed_hosts;
  std::vector<std::int64_t> exchange_counts;
  std::vector<int> result_executions;
  /// How long the host's executions have waited for other stations. The fastest machine has the highest.
  TimeNs idle_ns = 0;
  /// The stations whose host this host hears, with the same `result_executions`.
  std::vector<int> settled_stations;

  bool operator==(const PeerStatus&) const = default;
};

struct ExchangeBatch {
  int station = 0;
  std::int64_t first_index = 0;
  std::vector<std::string> exchanges;
};

struct RunMessage {
  /// 0 before the sender knows a RunState.
  std::uint64_t run_id = 0;
  /// Its incarnation is 0 if the message has no status.
  PeerStatus status;
  /// Asks for the exchanges and results that `status` lacks.
  bool requests_data = false;
  std::vector<ExchangeBatch> batches;
  std::map<int, StationResult> results;
};

[[nodiscard]] std::string encode_state(const RunState& state);
[[nodiscard]] RunState decode_state(std::string_view bytes);
[[nodiscard]] std::string encode_run_message(const RunMessage& message);
[[nodiscard]] RunMessage decode_run_message(ByteView bytes);

}  // namespace peerex
