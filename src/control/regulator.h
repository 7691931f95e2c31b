#pragma once

#include <array>
#include <cstdint>

#include "config/machine.h"
#include "core/setpoint.h"
#include "core/signals.h"

namespace peerex {

inline constexpr std::size_t kRegulatorStateSize = 24;
inline constexpr std::size_t kIntegratorIndex = 0;

/// The regulator's whole memory. The component-wise median of several peers' states is a valid state.
using RegulatorState = std::array<double, kRegulatorStateSize>;

struct RegulatorOutput {
  /// cos(firing angle), in [vrmin, vrmax].
  double command = 0;
  /// One bit for each limiter or sequence that acts; 0 in normal regulation.
  std::uint8_t limiter_mask = 0;
};

/// One unit's control law. It holds only constants, so equal arguments give bit-identical results on every peer.
class Regulator {
 public:
  Regulator(const UnitConfig& unit, double cycle_s);

  /// Returns the state that continues the measured operating point. Only for use when no peer has a state.
  [[nodiscard]] RegulatorState make_initial_state(const Measurement& measurement, const Setpoint& setpoint) const;

  /// Advances `state` by one cycle. A NaN voltage_pu means that all voltage measurement is lost, and selects
  /// field-current control; active and reactive power are then ignored.
  RegulatorOutput step(const Measurement& measurement, const Setpoint& setpoint, RegulatorState& state) const;
};

/// Returns whether `value_pu` is finite and within the unit's limits for `mode`.
[[nodiscard]] bool is_valid_setpoint(const RegulatorConfig& config, ControlMode mode, double value_pu);

}  // namespace peerex
