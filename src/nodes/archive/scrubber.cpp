#include "nodes/archive/scrubber.h"

#include <algorithm>

namespace peerex {
namespace {

constexpr std::int64_t kReadIntervalSteps = 100;
constexpr std::uint64_t kMaxReadBytes = 256 << 10;
/// Bounds the work of one step in a catalog of records without files.
constexpr int kMaxSkippedRecordCount = 256;
constexpr std::uint64_t kReadTag = make_tag(TagOwner::kScrubber);

}  // namespace

std::optional<Scrubber::Finding> Scrubber::step(std::span<const StorageCompletion> completions) {
  if (is_read_pending_) {
    const auto completion = std::ranges::find(completions, kReadTag, &StorageCompletion::tag);
    if (completion == completions.end()) return std::nullopt;
    is_read_pending_ = false;
    CatalogRecord* const record = find_unchanged_record();
    is_checking_ = record != nullptr;
    const std::optional<FileDefect> defect = is_checking_ ? complete_read(*completion) : std::nullopt;
    if (defect) is_checking_ = false;
    return defect ? std::optional(Finding{record, *defect}) : std::nullopt;
  }
  if (++idle_step_count_ < kReadIntervalSteps) return std::nullopt;
  idle_step_count_ = 0;
  is_checking_ = (is_checking_ && find_unchanged_record() != nullptr) || select_next_record();
  if (is_checking_ && !disk_.is_unavailable()) submit_read();
  return std::nullopt;
}

bool Scrubber::select_next_record() {
  const Catalog::RecordMap& records = catalog_.get_records();
  for (int count = 0; count < kMaxSkippedRecordCount && !records.empty(); ++count) {
    const auto next = records.upper_bound(entry_.key);
    const CatalogRecord& record = (next != records.end() ? next : records.begin())->second;
    entry_ = record.entry;
    if (entry_.rows.row_count == 0 || record.is_busy || !record.has_synced_outcome()) continue;
    config_defect_.reset();
    offset_ = 0;
    crc32c_ = 0;
    return true;
  }
  return false;
}

CatalogRecord* Scrubber::find_unchanged_record() const {
  CatalogRecord* const record = catalog_.find_record(entry_.key);
  return record != nullptr && !record->is_busy && record->entry == entry_ ? record : nullptr;
}

std::uint64_t Scrubber::get_remaining_data_bytes() const {
  return entry_.rows.row_count * sizeof(ComtradeRow) - offset_;
}

void Scrubber::submit_read() {
  const bool is_data = config_defect_.has_value();
  is_read_pending_ =
      disk_.submit({.tag = kReadTag,
                    .operation = StorageOperation::kRead,
                    .path = get_stored_path(layout_, entry_.key, entry_.stage) + (is_data ? ".dat" : ".cfg"),
                    .offset = is_data ? offset_ : 0,
                    .read_size = is_data ? std::min(get_remaining_data_bytes(), kMaxReadBytes)
                                         : format_entry_config(entry_).size() + 1});
}

std::optional<FileDefect> Scrubber::complete_read(const StorageCompletion& completion) {
  if (!config_defect_) {
    const std::string config = format_entry_config(entry_);
    const bool is_intact = std::ranges::equal(completion.data, std::as_bytes(std::span(config)));
    config_defect_ = is_intact ? FileDefect::kNone : FileDefect::kDamagedConfig;
    return std::nullopt;
  }
  if (completion.status == StorageStatus::kNotFound) return FileDefect::kMissingData;
  if (completion.status != StorageStatus::kOk) return FileDefect::kUnreadableData;
  if (completion.data.size() != std::min(get_remaining_data_bytes(), kMaxReadBytes)) return FileDefect::kDamagedData;
  crc32c_ = compute_crc32c(completion.data, crc32c_);
  offset_ += completion.data.size();
  if (get_remaining_data_bytes() > 0) return std::nullopt;
  return crc32c_ == entry_.rows.crc32c ? config_defect_ : FileDefect::kDamagedData;
}

}  // namespace peerex
