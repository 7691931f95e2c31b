#include "history/run_origin.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

namespace peerex {

nlohmann::json make_run_origin(const std::string& scenario_path) {
  // A path need not be UTF-8, which JSON requires.
  const std::string path_text =
      nlohmann::json(scenario_path).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  return {{"scenario", nlohmann::json::parse(path_text)},
          {"version", PEEREX_VERSION},
          {"date", fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr)))}};
}

}  // namespace peerex
