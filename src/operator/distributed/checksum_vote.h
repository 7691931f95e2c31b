#pragma once

#include "operator/distributed/host_monitor.h"

// Only the executor logs checksums of the plant's state. A follower that computes another one reports that as a
// dispute, and the hosts that are in the minority then exit.

namespace peerex {

/// A checksum of the state, and the cycle with which it is logged.
using StateChecksum = std::pair<Cycle, std::uint64_t>;

/// Adds `checksum` to the disputes of `report`, and drops the oldest ones.
void add_dispute(ReplicaReport& report, StateChecksum checksum);

enum class VoteResult : std::uint8_t { kPending, kWon, kLost };

/// Counts the votes for `checksum` in the `reports` of the live hosts. A replica of the run that starts at
/// `start_index` can still vote until it has reached `end_cycle`.
[[nodiscard]] VoteResult count_votes(const std::map<HostId, ReplicaReport>& reports, const QuorumRule& quorum,
                                     StateChecksum checksum, std::uint64_t start_index, Cycle end_cycle);

/// Returns a cycle for which a quorum reports another checksum than `own_checksums`, if any.
[[nodiscard]] std::optional<Cycle> find_outvoted_cycle(const std::map<HostId, ReplicaReport>& reports,
                                                       const QuorumRule& quorum,
                                                       const std::map<Cycle, std::uint64_t>& own_checksums);

}  // namespace peerex
