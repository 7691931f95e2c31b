#include "nodes/gateway/version_store.h"

namespace peerex {
namespace {

constexpr std::string_view kPath = "versions.store";

}  // namespace

std::uint32_t VersionStore::Slot::compute_checksum() const {
  return compute_crc32c(get_bytes(*this).first(offsetof(Slot, checksum)));
}

VersionStore::VersionStore(const BootContext& context)
    : plant_identifier_(context.plant.identifier), slots_(context.plant.layout.unit_count) {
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

void VersionStore::update_sync_state(const BestEffortWriter& writer) {
  is_changed_ |= writer.may_have_lost_writes();
  if (!writer.is_pending() && std::exchange(is_write_pending_, false)) is_changed_ |= writer.has_failed();
}

void VersionStore::write_changes(BestEffortWriter& writer) {
  if (!is_changed_ || !writer.submit_write(kPath, 0, std::as_bytes(std::span(slots_)))) return;
  is_changed_ = false;
  is_write_pending_ = true;
}

}  // namespace peerex
