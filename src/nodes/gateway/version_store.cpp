#include "nodes/gateway/version_store.h"

#include "core/request_id.h"

namespace peerex {
namespace {

constexpr std::string_view kPath = "versions.store";
/// Enough for several station requests between the generation of an id and its retry.
constexpr std::size_t kReplacedVersionsPerUnit = 16;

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

std::uint64_t VersionStore::get_highest_version() const { return std::ranges::max(slots_, {}, &Slot::version).version; }

std::optional<std::uint64_t> VersionStore::find_version(std::uint32_t hash) const {
  if (hash == hash_version(0)) return 0;
  for (const Slot& slot : slots_) {
    if (hash_version(slot.version) == hash) return slot.version;
  }
  const auto replaced = std::ranges::find(replaced_versions_, hash, hash_version);
  return replaced != replaced_versions_.end() ? std::optional(*replaced) : std::nullopt;
}

void VersionStore::raise_version(UnitId unit, std::uint64_t version) {
  Slot& slot = slots_[unit];
  if (version <= slot.version) return;
  if (replaced_versions_.size() >= kReplacedVersionsPerUnit * slots_.size()) replaced_versions_.pop_front();
  replaced_versions_.push_back(slot.version);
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
