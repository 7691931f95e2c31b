#pragma once

#include "checker/evidence/unit_evidence.h"
#include "checker/promise_log.h"
#include "checker/voltage/station_disturbances.h"

// One checker for each promise; bridge_checkers.h has those of `freshness` and `order`. Each sets its promise and its
// metrics in `assessment`. docs/guarantees.md gives the exact readings.

namespace peerex {

class JointControlFindings;

struct VoltageFindings {
  std::vector<Excursion> excursions;
  /// At the end of the run, the unit may still be catching up with its twin after the last fault.
  bool is_settling = false;
  /// A trip, a pole slip or an overspeed was `outside`.
  bool has_explained_failure = false;
  VoltageState final_state;
  AllowanceState final_allowance;
};

void check_deadline(const UnitEvidence& evidence, UnitAssessment& assessment);
VoltageFindings check_voltage(const UnitEvidence& evidence, const StationDisturbances& disturbances,
                              const JointControlFindings& joint_control, UnitAssessment& assessment);
/// Returns when each limit acted in a healthy controller that was driving, or faults beyond the premise interrupted it:
/// the limiters in the order of Limiter, then regulator.vrmax and regulator.vrmin. See MachineTrace for the arguments.
[[nodiscard]] std::vector<IntervalSet> find_limit_times(const UnitEvidence& evidence, const IntervalSet& stateless,
                                                        const IntervalSet& bridge_holds);
/// While a line has an open pole, returns one line that is equivalent to all.
[[nodiscard]] std::vector<LineConfig> list_lines_in_service(const StationEvidence& station, TimeNs time_ns);
/// Logs the unit's trip, pole slips and overspeeds. Returns whether one of them is `outside`.
bool check_machine_failures(const UnitEvidence& evidence, const StationDisturbances& disturbances, PromiseLog& log);
void check_setpoint(const UnitEvidence& evidence, UnitAssessment& assessment);
std::vector<RejoinInterval> check_rejoin(const UnitEvidence& evidence, UnitAssessment& assessment);
/// With lists_earlier_records, a record whose first samples precede the window has an outcome too. Its copies are not
/// counted, and `assessment` is then no verdict. `carried` receives what the next check needs to continue the time
/// limits.
std::vector<RecordOutcome> check_records(const UnitEvidence& evidence, UnitAssessment& assessment,
                                         bool lists_earlier_records = false, CarriedEvidence* carried = nullptr);
/// Judges the declarations about the unit's nodes.
void check_liveness(const UnitEvidence& evidence, UnitAssessment& assessment);
/// Judges the declarations about gateways and archives.
void check_service_liveness(const StationEvidence& station, Assessment& assessment);

}  // namespace peerex
