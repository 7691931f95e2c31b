#include "nodes/archive/record_store.h"

#include <fmt/core.h>
#include "core/error.h"
#include "core/state_archive.h"

namespace peerex {
namespace {

constexpr std::string_view kTemporaryDirectory = "incoming/";
/// Creating a file locks its directory, and a dump creates the files of all units together (journal/paced-lag.md).
constexpr int kUnitsPerTemporarySubdirectory = 5;
constexpr int kMaxSubmissionsPerStep = 8;
/// Of the queued and pending ones together, beyond which expired records wait.
constexpr std::size_t kMaxRemovalCount = 256;

std::uint64_t get_file_size(const std::vector<StoredFile>& files, const std::string& path) {
  const auto file = std::ranges::lower_bound(files, path, {}, &StoredFile::path);
  return file != files.end() && file->path == path ? file->size : 0;
}

bool has_intact_data(const BootContext& context, const std::vector<StoredFile>& files, const CatalogEntry& entry) {
  const std::string path = get_stored_path(context.plant.layout, entry.key, entry.stage);
  const std::size_t data_size = entry.rows.row_count * sizeof(ComtradeRow);
  // discard_damaged_record() removes the configuration file, possibly before the index changes.
  if (entry.is_final != 0 && get_file_size(files, path + ".cfg") > 0)
    return get_file_size(files, path + ".dat") >= data_size;
  // Rows that are not final can still become part of a complete record, and an interrupted job may have replaced them.
  const auto data = context.disk.read_file(path + ".dat");
  return data && data->size() >= data_size && compute_crc32c(std::span(*data).first(data_size)) == entry.rows.crc32c;
}

}  // namespace

RecordStore::RecordStore(const BootContext& context, RecordDisk& disk, Catalog& catalog)
    : plant_(context.plant),
      disk_(disk),
      catalog_(catalog),
      incarnation_(context.incarnation),
      buffer_pool_(context.storage,
                   std::size_t{ReceiveWindow::kSegmentChunkCount} * get_chunk_sample_count(context.plant.network)) {
  const std::vector<StoredFile> files = context.disk.list_files();
  for (const StoredFile& file : files) {
    if (file.path.starts_with(kTemporaryDirectory)) queued_removals_.push_back(file.path);
  }
  std::vector<CatalogRecord*> unparsed_records;
  for (auto& [key, record] : catalog.get_records()) {
    if (record.entry.rows.row_count == 0) continue;
    if (!has_intact_data(context, files, record.entry)) {
      discard_damaged_record(record);
      continue;
    }
    const std::uint64_t config_size =
        get_file_size(files, get_stored_path(plant_.layout, key, record.entry.stage) + ".cfg");
    record.is_config_missing = config_size == 0;
    if (!record.entry.settings.is_set()) {
      if (!migrate_settings(context.disk, record)) unparsed_records.push_back(&record);
    } else if (config_size != format_entry_config(record.entry).size()) {
      rewrite_config(record);
    }
  }
  for (auto& [key, record] : catalog.get_records()) {
    CatalogEntry entry = record.entry;
    if (entry.settings.sensor_count != 0) continue;
    if (!entry.settings.is_set()) entry.settings = choose_settings(key);
    entry.settings.sensor_count = count_trigger_sensors(key);
    catalog.update_entry(record, entry);
  }
  for (CatalogRecord* record : unparsed_records) rewrite_config(*record);
}

bool RecordStore::migrate_settings(const BootDisk& disk, CatalogRecord& record) {
  CatalogEntry entry = record.entry;
  const std::vector<std::byte> config = disk.read_file(get_stored_path(plant_.layout, entry.key, entry.stage) + ".cfg")
                                            .value_or(std::vector<std::byte>());
  const auto settings = parse_comtrade_config({reinterpret_cast<const char*>(config.data()), config.size()}, entry.key,
                                              entry.extent, from_us(plant_.timing.cycle_us));
  if (!settings) return false;
  entry.settings = *settings;
  catalog_.update_entry(record, entry);
  return true;
}

int RecordStore::count_trigger_sensors(RecordKey key) const {
  key.sensor_index = kMaxSensorsPerUnit - 1;
  while (catalog_.find_record(key) == nullptr) --key.sensor_index;
  return key.sensor_index + 1;
}

RecordSettings RecordStore::choose_settings(RecordKey key) const {
  const RecordSettings* earliest = nullptr;
  for (key.sensor_index = 0; key.sensor_index < kMaxSensorsPerUnit; ++key.sensor_index) {
    const CatalogRecord* record = catalog_.find_record(key);
    if (record == nullptr || !record->entry.settings.is_set()) continue;
    const RecordSettings& settings = record->entry.settings;
    if (settings.first_cycle <= key.trigger_cycle) return settings;
    if (earliest == nullptr || settings.first_cycle < earliest->first_cycle) earliest = &settings;
  }
  if (earliest != nullptr) return *earliest;
  RecordSettings settings = get_record_settings(plant_, key.unit < plant_.layout.unit_count ? key.unit : 0);
  // An earlier run's spool brings its own settings unless it is of version 1, whose samples are unscaled.
  if (key.trigger_cycle < settings.first_cycle) settings.field_scale_exponent = 0;
  return settings;
}

void RecordStore::rewrite_config(CatalogRecord& record) {
  record.is_busy = true;
  const JobId job_id = next_job_id_++;
  jobs_[job_id] = {.has_new_rows = true};
  commit_job(job_id, record.entry);
}

std::vector<RecordStore::Result> RecordStore::step(std::span<const StorageCompletion> completions) {
  std::vector<Result> results;
  for (const StorageCompletion& completion : completions) {
    if (get_tag_owner(completion.tag) == TagOwner::kStoreJob) {
      check_invariant(!request_buffers_.empty(), "each completion has a pending request of a job");
      request_buffers_.pop_front();
    }
    if (const auto job = jobs_.find(completion.tag); job != jobs_.end()) {
      complete_request(job->first, job->second, completion.status, results);
    } else if (completion.tag == make_tag(TagOwner::kStoreRemoval)) {
      check_invariant(!pending_removals_.empty(), "each completion has a pending removal");
      if (completion.status == StorageStatus::kIoError) queued_removals_.push_back(pending_removals_.front());
      pending_removals_.pop_front();
    }
  }
  int budget = kMaxSubmissionsPerStep;
  const int job_budget = std::min(static_cast<int>(ready_jobs_.size()), budget / 2);
  for (; budget > job_budget && !queued_removals_.empty(); --budget, queued_removals_.pop_front()) {
    if (!disk_.submit({.tag = make_tag(TagOwner::kStoreRemoval),
                       .operation = StorageOperation::kRemove,
                       .path = queued_removals_.front()})) {
      return results;
    }
    pending_removals_.push_back(queued_removals_.front());
  }
  for (; budget > 0 && !ready_jobs_.empty(); --budget, ready_jobs_.pop_front()) {
    Job& job = jobs_.at(ready_jobs_.front());
    if (job.phase != Phase::kDone) {
      if (!submit_phase(ready_jobs_.front(), job)) break;
      continue;
    }
    if (job.has_partial_files && job.entry.stage == RecordStage::kComplete) {
      remove_files(job.entry.key, RecordStage::kLost);
    }
    results.push_back({job.entry.key, job.entry});
    jobs_.erase(ready_jobs_.front());
  }
  return results;
}

RecordStore::JobId RecordStore::open_job(const CatalogEntry& stored_entry, bool is_replacement) {
  const JobId job_id = next_job_id_++;
  jobs_[job_id] = {.entry = stored_entry,
                   .data_path = is_replacement
                                    ? get_temporary_path(job_id, ".dat")
                                    : get_stored_path(plant_.layout, stored_entry.key, RecordStage::kLost) + ".dat",
                   .has_partial_files = is_replacement || stored_entry.rows.row_count > 0};
  return job_id;
}

bool RecordStore::write_rows(JobId job_id, ReceiveWindow& window, std::span<const ComtradeRow> rows) {
  Job& job = jobs_.at(job_id);
  job.has_new_rows = true;
  const StorageRequest request{.path = job.data_path,
                               .offset = window.get_summary().row_count * sizeof(ComtradeRow),
                               .data = std::as_bytes(rows),
                               .defers_sync = true};
  if (!submit_request(job_id, job, request)) return false;
  request_buffers_.back() = window.consume_rows(rows);
  return true;
}

bool RecordStore::is_receiving(JobId job_id, const RecordKey& key) const {
  const auto job = jobs_.find(job_id);
  return job != jobs_.end() && job->second.entry.key == key && job->second.phase == Phase::kReceive;
}

void RecordStore::commit_job(JobId job_id, const CatalogEntry& entry) {
  Job& job = jobs_.at(job_id);
  job.entry = entry;
  job.phase = job.has_new_rows ? Phase::kSync : Phase::kDone;
  // The extra count keeps the phase open until all its requests are submitted.
  ++job.pending_count;
  ready_jobs_.push_back(job_id);
}

void RecordStore::abort_job(JobId job_id) {
  const Job job = jobs_.extract(job_id).mapped();
  if (job.has_new_rows && job.data_path.starts_with(kTemporaryDirectory)) queued_removals_.push_back(job.data_path);
  if (job.phase != Phase::kReceive) queued_removals_.push_back(get_temporary_path(job_id, ".cfg"));
}

void RecordStore::complete_request(JobId job_id, Job& job, StorageStatus status, std::vector<Result>& results) {
  if (job.status == StorageStatus::kOk) job.status = status;
  if (--job.pending_count > 0 || job.phase == Phase::kReceive) return;

  if (job.status != StorageStatus::kOk && (job.phase == Phase::kSync || job.status == StorageStatus::kNotFound)) {
    // A failed sync leaves the content of the new rows unknown, so they are fetched again. A missing file also
    // invalidates the rows that the catalog lists.
    const bool is_file_missing = job.status == StorageStatus::kNotFound && !job.data_path.empty();
    results.push_back(
        {job.entry.key, is_file_missing ? std::optional(CatalogEntry{.key = job.entry.key}) : std::nullopt});
    abort_job(job_id);
    return;
  }
  // A failed rename is repeated.
  if (std::exchange(job.status, StorageStatus::kOk) == StorageStatus::kOk) {
    job.phase = static_cast<Phase>(static_cast<int>(job.phase) + 1);
  }
  job.pending_count = 1;
  ready_jobs_.push_back(job_id);
}

bool RecordStore::submit_phase(JobId job_id, Job& job) {
  const CatalogEntry& entry = job.entry;
  const std::string config_path = get_temporary_path(job_id, ".cfg");
  const std::string final_path = get_stored_path(plant_.layout, entry.key, entry.stage);
  if (job.phase == Phase::kRenameData && (job.data_path.empty() || job.data_path == final_path + ".dat"))
    job.phase = Phase::kRenameConfig;

  bool is_submitted = false;
  if (job.phase == Phase::kSync) {
    const std::string config = format_entry_config(entry);
    is_submitted = (job.data_path.empty() || submit_request(job_id, job, {.path = job.data_path})) &&
                   submit_request(job_id, job, {.path = config_path, .data = std::as_bytes(std::span(config))});
  } else {
    const bool is_data = job.phase == Phase::kRenameData;
    is_submitted = submit_request(job_id, job,
                                  {.operation = StorageOperation::kRename,
                                   .path = is_data ? job.data_path : config_path,
                                   .new_path = final_path + (is_data ? ".dat" : ".cfg")});
  }
  if (is_submitted) --job.pending_count;
  return is_submitted;
}

bool RecordStore::submit_request(JobId job_id, Job& job, StorageRequest request) {
  // A removal that is still to be submitted, or repeated, would delete the new file.
  const std::string_view created_path = request.new_path.empty() ? request.path : request.new_path;
  if (std::ranges::count(queued_removals_, created_path) + std::ranges::count(pending_removals_, created_path) > 0) {
    return false;
  }
  request.tag = job_id;
  if (!disk_.submit(request)) return false;
  ++job.pending_count;
  request_buffers_.emplace_back();
  return true;
}

void RecordStore::remove_files(const RecordKey& key, RecordStage stage) {
  const std::string path = get_stored_path(plant_.layout, key, stage);
  queued_removals_.insert(queued_removals_.end(), {path + ".cfg", path + ".dat"});
}

bool RecordStore::has_removal_backlog() const {
  return queued_removals_.size() + pending_removals_.size() >= kMaxRemovalCount;
}

void RecordStore::discard_damaged_record(CatalogRecord& record) {
  record.was_damaged |= record.entry.stage == RecordStage::kComplete || !is_valid(record.entry.key, plant_.layout);
  queued_removals_.push_back(get_stored_path(plant_.layout, record.entry.key, record.entry.stage) + ".cfg");
  catalog_.update_entry(record, {.key = record.entry.key});
}

std::string RecordStore::get_temporary_path(JobId job_id, std::string_view extension) const {
  const auto subdirectory_count =
      static_cast<JobId>(ceil_div(plant_.layout.unit_count, kUnitsPerTemporarySubdirectory));
  // Files cannot be truncated, so a name is never used twice.
  return fmt::format("{}{}/{:016x}{}", kTemporaryDirectory, job_id % subdirectory_count, incarnation_ + job_id,
                     extension);
}

template <typename Archive>
void RecordStore::serialize(Archive& archive) {
  archive(buffer_pool_, next_job_id_, jobs_, ready_jobs_, queued_removals_, pending_removals_);
  request_buffers_.resize(archive.transfer_count(request_buffers_.size()));
  for (RowBuffer& buffer : request_buffers_) buffer_pool_.transfer_owner(archive, buffer);
  if constexpr (Archive::kIsLoading) {
    archive.require(get_tag_owner(next_job_id_) == TagOwner::kStoreJob, "the next job id is out of range");
    archive.require(std::ranges::all_of(queued_removals_, is_confined_path) &&
                        std::ranges::all_of(pending_removals_, is_confined_path),
                    "a removal's path leaves the data directory");
    std::set<RecordKey> owned_keys;
    for (const auto& [job_id, job] : jobs_) {
      archive.require(job_id < next_job_id_ && job.phase <= Phase::kDone && is_confined_path(job.data_path),
                      "a job is invalid");
      const CatalogRecord* const record = catalog_.find_record(job.entry.key);
      archive.require(record != nullptr && record->is_busy && owned_keys.insert(job.entry.key).second,
                      "a job has no record of its own");
    }
    std::set<JobId> ready_ids;
    for (const JobId job_id : ready_jobs_) {
      archive.require(
          jobs_.contains(job_id) && jobs_.at(job_id).phase != Phase::kReceive && ready_ids.insert(job_id).second,
          "a ready job is not committed");
    }
  }
}
PEEREX_INSTANTIATE_SERIALIZE(RecordStore);

}  // namespace peerex
