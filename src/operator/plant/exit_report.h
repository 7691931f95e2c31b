#pragma once

#include <optional>
#include <string>

#include "operator/plant/plant_directory.h"

// `peerex down` gets the exit status over the connection of its stop request, because the plant may be unable to store
// it, and the next run overwrites it.

namespace peerex {

struct ExitReport {
  int exit_status = 0;
  std::string message;
};

/// Keeps a duplicate of a stop request's connection until the process exits. Thread-safe.
void add_exit_listener(int connection);

/// Returns whether a stop has been requested.
[[nodiscard]] bool has_exit_listener();
/// Sends `report` to the clients of the stop requests. Returns whether one of them is still connected, and so has it.
bool send_exit_report(const ExitReport& report);

/// Writes the `state` of a plant that has finished, and sends its exit status to the listeners. They also get
/// `verdict_text` if the write fails or the plant has a log.
void store_or_report_exit(const PlantDirectory& directory, const PlantState& state, std::string_view verdict_text);

/// Returns the last report that a plant, which has exited, left on the connection of a stop request.
[[nodiscard]] std::optional<ExitReport> receive_exit_report(int connection);

}  // namespace peerex
