#include "simulator/engine/simulated_plant.h"

namespace peerex {

SimulatedNode::SimulatedNode(const Scenario& scenario, NodeId node)
    : role(scenario.plant.layout.get_role(node)),
      role_index(scenario.plant.layout.get_role_index(node)),
      unit(scenario.plant.layout.get_unit(node)),
      clock_offset_ns(NodeClock(scenario.plant, node, scenario.seed).to_local(0)),
      timer(scenario.plant, node, scenario.seed),
      transducer(scenario.plant, node, scenario.seed) {}

SimulatedPlant::SimulatedPlant(const Scenario& plant_scenario, const FlowTable& flow_table,
                               HistoryWriter& history_writer, std::span<const Setpoint> initial_setpoints)
    : scenario(plant_scenario),
      flows(flow_table),
      history(history_writer),
      cycle_ns(from_us(scenario.plant.timing.cycle_us)),
      background_poll_ns(from_us(scenario.plant.timing.background_poll_us)),
      start_ns(scenario.start == StartMode::kSteady ? -kWarmUpCycleCount * cycle_ns : 0),
      end_ns(scenario.duration_ns),
      segment_end_ns(start_ns),
      lans{Lan(scenario.plant, flows, 0, scenario.seed), Lan(scenario.plant, flows, 1, scenario.seed)},
      irregular_until_ns(scenario.plant.units.size(), -kNever),
      physics(scenario, start_ns, initial_setpoints, history) {
  const Layout& layout = scenario.plant.layout;
  for (int node = 0; node < layout.get_node_count(); ++node) nodes.emplace_back(scenario, node);
  for (int unit = 0; unit < layout.unit_count; ++unit) trackers.emplace_back(scenario.plant, flows, unit, history);
  for (const Flow& flow : flows) flow_topics.push_back(flow.topic);
  std::vector<Delivery> no_deliveries;
  for (Lan& lan : lans) lan.advance(start_ns, no_deliveries);
}

void SimulatedPlant::apply_evidence(const StepEvidence& evidence) {
  const SimulatedNode& node = nodes[evidence.node];
  const TimeNs nominal_release_ns = evidence.release_ns + node.clock_offset_ns;
  evidence.write_rows(history, nominal_release_ns >= 0 && nominal_release_ns < end_ns);
  if (evidence.firing) physics.add_firing(node.unit, node.role_index, evidence.release_ns, *evidence.firing);
  for (const StepEvidence::Notification& notification : evidence.notifications) {
    const auto* const observation = std::get_if<RecordObservation>(&notification);
    if (observation != nullptr && on_record_observation) on_record_observation(*observation);
  }
}

}  // namespace peerex
