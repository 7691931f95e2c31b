#include "operator/plant/durable_files.h"

#include <algorithm>

#include "core/file_tree.h"

namespace peerex {

namespace fs = std::filesystem;

std::vector<fs::path> list_regular_files(const fs::path& directory) {
  std::vector<fs::path> paths;
  if (!is_present(directory) || !is_directory(directory)) return paths;
  for (const fs::path& path : list_tree(directory).files) paths.push_back(directory / path);
  return paths;
}

std::vector<fs::path> list_durable_state_files(const PlantDirectory& directory) {
  const std::array named_paths{directory.get_scenario_path(),
                               directory.get_request_ids_path(),
                               directory.get_settled_records_path(),
                               directory.get_unarchived_index_path(),
                               directory.get_state_directory() / "identity.json",
                               directory.get_state_directory() / "triggers.bin"};
  std::vector<fs::path> paths = list_regular_files(directory.get_audit_directory());
  for (const fs::path& path : fs::directory_iterator(directory.get_state_directory())) {
    if (std::ranges::count(named_paths, path) > 0 || path.filename().native().starts_with(kCycleMarkerPrefix))
      paths.push_back(path);
  }
  return paths;
}

}  // namespace peerex
