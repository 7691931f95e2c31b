#include "operator/runner/cycle_marker.h"

#include <fmt/format.h>

#include <charconv>
#include <fstream>
#include <map>

namespace peerex {
namespace {

constexpr std::string_view kPrefix = "cycle_limit.";

std::map<Cycle, std::filesystem::path> list_markers(const PlantDirectory& directory) {
  std::map<Cycle, std::filesystem::path> markers;
  std::error_code error;
  for (const std::filesystem::path& path :
       std::filesystem::directory_iterator(directory.get_state_directory(), error)) {
    const std::string name = path.filename();
    if (!name.starts_with(kPrefix)) continue;
    Cycle cycle = 0;
    const auto result = std::from_chars(name.data() + kPrefix.size(), name.data() + name.size(), cycle);
    if (result.ec == std::errc() && *result.ptr == '\0') markers[cycle] = path;
  }
  return markers;
}

}  // namespace

Cycle read_marked_cycle_limit(const PlantDirectory& directory) {
  const auto markers = list_markers(directory);
  return markers.empty() ? 0 : markers.rbegin()->first;
}

void mark_cycle_limit(const PlantDirectory& directory, Cycle cycle_limit) {
  if (!std::ofstream(directory.get_state_directory() / fmt::format("{}{}", kPrefix, cycle_limit))) return;
  std::error_code error;
  for (const auto& [cycle, path] : list_markers(directory)) {
    if (cycle != cycle_limit) remove(path, error);
  }
}

}  // namespace peerex
