#pragma once

#include <optional>
#include <string>

#include "operator/plant/plant_directory.h"

// If a plant cannot store its exit status, `peerex down` gets it over the connection of its stop request.

namespace peerex {

struct ExitReport {
  int exit_status = 0;
  std::string message;
};

/// Keeps a duplicate of a stop request's connection until the process exits. Thread-safe.
void add_exit_listener(int connection);

/// Writes the `state` of a plant that has finished. If that fails, sends its exit status and `verdict_text` to the
/// listeners.
void store_or_report_exit(const PlantDirectory& directory, const PlantState& state, std::string_view verdict_text);

/// Returns the report that a plant, which has exited, left on the connection of a stop request.
[[nodiscard]] std::optional<ExitReport> receive_exit_report(int connection);

}  // namespace peerex
