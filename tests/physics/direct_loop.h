#pragma once

#include <algorithm>
#include <functional>
#include <string_view>
#include <vector>

#include "physics/station.h"

namespace peerex {

/// Changes the first unit's firing at `time_ms`, as a faulty bridge would.
using FiringModifier = std::function<void(int time_ms, UnitFiring& firing)>;

/// One observation per millisecond, from 0.
struct Trajectory : std::vector<MachineObservation> {
  /// Returns the maximum of `get_value` in [from_ms, to_ms).
  template <typename Function>
  [[nodiscard]] double get_maximum(Function get_value, std::size_t from_ms = 0, std::size_t to_ms = SIZE_MAX) const {
    double maximum = std::invoke(get_value, at(from_ms));
    for (std::size_t index = from_ms; index < std::min(to_ms, size()); ++index) {
      const double value = std::invoke(get_value, at(index));
      if (std::isnan(value)) return value;
      maximum = std::max(maximum, value);
    }
    return maximum;
  }
};

[[nodiscard]] inline double get_voltage_error(const MachineObservation& row) {
  return std::abs(row.voltage_pu - row.reference_pu);
}
[[nodiscard]] inline double get_twin_deviation(const MachineObservation& row) {
  return std::abs(row.voltage_pu - row.twin_voltage_pu);
}

/// Runs a scenario with each unit's transducers, one regulator and its bridges' current sharing connected directly,
/// with the plant's delay but without nodes or a network. Applies grid, setpoint and sensor events. Indexed by unit.
[[nodiscard]] std::vector<Trajectory> run_direct_loop(std::string_view scenario_text,
                                                      const FiringModifier& modify = {});

}  // namespace peerex
