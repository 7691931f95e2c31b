#include "config/schedule.h"

namespace peerex {

TimeNs get_unit_phase_ns(const PlantConfig& plant, UnitId unit) {
  return plant.timing.stagger ? from_us(plant.timing.cycle_us) * unit / plant.layout.unit_count : 0;
}

NodeSchedule get_node_schedule(const PlantConfig& plant, NodeId node) {
  const TimingConfig& timing = plant.timing;
  const TimeNs cycle_ns = from_us(timing.cycle_us);
  const UnitId unit = plant.layout.get_unit(node);
  if (unit == kNoUnit) return {cycle_ns, 0, from_us(timing.controller_execution_us)};

  const TimeNs phase_ns = get_unit_phase_ns(plant, unit);
  const NodeRole role = plant.layout.get_role(node);
  if (role == NodeRole::kSensor) return {cycle_ns, phase_ns, from_us(timing.sensor_execution_us)};
  if (role == NodeRole::kController) {
    return {cycle_ns, phase_ns + from_us(timing.sensor_execution_us + timing.deadline_us),
            from_us(timing.controller_execution_us)};
  }
  return {cycle_ns, phase_ns + cycle_ns - from_us(timing.bridge_execution_us), from_us(timing.bridge_execution_us)};
}

}  // namespace peerex
