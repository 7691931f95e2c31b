#pragma once

#include "config/scenario.h"
#include "config/table_reader.h"

namespace peerex {

/// Counts events after the expansion of targets and repetitions, and an isolation once for each node in `from`. A
/// table that names a single event and each node of `from` does not count.
inline constexpr std::size_t kMaxEventCount = 250'000;

/// Reads and expands the [[event]] tables of `root`. Rejects an event whose first occurrence is after `end_ns`, or
/// at it unless `accepts_event_at_end`.
[[nodiscard]] std::vector<Event> read_events(TableReader& root, const PlantConfig& plant, StartMode start,
                                             TimeNs end_ns, bool accepts_event_at_end = true);

/// Removes the events that start after `end_ns`, and those that wait for a request that no remaining event sends.
void remove_unreachable_events(std::vector<Event>& events, TimeNs end_ns);

}  // namespace peerex
