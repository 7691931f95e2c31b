#pragma once

#include <algorithm>
#include <array>

#include "nodes/interface/node.h"
#include "pubsub/endpoints.h"

namespace peerex {

/// Measures how far a node's clock is ahead of the cycles in the heartbeats that it receives. A frame's own cycle
/// cannot reveal a delay that such a lead cancels.
class ClockLeadMeter {
 public:
  explicit ClockLeadMeter(TimeNs cycle_ns) : cycle_ns_(cycle_ns) { offsets_.fill(kNoCycle); }

  /// Call it once in each step.
  void read_heartbeats(const Participant& participant, TimeNs step_interval_ns) {
    if (participant.get_step() == 0) return;
    counter_ns_ += step_interval_ns;
    // These frames may have waited in a pause.
    if (step_interval_ns > cycle_ns_ * 3 / 2) return;
    for (const AcceptedFrame& frame : participant.get_accepted_frames(Topic::kHeartbeat)) {
      if (frame.topic != Topic::kHeartbeat) continue;
      std::shift_right(offsets_.begin(), offsets_.end(), 1);
      offsets_.front() = HeaderView(participant.get_payload(frame)).get_cycle() - counter_ns_ / cycle_ns_;
    }
  }

  /// Returns 0 if a transit time could explain the lead, and before the second heartbeat.
  [[nodiscard]] std::int32_t get_lead_cycles(Cycle cycle) const {
    // The second highest offset withstands one leading sender, and several slow ones.
    auto offsets = offsets_;
    std::ranges::nth_element(offsets, offsets.begin() + 1, std::greater{});
    if (offsets[1] == kNoCycle) return 0;
    const Cycle lead_cycles = cycle - counter_ns_ / cycle_ns_ - offsets[1];
    return lead_cycles > kMaxTransitCycles ? static_cast<std::int32_t>(std::min<Cycle>(lead_cycles, INT32_MAX)) : 0;
  }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(counter_ns_, offsets_);
  }

 private:
  static constexpr Cycle kMaxTransitCycles = 16;

  TimeNs cycle_ns_;
  /// The free-running counter, which neither a pause nor a clock error affects.
  TimeNs counter_ns_ = 0;
  /// Each heartbeat's cycle minus that counter, newest first: about one for each controller and archive.
  std::array<Cycle, kControllersPerUnit + 2> offsets_;
};

}  // namespace peerex
