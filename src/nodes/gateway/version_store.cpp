#include "nodes/gateway/version_store.h"

namespace peerex {
namespace {

constexpr std::string_view kPath = "versions.store";
constexpr std::uint64_t kWriteTag = 0xa1a3;
constexpr std::int64_t kRetryDelayCycles = 50;
/// Beyond the configured sync time. A write can queue for this long behind those of the alarm log.
constexpr TimeNs kWriteTimeoutNs = 100 * kMillisecond;

}  // namespace

std::uint32_t VersionStore::Slot::compute_checksum() const {
  return compute_crc32c(get_bytes(*this).first(offsetof(Slot, checksum)));
}

VersionStore::VersionStore(const BootContext& context)
    : storage_(context.storage),
      plant_identifier_(context.plant.identifier),
      write_timeout_cycles_(ceil_div(kWriteTimeoutNs + from_us(context.plant.timing.disk_sync_us),
                                     from_us(context.plant.timing.cycle_us))),
      slots_(context.plant.layout.unit_count) {
  const auto file = context.disk.read_file(kPath);
  if (!file) return;
  for (std::size_t unit = 0; unit < std::min(slots_.size(), file->size() / sizeof(Slot)); ++unit) {
    const auto slot = load_value<Slot>(&(*file)[unit * sizeof(Slot)]);
    // As with the controllers' stores, a plant without an identifier accepts the file of any plant.
    if (slot.checksum == slot.compute_checksum() && slot.format_version == kFormatVersion && slot.unit == unit &&
        (plant_identifier_ == 0 || slot.plant_identifier == plant_identifier_))
      slots_[unit] = slot;
  }
}

void VersionStore::raise_version(UnitId unit, std::uint64_t version) {
  Slot& slot = slots_[unit];
  if (version <= slot.version) return;
  slot = {version, plant_identifier_, unit};
  slot.checksum = slot.compute_checksum();
  is_changed_ = true;
}

void VersionStore::write_changes(std::span<const StorageCompletion> completions, std::int64_t now) {
  for (const StorageCompletion& completion : completions) {
    if (completion.tag != kWriteTag) continue;
    has_disk_error_ = completion.status != StorageStatus::kOk;
    is_changed_ |= has_disk_error_;
    next_write_time_ = has_disk_error_ ? now + kRetryDelayCycles : now;
  }
  has_disk_error_ |= next_write_time_ == kNever && now - last_write_time_ > write_timeout_cycles_;
  // The failed request may be a write that has completed before its sync.
  is_changed_ |= has_submitted_write_ && storage_.has_host_error();
  if (is_changed_ && now >= next_write_time_ &&
      storage_.submit(
          {.tag = kWriteTag, .path = kPath, .data = std::as_bytes(std::span(slots_)), .is_best_effort = true})) {
    is_changed_ = false;
    has_submitted_write_ = true;
    next_write_time_ = kNever;
    last_write_time_ = now;
  }
}

}  // namespace peerex
