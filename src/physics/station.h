#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "config/scenario.h"
#include "core/machine_observation.h"
#include "core/observations.h"
#include "core/signals.h"

namespace peerex {

/// What one unit's bridges did at one firing instant.
struct UnitFiring {
  /// command + trim of each bridge in fired_mask.
  std::array<double, kMaxBridgesPerUnit> commands{};
  /// A bridge that does not fire does not conduct. Until a unit's first firing, all keep their initial angle.
  std::uint8_t fired_mask = 0;
  /// The highest version among the fired commands. The twin follows the highest version that it has been given.
  Setpoint setpoint;

  void add_firing(int bridge_index, const Firing& firing) {
    if (!firing.has_command()) return;
    if (fired_mask == 0 || firing.setpoint.version > setpoint.version) setpoint = firing.setpoint;
    commands[bridge_index] = firing.command + firing.trim;
    fired_mask |= 1U << bridge_index;
  }
};

/// One unit's true signals at one sampling instant. Trivially copyable.
struct UnitSnapshot {
  TimeNs time_ns = 0;
  MachineObservation machine;
  Measurement measurement;
  std::array<BridgeReading, kMaxBridgesPerUnit> bridges;
};

/// The machines, rectifiers and grid of one station, and their twin.
///
/// Step n gives each unit's snapshot at n * cycle + its phase. Before time 0 the station stays in its initial state.
class StationPhysics {
 public:
  /// Throws InputError, naming the unit and parameter, if the operating point has no solution.
  /// `initial_setpoints`, if not empty, gives each unit's stored setpoint, in whose equilibrium the station starts.
  StationPhysics(const Scenario& scenario, std::int64_t first_step, std::span<const Setpoint> initial_setpoints = {});
  ~StationPhysics();

  /// Schedules a grid_fault, grid_voltage, line_trip or load_rejection and its end, and ignores other types.
  /// Requires start_ns >= n * cycle for the next step n. Results do not depend on how early an event is scheduled.
  void schedule_event(const Event& event);

  /// Computes the next step n. firings[u] is unit u's firing at (n - 1) * cycle + its phase.
  void step(std::span<const UnitFiring> firings, std::span<UnitSnapshot> snapshots);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace peerex
