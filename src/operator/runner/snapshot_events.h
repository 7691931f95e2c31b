#pragma once

#include "checkpoint/checkpoint.h"
#include "config/scenario.h"

namespace peerex {

/// In a snapshot: the run's replay.toml at that instant. Release 0.4.0 did not store it.
inline constexpr const char* kSnapshotEventsName = "events.toml";

/// Returns all events of the run up to the snapshot in `path`, which has `checkpoint` and `scenario`. Throws
/// std::runtime_error if it lacks some.
[[nodiscard]] std::vector<Event> read_snapshot_events(const std::filesystem::path& path, const Checkpoint& checkpoint,
                                                      Scenario scenario);

}  // namespace peerex
