#include "network/analysis/bound_check.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <set>

#include "network/counters.h"

namespace peerex {
namespace {

/// The emulator keeps time in whole nanoseconds, and the analysis does not.
constexpr double kRoundingToleranceUs = 0.005;

/// Returns the nodes that an event takes off their schedule or out of their token buckets.
std::set<NodeId> find_irregular_sources(const NetworkConfig& network, std::span<const Event> events) {
  std::set<NodeId> sources;
  for (const Event& event : events) {
    // A restart refills the source shapers, which matters only where other classes share the control queue.
    const bool refills_buckets = event.type == EventType::kCrash && !network.priority_queues;
    if (refills_buckets || event.type == EventType::kSlow || event.type == EventType::kBabble ||
        event.type == EventType::kClockError) {
      sources.insert(event.target);
    }
  }
  return sources;
}

ApplicableBound select_bound(const NetworkConfig& network, LanId lan, std::span<const Event> events,
                             bool has_irregular_source) {
  bool are_meters_intact = network.has_policing() && network.has_asynchronous_shaping();
  for (const Event& event : events) {
    if (event.lan != lan) continue;
    if (event.type == EventType::kLinkNoise && event.duplicate_ratio > 0) return ApplicableBound::kNone;
    if (event.type == EventType::kSwitchReboot) are_meters_intact = false;
  }
  if (!has_irregular_source) return ApplicableBound::kScheduled;
  return are_meters_intact ? ApplicableBound::kUnscheduled : ApplicableBound::kNone;
}

}  // namespace

BoundCheck check_bounds(const NetworkAnalysis& analysis, LanId lan_id, const Lan& lan, std::span<const Event> events) {
  const LanCounters& counters = lan.get_counters();
  const LanTopology& topology = counters.get_topology();
  const std::set<NodeId> irregular_sources = find_irregular_sources(analysis.plant.network, events);
  BoundCheck check{select_bound(analysis.plant.network, lan_id, events, !irregular_sources.empty())};
  if (check.bound == ApplicableBound::kNone) return check;

  const auto compare_with_bound = [&](double measured, const BoundPair& bounds, double tolerance, double& max_ratio,
                                      const std::string& description) {
    const double bound = check.bound == ApplicableBound::kScheduled ? bounds.scheduled : bounds.unscheduled;
    if (measured == 0 || bound == kUnbounded) return;
    ++check.check_count;
    max_ratio = std::max(max_ratio, measured / bound);
    if (measured <= bound + tolerance) return;
    ++check.violation_count;
    if (check.violations.size() == BoundCheck::kMaxListedViolationCount) return;
    check.violations.push_back(
        fmt::format("{} is {:.3f}, above its {} bound of {:.3f}", description, measured, get_name(check.bound), bound));
  };

  for (const FlowAnalysis& result : analysis.lans[lan_id].flows) {
    const Flow& flow = analysis.flows[result.flow];
    if (irregular_sources.contains(flow.source)) continue;
    const std::string& link_name = topology.devices[flow.source].link_name;
    compare_with_bound(to_us(counters.get_max_flow_latency(result.flow)), result.latency_us, kRoundingToleranceUs,
                       check.max_latency_ratio,
                       fmt::format("latency_us of {} from {}", get_name(flow.topic), link_name));
  }
  for (PortId port = 0; port < get_port_count(topology); ++port) {
    const PortEnds ends = get_port_ends(topology, port);
    const PortAnalysis& result = analysis.lans[lan_id].ports[port];
    if (result.control_flow_count == 0 || irregular_sources.contains(ends.transmitter)) continue;
    compare_with_bound(counters.get_port_totals(port, TrafficClass::kControl).max_backlog_bytes, result.backlog_bytes,
                       kRoundingToleranceUs * topology.devices[ends.link].rate_mbit_s / 8, check.max_backlog_ratio,
                       "backlog_bytes of port " + get_port_name(topology, port));
  }
  return check;
}

void to_json(nlohmann::json& document, const BoundCheck& check) {
  document = {{"bound", get_name(check.bound)},
              {"check_count", check.check_count},
              {"violation_count", check.violation_count},
              {"violations", check.violations},
              {"max_latency_ratio", check.max_latency_ratio},
              {"max_backlog_ratio", check.max_backlog_ratio}};
}

}  // namespace peerex
