#include "nodes/gateway/alarm_store.h"

#include <fmt/core.h>

#include "config/alarm_names.h"
#include "core/error.h"
#include "core/random.h"
#include "core/state_archive.h"

namespace peerex {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::uint64_t kWriteTag = 0xa1a2;
constexpr std::size_t kSlotsPerBlock = 256;
/// These leave room in a gateway's storage queue of 256 requests and 1 MiB, so no request is rejected.
constexpr std::size_t kMaxPendingWriteCount = 240;
constexpr std::size_t kMaxPendingSlotCount = 72 * kSlotsPerBlock;
/// By section. Lets the floods of path alarms share syncs; the other changes are synced at once.
constexpr std::array<TimeNs, AlarmLog::kSectionCount> kWriteBackNs{0, 50 * kMillisecond};
constexpr TimeNs kWriteTimeoutNs = 100 * kMillisecond;

struct StoredSlot {
  AlarmLogEntry entry;
  std::uint32_t version = kFormatVersion;
  /// CRC32C of the bytes before it.
  std::uint32_t checksum = 0;

  [[nodiscard]] std::uint32_t compute_checksum() const {
    return compute_crc32c(get_bytes(*this).first(offsetof(StoredSlot, checksum)));
  }
};
static_assert(sizeof(StoredSlot) == 48);

/// Entries hold the numbers of nodes and links, so a plant that numbers them differently has other files.
std::string get_section_path(const PlantConfig& plant, std::string_view section_name) {
  std::uint64_t hash = 0;
  for (const LanTopology& lan : plant.topology) {
    for (const Device& device : lan.devices) hash = derive_seed(hash, device.name);
  }
  return fmt::format("alarms-{:016x}.{}", hash, section_name);
}

}  // namespace

AlarmStore::AlarmStore(const BootContext& context)
    : plant_(context.plant),
      node_(context.node),
      storage_(context.storage),
      paths_{get_section_path(plant_, "events"), get_section_path(plant_, "paths")} {
  for (std::size_t section = 0; section < paths_.size(); ++section) {
    if (const auto file = context.disk.read_file(paths_[section])) load_section(section, *file);
  }
}

void AlarmStore::load_section(std::size_t section, ByteView file) {
  for (std::size_t slot = 0; slot < file.size() / sizeof(StoredSlot); ++slot) {
    const auto stored = load_value<StoredSlot>(&file[slot * sizeof(StoredSlot)]);
    if (stored.checksum != stored.compute_checksum() || stored.version != kFormatVersion) continue;
    // The entries after a damaged slot move down, and are written again.
    if (slot != log_.get_slots(section).size()) {
      add_entry(stored.entry);
    } else if (is_valid_entry(stored.entry)) {
      log_.add_entry(stored.entry);
    }
  }
}

bool AlarmStore::is_valid_entry(const AlarmLogEntry& entry) const {
  return entry.observer < plant_.layout.get_node_count() && is_valid_alarm(plant_, entry.change);
}

void AlarmStore::add_entry(const AlarmLogEntry& entry) {
  if (!is_valid_entry(entry)) return;
  if (const auto slot = log_.add_entry(entry)) mark_changed(AlarmLog::get_section(entry), {*slot, *slot});
}

void AlarmStore::mark_changed(std::size_t section, SlotRange slots) {
  SlotRange& range = changed_blocks_.try_emplace({section, slots.first / kSlotsPerBlock}, slots).first->second;
  range = {std::min(range.first, slots.first), std::max(range.last, slots.last)};
}

void AlarmStore::write_changes(std::span<const StorageCompletion> completions, NodeCore& core,
                               bool has_other_disk_error) {
  for (const StorageCompletion& completion : completions) {
    if (completion.tag == kWriteTag) handle_completion(completion.status);
  }
  const StepIndex step = core.get_participant().get_step();
  const bool is_overdue = !pending_writes_.empty() &&
                          (step - pending_writes_.front().step) * from_us(plant_.timing.cycle_us) > kWriteTimeoutNs;
  const bool has_error = is_disk_failing_ || is_overdue || has_other_disk_error;
  if (std::exchange(has_error_, has_error) != has_error) core.set_alarm(Alarm::kDiskError, node_, has_error);
  // A failing disk gets one batch at a time.
  if (!changed_blocks_.empty() && (!is_disk_failing_ || pending_writes_.empty())) submit_batch(step);
}

void AlarmStore::handle_completion(StorageStatus status) {
  check_invariant(completed_count_ < pending_writes_.size(), "each completion has a pending write of the alarm log");
  has_batch_failed_ |= status != StorageStatus::kOk;
  if (!pending_writes_[completed_count_++].ends_batch) return;
  is_disk_failing_ = std::exchange(has_batch_failed_, false);
  for (; completed_count_ != 0; --completed_count_, pending_writes_.pop_front()) {
    if (is_disk_failing_) mark_changed(pending_writes_.front().section, pending_writes_.front().slots);
  }
}

void AlarmStore::submit_batch(StepIndex step) {
  std::size_t slot_count = 0;
  for (const PendingWrite& write : pending_writes_) slot_count += write.slots.get_size();
  std::vector<PendingWrite> batch;
  while (!changed_blocks_.empty() && pending_writes_.size() + batch.size() < kMaxPendingWriteCount &&
         slot_count < kMaxPendingSlotCount) {
    const auto block = changed_blocks_.extract(changed_blocks_.begin());
    batch.push_back({block.key().first, block.mapped(), step});
    slot_count += block.mapped().get_size();
  }
  for (std::size_t index = 0; index < batch.size(); ++index) {
    const bool has_later_write = index + 1 < batch.size() && batch[index + 1].section == batch[index].section;
    if (!submit_write(batch[index].section, batch[index].slots, has_later_write)) {
      is_disk_failing_ = true;
      for (const PendingWrite& write : batch) mark_changed(write.section, write.slots);
      break;
    }
    pending_writes_.push_back(batch[index]);
  }
  if (!pending_writes_.empty()) pending_writes_.back().ends_batch = true;
}

bool AlarmStore::submit_write(std::size_t section, SlotRange range, bool defers_sync) {
  StaticVector<StoredSlot, kSlotsPerBlock> slots;
  for (const AlarmLogEntry& entry : log_.get_slots(section).subspan(range.first, range.get_size())) {
    StoredSlot& slot = slots.emplace_back(StoredSlot{entry});
    slot.checksum = slot.compute_checksum();
  }
  return storage_.submit({.tag = kWriteTag,
                          .path = paths_[section],
                          .offset = range.first * sizeof(StoredSlot),
                          .data = std::as_bytes(std::span(slots.data(), slots.size())),
                          .write_back_ns = kWriteBackNs[section],
                          .defers_sync = defers_sync});
}

template <typename Archive>
void AlarmStore::serialize(Archive& archive) {
  archive(log_, changed_blocks_, pending_writes_, completed_count_, has_batch_failed_, is_disk_failing_, has_error_);
  if constexpr (Archive::kIsLoading) {
    for (std::size_t section = 0; section < AlarmLog::kSectionCount; ++section) {
      archive.require(std::ranges::all_of(log_.get_slots(section), std::bind_front(&AlarmStore::is_valid_entry, this)),
                      "an alarm log entry is invalid");
    }
    const auto require_in_block = [&](Block block, SlotRange range) {
      const auto [section, block_index] = block;
      archive.require(section < AlarmLog::kSectionCount && range.first <= range.last &&
                          range.last < log_.get_slots(section).size() && range.first / kSlotsPerBlock == block_index &&
                          range.last / kSlotsPerBlock == block_index,
                      "a write of the alarm log is outside its block");
    };
    for (const auto& [block, range] : changed_blocks_) require_in_block(block, range);
    for (const PendingWrite& write : pending_writes_)
      require_in_block({write.section, write.slots.first / kSlotsPerBlock}, write.slots);
  }
}
PEEREX_INSTANTIATE_SERIALIZE(AlarmStore);

}  // namespace peerex
