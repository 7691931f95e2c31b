#include "operator/runner/initial_state.h"

#include <sys/stat.h>

#include "core/error.h"
#include "core/file_tree.h"
#include "nodes/factory/factory.h"
#include "operator/runner/setpoint_stores.h"
#include "operator/runner/store_migration.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kNewDisksHint = "delete this key to start from new disks";

/// Makes a hard link, or a symbolic one between two file systems, where copies could fill the plant's disk.
void link_file(const fs::path& source, const fs::path& destination) {
  std::error_code error;
  create_hard_link(source, destination, error);
  if (error) create_symlink(canonical(source), destination);
}

/// Returns whether the target of the symbolic link `path` was written after the link was made, as by a record's repair.
bool is_target_newer(const fs::path& path) {
  struct stat link_status {};
  struct stat target_status {};
  return lstat(path.c_str(), &link_status) == 0 && stat(path.c_str(), &target_status) == 0 &&
         std::pair(target_status.st_mtim.tv_sec, target_status.st_mtim.tv_nsec) >
             std::pair(link_status.st_mtim.tv_sec, link_status.st_mtim.tv_nsec);
}

void copy_request_ids(const PlantDirectory& source, const PlantDirectory& destination) {
  create_directories(destination.get_state_directory());
  create_directories(destination.get_path() / "nodes");
  if (exists(source.get_request_ids_path()))
    copy_file(source.get_request_ids_path(), destination.get_request_ids_path(), fs::copy_options::overwrite_existing);
}

/// `links_records` applies to the complete records, which no node ever modifies.
void copy_state(const PlantDirectory& source, const PlantDirectory& destination, bool links_records) {
  copy_request_ids(source, destination);
  for (fs::recursive_directory_iterator position(source.get_path() / "nodes",
                                                 fs::directory_options::follow_directory_symlink);
       position != end(position); ++position) {
    const fs::directory_entry& entry = *position;
    const fs::path path = destination.get_path() / entry.path().lexically_relative(source.get_path());
    if (path.filename() == "lost+found") {
      position.disable_recursion_pending();
    } else if (entry.is_directory()) {
      create_directories(path);
    } else if (entry.is_regular_file() && links_records && path.parent_path().filename() == "records") {
      link_file(entry.path(), path);
    } else if (entry.is_symlink() && path.parent_path().filename() == "records" && is_target_newer(entry)) {
      throw InputError("initial_state: {} is a link to {}, which has been rewritten", entry.path().string(),
                       read_symlink(entry).string());
    } else if (entry.is_regular_file()) {
      copy_file(entry.path(), path);
    } else if (entry.is_symlink() && !links_records) {
      throw InputError("initial_state: {} is a link to {}, which has been deleted", entry.path().string(),
                       read_symlink(entry).string());
    }
  }
}

void validate_source(const PlantDirectory& source, const fs::path& output_directory) {
  if (!is_directory(source.get_path() / "nodes"))
    throw InputError("initial_state: {} has no directory nodes; {}", source.get_path().string(), kNewDisksHint);
  if (*relative(source.get_path(), absolute(output_directory)).begin() != "..")
    throw InputError("initial_state: {} is inside the output directory; choose another --output",
                     source.get_path().string());
}

/// `plant` outlives the run.
void set_source(const PlantDirectory& source, const PlantConfig& plant, RunOptions& options) {
  options.prepare_directory = [source, output = PlantDirectory(options.output_directory), &plant] {
    copy_state(source, output, false);
    migrate_stores(output, plant);
    remove(output.get_request_ids_path());
    save_initial_state(output);
  };
}

void restore_cascade_state(const Scenario& cascade, RunOptions& options) {
  std::vector<PlantDirectory> sources;
  for (int station = 0; station < cascade.plant.station_count; ++station) {
    validate_source(sources.emplace_back(cascade.initial_state / get_station_name(station) / kInitialStateDirectory),
                    options.output_directory);
  }
  select_cascade_setpoints(sources, cascade, options);
  options.edit_station_options = [sources](const Scenario& scenario, RunOptions& station_options) {
    const PlantDirectory& source = sources[scenario.station->index];
    station_options.simulation.stored_setpoints = read_stored_setpoints(source, scenario.plant);
    set_source(source, scenario.plant, station_options);
  };
}

}  // namespace

void save_initial_state(const PlantDirectory& directory) {
  copy_state(directory, PlantDirectory(directory.get_path() / kInitialStateDirectory), true);
}

void copy_node_disks(const PlantDirectory& source, const PlantDirectory& destination) {
  copy_request_ids(source, destination);
  const fs::path source_nodes = source.get_path() / "nodes";
  const fs::path nodes = destination.get_path() / "nodes";
  const FileTree tree = list_tree(source_nodes);
  for (const fs::path& path : tree.directories) create_directory(nodes / path);
  for (const fs::path& path : tree.files) {
    if (path.parent_path().filename() == "records") {
      link_or_copy_file(source_nodes / path, nodes / path);
    } else {
      copy_file(source_nodes / path, nodes / path);
    }
  }
}

void load_initial_disks(const PlantDirectory& directory, const PlantConfig& plant, DirectoryChange& change) {
  const PlantDirectory initial_state(directory.get_path() / kInitialStateDirectory);
  change.remove_tree("nodes");
  change.copy_tree(initial_state.get_path() / "nodes", "nodes");
  for (int node = 0; node < plant.layout.get_node_count(); ++node) {
    // A new node gets its initial files when its directory is created, but a link or a mount point stays.
    const fs::path path = directory.get_node_directory(plant.layout, node);
    if (exists(initial_state.get_node_directory(plant.layout, node)) || !exists(path)) continue;
    for (const auto& [name, content] : get_initial_files(plant, node)) {
      change.write_file("nodes" / path.filename() / name,
                        std::string(reinterpret_cast<const char*>(content.data()), content.size()));
    }
  }
}

std::vector<std::uint64_t> read_newest_versions(const PlantDirectory& directory, const PlantConfig& plant) {
  std::vector<std::uint64_t> versions;
  for (const std::vector<PeerState>& states : read_boot_states(directory, plant)) {
    std::uint64_t& version = versions.emplace_back();
    for (const PeerState& state : states) version = std::max(version, state.target.version);
  }
  return versions;
}

void select_initial_setpoints(std::vector<Setpoint> stored_setpoints, const Scenario& scenario, RunOptions& options) {
  std::vector<Setpoint>& setpoints = options.simulation.initial_setpoints;
  setpoints = stored_setpoints;
  options.simulation.stored_setpoints = std::move(stored_setpoints);
  try {
    const StationPhysics validated_operating_point(scenario, 0, setpoints);
  } catch (const InputError& error) {
    options.on_warning(fmt::format(
        "the stored setpoints have no equilibrium, so the machines start at the plant file's: {}\n", error.what()));
    setpoints.clear();
  }
}

void select_cascade_setpoints(std::span<const PlantDirectory> stations, const Scenario& cascade, RunOptions& options) {
  std::vector<Setpoint> setpoints;
  for (int station = 0; station < std::ssize(stations); ++station) {
    std::ranges::copy(read_stored_setpoints(stations[station], cascade.plant.get_station(station)),
                      std::back_inserter(setpoints));
  }
  // The load flow of one station solves those of the whole cascade.
  select_initial_setpoints(std::move(setpoints), select_station(cascade, 0), options);
  options.simulation.stored_setpoints.clear();
}

void restore_initial_state(const Scenario& scenario, RunOptions& options) {
  if (options.runtime == Runtime::kRealtime) reject_initial_state(scenario);
  if (scenario.plant.station_count > 1) return restore_cascade_state(scenario, options);
  const PlantDirectory source(scenario.initial_state);
  validate_source(source, options.output_directory);
  select_initial_setpoints(read_stored_setpoints(source, scenario.plant), scenario, options);
  set_source(source, scenario.plant, options);
}

void reject_initial_state(const Scenario& scenario) {
  if (scenario.initial_state.empty()) return;
  throw InputError("initial_state requires `peerex run` in lockstep or inprocess; {}", kNewDisksHint);
}

}  // namespace peerex
