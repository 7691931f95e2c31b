#pragma once

#include "checker/promises.h"

namespace peerex {

struct RecordBacklog {
  std::int64_t sensor_record_count = 0;
  std::int64_t station_record_count = 0;
  /// From the start of the interval until the last of them was stored.
  TimeNs duration_ns = 0;
};

/// Counts the records that were triggered before `interval` and outside `excluded_triggers`, that `archive` lacked at
/// the start of `interval`, and that it stored within it. Later triggers do not count, so they cannot excuse a record
/// that they starve. Only those that it stored from `counted_from_ns` on count.
[[nodiscard]] RecordBacklog count_stored_backlog(const UnitEvidence& evidence, NodeId archive, NodeId sensor,
                                                 TimeInterval interval, TimeInterval excluded_triggers,
                                                 TimeNs counted_from_ns);

}  // namespace peerex
