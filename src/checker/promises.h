#pragma once

#include "checker/promise_log.h"
#include "checker/unit_evidence.h"

// One checker for each promise; bridge_checkers.h has those of `freshness` and `order`. Each sets its promise and its
// metrics in `assessment`. docs/guarantees.md gives the exact readings.

namespace peerex {

/// When faults beyond the premise keep a unit away from its twin, which moves the bus that all units share.
struct BusDisturbance {
  UnitId unit = kNoUnit;
  TimeInterval interval;
  double max_deviation_pct = 0;
};

void check_deadline(const UnitEvidence& evidence, UnitAssessment& assessment);
[[nodiscard]] std::vector<BusDisturbance> find_bus_disturbances(const UnitEvidence& evidence);
/// `bus_disturbances` are those of the other units. Returns the excused excursions.
std::vector<Excursion> check_voltage(const UnitEvidence& evidence, std::span<const BusDisturbance> bus_disturbances,
                                     UnitAssessment& assessment);
/// Returns whether, at the end of the run, the unit may still be catching up with its twin after the last fault.
[[nodiscard]] bool is_voltage_settling(const UnitEvidence& evidence);
/// Returns whether faults beyond the premise made the protection trip the unit.
[[nodiscard]] bool has_tripped_beyond_premise(const UnitEvidence& evidence);
void check_setpoint(const UnitEvidence& evidence, UnitAssessment& assessment);
std::vector<RejoinInterval> check_rejoin(const UnitEvidence& evidence, UnitAssessment& assessment);
std::vector<RecordOutcome> check_records(const UnitEvidence& evidence, UnitAssessment& assessment);
/// Judges the declarations about the unit's nodes.
void check_liveness(const UnitEvidence& evidence, UnitAssessment& assessment);
/// Judges the declarations about gateways and archives.
void check_service_liveness(const StationEvidence& station, Assessment& assessment);

}  // namespace peerex
