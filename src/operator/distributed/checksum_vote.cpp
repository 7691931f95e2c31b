#include "operator/distributed/checksum_vote.h"

namespace peerex {
namespace {

/// An executor logs about three checksums before it notices that it is outvoted.
constexpr std::size_t kMaxDisputeCount = 8;

}  // namespace

void add_dispute(ReplicaReport& report, StateChecksum checksum) {
  std::map<Cycle, std::uint64_t>& disputes = report.disputed_checksums;
  disputes.erase(checksum.first);
  if (disputes.size() == kMaxDisputeCount) disputes.erase(disputes.begin());
  disputes.insert(checksum);
}

VoteResult count_votes(const std::map<HostId, ReplicaReport>& reports, const QuorumRule& quorum, StateChecksum checksum,
                       std::uint64_t start_index, Cycle end_cycle) {
  HostSet supporters;
  HostSet undecided_hosts;
  for (const auto& [host, report] : reports) {
    const auto dispute = report.disputed_checksums.find(checksum.first);
    if (dispute != report.disputed_checksums.end()) {
      supporters[host] = dispute->second == checksum.second;
    } else {
      undecided_hosts[host] = report.replica_start_index != start_index || report.progress.cycle < end_cycle;
    }
  }
  if (quorum.is_quorum(supporters)) return VoteResult::kWon;
  return quorum.is_quorum(supporters | undecided_hosts) ? VoteResult::kPending : VoteResult::kLost;
}

std::optional<Cycle> find_outvoted_cycle(const std::map<HostId, ReplicaReport>& reports, const QuorumRule& quorum,
                                         const std::map<Cycle, std::uint64_t>& own_checksums) {
  for (const auto& [host, report] : reports) {
    for (const auto& [cycle, checksum] : report.disputed_checksums) {
      const auto own = own_checksums.find(cycle);
      if (own != own_checksums.end() && own->second != checksum &&
          count_votes(reports, quorum, {cycle, checksum}, 0, kNoCycle) == VoteResult::kWon)
        return cycle;
    }
  }
  return std::nullopt;
}

}  // namespace peerex
