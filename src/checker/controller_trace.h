#pragma once

#include <vector>

#include "checker/station_evidence.h"

namespace peerex {

/// Consecutive cycles in which a controller drove towards one setpoint.
struct DrivingSpan {
  Setpoint setpoint;
  /// The first row.
  TimeNs start_ns = 0;
  /// The row that ended the span or, if the controller stopped running, the span's last row.
  TimeNs end_ns = 0;
  /// The controller was driving in the cycle before, towards another setpoint.
  bool is_continuation = false;
};

/// A controller's rows, reduced to their changes.
struct ControllerTrace {
  NodeId node = kNoNode;
  std::int64_t row_count = 0;
  std::vector<DrivingSpan> driving_spans;
  /// From each published command to the next row, or for one cycle if none follows.
  IntervalSet commanding;
  /// Commands that it published in the state `joining`.
  IntervalSet commanding_while_joining;
  /// Its first command after each start, gap in its cycles and time in the state `joining`.
  std::vector<Timed<ControllerObservation>> first_commands;
};

[[nodiscard]] ControllerTrace read_controller_trace(const StationEvidence& station, NodeId controller);

}  // namespace peerex
