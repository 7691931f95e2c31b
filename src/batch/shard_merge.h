#pragma once

#include "batch/batch_run.h"

namespace peerex {

struct StoredShard {
  std::filesystem::path directory;
  BatchDocument document;
};

/// Shards of one batch, none of them twice.
class ShardMerge {
 public:
  /// Throws InputError, which names each directory that is unreadable, repeats a shard, belongs to another batch or
  /// is the output directory, and each missing shard too.
  ShardMerge(const std::vector<std::filesystem::path>& directories, const std::filesystem::path& output_directory);

  /// At least one, in the order of their numbers.
  [[nodiscard]] const std::vector<StoredShard>& get_shards() const { return shards_; }
  /// A line for the missing shards and for each unfinished one. With any, the merged batch has no verdict.
  [[nodiscard]] const std::vector<std::string>& get_gaps() const { return gaps_; }

  /// Like make_run_origin(), for a merge that happens now of results that the shards' release has judged.
  [[nodiscard]] nlohmann::json make_origin(const std::string& scenario_path) const;

  /// Claims the output directory for the whole batch, and copies there the files that `list_files` returns for each
  /// shard. `empty_results` describes no task. The run has the shards' finished tasks, and has not saved them.
  /// Throws InputError if a file is missing.
  [[nodiscard]] BatchRun start_merged_run(
      const BatchOptions& options, const BatchJson& empty_results,
      const std::function<std::vector<std::filesystem::path>(const StoredShard&)>& list_files) const;

 private:
  std::vector<StoredShard> shards_;
  std::vector<std::string> gaps_;
};

}  // namespace peerex
