#pragma once

#include <nlohmann/json_fwd.hpp>

#include "core/directory_change.h"
#include "operator/audit/audit_log.h"
#include "operator/runner/backup_file.h"
#include "simulator/runner/restore_point.h"

// A snapshot is a named checkpoint of a running plant, with all that a run needs to continue from it.

namespace peerex {

/// Throws InputError unless `name` is valid.
[[nodiscard]] std::filesystem::path get_snapshot_path(const PlantDirectory& directory, const std::string& name);
/// Returns the "name", "plant_ms" and "unix_s" of each snapshot, oldest first.
[[nodiscard]] nlohmann::json list_snapshots(const PlantDirectory& directory);

/// Keeps links to the files `paths` of the checkpoint at `time_ns`, in the run of `scenario`. `state_files` are those
/// of capture_snapshot_files() at that instant. Atomic and durable.
void save_snapshot(const PlantDirectory& directory, const std::string& name, const Scenario& scenario, TimeNs time_ns,
                   const std::vector<std::string>& paths, const BackupFiles& state_files);

/// In a snapshot that another build has saved: the equivalent snapshot of a later build; see migrate_snapshot().
inline constexpr const char* kMigratedSnapshotName = "migrated";

/// Returns the directory from which this build loads the snapshot `name`.
[[nodiscard]] std::filesystem::path get_loadable_snapshot_path(const PlantDirectory& directory,
                                                               const std::string& name);
/// Returns the checkpoint file of the snapshot in `path`, or an empty path.
[[nodiscard]] std::filesystem::path find_snapshot_checkpoint(const std::filesystem::path& path);
/// Returns false also if the snapshot in `path` is missing or damaged.
[[nodiscard]] bool is_foreign_snapshot(const std::filesystem::path& path);
/// Returns the scenario of the snapshot `name`, which is in `path`. Throws InputError unless it has the settings and
/// the plug-ins of `plant_scenario`.
[[nodiscard]] Scenario load_snapshot_scenario(const std::string& name, const std::filesystem::path& path,
                                              const Scenario& plant_scenario);

struct Snapshot {
  std::string name;
  std::filesystem::path path;
  /// Of the run in which it was saved.
  Scenario scenario;
  std::vector<std::shared_ptr<const RestorePoint>> restore_points;
};

/// Changes no file. Throws InputError if the snapshot is missing, damaged, or of another build or plant, or
/// if the disk has no space for a return.
[[nodiscard]] Snapshot load_snapshot(const PlantDirectory& directory, const std::string& name,
                                     const Scenario& running_scenario, RunOptions options);

/// Prepares a change that keeps the directory's finished run as `ended_run`, and gives the plant the data of
/// `snapshot`. `audit_entry` is that of the request. After an error the plant's data is unchanged.
void prepare_snapshot_return(const PlantDirectory& directory, const PlantDirectory& ended_run, const Snapshot& snapshot,
                             const nlohmann::json& audit_entry, DirectoryChange& change);

/// After that change's commit: makes `options` continue from `snapshot`.
void continue_from_snapshot(const PlantDirectory& directory, const PlantDirectory& ended_run, const Snapshot& snapshot,
                            RunOptions& options);

/// Logs a committed return, unless that has been done. It keeps the users, and the acknowledgements go back with the
/// alarms. Call it before each run. `is_new_return`: `log` has the attempt of the return, and not its result.
void log_snapshot_return(const PlantDirectory& directory, AuditLog& log, bool is_new_return = false);

/// Returns the files that can change, of those that save_snapshot() takes.
[[nodiscard]] BackupFiles capture_snapshot_files(const PlantDirectory& directory);

}  // namespace peerex
