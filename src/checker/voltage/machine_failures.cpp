#include <bit>

#include "checker/promises.h"
#include "physics/sequence_network.h"

namespace peerex {
namespace {

/// A physical limit is no defect that the plant could repair.
Breach make_breach(std::string_view clause_name, TimeInterval interval, bool is_explained) {
  return {{.name = clause_name, .is_irreparable = is_explained}, kNoNode, interval, is_explained};
}

}  // namespace

std::vector<LineConfig> list_lines_in_service(const StationEvidence& station, TimeNs time_ns) {
  std::vector<bool> is_tripped(station.plant.grid.lines.size());
  std::vector<bool> has_open_pole(is_tripped.size());
  for (const auto& [event, interval] : station.faults.get_spans()) {
    if (event->type == EventType::kLineTrip && interval.contains(time_ns))
      (event->is_single_pole ? has_open_pole : is_tripped)[event->target] = true;
  }
  std::vector<LineConfig> lines;
  std::vector<LineConfig> open_pole_lines;
  for (std::size_t index = 0; index < is_tripped.size(); ++index) {
    if (!is_tripped[index]) (has_open_pole[index] ? open_pole_lines : lines).push_back(station.plant.grid.lines[index]);
  }
  return open_pole_lines.empty() ? lines : std::vector{compute_equivalent_line(station.plant, lines, open_pole_lines)};
}

bool check_machine_failures(const UnitEvidence& evidence, const StationDisturbances& disturbances, PromiseLog& log) {
  const MachineTrace& trace = disturbances.traces[evidence.unit];
  bool has_explained_failure = false;
  const auto classify_failure = [&](std::string_view clause_name, TimeInterval interval) {
    const bool is_explained = disturbances.is_failure_explained(evidence.unit, interval.start_ns);
    has_explained_failure |= is_explained;
    return make_breach(clause_name, interval, is_explained);
  };
  const auto describe_stability = [&](TimeNs time_ns) {
    return disturbances.unstable_before_cause.contains(time_ns) ? "; the station was unstable before the disturbance"
                                                                : "";
  };
  const auto describe_grid = [&](TimeInterval interval) {
    return list_lines_in_service(evidence.station, interval.start_ns).empty() ? "; no line is in service"
                                                                              : describe_stability(interval.start_ns);
  };
  for (const auto& [interval, slip_count] : trace.pole_slips) {
    log.add_breach(classify_failure(kLostSynchronismClause, interval), "lost synchronism, with {} pole slip{}{}",
                   slip_count, slip_count == 1 ? "" : "s", describe_grid(interval));
  }
  for (const auto& [interval, speed_pu] : trace.overspeeds) {
    log.add_breach(classify_failure(kOverspeedClause, interval),
                   "overspeed with the breaker closed: up to {:.1f}% from the grid's frequency; the limit is {:g}%{}",
                   100 * speed_pu, 100 * kOverspeedPu, describe_grid(interval));
  }
  if (trace.trip_mask != 0) {
    log.add_breach(classify_failure(kTrippedClause, {trace.trip_ns, kNever}), "tripped by the {} protection{}",
                   get_name(static_cast<Trip>(std::countr_zero(trace.trip_mask))), describe_stability(trace.trip_ns));
  }
  return has_explained_failure;
}

}  // namespace peerex
