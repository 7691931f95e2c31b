#pragma once

#include "checker/voltage/station_disturbances.h"

// Passes what a MachineTrace knows of earlier rows from one check to the next. A window cannot derive it from its own.

namespace peerex {

/// Returns the unit's state at the end of the previous check, or nullptr if there is none.
[[nodiscard]] const TraceState* find_trace_state(const StationEvidence& station, UnitId unit);

/// Returns the previous check's intervals, in time order.
[[nodiscard]] std::vector<Episode> list_carried_episodes(const StationEvidence& station, UnitId unit,
                                                         TraceInterval::Kind kind);
[[nodiscard]] IntervalSet find_carried_times(const StationEvidence& station, UnitId unit, TraceInterval::Kind kind);

/// Returns the previous check's intervals until `margin_ns` before its end, and `own_times` from then on.
[[nodiscard]] IntervalSet continue_times(const StationEvidence& station, UnitId unit, TraceInterval::Kind kind,
                                         const IntervalSet& own_times, TimeNs margin_ns);

/// The rows of a check's last cycles are incomplete, so the next check derives the health of this time again.
inline constexpr TimeNs kHealthMarginNs = kSecond;

/// Appends the unit's TraceState and TraceIntervals to `carried`.
void carry_machine_trace(const UnitEvidence& evidence, const StationDisturbances& disturbances,
                         const AllowanceState& allowance, const HeldVoltageState& held_voltage,
                         CarriedEvidence& carried);

}  // namespace peerex
