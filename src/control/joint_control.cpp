#include "control/joint_control.h"

#include <algorithm>
#include <boost/math/statistics/univariate_statistics.hpp>
#include <cmath>

#include "control/exciter.h"

namespace peerex {
namespace {

bool is_known(const Measurement& measurement) {
  return std::isfinite(measurement.voltage_pu + measurement.active_power_pu + measurement.reactive_power_pu);
}

bool is_connected(const JointUnit& unit) { return is_known(unit.measurement) && unit.measurement.is_breaker_closed(); }

double compute_median(std::vector<double>& values) {
  return values.empty() ? NAN : boost::math::statistics::median(values);
}

}  // namespace

double estimate_bus_voltage_pu(const Measurement& measurement, double transformer_x_pu) {
  const double factor = transformer_x_pu / std::max(measurement.voltage_pu, kMinDivisorPu);
  const double in_phase_pu = measurement.voltage_pu - factor * measurement.reactive_power_pu;
  const double quadrature_pu = factor * measurement.active_power_pu;
  return std::sqrt(in_phase_pu * in_phase_pu + quadrature_pu * quadrature_pu);
}

JointCoordinator::JointCoordinator(const PlantConfig& plant) {
  for (const double ratio : compute_rating_ratios(plant)) {
    machines_.push_back(
        {ratio / static_cast<double>(plant.units.size()), plant.units[machines_.size()].generator.transformer_x_pu});
  }
}

std::optional<JointOrder> JointCoordinator::compute_order(std::span<const JointUnit> units, Setpoint target) const {
  std::optional<JointOrder> order;
  bool has_free_unit = false;
  for (const JointUnit& unit : units) {
    if (!is_joint(unit.setpoint.mode)) continue;
    raise_station_target(target, unit.setpoint);
    order = JointOrder{target};
    has_free_unit |= is_connected(unit) && !unit.is_limited;
  }
  if (!order) return order;
  // A limited unit in the median would keep the others from taking over its share.
  std::vector<double> loadings_pu;
  double free_share = 0;
  for (std::size_t index = 0; index < units.size(); ++index) {
    const JointUnit& unit = units[index];
    if (!is_joint(unit.setpoint.mode) || !is_connected(unit) || (unit.is_limited && has_free_unit)) continue;
    loadings_pu.push_back(unit.measurement.reactive_power_pu);
    free_share += machines_[index].rating_share;
  }
  if (loadings_pu.empty()) return order;
  const double target_pu = order->target.value_pu;
  const bool is_bus = order->target.mode == ControlMode::kBusVoltage;
  const double error_pu =
      target_pu - (is_bus ? measure_bus_voltage_pu(units) : measure_reactive_power_pu(units, target_pu));
  // The median of limited units would pull the one with the widest limit away from it, and from the target.
  const auto [lowest_pu, highest_pu] = std::ranges::minmax(loadings_pu);
  order->loading_pu = has_free_unit ? compute_median(loadings_pu) : error_pu > 0 ? highest_pu : lowest_pu;
  if (!is_bus) order->loading_pu += error_pu / free_share;
  return order;
}

double JointCoordinator::measure_bus_voltage_pu(std::span<const JointUnit> units) const {
  std::vector<double> voltages_pu;
  for (std::size_t index = 0; index < units.size(); ++index) {
    if (is_connected(units[index]))
      voltages_pu.push_back(estimate_bus_voltage_pu(units[index].measurement, machines_[index].transformer_x_pu));
  }
  return compute_median(voltages_pu);
}

double JointCoordinator::measure_reactive_power_pu(std::span<const JointUnit> units, double default_pu) const {
  double total_pu = 0;
  for (std::size_t index = 0; index < units.size(); ++index) {
    const Measurement& measurement = units[index].measurement;
    if (!measurement.is_breaker_closed()) continue;
    const double voltage_pu = std::max(measurement.voltage_pu, kMinDivisorPu);
    const double squared_current_pu = (measurement.active_power_pu * measurement.active_power_pu +
                                       measurement.reactive_power_pu * measurement.reactive_power_pu) /
                                      (voltage_pu * voltage_pu);
    const double power_pu = measurement.reactive_power_pu - machines_[index].transformer_x_pu * squared_current_pu;
    total_pu += machines_[index].rating_share * (is_known(measurement) ? power_pu : default_pu);
  }
  return total_pu;
}

}  // namespace peerex
