#pragma once

#include "operator/distributed/spool_sender.h"

namespace peerex {

/// Copies files of the archives on other hosts to the same paths on this one, where its gateway and its checker read
/// them. It copies only what they ask for. Thread-safe.
class RecordCache {
 public:
  /// The arguments outlive the cache. `calls` need not be constructed yet.
  RecordCache(const PlantDirectory& directory, const PlantConfig& plant, const Placement& placement, HostId self,
              HostCalls& calls, const SpoolSender& spool_sender);

  /// Copies each archive's index, the list of unarchived records from `owner`, and the complete record `name` unless
  /// that is empty. Returns the reply to SimulatorCommand::kFetchRecords. With `may_skip_copy`, the record is not
  /// copied if the archive that is asked first is on this host. The reply then has `has_skipped_copy`.
  [[nodiscard]] nlohmann::json fetch_for_gateway(const std::string& name, HostId owner, bool may_skip_copy);
  /// Copies the complete records whose trigger is at `first_cycle` or later, and compares the existing copies from
  /// `compared_cycle` on with their originals. Marks each archive for which that fails, and each whose host is then not
  /// `is_in_run`. Returns false if a copy has failed. Throws std::system_error.
  bool fetch_for_checker(Cycle first_cycle, Cycle compared_cycle, const std::function<bool(HostId)>& is_in_run);
  /// Counts only the archives whose hosts answer.
  [[nodiscard]] SpoolReplication::CopyCounts count_copies();
  /// Replaces this host's list of settled records if that of `host` is newer. Must not overlap with another such call
  /// or with a run that this host simulates. Throws std::system_error.
  void fetch_settled_records(HostId host);
  /// Returns the revision that `host` had when it last asked for this host's list, or 0.
  [[nodiscard]] Cycle get_settled_revision(HostId host) const { return settled_revisions_[host]; }

  /// Answers another host's "read_file". Throws unless the file is a record or an index of this host.
  [[nodiscard]] nlohmann::json serve_file(const nlohmann::json& request);

 private:
  using RecordFilter = std::function<bool(const std::string& name, Cycle trigger_cycle, bool has_copy)>;
  enum class FetchResult : std::uint8_t { kCopied, kMissing, kFailed };

  struct Archive {
    HostId host = 0;
    /// Relative to the plant's directory.
    std::filesystem::path path;
  };

  /// Returns kMissing if the archive has no index. An error of this host's disk gives kFailed. A pass after the first
  /// copies only the files that have no copy.
  FetchResult fetch_archive(const Archive& archive, const RecordFilter& is_selected, int pass_index = 0);
  /// Updates the index that this host's gateway lists for an archive on this host.
  FetchResult copy_local_index(const Archive& archive);
  /// Removes the copy if the file is missing. An error of this host's disk gives kFailed.
  FetchResult fetch_file(HostId host, const std::filesystem::path& path, const std::filesystem::path& local_path);
  /// Returns `index` with each complete record unconfirmed that would be lost with this host, sensor and all.
  [[nodiscard]] std::string mark_unreplicated_records(std::string_view index) const;

  const PlantDirectory& directory_;
  const PlantConfig& plant_;
  /// See get_widest_layout().
  Layout layout_;
  HostId self_;
  HostCalls& calls_;
  const SpoolSender& spool_sender_;
  std::vector<Archive> archives_;
  /// The archive that is asked first. It follows the last one that failed, whose file may hang.
  std::atomic<std::size_t> first_archive_index_ = 0;
  std::atomic<std::uint64_t> fetch_count_ = 0;
  /// Indexed by HostId.
  std::vector<std::atomic<Cycle>> settled_revisions_;
  /// Serialises the changes of files, and guards the member below it.
  std::mutex mutex_;
  /// For each copy of an index, the fetch that last updated it. The reply to an earlier one is out of date.
  std::map<std::filesystem::path, std::uint64_t> index_fetch_numbers_;
};

}  // namespace peerex
