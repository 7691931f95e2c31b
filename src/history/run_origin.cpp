#include "history/run_origin.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "core/file.h"
#include "history/checksum.h"

namespace peerex {

const std::string& get_program_checksum() {
  static const std::string checksum = compute_checksum_text(read_file("/proc/self/exe"));
  return checksum;
}

nlohmann::json make_run_origin(const std::string& scenario_path) {
  // A path need not be UTF-8, which JSON requires.
  const std::string path_text =
      nlohmann::json(scenario_path).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  return {{"scenario", nlohmann::json::parse(path_text)},
          {"version", PEEREX_VERSION},
          {"program_checksum", get_program_checksum()},
          {"date", fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr)))}};
}

}  // namespace peerex
