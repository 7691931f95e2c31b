#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace peerex {

/// Returns the `origin` member of a report: `scenario`, this program's `version`, and the present `date` in UTC.
/// `scenario_path` is empty for a scenario without a file.
[[nodiscard]] nlohmann::json make_run_origin(const std::string& scenario_path);

}  // namespace peerex
