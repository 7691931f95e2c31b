#include "network/analysis/bound_check.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "network/counters.h"
#include "network/schedule_monitor.h"

namespace peerex {
namespace {

/// The emulator keeps time in whole nanoseconds, and the analysis does not.
constexpr double kRoundingToleranceUs = 0.005;

void check_maxima(const NetworkAnalysis& analysis, LanId lan_id, const Lan& lan, bool is_disturbed, BoundCheck& check) {
  const LanTopology& topology = analysis.plant.topology[lan_id];
  const ControlMaxima maxima = lan.get_counters().find_control_maxima(is_disturbed);
  // A node that exceeds its token buckets delays its own frames without limit.
  const auto is_exempt = [&](DeviceId device) {
    return is_disturbed && lan.get_schedule_monitor().get_irregular_sources().contains(device);
  };
  const auto compare_with_bound = [&](double measured, const BoundPair& bounds, double tolerance, double& max_ratio,
                                      const std::string& description) {
    const double bound = is_disturbed ? bounds.unscheduled : bounds.scheduled;
    if (measured == 0 || bound == kUnbounded) return;
    ++(is_disturbed ? check.unscheduled_check_count : check.scheduled_check_count);
    max_ratio = std::max(max_ratio, measured / bound);
    if (measured <= bound + tolerance) return;
    ++check.violation_count;
    if (check.violations.size() == BoundCheck::kMaxListedViolationCount) return;
    check.violations.push_back(fmt::format("{} is {:.3f}, above its {} bound of {:.3f}", description, measured,
                                           is_disturbed ? "unscheduled" : "scheduled", bound));
  };

  for (std::size_t index = 0; index < maxima.latencies_ns.size(); ++index) {
    const FlowAnalysis& result = analysis.lans[lan_id].flows[index];
    const Flow& flow = analysis.flows[result.flow];
    if (is_exempt(flow.source)) continue;
    compare_with_bound(
        to_us(maxima.latencies_ns[index]), result.latency_us, kRoundingToleranceUs, check.max_latency_ratio,
        fmt::format("latency_us of {} from {}", get_name(flow.topic), topology.devices[flow.source].link_name));
  }
  for (PortId port = 0; port < get_port_count(topology); ++port) {
    const PortEnds ends = get_port_ends(topology, port);
    const PortAnalysis& result = analysis.lans[lan_id].ports[port];
    if (result.control_flow_count == 0 || is_exempt(ends.transmitter)) continue;
    compare_with_bound(maxima.backlogs_bytes[port], result.backlog_bytes,
                       kRoundingToleranceUs * topology.devices[ends.link].rate_mbit_s / 8, check.max_backlog_ratio,
                       "backlog_bytes of port " + get_port_name(topology, port));
  }
}

}  // namespace

BoundCheck check_bounds(const NetworkAnalysis& analysis, LanId lan_id, const Lan& lan) {
  BoundCheck check;
  check_maxima(analysis, lan_id, lan, /*is_disturbed=*/false, check);
  if (!lan.get_schedule_monitor().has_unmetered_traffic()) {
    check_maxima(analysis, lan_id, lan, /*is_disturbed=*/true, check);
  }
  return check;
}

void to_json(nlohmann::json& document, const BoundCheck& check) {
  document = {{"scheduled_check_count", check.scheduled_check_count},
              {"unscheduled_check_count", check.unscheduled_check_count},
              {"violation_count", check.violation_count},
              {"violations", check.violations},
              {"max_latency_ratio", check.max_latency_ratio},
              {"max_backlog_ratio", check.max_backlog_ratio}};
}

}  // namespace peerex
