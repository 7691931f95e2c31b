#include "campaign/machine_symptoms.h"

#include <cmath>
#include <complex>

#include "config/unit_ids.h"

namespace peerex {
namespace {

constexpr double kMaxVoltageErrorPu = 0.015;
/// Of the field current and the reactive power.
constexpr double kMaxCurrentErrorPu = 0.06;

/// Returns the newest setpoint that a bridge has fired with.
std::optional<Setpoint> find_last_setpoint(const StoredRun& run, UnitId unit) {
  const Layout& layout = run.get_layout();
  const TimeInterval last_cycles{run.get_window().end_ns - 3 * from_us(run.get_plant().timing.cycle_us), kNever};
  std::optional<Setpoint> setpoint;
  for (int index = 0; index < layout.bridges_per_unit; ++index) {
    const NodeId bridge = layout.get_node(NodeRole::kBridge, unit, index);
    visit_rows<Firing>(run.get_history(), bridge, last_cycles, [&](TimeNs, const Firing& firing) {
      if (firing.has_command() && (!setpoint || firing.setpoint.version > setpoint->version))
        setpoint = firing.setpoint;
    });
  }
  return setpoint;
}

/// Returns the newest setpoint in a joint mode that any bridge of the station has fired with.
Setpoint find_station_target(const StoredRun& run) {
  Setpoint target;
  for (const UnitId unit : get_unit_ids(run.get_layout())) {
    for (int index = 0; index < run.get_layout().bridges_per_unit; ++index) {
      const NodeId bridge = run.get_layout().get_node(NodeRole::kBridge, unit, index);
      visit_rows<Firing>(run.get_history(), bridge, run.get_window(), [&](TimeNs, const Firing& firing) {
        if (firing.has_command()) raise_station_target(target, firing.setpoint);
      });
    }
  }
  return target;
}

/// Requires a unit whose breaker is closed at the end.
bool is_station_off_target(const StoredRun& run) {
  const PlantConfig& plant = run.get_plant();
  const std::vector<double> rating_ratios = compute_rating_ratios(plant);
  const TimeInterval last_cycle{run.get_window().end_ns - from_us(plant.timing.cycle_us), run.get_window().end_ns};
  double bus_voltage_pu = 0;
  double reactive_power_pu = 0;
  for (const UnitId unit : get_unit_ids(plant.layout)) {
    visit_rows<MachineObservation>(run.get_history(), unit, last_cycle, [&](TimeNs, const MachineObservation& row) {
      if (row.breaker_closed == 0) return;
      const auto current_pu = std::complex<double>(row.active_power_pu, -row.reactive_power_pu) / row.voltage_pu;
      const auto bus_pu = row.voltage_pu - std::complex(0.0, plant.units[unit].generator.transformer_x_pu) * current_pu;
      bus_voltage_pu = std::abs(bus_pu);
      reactive_power_pu += rating_ratios[unit] / plant.layout.unit_count * (bus_pu * std::conj(current_pu)).imag();
    });
  }
  const Setpoint target = find_station_target(run);
  return target.mode == ControlMode::kBusVoltage
             ? !(std::abs(bus_voltage_pu - target.value_pu) <= kMaxVoltageErrorPu)
             : !(std::abs(reactive_power_pu - target.value_pu) <= kMaxCurrentErrorPu);
}

bool is_off_setpoint(const StoredRun& run, const MachineObservation& row, const std::optional<Setpoint>& setpoint) {
  if (!setpoint || row.mode != setpoint->mode) return false;
  if (row.mode == ControlMode::kVoltage) return !(std::abs(row.voltage_pu - row.reference_pu) <= kMaxVoltageErrorPu);
  if (row.mode == ControlMode::kFieldCurrent)
    return !(std::abs(row.field_current_pu - setpoint->value_pu) <= kMaxCurrentErrorPu);
  if (row.mode == ControlMode::kOff) return row.breaker_closed == 0 && row.voltage_pu > kMaxVoltageErrorPu;
  if (row.mode == ControlMode::kHold) return false;
  if (is_joint(row.mode))
    return row.breaker_closed != 0 ? is_station_off_target(run)
                                   : !(std::abs(row.voltage_pu - row.reference_pu) <= kMaxVoltageErrorPu);
  const double reactive_power_pu =
      row.mode == ControlMode::kReactivePower
          ? setpoint->value_pu
          : std::abs(row.active_power_pu) * std::sqrt(1 - setpoint->value_pu * setpoint->value_pu) / setpoint->value_pu;
  return row.breaker_closed != 0 && !(std::abs(row.reactive_power_pu - reactive_power_pu) <= kMaxCurrentErrorPu);
}

}  // namespace

std::string_view find_machine_symptom(const StoredRun& run, UnitId unit) {
  const double turns_per_row = run.get_plant().frequency_hz * run.get_plant().timing.cycle_us * 1e-6;
  GridSourceCursor grid(run.get_scenario());
  MachineObservation last;
  // The integral of the speed since the breaker closed. A rotor that stays in step cannot move by a whole turn.
  double angle_turns = 0;
  bool has_slipped = false;
  visit_rows<MachineObservation>(
      run.get_history(), unit, run.get_window(), [&](TimeNs time_ns, const MachineObservation& row) {
        const double slip_pu = row.speed_deviation_pu - grid.read_source(time_ns).speed_deviation_pu;
        angle_turns = row.breaker_closed != 0 ? angle_turns + turns_per_row * slip_pu : 0;
        has_slipped |= std::abs(angle_turns) > 1;
        last = row;
      });
  if (last.trip_mask != 0) return "tripped";
  if (has_slipped) return "slipped";
  return is_off_setpoint(run, last, find_last_setpoint(run, unit)) ? "off_setpoint" : "";
}

}  // namespace peerex
