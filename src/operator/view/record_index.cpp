#include "operator/view/record_index.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <charconv>
#include <future>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "config/schedule.h"
#include "nodes/archive/retention.h"

namespace peerex {
namespace {

/// An outcome that may not be durable yet is listed as pending.
RecordStage get_listed_stage(const CatalogEntry& entry) {
  return entry.is_unconfirmed != 0 ? RecordStage::kTriggered : entry.stage;
}

/// No archive changes such an entry while the plant lacks its sensor, or once its run has been ended.
CatalogEntry end_entry_of_removed_sensor(CatalogEntry entry) {
  entry.is_unconfirmed = 0;
  if (entry.stage == RecordStage::kTriggered) {
    entry.stage = RecordStage::kLost;
    entry.reason = RecordLossReason::kSourceUnreachable;
  }
  return entry;
}

/// An entry of version 1 has no settings, so its file is used if that is well formed.
std::optional<std::string> read_config(const CatalogEntry& entry, const std::string& path, TimeNs cycle_ns) {
  if (entry.settings.is_set()) return format_entry_config(entry);
  std::optional<std::string> text = try_read_file(path);
  return text && parse_comtrade_config(*text, entry.key, entry.extent, cycle_ns) ? text : std::nullopt;
}

using ReadResult = std::optional<std::string>;

/// Runs `read` in a thread, and returns nullopt if it takes over 10 s. Until that read ends, later calls for `path`
/// return nullopt at once, so a hung file costs one timeout and one thread.
std::optional<ReadResult> read_with_timeout(const std::string& path, std::packaged_task<ReadResult()> read) {
  // A pause of the process, however long, uses up only one interval.
  constexpr std::chrono::milliseconds kWaitInterval{500};
  constexpr int kWaitIntervalCount = 20;
  static std::mutex mutex;
  static std::map<std::string, std::future<ReadResult>> overdue_reads;
  std::unique_lock lock(mutex);
  std::erase_if(overdue_reads, [](const auto& entry) {
    return entry.second.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  });
  if (overdue_reads.contains(path)) return std::nullopt;
  lock.unlock();
  std::future<ReadResult> result = read.get_future();
  std::thread(std::move(read)).detach();
  for (int index = 0; index < kWaitIntervalCount; ++index) {
    if (result.wait_for(kWaitInterval) == std::future_status::ready) return std::make_optional(result.get());
  }
  lock.lock();
  overdue_reads.emplace(path, std::move(result));
  return std::nullopt;
}

/// Returns a text that each later change of the file changes, or nullopt if the file is so new that one might not.
ReadResult read_file_version(const std::filesystem::path& path) {
  const std::chrono::nanoseconds now = std::chrono::system_clock::now().time_since_epoch();
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return errno == ENOENT ? ReadResult("absent") : std::nullopt;
  // A file's times advance with the kernel's ticks, or in seconds.
  const TimeNs resolution_ns = status.st_ctim.tv_nsec != 0 ? 20 * kMillisecond : 2 * kSecond;
  const TimeNs change_ns = status.st_ctim.tv_sec * kSecond + status.st_ctim.tv_nsec;
  if (std::abs(now.count() - change_ns) < resolution_ns) return std::nullopt;
  return fmt::format("{} {} {} {}", status.st_dev, status.st_ino, status.st_size, change_ns);
}

ReadResult read_version_with_timeout(const std::filesystem::path& path) {
  return read_with_timeout(path, std::packaged_task<ReadResult()>(std::bind_front(read_file_version, path)))
      .value_or(std::nullopt);
}

ReadResult read_verified_file(const CatalogEntry& entry, const std::string& path, TimeNs cycle_ns, bool is_config) {
  ReadResult configuration = read_config(entry, path + ".cfg", cycle_ns);
  ReadResult data = try_read_file(path + ".dat");
  if (!configuration || !data || compute_crc32c(std::as_bytes(std::span(*data))) != entry.rows.crc32c)
    return std::nullopt;
  return std::move(is_config ? configuration : data);
}

}  // namespace

RecordIndex::RecordIndex(const PlantDirectory& directory, const PlantConfig& plant, std::string name_suffix)
    : directory_(directory),
      plant_(plant),
      layout_(get_widest_layout(plant.layout)),
      name_suffix_(std::move(name_suffix)) {
  const Layout& layout = plant.layout;
  const auto require_copies = [&](const std::filesystem::path& path, int archive_index) {
    if (!add_copies(path, archive_index))
      throw std::system_error(EIO, std::generic_category(), path.string() + " hangs");
  };
  for (int index = 0, error_count = 0; index < layout.archive_count; ++index) {
    archive_directories_.push_back(
        directory.get_node_directory(layout, layout.get_node(NodeRole::kArchive, kNoUnit, index)));
    try {
      require_copies(archive_directories_.back() / kIndexPath, index);
    } catch (const std::system_error& error) {
      // The other archive answers for one whose disk has failed.
      const bool has_disk_failed = is_medium_error(error) || error.code().value() == ENOENT;
      if (!has_disk_failed || ++error_count == layout.archive_count) throw;
    }
  }
  require_copies(directory.get_unarchived_index_path(), -1);
  std::ranges::sort(copies_, {}, [](const Copy& copy) {
    const CatalogEntry& entry = copy.entry;
    const RecordStage stage = get_listed_stage(entry);
    return std::tuple(-entry.key.trigger_cycle, entry.key, stage != RecordStage::kComplete, stage != RecordStage::kLost,
                      entry.reason == RecordLossReason::kNotArchived,
                      entry.settings.first_cycle > entry.key.trigger_cycle, !entry.settings.is_set());
  });
  for (const PlantDirectory& run : directory.list_ended_runs())
    ended_runs_.emplace_back(run, plant, "_run" + run.get_path().filename().string());
  if (name_suffix_.empty()) entries_ = list_entries();
}

bool RecordIndex::add_copies(const std::filesystem::path& path, int archive_index) {
  ReadResult& stored_version = file_versions_[path];
  ReadResult version = read_version_with_timeout(path);
  const std::optional<ReadResult> content =
      read_with_timeout(path, std::packaged_task<ReadResult()>(std::bind_front(try_read_file, path)));
  if (!content) return false;
  stored_version = std::move(version);
  for (const CatalogEntry& entry : decode_entries(content->value_or(""), layout_)) {
    const bool can_change = is_valid(entry.key, plant_.layout) && name_suffix_.empty();
    copies_.push_back({can_change ? entry : end_entry_of_removed_sensor(entry), archive_index});
  }
  return true;
}

bool RecordIndex::is_current() const {
  const auto is_unchanged = [](const auto& entry) {
    return entry.second && entry.second == read_version_with_timeout(entry.first);
  };
  const auto get_run_path = [](const RecordIndex& run) { return run.directory_.get_path(); };
  return std::ranges::all_of(file_versions_, is_unchanged) &&
         std::ranges::all_of(ended_runs_, &RecordIndex::is_current) &&
         std::ranges::equal(directory_.list_ended_runs(), ended_runs_, {}, &PlantDirectory::get_path, get_run_path);
}

std::vector<const CatalogEntry*> RecordIndex::list_retained_entries() const {
  const int retention_count = plant_.recorder.retention_count;
  std::vector<std::array<OutcomeCounts, kMaxArchiveCount>> newer_counts(layout_.get_node_count());
  // For each sensor, the number of older outcomes that the retention_count of the newer records' runs retained.
  std::vector<int> remaining_counts(layout_.get_node_count(), std::numeric_limits<int>::max());
  // For each sensor, the newer records that an archive has had. After the loss of both, no archive's index counts them.
  std::vector<int> erased_counts(layout_.get_node_count());
  std::vector<const CatalogEntry*> entries;
  for (auto copy = copies_.begin(); copy != copies_.end();) {
    const CatalogEntry& best = copy->entry;
    auto& counts = newer_counts[get_sensor_node(layout_, best.key)];
    std::array<bool, kMaxArchiveCount> has_copy{};
    for (; copy != copies_.end() && copy->entry.key == best.key; ++copy) {
      if (copy->archive_index >= 0 && !std::exchange(has_copy[copy->archive_index], true))
        counts[copy->archive_index].add_stage(copy->entry.stage);
    }
    // The archive that has deleted a pending record may have had it as lost.
    const RecordStage stage = best.stage == RecordStage::kComplete ? best.stage : RecordStage::kLost;
    int& remaining_count = remaining_counts[get_sensor_node(layout_, best.key)];
    // No archive deletes the entry of a removed sensor that a failed archive kept beyond its expiry.
    bool is_expired = remaining_count <= 0 && best.reason == RecordLossReason::kSourceUnreachable &&
                      !is_valid(best.key, plant_.layout);
    if (best.is_final != 0) {
      if (best.settings.retention_count > 0) remaining_count = std::min(remaining_count, best.settings.retention_count);
      --remaining_count;
    }
    for (std::size_t index = 0; index < kMaxArchiveCount && retention_count > 0; ++index)
      is_expired |= !has_copy[index] && counts[index].expires(stage, retention_count);
    if (retention_count > 0 && best.reason == RecordLossReason::kDiskError && std::ranges::count(has_copy, true) == 0)
      is_expired |= erased_counts[get_sensor_node(layout_, best.key)]++ >= retention_count;
    if (!is_expired) entries.push_back(&best);
  }
  return entries;
}

std::vector<std::pair<const CatalogEntry*, std::string_view>> RecordIndex::list_entries() const {
  std::vector<std::pair<const CatalogEntry*, std::string_view>> entries;
  for (const CatalogEntry* const entry : list_retained_entries()) entries.emplace_back(entry, "");
  if (ended_runs_.empty()) return entries;
  const auto identify_entry = [](const CatalogEntry& entry) {
    return std::pair(entry.key,
                     entry.stage == RecordStage::kComplete ? std::optional(entry.rows.crc32c) : std::nullopt);
  };
  std::set<decltype(identify_entry({}))> identities;
  for (const auto& [entry, suffix] : entries) identities.insert(identify_entry(*entry));
  for (const RecordIndex& run : ended_runs_) {
    for (const CatalogEntry* const entry : run.list_retained_entries()) {
      if (identities.insert(identify_entry(*entry)).second) entries.emplace_back(entry, run.name_suffix_);
    }
  }
  std::ranges::stable_sort(entries, {}, [](const auto& entry) { return -entry.first->key.trigger_cycle; });
  return entries;
}

nlohmann::json RecordIndex::list_records(std::optional<UnitId> unit, std::size_t offset, std::size_t limit) const {
  nlohmann::json records = nlohmann::json::array();
  std::size_t count = 0;
  for (const auto& [listed_entry, name_suffix] : entries_) {
    const CatalogEntry& entry = *listed_entry;
    const RecordKey& key = entry.key;
    if (key.unit != unit.value_or(key.unit)) continue;
    if (count++ < offset || records.size() == limit) continue;
    // As in the .cfg file: the unit's sampling instant, in whole microseconds.
    const TimeNs phase_ns = entry.settings.is_set() ? entry.settings.phase_ns : get_unit_phase_ns(plant_, key.unit);
    const double trigger_us = static_cast<double>(key.trigger_cycle) * plant_.timing.cycle_us +
                              static_cast<double>(floor_div(phase_ns + kMicrosecond / 2, kMicrosecond));
    records.push_back({{"name", get_relative_path(key).filename().concat(name_suffix)},
                       {"node", layout_.get_node_name(get_sensor_node(layout_, key))},
                       {"trigger_unix_ms", trigger_us / 1e3},
                       {"state", get_name(get_listed_stage(entry))},
                       {"reason", get_name(entry.is_unconfirmed != 0 ? RecordLossReason::kNone : entry.reason)},
                       {"sample_count", entry.is_unconfirmed != 0 ? 0 : entry.rows.valid_count}});
  }
  return {{"records", std::move(records)}, {"total_count", count}};
}

std::optional<std::string> RecordIndex::read_record_file(const std::filesystem::path& file_name,
                                                         bool* has_timed_out) const {
  if (file_name.extension() != ".cfg" && file_name.extension() != ".dat") return std::nullopt;
  const std::filesystem::path record_name = file_name.stem();
  for (const RecordIndex& run : ended_runs_) {
    if (record_name.native().ends_with(run.name_suffix_)) return run.read_record_file(file_name, has_timed_out);
  }
  std::exception_ptr read_error;
  Cycle cycle = 0;
  const std::string_view stem =
      std::string_view(record_name.native()).substr(0, record_name.native().size() - name_suffix_.size());
  std::from_chars(stem.data() + (stem.rfind('_') + 1), stem.data() + stem.size(), cycle);
  const auto get_cycle = [](const Copy& copy) { return copy.entry.key.trigger_cycle; };
  for (const auto& [entry, archive_index] : std::ranges::equal_range(copies_, cycle, std::greater(), get_cycle)) {
    const std::filesystem::path relative_path = get_relative_path(entry.key);
    if (entry.stage != RecordStage::kComplete || archive_index < 0 ||
        relative_path.filename().concat(name_suffix_) != record_name)
      continue;
    const std::string path = archive_directories_[archive_index] / relative_path;
    std::packaged_task<ReadResult()> read(std::bind_front(
        read_verified_file, entry, path, from_us(plant_.timing.cycle_us), file_name.extension() == ".cfg"));
    std::optional<ReadResult> result;
    try {
      result = read_with_timeout(path, std::move(read));
    } catch (const std::system_error&) {
      read_error = std::current_exception();
      continue;
    }
    if (result && *result) return std::move(*result);
    if (!result && has_timed_out != nullptr) *has_timed_out = true;
  }
  if (read_error) std::rethrow_exception(read_error);
  return std::nullopt;
}

std::filesystem::path RecordIndex::get_relative_path(const RecordKey& key) const {
  return get_stored_path(layout_, key, RecordStage::kComplete);
}

}  // namespace peerex
