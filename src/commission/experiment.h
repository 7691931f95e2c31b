#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "checker/result.h"
#include "config/scenario.h"
#include "core/machine_observation.h"

namespace peerex {

/// A scenario that holds one unit of a plant with all its nodes, as u01.
///
/// The grid's impedances are per unit of the station's rating, so the unit behaves as the whole station would if all
/// its units were alike and moved together.
struct Experiment {
  Scenario scenario;

  /// Takes the unit's nominal parameters and a constant grid voltage, and drops events, operators and link overrides.
  Experiment(const Scenario& source, UnitId unit);

  [[nodiscard]] GeneratorConfig& get_generator() { return scenario.plant.units.front().generator; }
  [[nodiscard]] RegulatorConfig& get_regulator() { return scenario.plant.units.front().regulator; }

  /// Chooses the grid voltage and the setpoint at which the unit generates this power at rated voltage.
  void set_load(double active_power_pu, double reactive_power_pu);
  /// Returns the steady state with the setpoint changed by `setpoint_change_pu`. Throws InputError if there is none.
  [[nodiscard]] MachineObservation solve_operating_point(double setpoint_change_pu = 0) const;

  /// Widens the unit's setpoint limits if necessary.
  void set_initial_setpoint(double value_pu);
  void add_setpoint(double at_s, double value_pu, ControlMode mode = ControlMode::kVoltage);
  void add_load_rejection(double at_s);
  /// Cuts the power of the unit's first node of `role`.
  void add_crash(NodeRole role, double at_s, double duration_s);

 private:
  void allow_setpoint(double value_pu);
};

struct TraceQuantity {
  std::string label;
  std::function<double(const MachineObservation&)> get_value;
};

/// The true state of the machine in each cycle of one run.
struct Trace {
  std::string name;
  Assessment assessment;
  double interval_s = 0;
  std::vector<MachineObservation> rows;

  [[nodiscard]] std::vector<double> get_values(const TraceQuantity& quantity, double from_s = 0) const;
};

/// Runs and checks the experiment in `run_directory`, where it replaces an earlier run.
[[nodiscard]] Trace run_experiment(Experiment experiment, double duration_s,
                                   const std::filesystem::path& run_directory);

}  // namespace peerex
