#pragma once

#include "nodes/messages/setpoint_messages.h"

namespace peerex {

/// Each boot of a peer raises the epoch, which ends the rounds in progress. While there are any, a peer that has just
/// raised it gets no answer to its next boot's query for the epoch, until a round has had the time to finish.
class EpochRateLimiter {
 public:
  explicit EpochRateLimiter(const TimingConfig& timing)
      // The epoch's sync can wait for another. The gateway then learns the epoch, and needs promises and synced votes.
      : min_interval_cycles_(3 * (get_sync_cycles(timing) + get_round_trip_cycles(timing) + 1)) {}

  void record_proposal(Cycle cycle) { proposal_cycle_ = cycle; }
  void record_new_epoch(std::size_t peer_index, Cycle cycle) { epoch_cycles_[peer_index] = cycle; }
  [[nodiscard]] bool must_defer_query(std::size_t peer_index, Cycle cycle) const {
    const auto is_recent = [cycle](const std::optional<Cycle>& event_cycle, Cycle max_age_cycles) {
      return event_cycle && *event_cycle <= cycle && cycle - *event_cycle <= max_age_cycles;
    };
    return is_recent(proposal_cycle_, kMaxPollGapCycles) && is_recent(epoch_cycles_[peer_index], min_interval_cycles_);
  }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(proposal_cycle_, epoch_cycles_);
  }

 private:
  /// Includes 2 cycles for jitter.
  static constexpr Cycle kMaxPollGapCycles = kMaxPollPeriodCycles + 2;

  int min_interval_cycles_;
  std::optional<Cycle> proposal_cycle_;
  std::array<std::optional<Cycle>, kControllersPerUnit> epoch_cycles_;
};

}  // namespace peerex
