#include <nlohmann/json.hpp>

#include "network/analysis/analysis_output.h"

namespace peerex {
namespace {

using nlohmann::json;

constexpr int kAnalysisFormatVersion = 1;

json round_figure(double value) { return value == kUnbounded ? json() : json(std::round(1000 * value) / 1000); }

json make_bounds(const BoundPair& bounds) {
  return {{"scheduled", round_figure(bounds.scheduled)}, {"unscheduled", round_figure(bounds.unscheduled)}};
}

json make_flow_row(const LanTopology& topology, const Flow& flow, const FlowAnalysis& result) {
  json path = json::array();
  for (const PortId port : result.worst_path) path.push_back(get_port_name(topology, port));
  return {{"topic", get_name(flow.topic)},
          {"source", topology.devices[flow.source].name},
          {"latency_bound_us", make_bounds(result.latency_us)},
          {"worst_path", path}};
}

json make_port_row(const LanTopology& topology, PortId port, const PortAnalysis& result) {
  const Device& link = topology.devices[get_port_ends(topology, port).link];
  json row{{"port", get_port_name(topology, port)},   {"link", link.link_name},
           {"rate_mbit_s", link.rate_mbit_s},         {"control_flow_count", result.control_flow_count},
           {"fixed_delay_us", result.fixed_delay_us}, {"on_late_path", result.is_on_late_path}};
  for (std::size_t index = 0; index < kTrafficClassCount; ++index) {
    row["utilisation_pct"][get_name(kAllTrafficClasses[index])] = round_figure(result.utilisation_pct[index]);
  }
  if (result.control_flow_count > 0) {
    row["delay_bound_us"] = make_bounds(result.delay_us);
    row["backlog_bound_bytes"] = make_bounds(result.backlog_bytes);
    row["max_duplicate_ratio"] = {{"one_link", round_figure(result.max_duplicate_ratio.one_link)},
                                  {"all_links", round_figure(result.max_duplicate_ratio.all_links)}};
  }
  return row;
}

json make_lan_json(const NetworkAnalysis& analysis, LanId lan) {
  const LanTopology& topology = analysis.plant.topology[lan];
  const LanAnalysis& result = analysis.lans[lan];
  json document{{"latency_bound_us", make_bounds(result.latency_us)},
                {"bottleneck_port", get_port_name(topology, result.bottleneck_port)}};
  for (const FlowAnalysis& flow : result.flows) {
    document["flows"].push_back(make_flow_row(topology, analysis.flows[flow.flow], flow));
  }
  for (PortId port = 0; port < result.ports.size(); ++port) {
    if (!get_port_ends(topology, port).is_connected()) continue;
    document["ports"].push_back(make_port_row(topology, port, result.ports[port]));
  }
  for (std::size_t index = 0; index < result.background.size(); ++index) {
    const BackgroundEstimate& estimate = result.background[index];
    document["tasks"][get_name(static_cast<BackgroundTask>(index))] = {
        {"estimate_ms", round_figure(estimate.time_us / 1000)},
        {"limit_ms", round_figure(estimate.limit_us / 1000)},
        {"within_limit", estimate.is_within_limit()},
        {"port", estimate.port ? json(get_port_name(topology, *estimate.port)) : json()},
        {"spare_rate_mbit_s", round_figure(estimate.spare_rate_mbit_s)}};
  }
  for (const FailureImpact& impact : result.failure_impacts) {
    document["single_points_of_failure"].push_back(
        {{"name", impact.name}, {"control_flow_count", impact.control_flow_count}, {"unit_count", impact.unit_count}});
  }
  return document;
}

}  // namespace

json make_analysis_json(const NetworkAnalysis& analysis) {
  json points = json::array();
  for (const auto& [name, reason] : analysis.single_points_of_failure) {
    points.push_back({{"name", name}, {"reason", reason}});
  }
  const double unscheduled_us =
      std::max(analysis.lans[0].latency_us.unscheduled, analysis.lans[1].latency_us.unscheduled);
  return {{"format_version", kAnalysisFormatVersion},
          {"accepted", analysis.is_accepted()},
          {"deadline_us", analysis.plant.timing.deadline_us},
          {"deadline_met", analysis.is_deadline_met()},
          {"latency_bound_us", round_figure(analysis.get_latency_bound_us())},
          {"unscheduled_latency_bound_us", round_figure(unscheduled_us)},
          {"single_points_of_failure", points},
          {"lans", {{"a", make_lan_json(analysis, 0)}, {"b", make_lan_json(analysis, 1)}}}};
}

}  // namespace peerex
