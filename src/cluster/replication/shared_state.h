#pragma once

#include <set>

#include "cluster/agreement/agreement.h"
#include "cluster/log/log_types.h"

namespace peerex {

/// Who executes a station. Epoch 1 is the execution that the placement describes.
struct StationExecutor {
  Epoch epoch = 1;
  HostId host = 0;
  HostIncarnation incarnation = 0;

  bool operator==(const StationExecutor&) const = default;
};

/// The value of the hosts' Agreement. It changes only at a boot or a handover, and by Replication::request_change().
struct SharedState {
  /// Random; it identifies the run or plant.
  std::uint64_t identifier = 0;
  /// Indexed by station.
  std::vector<StationExecutor> executors;
  /// Indexed by host: its newest recorded boot.
  std::vector<HostIncarnation> incarnations;
  /// Who votes on the next value, and in the epochs of `executors`.
  QuorumRule quorum;
  /// The hosts after the placement's founders, removed ones included.
  std::vector<HostAddress> added_hosts;
  /// The host whose removal has been requested, if any.
  HostSet leaving_hosts;
  /// These hand their stations over, and get one only if no other host can.
  std::set<HostId> drained_hosts;
  /// Once it is set, the state never changes again.
  bool has_ended = false;
  /// Opaque to the replication. Every message of the agreement holds it, so it must be small.
  std::string user_value;
  /// The checksums of the newest earlier values, oldest first.
  std::vector<std::uint64_t> lineage;
  /// These have lost a station for being slow, and rank like drained hosts until their replicas keep up again.
  HostSet slow_hosts{};

  bool operator==(const SharedState&) const = default;
};

[[nodiscard]] std::string encode_shared_state(const SharedState& state);
[[nodiscard]] SharedState decode_shared_state(std::string_view bytes);
/// Returns the value that proposes `state`, which has the lineage of `base`, as the successor of `base`.
[[nodiscard]] std::string encode_successor(SharedState state, const Decision& base);
/// See AgreementPolicy. Returns false if the lineage of `later` does not reach back to `earlier`.
[[nodiscard]] bool have_diverged(const Decision& earlier, const Decision& later);

}  // namespace peerex
