#include "nodes/gateway/alarm_store.h"

#include <fmt/core.h>

#include "config/alarm_names.h"
#include "core/random.h"

namespace peerex {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::uint64_t kWriteTag = 0xa1a2;
constexpr std::size_t kSlotsPerBlock = 256;
/// Half of a gateway's storage queue.
constexpr std::size_t kMaxBatchBlockCount = 40;
/// The changes of this interval share one sync of each file.
constexpr TimeNs kWriteBackNs = 50 * kMillisecond;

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
  if (const auto slot = log_.add_entry(entry))
    changed_blocks_.emplace(AlarmLog::get_section(entry), *slot / kSlotsPerBlock);
}

void AlarmStore::write_changes(std::span<const StorageCompletion> completions, NodeCore& core) {
  for (const StorageCompletion& completion : completions) {
    if (completion.tag != kWriteTag) continue;
    --pending_count_;
    has_batch_failed_ |= completion.status != StorageStatus::kOk;
  }
  if (pending_count_ != 0) return;
  if (!batch_.empty()) {
    core.set_alarm(Alarm::kDiskError, node_, has_batch_failed_);
    if (std::exchange(has_batch_failed_, false)) changed_blocks_.insert(batch_.begin(), batch_.end());
    batch_.clear();
  }
  while (!changed_blocks_.empty() && batch_.size() < kMaxBatchBlockCount)
    batch_.push_back(changed_blocks_.extract(changed_blocks_.begin()).value());
  for (std::size_t index = 0; index < batch_.size(); ++index) {
    const bool has_later_write = index + 1 < batch_.size() && batch_[index + 1].first == batch_[index].first;
    if (write_block(batch_[index], has_later_write)) {
      ++pending_count_;
    } else {
      has_batch_failed_ = true;
    }
  }
}

bool AlarmStore::write_block(const Block& block, bool defers_sync) {
  const std::size_t first_slot = block.second * kSlotsPerBlock;
  const std::span<const AlarmLogEntry> entries = log_.get_slots(block.first).subspan(first_slot);
  StaticVector<StoredSlot, kSlotsPerBlock> slots;
  for (const AlarmLogEntry& entry : entries.first(std::min(entries.size(), kSlotsPerBlock))) {
    StoredSlot& slot = slots.emplace_back(StoredSlot{entry});
    slot.checksum = slot.compute_checksum();
  }
  return storage_.submit({.tag = kWriteTag,
                          .path = paths_[block.first],
                          .offset = first_slot * sizeof(StoredSlot),
                          .data = std::as_bytes(std::span(slots.data(), slots.size())),
                          .write_back_ns = kWriteBackNs,
                          .defers_sync = defers_sync});
}

}  // namespace peerex
