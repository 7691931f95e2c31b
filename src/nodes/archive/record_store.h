#pragma once

#include "nodes/archive/catalog.h"
#include "nodes/archive/receive_window.h"

namespace peerex {

/// An archive's record files. A job writes one record's data file and then commits it: it syncs the data and the
/// configuration file, renames the data file, and renames the configuration file, each after the previous step
/// succeeded. So a configuration file under its final name always has its whole data file beside it.
class RecordStore {
 public:
  using JobId = std::uint64_t;

  struct Result {
    RecordKey key;
    /// What the files now hold; nullopt if the job failed and the catalog's entry still describes them.
    std::optional<CatalogEntry> entry;
  };

  /// Removes temporary files, gives the entries of version 1 their settings, and resets the entries of `catalog` whose
  /// data files are missing or damaged.
  RecordStore(const BootContext& context, RecordDisk& disk, Catalog& catalog);

  /// Returns the committed jobs that ended in this step.
  [[nodiscard]] std::vector<Result> step(std::span<const StorageCompletion> completions);

  /// A job either extends the record's partial data file, or writes a temporary file that replaces it on commit.
  [[nodiscard]] JobId open_job(const CatalogEntry& stored_entry, bool is_replacement);
  /// Writes and consumes the window's ready `rows`. Returns false if the disk accepts no request now.
  [[nodiscard]] bool write_rows(JobId job_id, ReceiveWindow& window, std::span<const ComtradeRow> rows);
  [[nodiscard]] bool has_failed(JobId job_id) const { return jobs_.at(job_id).status != StorageStatus::kOk; }
  /// Returns whether the job exists, writes the record `key` and is not committed.
  [[nodiscard]] bool is_receiving(JobId job_id, const RecordKey& key) const;
  void commit_job(JobId job_id, const CatalogEntry& entry);
  void abort_job(JobId job_id);

  /// Returns the earliest settings among the records of the same unit and trigger, or else the plant's present ones.
  [[nodiscard]] RecordSettings choose_settings(RecordKey key) const;
  /// Starts a job that writes the configuration file again from the entry. Requires a record with rows that is not
  /// busy.
  void rewrite_config(CatalogRecord& record);

  void remove_files(const RecordKey& key, RecordStage stage);
  /// Returns whether further removals would delay the jobs.
  [[nodiscard]] bool has_removal_backlog() const;
  /// Makes the record pending again. What is left of its data file stays, without a configuration file.
  void discard_damaged_record(CatalogRecord& record);

  [[nodiscard]] RowBufferPool& get_buffer_pool() { return buffer_pool_; }

  /// Call it after that of the catalog.
  template <typename Archive>
  void serialize(Archive& archive);

 private:
  enum class Phase : std::uint8_t { kReceive, kSync, kRenameData, kRenameConfig, kDone };

  struct Job {
    CatalogEntry entry;
    /// Empty if the job writes only the configuration file.
    std::string data_path;
    Phase phase = Phase::kReceive;
    /// The first failure in this phase; kReceive and kSync count as one.
    StorageStatus status = StorageStatus::kOk;
    int pending_count = 0;
    bool has_new_rows = false;
    /// partial/ may hold files that the commit of a complete record leaves behind.
    bool has_partial_files = false;
  };

  /// Takes the settings from the configuration file. Returns false if that is missing or damaged.
  [[nodiscard]] bool migrate_settings(const BootDisk& disk, CatalogRecord& record);
  [[nodiscard]] int count_trigger_sensors(RecordKey key) const;
  void complete_request(JobId job_id, Job& job, StorageStatus status, std::vector<Result>& results);
  [[nodiscard]] bool submit_phase(JobId job_id, Job& job);
  [[nodiscard]] bool submit_request(JobId job_id, Job& job, StorageRequest request);
  [[nodiscard]] std::string get_temporary_path(JobId job_id, std::string_view extension) const;

  const PlantConfig& plant_;
  RecordDisk& disk_;
  Catalog& catalog_;
  std::uint64_t incarnation_;
  RowBufferPool buffer_pool_;
  /// One for each pending request of a job, in order: the rows that the disk may still read, or null.
  std::deque<RowBuffer> request_buffers_;
  JobId next_job_id_ = make_tag(TagOwner::kStoreJob);
  std::map<JobId, Job> jobs_;
  /// Jobs whose phase has not been submitted.
  std::deque<JobId> ready_jobs_;
  std::deque<std::string> queued_removals_;
  std::deque<std::string> pending_removals_;
};

}  // namespace peerex
