#include "contingency/case_result.h"

#include <set>

#include "batch/run_result.h"
#include "checker/evidence/premise.h"
#include "config/names.h"
#include "report/wording.h"

namespace peerex {
namespace {

constexpr TimeNs kMaxExtensionNs = 16 * kSecond;

/// Adds `consequence` and `breached_unit_count`.
void describe_consequence(const CheckResult& result, const PlantConfig& plant, BatchJson& run) {
  Consequence consequence = Consequence::kNone;
  std::map<UnitId, std::set<std::string>> nodes_by_unit;
  for (const PromiseResult& promise : result.promises) {
    for (const Violation& violation : promise.violations) {
      nodes_by_unit[violation.unit].insert(violation.node);
      const std::string& clause = violation.clause;
      if (clause == kTrippedClause || clause == kLostSynchronismClause || clause == kOverspeedClause)
        consequence = Consequence::kTrip;
    }
  }
  // Gateways and archives serve the whole station.
  if (nodes_by_unit.erase(kNoUnit) > 0) consequence = std::max(consequence, Consequence::kStation);
  int whole_unit_count = 0;
  for (const auto& [unit, names] : nodes_by_unit) {
    const auto [station, name] = split_station_prefix(plant.station_count, *names.begin());
    const Layout& layout = plant.get_station(station).layout;
    const std::optional<NodeId> node = layout.find_node(name);
    if (names.size() > 1 || !node || layout.get_role(*node) != NodeRole::kBridge) ++whole_unit_count;
    consequence = std::max(consequence, Consequence::kBridge);
  }
  if (whole_unit_count > 0)
    consequence = std::max(consequence, whole_unit_count == 1 ? Consequence::kUnit : Consequence::kStation);
  run["consequence"] = get_name(consequence);
  run["breached_unit_count"] = nodes_by_unit.size();
}

bool needs_longer_run(const CheckResult& result) {
  const auto is_open = [](const PromiseResult& promise) {
    return !promise.open_questions.empty() && find_permanent_cause(promise).empty();
  };
  // An `outside` can still become a `fail` or a trip.
  return (result.verdict == Verdict::kUndecided || result.verdict == Verdict::kOutside) &&
         std::ranges::any_of(result.promises, is_open);
}

}  // namespace

BatchJson describe_case_run(const CheckResult& result, const PlantConfig& plant) {
  BatchJson run = describe_run_result(result);
  describe_consequence(result, plant, run);
  // Only joint control's own clauses know that it needs a gateway.
  const bool has_excused_breach = std::ranges::any_of(
      result.get_promise(Promise::kVoltage).violations,
      [](const Violation& violation) { return !violation.is_within_premise && !is_machine_finding(violation); });
  run["is_beyond_premise"] = has_excused_breach || std::ranges::any_of(result.units, has_exceeded_premise);
  run[kNeedsLongerRunKey] = needs_longer_run(result);
  return run;
}

std::optional<TimeNs> extend_duration(TimeNs duration_ns, TimeNs full_duration_ns) {
  const TimeNs extension_ns = duration_ns - full_duration_ns;
  if (extension_ns >= kMaxExtensionNs) return std::nullopt;
  return extension_ns < 0 ? full_duration_ns : duration_ns + std::max(extension_ns, kSecond);
}

}  // namespace peerex
