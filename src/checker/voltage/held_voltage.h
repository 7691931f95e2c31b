#pragma once

#include "checker/voltage/joint_envelope.h"

namespace peerex {

/// The judgement of one JointSample of a unit that has no value of its own to regulate to.
struct HeldVoltage {
  enum class Finding : std::uint8_t {
    kNone,
    /// Beyond the band, but a disturbance explains that.
    kUnsettled,
    kLimited,
    /// Not held, while faults beyond the premise can have moved the station.
    kDisplaced,
    kNotHeld,
  };

  Finding finding = Finding::kNone;
  /// With droop compensation.
  double expected_pu = 0;
};

/// Takes the unit's consecutive samples, and updates `state`. `is_displaced` is JointInterval::is_displaced.
[[nodiscard]] HeldVoltage judge_held_voltage(const RegulatorConfig& regulator, const JointSample& previous,
                                             const JointSample& sample, bool is_displaced, HeldVoltageState& state);

}  // namespace peerex
