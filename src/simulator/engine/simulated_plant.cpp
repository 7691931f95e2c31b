#include "simulator/engine/simulated_plant.h"

#include "simulator/engine/control_predictor.h"

namespace peerex {

SimulatedNode::SimulatedNode(const Scenario& scenario, NodeId node)
    : role(scenario.plant.layout.get_role(node)),
      role_index(scenario.plant.layout.get_role_index(node)),
      unit(scenario.plant.layout.get_unit(node)),
      clock_offset_ns(NodeClock(scenario.plant, node, scenario.seed).to_local(0)),
      timer(scenario.plant, node, scenario.seed),
      inbox(from_us(scenario.plant.timing.background_poll_us)),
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
      control_window_ns(compute_control_window_ns(scenario.plant)),
      first_service_node(scenario.plant.layout.get_node(NodeRole::kGateway, kNoUnit, 0)),
      lans{Lan(scenario.plant, flows, 0, scenario.seed), Lan(scenario.plant, flows, 1, scenario.seed)},
      forecasts{ControlForecast(scenario.plant, flows, 0, scenario.seed),
                ControlForecast(scenario.plant, flows, 1, scenario.seed)},
      physics(scenario, start_ns, initial_setpoints, history) {
  const Layout& layout = scenario.plant.layout;
  for (int node = 0; node < layout.get_node_count(); ++node) nodes.emplace_back(scenario, node);
  for (int unit = 0; unit < layout.unit_count; ++unit) trackers.emplace_back(scenario.plant, flows, unit, history);
  for (const Flow& flow : flows) {
    flow_topics.push_back(flow.topic);
    if (flow.traffic_class == TrafficClass::kControl)
      nodes[flow.source].timer.set_control_slots(flow.period_cycles, flow.phase_cycles);
  }
  std::vector<Delivery> no_deliveries;
  for (Lan& lan : lans) lan.advance(start_ns, no_deliveries);
}

std::span<SimulatedNode> SimulatedPlant::get_nodes(NodeRole role, UnitId unit) {
  const Layout& layout = scenario.plant.layout;
  return std::span(nodes).subspan(layout.get_node(role, unit, 0), layout.get_role_count(role));
}

void SimulatedPlant::report_notifications(NodeId node, std::span<const StepRows::Notification> notifications) const {
  for (const StepRows::Notification& notification : notifications) {
    const auto* const observation = std::get_if<RecordObservation>(&notification);
    if (observation != nullptr && on_record_observation) on_record_observation(node, *observation);
    const auto* const reply = std::get_if<ClientReply>(&notification);
    if (reply != nullptr && on_client_reply) on_client_reply(*reply);
  }
}

}  // namespace peerex
