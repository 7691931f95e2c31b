#include "report/remote_faults.h"

#include "checker/limits.h"
#include "checker/machine_trace.h"

namespace peerex {
namespace {

using Json = nlohmann::ordered_json;

/// A station's voltage can stay out of its band for this long after that of the unit which moved it.
constexpr TimeNs kRemoteLagNs = kSecond;
constexpr auto kRemoteClauses =
    std::to_array<std::string_view>({"out_of_band", "twin_deviation", kUndampedOscillationClause});

bool has_verdict(const Json& part, Verdict verdict) {
  return part.at("verdict").get<std::string>() == get_name(verdict);
}

bool has_failed(const Json& part) { return has_verdict(part, Verdict::kFail); }

auto& get_voltage(auto& assessment) { return assessment.at("promises").at("voltage"); }

/// JSON has null for an infinite distance.
double get_twin_deviation_pct(const Json& unit) {
  const Json& value = unit.at("metrics").at("max_twin_deviation_pct");
  return value.is_number() ? value.get<double>() : std::numeric_limits<double>::infinity();
}

/// Returns kNever for a summary of release 0.2.0, which lacks the key.
TimeNs get_last_violation_ns(const Json& unit) {
  const Json value = unit.value("last_voltage_violation_us", Json());
  return value.is_number() ? from_us(value.get<double>()) : kNever;
}

/// Leaves out oscillations, which all stations can share through their design.
TimeNs find_first_excursion_ns(const Json& unit) {
  TimeNs time_ns = kNever;
  for (const Json& violation : get_voltage(unit).at("violations")) {
    if (violation.at("clause").get<std::string>() != kUndampedOscillationClause)
      time_ns = std::min(time_ns, from_us(violation.at("start_us")));
  }
  return time_ns;
}

/// Returns when faults beyond the premise held a unit of a station other than `own_station` out of its band, and more
/// than `min_deviation_pct` from its twin at its worst.
IntervalSet find_remote_causes(std::span<const StationSummary> summaries, const Json& own_station,
                               double min_deviation_pct) {
  IntervalSet causes;
  for (const Json& station : summaries) {
    if (&station == &own_station) continue;
    for (const Json& unit : station.at("units")) {
      if (!has_verdict(get_voltage(unit), Verdict::kOutside) || get_last_violation_ns(unit) == kNever ||
          get_twin_deviation_pct(unit) <= min_deviation_pct)
        continue;
      for (const Json& interval : unit.at("beyond_premise")) {
        causes.add({std::max(from_us(interval.at("start_us")), find_first_excursion_ns(unit) - kRemoteLagNs),
                    std::min(from_us(interval.at("end_us")) + kControlLossSettlingNs,
                             get_last_violation_ns(unit) + kRemoteLagNs)});
      }
    }
  }
  return causes;
}

bool is_explained(const Json& unit, const IntervalSet& causes) {
  const Json& voltage = get_voltage(unit);
  std::int64_t listed_count = 0;
  TimeNs first_failure_ns = kNever;
  for (const Json& violation : voltage.at("violations")) {
    listed_count += violation.at("count").get<std::int64_t>();
    if (!has_failed(violation)) continue;
    const TimeInterval interval{from_us(violation.at("start_us")), from_us(violation.at("end_us"))};
    if (std::ranges::count(kRemoteClauses, violation.at("clause").get<std::string>()) == 0 || !causes.covers(interval))
      return false;
    first_failure_ns = std::min(first_failure_ns, interval.start_ns);
  }
  // The breaches that the cap removed from the list can be at any time up to the last.
  return listed_count == voltage.at("violation_count").get<std::int64_t>() ||
         causes.covers({first_failure_ns, get_last_violation_ns(unit)});
}

/// Moves the violations of `unit_name` in `assessment` beyond the premise, and updates the verdicts.
void reclassify_violations(const std::string& unit_name, Json& assessment) {
  Json& voltage = get_voltage(assessment);
  for (Json& violation : voltage.at("violations")) {
    if (!has_failed(violation) || violation.at("node") != unit_name) continue;
    violation["verdict"] = get_name(Verdict::kOutside);
    violation.at("message").get_ref<std::string&>() +=
        "; another station, which was beyond its premise, moved the grid";
  }
  if (std::ranges::any_of(voltage.at("violations"), has_failed)) return;
  voltage["verdict"] = get_name(Verdict::kOutside);
  if (std::ranges::none_of(assessment.at("promises"), has_failed)) assessment["verdict"] = get_name(Verdict::kOutside);
}

}  // namespace

void attribute_remote_faults(std::span<StationSummary> summaries) {
  // All units are decided first, so that a reclassified one cannot explain another.
  std::vector<std::pair<Json*, std::string>> explained_units;
  for (Json& station : summaries) {
    for (const auto& [name, unit] : station.at("units").items()) {
      if (!has_failed(get_voltage(unit))) continue;
      // A breach that the twin shares does not stem from equipment faults.
      const double deviation_pct = get_twin_deviation_pct(unit);
      if (deviation_pct > kMaxTwinDeviationPct &&
          is_explained(unit, find_remote_causes(summaries, station, deviation_pct)))
        explained_units.emplace_back(&station, name);
    }
  }
  for (const auto& [station, name] : explained_units) {
    reclassify_violations(name, station->at("units").at(name));
    reclassify_violations(name, *station);
  }
}

}  // namespace peerex
