#include "cli/stored_run_options.h"

#include "core/error.h"
#include "report/cascade_report.h"

namespace peerex {

Option make_run_directory_option(std::string name, std::filesystem::path& run_directory) {
  return {std::move(name), &run_directory, "The --output directory of a run", true};
}

void require_run_directory(const std::filesystem::path& run_directory) {
  if (!std::filesystem::is_directory(run_directory)) throw InputError("{} is not a directory", run_directory.string());
  if (is_cascade_directory(run_directory)) {
    throw InputError(
        "{} holds a cascade, in which each station has its own history; name a station's directory, such as {}",
        run_directory.string(), get_station_directory(run_directory, 0).string());
  }
  for (const char* const name : {"history", "replay.toml", "report.json"}) {
    if (std::filesystem::exists(run_directory / name)) return;
  }
  throw InputError("{} holds no run: it has no history, replay.toml or report.json", run_directory.string());
}

}  // namespace peerex
