#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace peerex {

/// Returns what xxh128sum prints for this program's file.
[[nodiscard]] const std::string& get_program_checksum();

/// Returns the `origin` member of a report: `scenario`, this program's `version` and `program_checksum`, and the
/// present `date` in UTC. `scenario_path` is empty for a scenario without a file.
[[nodiscard]] nlohmann::json make_run_origin(const std::string& scenario_path);

}  // namespace peerex
