#include "runtime/simulator/simulated_plant.h"

namespace peerex {

SimulatedPlant::SimulatedPlant(const Scenario& plant_scenario, const FlowTable& flow_table,
                               HistoryWriter& history_writer, std::span<const Setpoint> initial_setpoints)
    : scenario(plant_scenario),
      flows(flow_table),
      history(history_writer),
      cycle_ns(from_us(scenario.plant.timing.cycle_us)),
      end_ns(scenario.duration_ns),
      progress{scenario.start == StartMode::kSteady ? -kWarmUpCycleCount * cycle_ns : 0, -kNever},
      physics(scenario, progress.network_ns, initial_setpoints, history),
      lans{Lan(scenario.plant, flows, 0, scenario.seed), Lan(scenario.plant, flows, 1, scenario.seed)},
      nodes(scenario.plant.layout.get_node_count()) {
  const PlantConfig& plant = scenario.plant;
  for (int id = 0; id < plant.layout.get_node_count(); ++id) {
    SimulatedNode& node = nodes[id];
    node.role = plant.layout.get_role(id);
    node.role_index = plant.layout.get_role_index(id);
    node.unit = plant.layout.get_unit(id);
    node.clock_offset_ns = NodeClock(plant, id, scenario.seed).to_local(0);
    if (node.role == NodeRole::kSensor) node.transducer = std::make_unique<Transducer>(plant, id, scenario.seed);
  }
  std::vector<Delivery> no_deliveries;
  for (Lan& lan : lans) lan.advance(progress.network_ns, no_deliveries);
  for (int unit = 0; unit < plant.layout.unit_count; ++unit) trackers.emplace_back(plant, flows, unit, history);
}

void SimulatedPlant::apply_evidence(const StepEvidence& evidence) {
  const SimulatedNode& node = nodes[evidence.node];
  const TimeNs nominal_release_ns = evidence.release_ns + node.clock_offset_ns;
  evidence.write_rows(history, nominal_release_ns >= 0 && nominal_release_ns < end_ns);
  if (evidence.firing) physics.add_firing(node.unit, node.role_index, evidence.release_ns, *evidence.firing);
}

}  // namespace peerex
