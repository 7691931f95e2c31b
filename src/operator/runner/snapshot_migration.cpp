#include "operator/runner/snapshot_migration.h"

#include <sys/socket.h>

#include "config/schedule.h"
#include "core/diagnostic.h"
#include "core/error.h"
#include "core/file_tree.h"
#include "core/state_archive.h"
#include "operator/plant/actor.h"
#include "operator/runner/ended_runs.h"
#include "operator/runner/initial_state.h"
#include "operator/runner/plant_run.h"
#include "operator/runner/setpoint_stores.h"
#include "operator/runner/snapshot_events.h"
#include "operator/runner/snapshots.h"
#include "operator/runner/store_migration.h"
#include "plugin/library.h"
#include "storage/directory_restoration.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr const char* kWarningName = "warning.txt";
constexpr const char* kResultName = "result";
/// The product of plant time and units up to which a run is recomputed, in about an hour on one core.
constexpr TimeNs kMaxRecomputedUnitTimeNs = kSecond * 3600 * 40;
/// A node's clock can be ahead of plant time.
constexpr Cycle kCycleMargin = 10'000;
/// The nodes have read their disks and found each other by then.
constexpr TimeNs kRestartTimeNs = 100 * kMillisecond;
/// The nodes' files are written as disks and as a checkpoint. The margin is for the history and the nodes' state.
constexpr std::uintmax_t kDiskCopyCount = 2;
constexpr std::uintmax_t kMarginBytesPerUnit = 16 << 20;

Checkpoint read_foreign_checkpoint(const fs::path& path) {
  Checkpoint checkpoint = decode_any_checkpoint(read_file_bytes(find_snapshot_checkpoint(path), kMaxCheckpointBytes));
  checkpoint.contents = std::make_shared<DirectoryContentStore>(get_checkpoint_directory(path) / "contents");
  return checkpoint;
}

void unpack_disks(const Checkpoint& checkpoint, const PlantConfig& plant, const PlantDirectory& destination,
                  bool includes_archives) {
  create_directories(destination.get_state_directory());
  for (NodeId node = 0; const SavedFiles& disk : get_valid_disks(checkpoint, plant.layout)) {
    const NodeRole role = plant.layout.get_role(node);
    const fs::path path = destination.get_node_directory(plant.layout, node++);
    if (role == NodeRole::kBridge || (role == NodeRole::kArchive && !includes_archives)) continue;
    create_directories(path);
    for (const SavedFile& file : disk) {
      create_directories((path / file.path).parent_path());
      replace_file(path / file.path, read_saved_text(file, checkpoint));
    }
  }
  migrate_stores(destination, plant);
}

std::set<std::string> list_record_paths(const Checkpoint& checkpoint) {
  std::set<std::string> paths;
  for (const SavedFiles& disk : checkpoint.disks.get()) {
    for (const SavedFile& file : disk) {
      if (is_record_path(file.path) && file.path.ends_with(".cfg")) paths.insert(file.path);
    }
  }
  return paths;
}

/// Runs the plant in a directory inside the snapshot's, which it deletes afterwards.
class SnapshotMigration {
 public:
  SnapshotMigration(fs::path path, Scenario scenario, const RunOptions& options)
      : path_(std::move(path)), scenario_(std::move(scenario)), options_(options) {}
  SnapshotMigration(const SnapshotMigration&) = delete;
  SnapshotMigration& operator=(const SnapshotMigration&) = delete;
  ~SnapshotMigration() {
    std::error_code error;
    remove_all(work_.get_path(), error);
  }

  void execute() {
    remove_all(work_.get_path());
    remove_all(path_ / kMigratedSnapshotName);
    require_space();
    try {
      recompute_run();
    } catch (const std::system_error&) {
      throw;
    } catch (const std::runtime_error& error) {
      restart_from_disks();
      replace_file(result_path_ / kWarningName,
                   fmt::format("another build has saved the snapshot, and {}. The plant has the snapshot's data, but "
                               "starts in equilibrium and without its faults",
                               error.what()));
    }
    rename(result_path_, path_ / kMigratedSnapshotName);
    sync_directory(path_);
  }

 private:
  void require_space() const {
    std::uintmax_t needed_bytes = kMarginBytesPerUnit * scenario_.plant.layout.unit_count;
    for (const SavedFiles& disk : checkpoint_.disks.get()) {
      for (const SavedFile& file : disk) needed_bytes += kDiskCopyCount * file.size;
    }
    if (const std::uintmax_t free_bytes = space(path_).available; free_bytes < needed_bytes) {
      throw InputError("another build has saved it, and its migration needs {} MiB, but only {} MiB are free",
                       (needed_bytes >> 20) + 1, free_bytes >> 20);
    }
  }

  /// Throws std::runtime_error, with the reason, unless the result has the snapshot's data.
  void recompute_run() {
    if (checkpoint_.time_ns > kMaxRecomputedUnitTimeNs / scenario_.plant.layout.unit_count)
      throw std::runtime_error("its run is too long to recompute");
    Scenario scenario = scenario_;
    scenario.events = read_snapshot_events(path_, checkpoint_, scenario_);
    scenario.plant.has_used_disks = exists(path_ / kInitialStateDirectory);
    if (scenario.plant.has_used_disks) {
      try {
        copy_node_disks(PlantDirectory(path_ / kInitialStateDirectory), work_);
      } catch (const fs::filesystem_error& error) {
        if (error.code() != std::errc::no_such_file_or_directory) throw;
        throw std::runtime_error("a record of its initial state has been deleted");
      }
      migrate_stores(work_, scenario.plant);
      scenario.initial_state = work_.get_path() / kInitialStateDirectory;
    }
    print_diagnostic("peerex: another build has saved the snapshot; recomputing its {:.0f} ms of plant time.\n",
                     to_ms(checkpoint_.time_ns));
    run_until_saved(scenario, checkpoint_.time_ns);
    const Checkpoint result = read_foreign_checkpoint(result_path_);
    if (!std::ranges::equal(read_setpoints(checkpoint_), read_setpoints(result), have_equal_content) ||
        !std::ranges::includes(list_record_paths(result), list_record_paths(checkpoint_)))
      throw std::runtime_error("this one computes other setpoints or records from its inputs");
  }

  void restart_from_disks() {
    remove_all(work_.get_path());
    unpack_disks(checkpoint_, scenario_.plant, work_, true);
    Scenario scenario = scenario_;
    scenario.events.clear();
    scenario.operators.rate_per_s = 0;
    scenario.plant.identifier = find_plant_identifier(work_, scenario.plant.layout);
    prepare_scenario(work_, get_cycle(scenario_, checkpoint_.time_ns) + kCycleMargin, scenario, options_);
    run_until_saved(scenario, kRestartTimeNs);
  }

  [[nodiscard]] std::vector<Setpoint> read_setpoints(const Checkpoint& checkpoint) const {
    const PlantDirectory disks(work_.get_path() / "compared");
    remove_all(disks.get_path());
    unpack_disks(checkpoint, scenario_.plant, disks, false);
    return read_stored_setpoints(disks, scenario_.plant);
  }

  static Cycle get_cycle(const Scenario& scenario, TimeNs time_ns) {
    return scenario.plant.timing.first_cycle + ceil_div(time_ns, from_us(scenario.plant.timing.cycle_us));
  }

  /// Runs `scenario` on the disks of work_, without clients, and saves a snapshot at `time_ns`.
  void run_until_saved(const Scenario& scenario, TimeNs time_ns) {
    create_directories(work_.get_state_directory());
    if (const fs::path path = PlantDirectory(path_).get_unarchived_index_path(); exists(path))
      copy_file(path, work_.get_unarchived_index_path());
    if (scenario.plant.has_used_disks) save_initial_state(work_);
    RunOptions options = options_;
    const FrontEndOptions front_end{work_};
    set_running_plant_options(front_end, scenario.plant.timing, options);
    options.runtime = Runtime::kInprocess;
    options.create_node = nullptr;
    options.existing_run = ExistingRun::kClaimed;
    options.checkpoints = {.inputs = format_run_inputs(scenario, options), .max_count = 2};
    select_initial_setpoints(read_stored_setpoints(work_, scenario.plant), scenario, options);

    AuditLog audit_log(work_);
    std::string acknowledgements;
    load_state_bytes(checkpoint_.get_section(kAuditSection), acknowledgements);
    audit_log.append_entry(make_audit_entry(make_command_actor()),
                           {{"acknowledgements", json::parse(acknowledgements)}});
    const FileDescriptor listener = open_control_listener(work_);
    FileDescriptor connection;
    std::optional<std::string> reply;
    const auto on_cycle = [&](Cycle cycle) {
      if (connection.get() < 0 && cycle >= get_cycle(scenario, time_ns))
        connection = send_simulator_request(work_, SimulatorCommand::kSaveSnapshot, {{"name", kResultName}});
      if (connection.get() >= 0 && !reply) reply = receive_control_packet(connection.get(), MSG_DONTWAIT);
      return !reply;
    };
    std::ignore = execute_plant_run(scenario, options, SIZE_MAX, run_scenario,
                                    {.accept_connection = [&] { return accept_control_connection(listener); },
                                     .on_cycle = on_cycle,
                                     .audit_log = &audit_log});
    if (const json document = json::parse(reply.value_or("{}")); !document.contains("plant_ms"))
      throw std::system_error(std::make_error_code(std::errc::io_error), document.value("error", "it was not saved"));
  }

  fs::path path_;
  Scenario scenario_;
  const RunOptions& options_;
  Checkpoint checkpoint_ = read_foreign_checkpoint(path_);
  PlantDirectory work_{path_ / (std::string(kMigratedSnapshotName) + ".tmp")};
  fs::path result_path_ = get_snapshot_path(work_, kResultName);
};

}  // namespace

void migrate_snapshot(const PlantDirectory& directory, const std::string& name, const RunOptions& options) {
  const fs::path path = get_snapshot_path(directory, name);
  if (!is_foreign_snapshot(get_loadable_snapshot_path(directory, name))) return;
  // A snapshot can come from anywhere, so only the plug-ins that the plant has are loaded.
  Scenario scenario = load_snapshot_scenario(name, path, load_scenario(directory.get_scenario_path()));
  try {
    const FileDescriptor lock = lock_output_directory(path);
    are_all_plugins_allowed = true;
    load_plugins(scenario, {});
    SnapshotMigration(path, std::move(scenario), options).execute();
  } catch (const std::runtime_error& error) {
    throw InputError("the snapshot {} cannot be used: {}", name, error.what());
  }
}

std::string read_migration_warning(const PlantDirectory& directory, const std::string& name) {
  return try_read_file(get_loadable_snapshot_path(directory, name) / kWarningName).value_or("");
}

}  // namespace peerex
