#include "operator/view/station_summary.h"

#include "config/unit_ids.h"
#include "control/joint_control.h"

namespace peerex {

StationSummary summarize_station(const PlantModel& model) {
  StationSummary station;
  std::vector<JointUnit> units;
  for (const UnitId unit : get_unit_ids(model.get_plant().layout)) {
    const UnitSummary summary = model.summarize_unit(unit);
    const ControllerStatus status = summary.status.value_or(ControllerStatus{});
    const Sample& sample = status.measurement;
    units.push_back({status.setpoint, summary.is_stale ? Measurement{.voltage_pu = NAN}
                                                       : Measurement{.voltage_pu = sample.voltage_pu,
                                                                     .active_power_pu = sample.active_power_pu,
                                                                     .reactive_power_pu = sample.reactive_power_pu,
                                                                     .breaker_closed = sample.breaker_closed}});
    station.is_stale |= summary.is_stale;
    if (is_joint(status.setpoint.mode)) station.units.push_back(unit);
  }
  const JointCoordinator coordinator(model.get_plant());
  if (const std::optional<JointOrder> order = coordinator.compute_order(units, model.get_view().station_target)) {
    station.mode = get_station_mode(order->target.mode);
    station.target_pu = order->target.value_pu;
  }
  station.bus_voltage_pu = static_cast<float>(coordinator.measure_bus_voltage_pu(units));
  station.reactive_power_pu = static_cast<float>(coordinator.measure_reactive_power_pu(units, NAN));
  return station;
}

}  // namespace peerex
