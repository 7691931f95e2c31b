#pragma once

#include "checker/result.h"
#include "cluster/replication/checkpoint_store.h"
#include "cluster/replication/replication.h"
#include "operator/distributed/disk_checksums.h"
#include "operator/plant/plant_directory.h"
#include "simulator/runner/runner.h"

// The beginning and the end of a replicated run. One host prepares its initial state, which is the run's first
// checkpoint and a part of each later one.

namespace peerex {

struct RunStart {
  /// Counts the plant's runs from 1.
  std::uint64_t number = 0;
  /// The index of the run's first input.
  std::uint64_t log_index = 0;
  /// Of the earlier runs that no `down` has reported.
  Verdict earlier_verdict = Verdict::kNotExercised;
  Scenario scenario;
};

/// Says that the directory's nodes have their disks from the end of a run. A new plant has the default.
struct RunEnd {
  std::uint64_t number = 0;
  /// The run's start precedes it, and the next run's follows.
  std::uint64_t log_index = 0;
  /// Of the run and RunStart::earlier_verdict.
  Verdict verdict = Verdict::kNotExercised;
  /// `down` has reported the verdict.
  bool is_reported = false;
  /// The result of store_disk_checksums(). Release 0.4.0 stored none.
  std::optional<ContentId> files_checksum;
};

/// Returns whether the directory has ever been given a replicated run's files.
[[nodiscard]] bool has_replicated_run(const PlantDirectory& directory);
/// Returns nullopt if the directory has a run in progress.
[[nodiscard]] std::optional<RunEnd> read_run_end(const PlantDirectory& directory);
/// Returns the number of the run that the directory has ended or has in progress, or 0 if that is unknown.
[[nodiscard]] std::uint64_t read_run_number(const PlantDirectory& directory);
/// First syncs the nodes' disks and all else that the next run inherits.
void write_run_end(const PlantDirectory& directory, const RunEnd& end);

/// Makes the nodes' disks in `source`, which can be `directory`, the initial state of `start`, and this host's
/// checkpoint. No run has reached `cycle_limit`.
void prepare_run_start(const PlantDirectory& directory, const PlantDirectory& source, RunStart start, Cycle cycle_limit,
                       Replication& replication, const RunOptions& options);
/// Returns the files of the initial state, relative to the directory.
[[nodiscard]] std::vector<std::string> list_start_files(const PlantDirectory& directory);

/// Returns the start of the run of the checkpoint in `store`, which must exist. Throws InputError.
[[nodiscard]] RunStart read_run_start(const CheckpointStore& store);

/// Replaces the directory's run by this host's checkpoint, which must exist, and makes `options` continue from it.
/// Throws InputError if the checkpoint is damaged, and before any change if it is another build's or if `scenario`
/// differs from the run's in more than having no events. After an interruption it can be called again.
[[nodiscard]] std::pair<RunStart, CheckpointInfo> restore_run(const PlantDirectory& directory, const Scenario& scenario,
                                                              Replication& replication, RunOptions& options);

}  // namespace peerex
